//! Makes scheduled keys effective, the node's own and those of other units.

use std::sync::Arc;

use firemesh_clock::TimeSource;
use firemesh_log::Identity;
use firemesh_sync::Collection;
use firemesh_sync::records::HeldRecord;
use firemesh_types::{FeedEvent, KeyId, Monotonic, UnixMs};

use crate::{Output, Replica};

impl Replica {
    /// Takes the unit's new keys. The old ones sign until their first slot.
    pub fn add_identity(
        &mut self,
        now: Monotonic,
        identity: &Arc<Identity>,
        outputs: &mut Vec<Output>,
    ) {
        if identity.certificate.key <= self.get_own_key() {
            return;
        }
        self.standby_identity = Some(identity.clone());
        // Hop keys are wrapped for the newest identity only, even before its first slot.
        self.hop_keyring.add_identity(identity);
        self.unwrap_hop_keys();
        self.apply_key_changes(now, outputs);
    }

    pub(super) fn apply_key_changes(&mut self, now: Monotonic, outputs: &mut Vec<Output>) {
        let slot = (self.clock.get_time(now))
            .filter(|_| self.clock.get_time_source() != TimeSource::WallClock)
            .map_or(0, |time| time.slot);
        // Lying neighbours alone must not bring a replaced key back.
        let key_slot = match self.clock.has_gnss_time() {
            true => Some(slot),
            false => {
                (self.clock.get_latest_known_ms(now)).map(|ms| self.get_incident().to_slot(ms))
            }
        };
        if let Some(key_slot) = key_slot {
            for key in self.directory.set_slot(key_slot) {
                self.replace_key(now, key, outputs);
            }
        }
        if slot > 0 {
            for unit in self.directory.set_estimated_slot(slot) {
                self.record_store.defer_replacement(now, unit);
            }
        }
        let own_key = self.get_own_key();
        let is_retired = self.clock.has_gnss_time() && !self.directory.is_current(own_key);
        let is_due = |standby: &mut Arc<Identity>| match &standby.certificate {
            newer if newer.key > own_key => newer.first_slot <= slot || is_retired,
            // The node changed keys early, because its time was ahead.
            older => is_retired && self.directory.is_current(older.key),
        };
        if let Some(identity) = self.standby_identity.take_if(is_due) {
            self.own_log.set_identity(identity.clone());
            self.standby_identity = Some(std::mem::replace(&mut self.identity, identity));
            self.insert_identity_records(now, outputs);
        }
    }

    /// Returns the newest hop key, and then the last record that retires `key` or a later one of its unit.
    pub fn iter_retirement(&self, key: KeyId) -> impl Iterator<Item = &HeldRecord> {
        let last_key = KeyId {
            epoch: u16::MAX,
            ..key
        };
        let retirement = (self.retiring_ids.range(key..=last_key).next_back())
            .and_then(|(_, id)| self.records.get(*id));
        let epoch = self.records.get_hop_key_epoch();
        (self.records.iter_collection(Collection::Keys))
            .filter(move |record| retirement.is_some() && record.version == Some(epoch))
            .chain(retirement)
    }

    /// Call it when `key` has become its unit's effective key.
    pub(super) fn replace_key(&mut self, now: Monotonic, key: KeyId, outputs: &mut Vec<Output>) {
        if self.directory.get_certificates(key.unit).len() > 1 {
            self.record_store.defer_replacement(now, key.unit);
        }
        if key.epoch > 0 {
            outputs.push(Output::Feed(FeedEvent::KeyReplaced(key)));
        }
    }

    /// Unwraps the keys that are in use at `now_ms`, although some of their chunks may be missing.
    pub fn unwrap_active_hop_keys(&mut self, now_ms: UnixMs, newest_identity: &Identity) {
        let has_time = self.clock.get_time_source() != TimeSource::WallClock;
        for identity in [&self.identity, newest_identity] {
            let active = (self.records.iter_hop_chunks())
                .filter(|chunk| chunk.activation_ms <= now_ms || !has_time);
            self.hop_keyring.add_chunks(identity, active);
        }
    }

    pub(super) fn unwrap_hop_keys(&mut self) {
        for identity in std::iter::once(&self.identity).chain(&self.standby_identity) {
            (self.hop_keyring).add_chunks(identity, self.records.iter_complete_hop_chunks());
        }
    }
}
