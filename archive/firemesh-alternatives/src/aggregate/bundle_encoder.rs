//! Encodes a verified bundle for readers that hold known earlier updates.

use firemesh_log::{Bundle, HashedUpdate, Run, Scheme, Seal, Update};
use firemesh_types::{KeyId, Slot, Trust};

use super::wire::bundle::WireBundle;
use super::wire::run::WireRun;
use crate::chains::CHAIN_DEPTH;
use crate::replica::Replica;

/// Readers hold [`CHAIN_DEPTH`] updates of a unit. The rest is slack for those still in transit.
pub const MAX_BASE_DISTANCE: Slot = CHAIN_DEPTH as Slot - 4;

/// The newest update of each unit that a stream or file has carried.
#[derive(Default)]
pub struct WrittenHeads(Vec<Option<(u16, Slot)>>);

impl WrittenHeads {
    /// Assumes that readers hold what this node holds.
    pub fn from_chains(replica: &Replica) -> Self {
        let mut heads = Self::default();
        for held in replica
            .directory
            .iter_current()
            .filter_map(|unit| replica.chains.get_newest(unit))
        {
            heads.advance(held.get_key(), held.slot);
        }
        heads
    }

    pub fn get(&self, key: KeyId) -> Option<Slot> {
        let (epoch, slot) = (*self.0.get(key.unit.to_index())?)?;
        (epoch == key.epoch).then_some(slot)
    }

    /// Takes it that readers hold no more of `key` than `slot`.
    pub fn rewind(&mut self, key: KeyId, slot: Slot) {
        if let Some(Some((_, written_slot))) = self.0.get_mut(key.unit.to_index()) {
            *written_slot = slot.min(*written_slot);
        }
    }

    pub fn encode(
        &mut self,
        replica: &Replica,
        current_slot: Slot,
        bundle: &Bundle,
    ) -> Option<WireBundle> {
        let wire = encode_bundle(replica, current_slot, bundle, |run| {
            self.get(run.certificate.key)
        });
        bundle
            .runs()
            .iter()
            .for_each(|run| self.advance(run.certificate.key, bundle.slot()));
        wire
    }

    /// Encodes each member's head alone, in the explicit form, as for an old bundle.
    pub fn encode_heads(&mut self, replica: &Replica, bundle: &Bundle) -> Option<WireBundle> {
        self.encode(replica, Slot::MAX, bundle)
    }

    fn advance(&mut self, key: KeyId, slot: Slot) {
        let index = key.unit.to_index();
        if self.0.len() <= index {
            self.0.resize(index + 1, None);
        }
        self.0[index] = self.0[index].max(Some((key.epoch, slot)));
    }
}

/// `get_known_slot` returns the newest update of a run's key that readers hold. A run is explicit
/// if they hold none that helps. Returns `None` for a bundle of another signature scheme.
pub fn encode_bundle(
    replica: &Replica,
    current_slot: Slot,
    bundle: &Bundle,
    get_known_slot: impl Fn(&Run) -> Option<Slot>,
) -> Option<WireBundle> {
    let signature = bundle.seal().clone();
    let scheme = replica.own_log.get_scheme();
    if matches!(signature, Seal::Aggregate(_)) != (scheme == Scheme::Aggregate) {
        return None;
    }
    let is_old = bundle.slot() + MAX_BASE_DISTANCE < current_slot;
    let encode_run = |run: &Run| {
        let key = run.certificate.key;
        // Readers may hold either branch of a marked key, or either key of a rotated unit.
        let has_one_history = replica.directory.is_current(key)
            && replica.directory.get_trust(key) == Trust::Trusted
            && (key.epoch == 0
                || (replica.chains.iter_recent(key.unit).next())
                    .is_none_or(|oldest| oldest.get_key() == key));
        let known_slot = get_known_slot(run).filter(|_| has_one_history && !is_old);
        known_slot
            .and_then(|known_slot| encode_implicit(replica, run, known_slot))
            .unwrap_or_else(|| {
                // Only the head of an old run is news.
                let first_index = if is_old { run.updates.len() - 1 } else { 0 };
                let updates: Vec<_> = run.updates[first_index..]
                    .iter()
                    .map(HashedUpdate::update)
                    .collect();
                WireRun::new(&run.certificate, None, &updates)
            })
    };
    let members = bundle
        .runs()
        .iter()
        .map(|run| (run.certificate.key.unit, encode_run(run)))
        .collect();
    Some(WireBundle {
        slot: bundle.slot(),
        signature,
        members,
    })
}

/// Encodes the updates after `known_slot`. Those before the run come from the node's own chain.
fn encode_implicit(replica: &Replica, run: &Run, known_slot: Slot) -> Option<WireRun> {
    let head = run.head();
    let base_slot = if known_slot < head.slot() {
        known_slot
    } else {
        run.updates[0].slot().checked_sub(1)?
    };
    if head.slot().max(known_slot) - base_slot > MAX_BASE_DISTANCE {
        return None;
    }
    let mut updates: Vec<&Update> = vec![head.update()];
    for slot in (base_slot..head.slot()).rev() {
        let in_chain = || Some(replica.chains.get(head.key().unit, slot)?.get_update());
        let previous = run
            .updates
            .iter()
            .find(|update| update.slot() == slot)
            .or_else(in_chain)?;
        if updates.last()?.previous != Some(previous.to_link()) {
            return None;
        }
        updates.push(previous.update());
    }
    let base = updates.pop();
    updates.reverse();
    Some(WireRun::new(&run.certificate, base, &updates))
}
