//! The messages that pass between a device with a retired key and the mesh: emergencies and `on_duty`.

use firemesh_log::peek_message;
use firemesh_sync::records::HeldRecord;
use firemesh_types::Trust;

use super::Replica;

impl Replica {
    /// Returns whether `record` is an emergency or an `on_duty` that the node's key has signed for its unit.
    pub fn is_own_alarm(&self, record: &HeldRecord) -> bool {
        let own_key = self.get_own_key();
        record.collection.is_message()
            && peek_message(&record.bytes).is_some_and(|(key, body)| {
                key == own_key
                    && body.is_alarming()
                    && body.get_subject().is_none_or(|unit| unit == key.unit)
            })
    }

    /// Returns whether `bytes` is a message under a retired or marked key, and no alarm. Its signer may be
    /// a thief, so only a sender with a trusted key may pass it on.
    pub fn needs_trusted_sender(&self, bytes: &[u8]) -> bool {
        peek_message(bytes).is_some_and(|(key, body)| {
            self.directory.get_known_trust(key) != Trust::Trusted && !body.is_alarming()
        })
    }
}
