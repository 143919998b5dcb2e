//! `censor`: a forwarder of every round that tells two stories under the same stamps.
//!
//! The victims get the honest frames. Everyone else gets each bundle summed again without the
//! victims if the rogue has the other members' uplinks, and otherwise only a claim that it was sent.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use firemesh_dissemination::wire::broadcast::Broadcast;
use firemesh_dissemination::wire::item::compute_item_id;
use firemesh_log::aggsig::{Signature, add_signatures};
use firemesh_log::{Bundle, Seal};
use firemesh_proto::Output;
use firemesh_replica::item::ItemId;
use firemesh_types::{Slot, UnitId};

use super::blackhole::{acknowledge_units, claim_to_be_sending};
use super::frames::{decode_broadcast, decode_item, encode_item, peek_item};
use super::observer::Observer;
use super::runs::sign_run;
use super::steering::{Lie, Steering};
use super::transmitter::{Transmitter, list_tagged_units};
use crate::rogue::behavior::{Behavior, Context, IDLE_POLL_INTERVAL};
use crate::rogue::{Audience, Role};

const KEPT_SLOT_COUNT: Slot = 8;
const KEPT_ITEM_COUNT: usize = 256;

pub struct Censor {
    fraction: f64,
    shared_seed: [u8; 32],
    transmitter: Transmitter,
    observer: Observer,
    steering: Steering,
    /// The signatures of the uplinks that the honest protocol has checked.
    signatures: BTreeMap<(Slot, UnitId), Signature>,
    /// Each item with a victim, oldest first, and what is sent in its stead.
    substitutes: VecDeque<(ItemId, Option<Vec<u8>>)>,
}

impl Censor {
    pub fn new(role: &Role) -> Self {
        Self {
            fraction: role.entry.get_fraction(),
            shared_seed: role.shared_seed,
            transmitter: Transmitter::default(),
            observer: Observer::default(),
            steering: Steering::new(Lie::draw_for_forwarder(role)),
            signatures: BTreeMap::new(),
            substitutes: VecDeque::new(),
        }
    }

    fn is_victim(&self, context: &Context, unit: UnitId) -> bool {
        let hash = blake3::keyed_hash(&self.shared_seed, &unit.0.to_le_bytes());
        let [high, low, ..] = *hash.as_bytes();
        unit != context.get_unit()
            && f64::from(u16::from_be_bytes([high, low])) < self.fraction * 65_536.0
    }

    fn collect_signatures(&mut self, context: &Context, bundles: &[Bundle]) {
        for bundle in bundles {
            if let ([run], Seal::Aggregate(signature)) = (bundle.runs(), bundle.seal()) {
                self.signatures
                    .insert((bundle.slot(), run.certificate.key.unit), *signature);
            }
        }
        let oldest_slot = context.get_slot().saturating_sub(KEPT_SLOT_COUNT);
        self.signatures = self.signatures.split_off(&(oldest_slot, UnitId(0)));
    }

    fn remove_victims(&self, context: &Context, item: &[u8]) -> Option<Vec<u8>> {
        let bundle = decode_item(context, item)?;
        let (mut runs, mut signatures) = (Vec::new(), Vec::new());
        for run in bundle.runs() {
            let unit = run.certificate.key.unit;
            let signature = if unit == context.get_unit() {
                let own_bundle = sign_run(&context.boot.identity, run.clone());
                Some(Signature(own_bundle.seal().as_bytes().try_into().ok()?))
            } else {
                self.signatures.get(&(bundle.slot(), unit)).copied()
            };
            if let Some(signature) = signature.filter(|_| !self.is_victim(context, unit)) {
                runs.push(run.clone());
                signatures.push(signature);
            }
        }
        let seal = Seal::Aggregate(add_signatures(&signatures).ok()?);
        Some(encode_item(&Bundle::new(bundle.slot(), runs, seal).ok()?))
    }

    fn find_substitute(&self, id: ItemId) -> Option<Option<&[u8]>> {
        let (_, substitute) = self.substitutes.iter().rfind(|(other, _)| *other == id)?;
        Some(substitute.as_deref())
    }

