//! Saves the records, and shows a mark or a revocation only once a kill cannot undo it.

use std::time::Duration;

use firemesh_types::{FeedEvent, KeyId, Monotonic, Trust, UnitId};

use crate::record_file::encode_records;
use crate::{Output, Replica, StateFile};

pub(super) const RECORD_STORE_INTERVAL: Duration = Duration::from_secs(1);
/// The longest wait of a flag for a slow disk. The rest of its 10 s is for the mesh.
const MAX_FLAG_DELAY: Duration = Duration::from_secs(3);
/// In an ordinary rotation the new key's first update comes sooner, so that no flag is shown.
const REPLACEMENT_DELAY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Flag {
    Marked(KeyId),
    Revoked(KeyId),
    Replaced(UnitId),
}

struct DeferredFlag {
    flag: Flag,
    /// The number of stores up to the first one that has the flag's record.
    store_count: u64,
    deadline: Monotonic,
}

#[derive(Default)]
pub(super) struct RecordStore {
    due: Option<Monotonic>,
    requested_count: u64,
    answered_count: u64,
    deferred_flags: Vec<DeferredFlag>,
}

impl RecordStore {
    pub fn schedule_store(&mut self, due: Monotonic) {
        self.due = Some(self.due.map_or(due, |earlier| earlier.min(due)));
    }

    pub fn cancel_store(&mut self) {
        self.due = None;
    }

    pub fn defer_flag(&mut self, now: Monotonic, flag: Flag) {
        self.deferred_flags.push(DeferredFlag {
            flag,
            store_count: self.requested_count + 1,
            deadline: now + MAX_FLAG_DELAY,
        });
    }

    pub fn defer_replacement(&mut self, now: Monotonic, unit: UnitId) {
        self.deferred_flags.push(DeferredFlag {
            flag: Flag::Replaced(unit),
            store_count: u64::MAX,
            deadline: now + REPLACEMENT_DELAY,
        });
    }

    pub fn handle_reply(&mut self, now: Monotonic, is_durable: bool) {
        self.answered_count += 1;
        if !is_durable {
            self.schedule_store(now + RECORD_STORE_INTERVAL);
        }
    }

    pub fn limit_deadline(&self, deadline: Monotonic) -> Monotonic {
        (self.deferred_flags.iter().map(|deferred| deferred.deadline))
            .chain(self.due)
            .fold(deadline, Monotonic::min)
    }

    /// `trust` is the directory's, which the protocol acts on at once.
    fn hide_deferred_mark(&self, key: KeyId, trust: Trust) -> Trust {
        let is_deferred = |deferred: &DeferredFlag| deferred.flag == Flag::Marked(key);
        match trust {
            Trust::Untrusted if self.deferred_flags.iter().any(is_deferred) => Trust::Trusted,
            _ => trust,
        }
    }
}

impl Replica {
    pub(super) fn get_shown_trust(&self, key: KeyId) -> Trust {
        (self.record_store).hide_deferred_mark(key, self.directory.get_known_trust(key))
    }

    pub(super) fn store_records(&mut self, now: Monotonic, outputs: &mut Vec<Output>) {
        let store = &mut self.record_store;
        if store.due.take_if(|due| *due <= now).is_some() {
            store.requested_count += 1;
            outputs.push(Output::Store {
                file: StateFile::Records,
                bytes: encode_records(&self.records),
            });
        }
        // A failed store counts too, because the flag matters more than its durability.
        let answered_count = store.answered_count;
        let flags = Vec::from_iter(store.deferred_flags.extract_if(.., |deferred| {
            deferred.store_count <= answered_count || deferred.deadline <= now
        }));
        self.show_flags(flags, outputs);
    }

    /// The records of a boot come from the disk.
    pub(super) fn show_boot_flags(&mut self, outputs: &mut Vec<Output>) {
        let flags = std::mem::take(&mut self.record_store.deferred_flags);
        self.show_flags(flags, outputs);
    }

    fn show_flags(&mut self, flags: Vec<DeferredFlag>, outputs: &mut Vec<Output>) {
        for deferred in flags {
            let (event, unit) = match deferred.flag {
                Flag::Marked(key) => (Some(FeedEvent::KeyMarked(key)), key.unit),
                Flag::Revoked(key) => (Some(FeedEvent::KeyRevoked(key)), key.unit),
                Flag::Replaced(unit) => (None, unit),
            };
            outputs.extend(event.map(Output::Feed));
            self.refresh_trust(unit, outputs);
        }
    }

    pub(super) fn refresh_trust(&mut self, unit: UnitId, outputs: &mut Vec<Output>) {
        let get_trust =
            |key| (self.record_store).hide_deferred_mark(key, self.directory.get_known_trust(key));
        self.picture.refresh_trust(unit, get_trust, outputs);
    }
}
