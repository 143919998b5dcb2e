//! `censor`: a relay that drops a share of the origins, and hides that from them.
//!
//! The victims get the honest stream, in which they see their own updates bundled. Everyone else
//! gets a stream without them. All censors of a run have the same victims.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_alternatives::aggregate::wire::item::Item;
use firemesh_log::Seal;
use firemesh_log::aggsig::{Signature, add_signatures};
use firemesh_proto::Output;
use firemesh_types::{Slot, UnitId};

use super::observer::Observer;
use super::rewriter::Rewriter;
use crate::rogue::behavior::{Behavior, Context, IDLE_POLL_INTERVAL};
use crate::rogue::{Audience, Role};

const KEPT_SLOT_COUNT: Slot = 16;

pub struct Censor {
    filter: Filter,
    observer: Observer,
    rewriter: Rewriter,
}

struct Filter {
    fraction: f64,
    shared_seed: [u8; 32],
    /// The followers' own signatures, from which a bundle without the victims is summed.
    signatures: BTreeMap<(Slot, UnitId), Signature>,
}

impl Censor {
    pub fn new(role: &Role) -> Self {
        let filter = Filter {
            fraction: role.entry.get_fraction(),
            shared_seed: role.shared_seed,
            signatures: BTreeMap::new(),
        };
        Self {
            filter,
            observer: Observer::default(),
            rewriter: Rewriter::default(),
        }
    }
}

impl Behavior for Censor {
    fn observe_frame(&mut self, context: &mut Context, frame: &[u8]) {
        self.observer.observe_frame(context, frame);
    }

    fn filter_output(&mut self, context: &mut Context, output: Output) -> Option<Output> {
        self.filter.collect_signatures(context, &output);
        let Output::Transmit { frame, frame_type } = &output else {
            return Some(output);
        };
        let censor_item = |context: &mut Context, item: Item<'_>| {
            self.filter.censor_item(context, item).into_iter().collect()
        };
        let Some(censored) = self.rewriter.rewrite_frame(context, frame, censor_item) else {
            return Some(output);
        };
        // A victim that is a relay would pass the honest stream on.
        let victims: Vec<UnitId> = (context.situation.honest_neighbours.iter().copied())
            .filter(|&unit| {
                self.filter.is_victim(unit) && !self.observer.relays.contains_key(&unit)
            })
            .collect();
        context.aim_frame(
            censored,
            *frame_type,
            Audience::Except(victims.clone()),
            Vec::new(),
        );
        if !victims.is_empty() {
            context.aim_frame(
                frame.clone(),
                *frame_type,
                Audience::Only(victims),
                Vec::new(),
            );
        }
        None
    }

    fn poll(&mut self, _context: &mut Context) -> Duration {
        IDLE_POLL_INTERVAL
    }

    fn is_relay(&self) -> bool {
        true
    }
}

impl Filter {
    fn is_victim(&self, unit: UnitId) -> bool {
        let hash = blake3::keyed_hash(&self.shared_seed, &unit.0.to_le_bytes());
        f64::from(u16::from_le_bytes([hash.as_bytes()[0], hash.as_bytes()[1]]))
            < self.fraction * 65_536.0
    }

    fn collect_signatures(&mut self, context: &Context, output: &Output) {
        if let Some(update) = context.read_made_update(output) {
            self.signatures
                .retain(|(slot, _), _| slot + KEPT_SLOT_COUNT > update.slot());
            if let Seal::Aggregate(signature) =
                context.boot.identity.sign_update(context.scheme, &update)
            {
                self.signatures
                    .insert((update.slot(), context.get_unit()), signature);
            }
        } else if let Output::Verify { job, .. } = output {
            for bundle in &job.bundles {
                if let ([run], Seal::Aggregate(signature)) = (bundle.runs(), bundle.seal()) {
                    self.signatures
                        .insert((bundle.slot(), run.certificate.key.unit), *signature);
                }
            }
        }
    }

    /// Another relay's aggregate cannot be split, so one with a victim in it is dropped whole.
    fn censor_item(&self, context: &Context, mut item: Item<'_>) -> Option<Vec<u8>> {
        if let Item::Bundle { bundle, .. } = &mut item
            && bundle.members.iter().any(|(unit, _)| self.is_victim(*unit))
        {
            bundle.members.retain(|(unit, _)| !self.is_victim(*unit));
            let signatures = (bundle.members.iter())
                .map(|(unit, _)| self.signatures.get(&(bundle.slot, *unit)).copied())
                .collect::<Option<Vec<_>>>()
                .filter(|signatures| !signatures.is_empty())?;
            bundle.signature = Seal::Aggregate(add_signatures(&signatures).ok()?);
        }
        Some(item.encode(context.get_slot()))
    }
}
