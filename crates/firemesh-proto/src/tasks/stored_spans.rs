//! Tests the checkpoints whose spans began before the boot, of which the ledger lacks the first runs.

use firemesh_dissemination::define_context;
use firemesh_log::Bundle;
use firemesh_replica::ledger::{Comparison, Ledger};
use firemesh_types::{KeyId, Slot, UpdateHash};

use crate::parameters::LIVE_MS;

define_context! {
    read: [Replica],
    write: [],
}

/// More than a checkpoint's span and its run.
const MAX_SPAN_SLOT_COUNT: Slot = 128 + firemesh_log::MAX_RUN_LENGTH as Slot;

type Fork = (KeyId, Vec<(Slot, UpdateHash)>);

#[derive(Default)]
pub struct StoredSpans {
    /// The runs around the boot. Stored ones are not verified, so they stay out of the node's ledger.
    ledger: Option<Ledger>,
    has_read_history: bool,
}

impl StoredSpans {
    /// Takes an accepted bundle, and returns each result of [`Ledger::insert_run`] with its key.
    pub fn find_forks(&mut self, context: &Context, bundle: &Bundle) -> Vec<Fork> {
        let uptime_slot_count = context.timing.count_slots(context.get_uptime_ms());
        let boot_slot = context.time.slot.saturating_sub(uptime_slot_count);
        let mut forks = Vec::new();
        let history = &context.replica.history;
        // Without stored bundles, the node's own ledger has the same runs.
        if !self.has_read_history && history.is_loaded() && history.has_stored_bundles() {
            let slots = boot_slot.saturating_sub(MAX_SPAN_SLOT_COUNT)..=context.get_max_peer_slot();
            let (mut ledger, bundles) = (Ledger::default(), history.iter_bundles(slots));
            for stored in bundles.filter_map(|bytes| context.decode_bundle(bytes).ok()) {
                insert_bundle(&mut ledger, &stored, &mut forks);
            }
            (self.ledger, self.has_read_history) = (Some(ledger), true);
        }
        if let Some(ledger) = &mut self.ledger {
            insert_bundle(ledger, bundle, &mut forks);
        }
        if uptime_slot_count > MAX_SPAN_SLOT_COUNT + context.timing.count_slots(LIVE_MS) {
            self.ledger = None;
        }
        forks
    }
}

fn insert_bundle(ledger: &mut Ledger, bundle: &Bundle, forks: &mut Vec<Fork>) {
    for run in bundle.runs() {
        if ledger.compare_run(run) != Comparison::Known {
            forks.extend((ledger.insert_run(run)).map(|runs| (run.certificate.key, runs)));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use firemesh_dissemination::context::Received;
    use firemesh_dissemination::wire::item::compute_item_id;
    use firemesh_log::{
        Authority, Checkpoint, HashedUpdate, Identity, Preamble, Run, Scheme, VerifyJob, archive,
        encode_bundle,
    };
    use firemesh_replica::item::encode_bundle_item;
    use firemesh_types::{Report, UnitKind};

    use super::*;
    use crate::Boot;
    use crate::composition::start_context;
    use crate::tasks::acceptance::{Acceptance, Source};

    fn sign_run(signer: &Identity, slot: Slot, checkpoint: Option<Checkpoint>) -> Bundle {
        let (certificate, link_report) = (signer.certificate.clone(), None);
        let preamble = Preamble {
            checkpoint,
            link_report,
            ..Preamble::default()
        }
        .into_boxed();
        let update =
            HashedUpdate::open_run(&certificate, slot, Report::default(), preamble.as_deref());
        let run = Run {
            certificate,
            updates: [update].into_iter().collect(),
            preamble,
        };
        let seal = signer.sign_update(Scheme::Aggregate, &update);
        Bundle::new(slot, vec![run], seal).unwrap()
    }

    /// The node has stored the run of slot 100, and gets the next and a checkpoint after its boot.
    fn is_marked_after_restart(is_checkpoint_false: bool) -> bool {
        let mut authority = Authority::new(&[1; 32], 500);
        let [listener, signer] = [2, 3].map(|index| {
            (authority.enroll(&format!("unit-{index}"), UnitKind::Crew, &[index; 32])).unwrap()
        });
        let mut context = start_context(&Boot {
            identity: Arc::new(listener),
            roster: Arc::new(authority.build_roster()),
            radio: Default::default(),
            may_relay: true,
            seed: [7; 32],
            now: Default::default(),
            wall_clock_ms: 0,
            stored: Default::default(),
        });
        (context.time.slot, context.time.unix_ms) = (102, 102 * 500);
        let [stored, received] = [100, 101].map(|slot| sign_run(&signer, slot, None));
        let mut file = archive::FILE_HEADER.to_vec();
        archive::append_entry(&mut file, &encode_bundle(&stored));
        context.replica.history.add_segment(&file);
        let hashes = [&stored, &received].map(|bundle| bundle.runs()[0].head().hash());
        let mut digest = Checkpoint::compute_digest(hashes);
        digest[0] ^= u8::from(is_checkpoint_false);
        let slot_count = 2;
        let last = sign_run(&signer, 102, Some(Checkpoint { slot_count, digest }));
        let job = VerifyJob {
            bundles: vec![received, last],
            weight_seed: [9; 32],
        };
        let mut acceptance = Acceptance::default();
        for bundle in job.run().into_iter().map(Result::unwrap) {
            let bytes = encode_bundle_item(&encode_bundle(&bundle));
            let item = Received {
                id: compute_item_id(&bytes),
                bytes: bytes.into(),
                is_signed: true,
                sender: Some(signer.certificate.key.unit),
            };
            acceptance.accept_bundle(&mut context.narrow(), &bundle, &item, Source::Neighbour);
        }
        let directory = &context.replica.directory;
        directory.get_proof(signer.certificate.key).is_some()
    }

    #[test]
    fn a_checkpoint_is_compared_with_runs_from_before_the_restart() {
        assert!(!is_marked_after_restart(false));
        assert!(is_marked_after_restart(true));
    }
}
