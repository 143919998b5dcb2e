//! Verifies the bundles that arrive over the backhaul, and hands them to the replica.

use std::cmp::Reverse;

use firemesh_dissemination::context::{Received, to_own_item};
use firemesh_log::{Bundle, CodecError, Run, Verdict, VerifyJob};
use firemesh_replica::item::{BUNDLE, split_bundle_item};
use firemesh_replica::ledger::Comparison;
use firemesh_types::{ConnectionId, UnitId};
use rand::Rng;

use super::Context;
use crate::parameters::SILENCE_MS;
use crate::tasks::acceptance::{Acceptance, Source};
use crate::tasks::wrapped_heads::{
    accept_wrapped_bundle, is_useful_report, is_useful_wrapped_bundle,
};

/// Bounds how long a peer's old heads delay the next live bundle.
const MAX_JOB_MEMBER_COUNT: usize = 1000;

/// Where a bundle came from, and the length of its message.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub connection: ConnectionId,
    pub unit: UnitId,
    pub length: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    /// It is accepted, or adds nothing.
    Done,
    /// It needs a certificate that the node lacks, or lies ahead of the node's time.
    Early,
    Invalid,
}

#[derive(Default)]
pub struct Importer {
    pending: Vec<(Arrival, Received, Bundle)>,
    verifying: Vec<(Arrival, Received)>,
    pub outcomes: Vec<(Arrival, Outcome)>,
}

impl Importer {
    pub fn add_item(&mut self, context: &Context, arrival: Arrival, item: &[u8]) {
        let decoded = match item.first() {
            Some(&BUNDLE) => {
                let encoded = split_bundle_item(item).1;
                (context.decode_bundle(encoded)).or_else(|error| {
                    context
                        .decode_with_refused_certificates(encoded)
                        .ok_or(error)
                })
            }
            _ => Err(CodecError::Malformed),
        };
        let outcome = match decoded {
            Ok(bundle)
                if bundle
                    .slot()
                    .saturating_sub(split_bundle_item(item).0.offset_slot_count)
                    > context.get_max_peer_slot() =>
            {
                Outcome::Early
            }
            Ok(bundle) => {
                return self.pending.push((
                    arrival,
                    Received {
                        sender: Some(arrival.unit),
                        ..to_own_item(item.into())
                    },
                    bundle,
                ));
            }
            Err(CodecError::UnknownKey(_)) => Outcome::Early,
            Err(CodecError::Malformed) => Outcome::Invalid,
        };
        self.outcomes.push((arrival, outcome));
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        (self.pending).retain(|(arrival, ..)| arrival.connection != connection);
    }

    /// Returns the newest waiting bundles that add something, unless a job is running.
    pub fn start_job(&mut self, context: &mut Context) -> Option<VerifyJob> {
        if !self.verifying.is_empty() {
            return None;
        }
        (self.pending).sort_by_key(|(.., bundle)| Reverse(bundle.slot()));
        let (mut bundles, mut member_count) = (Vec::new(), 0);
        for (arrival, item, bundle) in std::mem::take(&mut self.pending) {
            let is_copy = || {
                (self.verifying.iter())
                    .any(|(_, other)| other.id == item.id && other.bytes == item.bytes)
            };
            if member_count >= MAX_JOB_MEMBER_COUNT {
                self.pending.push((arrival, item, bundle));
            } else if is_useful(context, &item, &bundle) && !is_copy() {
                member_count += bundle.runs().len();
                bundles.push(bundle);
                self.verifying.push((arrival, item));
            } else {
                self.outcomes.push((arrival, Outcome::Done));
            }
        }
        (!bundles.is_empty()).then(|| VerifyJob {
            bundles,
            weight_seed: context.rng.random(),
        })
    }

    /// Calls `handle_accepted` after each plain bundle.
    pub fn handle_verdicts(
        &mut self,
        context: &mut Context,
        acceptance: &mut Acceptance,
        verdicts: Vec<Verdict>,
        mut handle_accepted: impl FnMut(&mut Context, &mut Acceptance, ConnectionId),
    ) {
        for ((arrival, item), verdict) in self.verifying.drain(..).zip(verdicts) {
            let bundle = match verdict {
                Ok(bundle) => bundle,
                Err(bundle) => {
                    // The next verdict shows whether the peer has verified it with a refused certificate.
                    let encoded = split_bundle_item(&item.bytes).1;
                    match context.decode_with_refused_certificates(encoded) {
                        Some(other) if !context.has_refused_certificate(&bundle) => {
                            self.pending.push((arrival, item, other))
                        }
                        _ => self.outcomes.push((arrival, Outcome::Invalid)),
                    }
                    continue;
                }
            };
            if context.has_refused_certificate(&bundle) {
                tracing::debug!("a bundle has a member whose certificate is refused");
            } else if !split_bundle_item(&item.bytes).0.is_empty() {
                accept_wrapped_bundle(
                    &mut context.narrow(),
                    &mut acceptance.catch_up,
                    &bundle,
                    &item,
                );
            } else {
                acceptance.accept_bundle(&mut context.narrow(), &bundle, &item, Source::Backhaul);
                handle_accepted(context, acceptance, arrival.connection);
            }
            self.outcomes.push((arrival, Outcome::Done));
        }
    }
}

/// An old run that is no head adds nothing, so that replays neither fill the history nor cross hubs.
/// Nor does a run that a forwarder has cut, or that links past a slot, as no honest node's does.
fn is_useful(context: &Context, item: &Received, bundle: &Bundle) -> bool {
    let (replica, mut runs) = (&context.replica, bundle.runs().iter());
    let (wrapper, _) = split_bundle_item(&item.bytes);
    if !wrapper.is_empty() {
        return is_useful_wrapped_bundle(context, wrapper, bundle);
    }
    let is_whole = |run: &Run| {
        let first = run.updates[0].update();
        (first.previous).is_none_or(|link| link.slot + 1 == first.slot)
            && (run.updates[0].opens_run() || context.get_slot_age_ms(bundle.slot()) >= SILENCE_MS)
    };
    let is_news = |run: &Run| match replica.ledger.compare_run(run) {
        _ if is_useful_report(context, run, 0) => true,
        Comparison::Known => false,
        Comparison::Conflicting => replica.directory.get_proof(run.certificate.key).is_none(),
        Comparison::New => {
            context.get_slot_age_ms(bundle.slot()) < SILENCE_MS
                || replica.compare_with_head(context.time, run, false).is_gt()
        }
    };
    runs.clone().all(is_whole) && runs.any(is_news)
}
