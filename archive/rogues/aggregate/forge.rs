//! `forge`: a relay that sends altered positions, and false proofs against honest nodes.
//!
//! Every forgery is well formed and is built from real signatures, so only a signature check or
//! the test for a conflict can reject it.

use std::collections::VecDeque;
use std::time::Duration;

use firemesh_alternatives::aggregate::wire::bundle::WireBundle;
use firemesh_alternatives::aggregate::wire::item::Item;
use firemesh_alternatives::aggregate::wire::run::{Step, WireRun};
use firemesh_log::{Bundle, HashedUpdate, Run, Seal, Update};
use firemesh_proto::Output;
use firemesh_types::{KeyId, Monotonic};
use rand::Rng;
use rand::seq::{IndexedMutRandom, IndexedRandom};

use super::rewriter::Rewriter;
use crate::rogue::behavior::{
    Behavior, Context, DISPLACEMENT_STEPS, IDLE_POLL_INTERVAL, displace_report,
};

const FORGERY_INTERVAL: Duration = Duration::from_millis(100);
const KEPT_BUNDLE_COUNT: usize = 64;
const PROOF_WIRE_VERSION: u8 = 1;

#[derive(Default)]
pub struct Forge {
    rewriter: Rewriter,
    /// The newest bundles that the honest protocol has resolved, newest last.
    bundles: VecDeque<Bundle>,
    next_forgery_at: Monotonic,
}

impl Behavior for Forge {
    fn filter_output(&mut self, context: &mut Context, output: Output) -> Option<Output> {
        if let Output::Verify { job, .. } = &output {
            self.bundles.extend(job.bundles.iter().cloned());
            self.bundles
                .drain(..self.bundles.len().saturating_sub(KEPT_BUNDLE_COUNT));
        }
        let Output::Transmit { frame, frame_type } = &output else {
            return Some(output);
        };
        let forge_item = |context: &mut Context, mut item: Item<'_>| {
            let mut items = Vec::new();
            if context.now >= self.next_forgery_at {
                self.next_forgery_at = context.now + FORGERY_INTERVAL;
                items.extend(match context.rng.random_range(0..3) {
                    0 => forge_future_bundle(context, &self.bundles),
                    1 => forge_proof(context, &self.bundles)
                        .map(|proof| Item::Proof(&proof).encode(0)),
                    _ => alter_position(context, &mut item).and(None),
                });
            }
            items.push(item.encode(context.get_slot()));
            items
        };
        let Some(forged) = self.rewriter.rewrite_frame(context, frame, forge_item) else {
            return Some(output);
        };
        context.broadcast_frame(forged, *frame_type);
        None
    }

    fn poll(&mut self, _context: &mut Context) -> Duration {
        IDLE_POLL_INTERVAL
    }

    fn is_relay(&self) -> bool {
        true
    }
}

/// Moves one fix in a relayed bundle, which keeps its real signature. The fix may be one that
/// only the chain's link vouches for.
fn alter_position(context: &mut Context, item: &mut Item<'_>) -> Option<()> {
    let Item::Bundle { bundle, .. } = item else {
        return None;
    };
    let (_, run) = bundle.members.choose_mut(&mut context.rng)?;
    let Step::Moved { residual, .. } = run.steps.choose_mut(&mut context.rng)? else {
        return None;
    };
    residual[0] += DISPLACEMENT_STEPS;
    Some(())
}

/// Returns a victim's update for the next slot, which arrives before the real one and is signed
/// with the rogue's key.
fn forge_future_bundle(context: &mut Context, bundles: &VecDeque<Bundle>) -> Option<Vec<u8>> {
    let run = draw_victim(context, bundles.back()?)?;
    let report = displace_report(run.head().update().report)?;
    let update = Update {
        slot: context.get_slot() + 1,
        report,
        previous: None,
    };
    let bundle = WireBundle {
        slot: update.slot,
        signature: context
            .boot
            .identity
            .sign_update(context.scheme, &HashedUpdate::new(&run.certificate, update)),
        members: vec![(
            run.certificate.key.unit,
            WireRun::new(&run.certificate, None, &[&update]),
        )],
    };
    Some(
        Item::Bundle {
            hop_count: 0,
            bundle,
        }
        .encode(context.get_slot()),
    )
}

