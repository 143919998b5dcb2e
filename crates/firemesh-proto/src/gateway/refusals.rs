//! Takes the alarms of a dialer whose key is not trusted, because its unit may be in danger.
//!
//! The acceptor answers its hello with a refusal, reads one list of alarms, and closes the connection.
//! The dialer gets nothing else, and dials again each second.

use std::collections::BTreeMap;
use std::sync::Arc;

use firemesh_log::peek_message;
use firemesh_types::{CloseReason, ConnectionId, KeyId, Ms};

use super::wire::BackhaulMessage;
use super::{Context, MAX_CONNECTIONS_PER_KEY, import_record};

/// Several round trips of a satellite link.
const ALARM_TIMEOUT_MS: Ms = 5000;
/// Above the emergencies and the duty state that a key holds. Each costs a signature check.
const MAX_ALARM_COUNT: usize = 64;

#[derive(Default)]
pub struct Refusals {
    /// The key of each refused dialer, and when its connection times out.
    dialers: BTreeMap<ConnectionId, (KeyId, Ms)>,
}

impl Refusals {
    pub fn add_dialer(
        &mut self,
        now_ms: Ms,
        id: ConnectionId,
        key: KeyId,
    ) -> Result<(), CloseReason> {
        let same_key = self.dialers.values().filter(|(other, _)| *other == key);
        if same_key.count() >= MAX_CONNECTIONS_PER_KEY {
            return Err(CloseReason::KeyNotTrusted);
        }
        self.dialers.insert(id, (key, now_ms + ALARM_TIMEOUT_MS));
        Ok(())
    }

    pub fn remove_dialer(&mut self, id: ConnectionId) -> Option<KeyId> {
        self.dialers.remove(&id).map(|(key, _)| key)
    }

    pub fn take_expired(&mut self, now_ms: Ms) -> Vec<ConnectionId> {
        let expired = (self.dialers).extract_if(.., |_, (_, deadline_ms)| *deadline_ms <= now_ms);
        expired.map(|(id, _)| id).collect()
    }
}

pub fn encode_own_alarms(context: &Context) -> Arc<[u8]> {
    let replica = &context.replica;
    let alarms = replica
        .records
        .iter()
        .filter(|record| replica.is_own_alarm(record));
    let alarms = alarms.map(|record| &record.bytes[..]).take(MAX_ALARM_COUNT);
    BackhaulMessage::Alarms(alarms.collect()).encode()
}

/// Ignores whatever in `bytes` is not an alarm under `key`.
pub fn import_alarms(context: &mut Context, key: KeyId, bytes: &[u8]) {
    let Some(BackhaulMessage::Alarms(alarms)) = BackhaulMessage::decode(bytes) else {
        return;
    };
    for alarm in alarms.into_iter().take(MAX_ALARM_COUNT) {
        if peek_message(alarm).is_some_and(|(signer, body)| signer == key && body.is_alarming())
            && import_record(context, false, alarm).is_err()
        {
            return;
        }
    }
}
