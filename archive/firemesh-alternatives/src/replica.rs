//! The replica of the protocols whose updates each link to the previous one.

use firemesh_log::{Proof, VerifiedBundle};
use firemesh_proto::Output;
use firemesh_proto::common::records::compute_proof_id;
use firemesh_proto::common::replica::{self, PEER_AGREEMENT_MS, Time};
use firemesh_types::{FeedEvent, UnitId};

use crate::chains::Chains;

pub type Replica = replica::Replica<Chains>;

pub trait LinkedLogs {
    /// Stores and shows a bundle's updates, and turns conflicts into proofs.
    /// Returns how many of its updates are new.
    fn accept_bundle(
        &mut self,
        time: Time,
        bundle: &VerifiedBundle,
        outputs: &mut Vec<Output>,
    ) -> usize;

    /// Shows the heads of a bundle that the caller passes to `accept_bundle` later.
    fn show_heads(&mut self, time: Time, bundle: &VerifiedBundle, outputs: &mut Vec<Output>);

    /// Shows the unit's head although it is from before the boot. Call it once no connected node
    /// can hold a newer one. A head below the unit's stored entry is never shown.
    fn release_head(&mut self, time: Time, unit: UnitId, outputs: &mut Vec<Output>);
}

impl LinkedLogs for Replica {
    fn accept_bundle(
        &mut self,
        time: Time,
        bundle: &VerifiedBundle,
        outputs: &mut Vec<Output>,
    ) -> usize {
        // One update from the far future would freeze its unit's entry.
        if bundle.slot() > time.slot + 1 {
            self.peer_time_check.note_stale_frame(time.now);
            return 0;
        }
        let slot_end_ms = self.get_incident().to_start_ms(bundle.slot() + 1);
        let is_fresh = time.unix_ms - slot_end_ms <= PEER_AGREEMENT_MS as i64;
        for run in bundle.runs() {
            self.chains.prefetch_unit(run.certificate.key.unit);
            self.picture.prefetch_unit(run.certificate.key.unit);
        }
        let mut new_count = 0;
        for (run_index, run) in bundle.runs().iter().enumerate() {
            let key = run.certificate.key;
            let is_current = self.directory.is_current(key);
            if key == self.get_own_key() && self.own_log.get_segment().is_empty() {
                self.own_log.skip_through(bundle.slot());
            }
            for (update_index, update) in run.updates.iter().enumerate() {
                let indexes = (run_index, update_index);
                let insertion = self.chains.insert(time.now, bundle, indexes, is_current);
                if let Some(rival) = insertion
                    .rival
                    .filter(|_| self.directory.get_proof(key).is_none())
                    && let Some(proof) = Proof::new(key, &rival, bundle)
                {
                    self.insert_proof(time.now, proof);
                    self.unshared_proof_ids.insert(compute_proof_id(key));
                }
                new_count += usize::from(insertion.is_new);
                if is_fresh && insertion.is_new && key != self.get_own_key() {
                    self.peer_time_check.note_agreement();
                }
                if insertion.is_new
                    && is_current
                    && !self.show_update(time, bundle, indexes, outputs)
                {
                    outputs.push(Output::Feed(FeedEvent::Received {
                        key,
                        sequence: update.slot(),
                        hash: *update.hash(),
                    }));
                }
            }
        }
        new_count
    }

    fn show_heads(&mut self, time: Time, bundle: &VerifiedBundle, outputs: &mut Vec<Output>) {
        for (run_index, run) in bundle.runs().iter().enumerate() {
            self.show_update(time, bundle, (run_index, run.updates.len() - 1), outputs);
        }
    }

    fn release_head(&mut self, time: Time, unit: UnitId, outputs: &mut Vec<Output>) {
        self.picture.remove_held_back(unit);
        if let Some(held) = self.chains.get_newest(unit).cloned() {
            self.release_run(time, &held.bundle, held.get_run_index(), outputs);
        }
    }
}
