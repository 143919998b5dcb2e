//! The stored form of a node's messages, and the progress of its writes.

use std::time::Duration;

use firemesh_types::{Monotonic, UnixMs};
use serde::Deserialize;

use super::{MessageStore, Origin, ProvisionalMessages};

const HEADER: &[u8] = b"FMMS\x01";
/// Receipts arrive by the hundred, so they share one write. A failed write is repeated as often.
const STORE_INTERVAL: Duration = Duration::from_secs(1);
/// Each store encodes and writes every message, so a large file is stored less often.
const MAX_BYTES_PER_MS: usize = 10_000;

#[derive(Default)]
pub(crate) struct MessageFile {
    due: Option<Monotonic>,
    /// No store begins before this.
    pause_end: Monotonic,
    requested_count: u64,
    answered_count: u64,
    durable_number: u64,
}

impl MessageFile {
    pub fn schedule_store(&mut self, now: Monotonic, is_urgent: bool) {
        let due = if is_urgent { now } else { now + STORE_INTERVAL };
        let due = due.max(self.pause_end);
        self.due = Some(self.due.map_or(due, |earlier| earlier.min(due)));
    }

    pub fn get_deadline(&self) -> Option<Monotonic> {
        self.due
    }

    /// Returns whether the caller must store the file now.
    pub fn take_due_store(&mut self, now: Monotonic) -> bool {
        let is_due = self.due.take_if(|due| *due <= now).is_some();
        self.requested_count += u64::from(is_due);
        is_due
    }

    /// Takes the length of the file that the caller stores at `now`.
    pub fn observe_store(&mut self, now: Monotonic, byte_count: usize) {
        self.pause_end = now + Duration::from_millis((byte_count / MAX_BYTES_PER_MS) as u64);
    }

    pub fn handle_reply(&mut self, now: Monotonic, is_durable: bool) {
        self.answered_count += 1;
        match is_durable {
            true => self.durable_number = self.answered_count,
            false => self.schedule_store(now, false),
        }
    }

    /// Stores are numbered from 1. The next one is the first to hold what the node has now.
    pub fn get_next_number(&self) -> u64 {
        self.requested_count + 1
    }

    pub fn get_durable_number(&self) -> u64 {
        self.durable_number
    }
}

/// Urgent messages come first, so that damage further on spares them, and each precedes its answers. The last items are the ids
/// of the tombstones, as `Origin::Mesh`, and of the provisional messages, which no reader can verify as a message.
pub(crate) fn encode_messages(store: &MessageStore, provisional: &ProvisionalMessages) -> Vec<u8> {
    let mut entries = Vec::from_iter(store.iter_stored_entries());
    entries.retain(|entry| !entry.get_message().body.is_transient());
    entries.sort_by_key(|entry| entry.get_class());
    let tombstones = entries.iter().filter(|entry| entry.is_tombstone);
    let ids = (tombstones.map(|entry| (Origin::Mesh, entry.get_message().id)))
        .chain(provisional.iter_resumable().map(|id| (Origin::Own, id)));
    let ids = Vec::from_iter(ids);
    (entries
        .iter()
        .map(|entry| (entry.origin, &entry.signed.get_bytes()[..])))
    .chain(ids.iter().map(|(origin, id)| (*origin, &id.0[..])))
    .fold(HEADER.to_vec(), |file, item| {
        postcard::to_extend(&item, file).expect("messages serialize to a Vec")
    })
}

/// Ends at any damage. Each message verifies itself, and neighbours send the missing ones again.
pub(crate) fn decode_messages(file: &[u8]) -> impl Iterator<Item = (Origin, &[u8])> {
    decode_items(file.strip_prefix(HEADER).unwrap_or_default())
}

/// `time_ms` is when the node showed the message.
pub(crate) fn encode_log_entry(time_ms: Option<UnixMs>, bytes: &[u8]) -> Vec<u8> {
    postcard::to_stdvec(&(time_ms, bytes)).expect("a message serializes to a Vec")
}

pub fn decode_log_entries(entries: &[u8]) -> impl Iterator<Item = (Option<UnixMs>, &[u8])> {
    decode_items(entries)
}

fn decode_items<'a, Item: Deserialize<'a>>(mut rest: &'a [u8]) -> impl Iterator<Item = Item> {
    std::iter::from_fn(move || {
        let item;
        (item, rest) = postcard::take_from_bytes(rest).ok()?;
        Some(item)
    })
}