/// Pairs a victim's real update with an older real one, or with a rival that it never signed.
fn forge_proof(context: &mut Context, bundles: &VecDeque<Bundle>) -> Option<Vec<u8>> {
    let bundle = bundles.back()?;
    let run = draw_victim(context, bundle)?;
    let (key, head) = (run.certificate.key, *run.head().update());
    let rival = Update {
        report: displace_report(head.report)?,
        ..head
    };
    let second = match context.rng.random_range(0..3) {
        0 => {
            let (older, older_run) = bundles
                .iter()
                .find_map(|older| Some((older, older.find_run(key)?)))?;
            encode_excerpt(older_run.head().update(), Some((older, key)), older.seal())
        }
        1 => encode_excerpt(&rival, Some((bundle, key)), bundle.seal()),
        _ => {
            let signature = context
                .boot
                .identity
                .sign_update(context.scheme, &HashedUpdate::new(&run.certificate, rival));
            encode_excerpt(&rival, None, &signature)
        }
    };
    let first = encode_excerpt(&head, Some((bundle, key)), bundle.seal());
    Some(
        [
            postcard::to_stdvec(&(PROOF_WIRE_VERSION, key)).ok()?,
            first?,
            second?,
        ]
        .concat(),
    )
}

/// Writes one side of a proof by hand, because `firemesh_log` encodes only true proofs.
/// `context_bundle` supplies the members other than the accused key.
fn encode_excerpt(
    update: &Update,
    context_bundle: Option<(&Bundle, KeyId)>,
    seal: &Seal,
) -> Option<Vec<u8>> {
    let other_members: Vec<_> = (context_bundle.iter())
        .flat_map(|(bundle, key)| {
            bundle
                .runs()
                .iter()
                .filter(move |run| run.certificate.key != *key)
        })
        .map(|run| (run.certificate.key, *run.head().hash()))
        .collect();
    postcard::to_stdvec(&(
        update.previous,
        vec![(update.slot, update.report)],
        other_members,
        seal.as_bytes(),
    ))
    .ok()
}

fn draw_victim<'a>(context: &mut Context, bundle: &'a Bundle) -> Option<&'a Run> {
    let own_unit = context.get_unit();
    bundle
        .runs()
        .choose(&mut context.rng)
        .filter(|run| run.certificate.key.unit != own_unit)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::Arc;

    use firemesh_log::{Authority, Proof, Scheme};
    use firemesh_proto::{Boot, StoredState};
    use firemesh_types::{Fix, RadioProfile, Report, UnitKind};

    use super::*;

    #[test]
    fn false_proofs_are_well_formed_and_fail_only_on_the_signature_or_the_conflict() {
        let mut authority = Authority::new(&[1; 32], 500);
        let [rogue, victim] = [2, 3].map(|seed| {
            authority
                .enroll(&seed.to_string(), UnitKind::Crew, &[seed; 32])
                .unwrap()
        });
        let fix = Fix {
            time_ms: 0,
            latitude: 0,
            longitude: 0,
            altitude_hae_m: None,
            ground_velocity: None,
            climb: None,
        };
        let report = Report {
            fix: Some(fix),
            has_fix: true,
        };
        let bundles = [5, 6].map(|slot| {
            let update = HashedUpdate::new(
                &victim.certificate,
                Update {
                    slot,
                    report,
                    previous: None,
                },
            );
            let run = Run {
                certificate: victim.certificate.clone(),
                updates: [update].into_iter().collect(),
                preamble: None,
            };
            Bundle::new(
                slot,
                vec![run],
                victim.sign_update(Scheme::Aggregate, &update),
            )
            .unwrap()
        });
        let mut context = Context::new(Boot {
            identity: Arc::new(rogue),
            roster: Arc::new(authority.build_roster()),
            radio: RadioProfile::default(),
            may_relay: true,
            seed: [4; 32],
            now: Monotonic::default(),
            wall_clock_ms: 0,
            stored: StoredState::default(),
        });
        let errors: BTreeSet<String> = (0..20)
            .map(|_| forge_proof(&mut context, &bundles.clone().into()).unwrap())
            .map(|bytes| {
                Proof::decode(&bytes, Scheme::Aggregate, |_| {
                    Some(victim.certificate.clone())
                })
            })
            .map(|proof| {
                proof
                    .and_then(|proof| proof.verify(&[5; 32]))
                    .unwrap_err()
                    .to_string()
            })
            .collect();
        assert!(
            errors.iter().eq([
                "a signature over the updates is invalid",
                "the two updates do not conflict"
            ]),
            "{errors:?}"
        );
    }
}
