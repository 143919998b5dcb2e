//! `forge`: a forwarder that sends altered positions, and false proofs against honest nodes.
//!
//! Every forgery is well formed and is built from real signatures, so only a signature check or
//! the test for a conflict can reject it.

use std::collections::VecDeque;
use std::time::Duration;

use firemesh_dissemination::wire::broadcast::OVERHEAD_BYTES;
use firemesh_dissemination::wire::item::{NoticeKind, encode_fragments, encode_notice};
use firemesh_log::{Bundle, Checkpoint, Preamble, Run, encode_bundle, encode_bundle_proof};
use firemesh_proto::Output;
use firemesh_types::Monotonic;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::frames::encode_item;
use super::runs::{build_run, displace_run, sign_run};
use super::transmitter::Transmitter;
use crate::rogue::behavior::{Behavior, Context};

const MIN_FORGERY_INTERVAL: Duration = Duration::from_millis(25);
/// About half of a forwarder's rate. A rogue that filled its queue would be a flooder.
const FORGED_BYTES_PER_S: f64 = 10_000.0;
const KEPT_BUNDLE_COUNT: usize = 256;
/// A node ignores a sender that it has caught, so each forgery goes to only one in this many.
const AUDIENCE_DIVISOR: usize = 8;

#[derive(Default)]
pub struct Forge {
    transmitter: Transmitter,
    /// The newest bundles that the honest protocol has decoded, newest last.
    bundles: VecDeque<Bundle>,
    next_forgery_at: Monotonic,
}

impl Behavior for Forge {
    fn filter_output(&mut self, context: &mut Context, output: Output) -> Option<Output> {
        if let Output::Verify { job, .. } = &output {
            self.bundles.extend(job.bundles.iter().cloned());
            (self.bundles).drain(..self.bundles.len().saturating_sub(KEPT_BUNDLE_COUNT));
        }
        Some(self.transmitter.restamp_output(context, output))
    }

    fn poll(&mut self, context: &mut Context) -> Duration {
        if context.now >= self.next_forgery_at {
            let neighbours = &context.situation.honest_neighbours;
            let audience_count = neighbours.len().div_ceil(AUDIENCE_DIVISOR);
            let audience = Vec::from_iter(
                neighbours
                    .choose_multiple(&mut context.rng, audience_count)
                    .copied(),
            );
            let items = forge_items(context, &self.bundles).unwrap_or_default();
            let byte_count: usize = items.iter().map(|item| item.len() + OVERHEAD_BYTES).sum();
            let interval = Duration::from_secs_f64(byte_count as f64 / FORGED_BYTES_PER_S);
            self.next_forgery_at = context.now + interval.max(MIN_FORGERY_INTERVAL);
            for item in items {
                if context.can_transmit() {
                    self.transmitter
                        .send_items(context, &[item], audience.clone());
                }
            }
        }
        self.next_forgery_at - context.now
    }

    fn is_relay(&self) -> bool {
        true
    }
}

fn forge_items(context: &mut Context, bundles: &VecDeque<Bundle>) -> Option<Vec<Vec<u8>>> {
    let bundle = bundles.back()?;
    let victim = (bundle.runs().choose(&mut context.rng))
        .filter(|run| run.certificate.key.unit != context.get_unit())?;
    let (identity, slot) = (context.boot.identity.clone(), context.get_slot());
    let item = match context.rng.random_range(0..7) {
        0 | 1 => encode_item(&alter_bundle(bundle, victim)?),
        // It arrives before the victim's real update.
        2 => {
            let next = build_run(
                &victim.certificate,
                slot + 1,
                [victim.head().update().report],
                None,
            );
            encode_item(&sign_run(&identity, displace_run(&next, None)))
        }
        3 => {
            let conflicting = sign_run(&identity, displace_run(victim, None));
            encode_notice(
                &identity,
                slot,
                NoticeKind::Evidence,
                &encode_bundle(&conflicting),
            )
        }
        _ => {
            let max_length =
                usize::from(context.boot.radio.max_frame_bytes).saturating_sub(OVERHEAD_BYTES);
            let proof = forge_proof(context, bundles, victim)?;
            return Some(encode_fragments(true, &proof, max_length.max(128)));
        }
    };
    Some(vec![item])
}

/// Moves `victim`, and keeps the real signature.
pub fn alter_bundle(bundle: &Bundle, victim: &Run) -> Option<Bundle> {
    let runs =
        bundle
            .runs()
            .iter()
            .map(|run| match run.certificate.key == victim.certificate.key {
                true => displace_run(run, run.preamble.clone()),
                false => run.clone(),
            });
    Bundle::new(bundle.slot(), runs.collect(), bundle.seal().clone()).ok()
}

/// Pairs the newest bundle, which holds `victim`, with an older real one or with one that the victim never signed.
fn forge_proof(context: &mut Context, bundles: &VecDeque<Bundle>, victim: &Run) -> Option<Vec<u8>> {
    let (real, key, identity) = (
        bundles.back()?,
        victim.certificate.key,
        &context.boot.identity,
    );
    let second = match context.rng.random_range(0..4) {
        0 => bundles
            .iter()
            .find(|older| older.find_run(key).is_some())?
            .clone(),
        1 => alter_bundle(real, victim)?,
        2 => sign_run(identity, displace_run(victim, None)),
        _ => {
            let checkpoint = Checkpoint {
                slot_count: victim.updates.len() as u8,
                digest: context.rng.random(),
            };
            let preamble = Preamble {
                checkpoint: Some(checkpoint),
                ..Preamble::default()
            };
            let report = victim.head().update().report;
            sign_run(
                identity,
                build_run(
                    &victim.certificate,
                    real.slot() + 1,
                    [report],
                    preamble.into_boxed(),
                ),
            )
        }
    };
    Some(encode_bundle_proof(
        key,
        &[&encode_bundle(real), &encode_bundle(&second)],
    ))
}