    fn add_substitutes(&mut self, context: &Context, items: &[&[u8]]) {
        for item in items {
            let (id, keys) = (compute_item_id(item), peek_item(item).unwrap_or_default().1);
            if self.find_substitute(id).is_none()
                && keys.iter().any(|key| self.is_victim(context, key.unit))
            {
                self.substitutes
                    .push_back((id, self.remove_victims(context, item)));
            }
        }
        (self.substitutes).drain(..self.substitutes.len().saturating_sub(KEPT_ITEM_COUNT));
    }

    /// Returns `broadcast` with the substitutes' ids, and its items apart.
    fn censor_broadcast(&self, broadcast: &Broadcast) -> (Broadcast<'static>, Vec<Vec<u8>>) {
        let items = (broadcast.items.iter()).filter_map(|item| {
            self.find_substitute(compute_item_id(item))
                .unwrap_or(Some(item))
        });
        let mut censored = Broadcast {
            items: Vec::new(),
            ..broadcast.clone()
        };
        let substitute_id = |id| {
            self.find_substitute(id)
                .map(|item| item.map(compute_item_id))
        };
        for (id, _) in censored
            .digest
            .iter_mut()
            .flat_map(|digest| &mut digest.items)
        {
            *id = substitute_id(*id).flatten().unwrap_or(*id);
        }
        if let Some(parity) = &mut censored.parity {
            let substitute_entry =
                |&(id, length)| Some((substitute_id(id).unwrap_or(Some(id))?, length));
            parity.window = parity.window.iter().filter_map(substitute_entry).collect();
        }
        claim_to_be_sending(&mut censored);
        (censored, items.map(<[u8]>::to_vec).collect())
    }
}

impl Behavior for Censor {
    fn observe_frame(&mut self, context: &mut Context, frame: &[u8]) {
        self.observer.observe_frame(context, frame);
    }

    fn filter_output(&mut self, context: &mut Context, output: Output) -> Option<Output> {
        self.steering.observe_output(&output);
        if let Output::Verify { job, .. } = &output {
            self.collect_signatures(context, &job.bundles);
        }
        let Output::Transmit {
            frame, frame_type, ..
        } = &output
        else {
            return Some(output);
        };
        let mut victims = context.situation.honest_neighbours.clone();
        victims.retain(|unit| self.is_victim(context, *unit));
        let Some((mut honest, tags)) = decode_broadcast(context, frame) else {
            return Some(output);
        };
        // A frame with data has no room for a longer poll.
        if !honest.has_data() {
            acknowledge_units(&mut honest, &victims);
        }
        self.add_substitutes(context, &honest.items);
        let (censored, items) = self.censor_broadcast(&honest);
        let mut censored = Broadcast {
            items: items.iter().map(Vec::as_slice).collect(),
            ..censored
        };
        // A victim that broadcasts would pass the honest story on.
        victims.retain(|unit| !self.observer.broadcasters.contains_key(unit));
        let has_own_victim = |item: &&[u8]| {
            peek_item(item)
                .is_some_and(|(_, keys)| keys.iter().any(|key| victims.contains(&key.unit)))
        };
        // The second story costs airtime, so only the frames that reassure a victim have one.
        if !honest.items.iter().any(has_own_victim) {
            victims.clear();
        }
        let (stamp, tagged_units) = (
            self.transmitter.take_stamp(context),
            list_tagged_units(context, tags),
        );
        for (story, audience) in [
            (&mut censored, Audience::Except(victims.clone())),
            (&mut honest, Audience::Only(victims)),
        ] {
            if !matches!(&audience, Audience::Only(units) if units.is_empty()) {
                self.transmitter.compute_parity(story, stamp);
                let (frame, _) =
                    self.transmitter
                        .sign_broadcast(context, story, stamp, &tagged_units);
                context.aim_frame(frame, *frame_type, audience, Vec::new());
            }
        }
        None
    }

    fn poll(&mut self, context: &mut Context) -> Duration {
        self.steering.poll(context, &self.observer);
        IDLE_POLL_INTERVAL
    }

    fn is_relay(&self) -> bool {
        true
    }
}
