//! The time under which a node has stored its updates, and their age offsets. It precedes the file of
//! silent heads, so one write replaces both.

use std::ops::Range;

use firemesh_types::{KeyId, Monotonic, PictureEntry, Slot, TimeBase, UnitId, UnixMs, UpdateHash};
use serde::{Deserialize, Serialize};

use crate::age_offset::AgeOffset;

const VERSION: u8 = 4;
/// That of 95abf6d.
const SHIFT_VERSION: u8 = 3;
const CHECKSUM_BYTES: usize = 4;
/// A smaller change of a clock's offset causes no write.
const MAX_OFFSET_CHANGE_MICROS: u64 = 200_000;
/// Bounds the drift that a later boot must allow for.
const MAX_AGE_MS: u64 = 600_000;

/// The host's clocks, which outlast the process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostClock {
    /// Equal for two processes only if they have the same monotonic clock.
    pub monotonic_id: [u8; 16],
    pub wall_base: TimeBase,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeRecord {
    pub host_clock: HostClock,
    pub base: TimeBase,
    /// When the record was made.
    pub time_ms: UnixMs,
    /// By unit and signed slot. Any other stored update has none.
    pub offsets: Vec<((UnitId, Slot), AgeOffset)>,
    /// The jumps back that mark the history: the slot of each, and how far its abandoned time is ahead.
    pub steps_back: Vec<(Slot, AgeOffset)>,
    /// For the picture's entries whose runs name one.
    pub max_used_slots: Vec<(KeyId, Slot)>,
    /// The slots through which the node has run between its jumps. The last range is still open.
    /// They follow the other fields, so 0.5.0 ignores them, and its records have none.
    #[serde(skip)]
    pub passed_slots: Vec<Range<Slot>>,
}

/// The body of `SHIFT_VERSION`, in which each entry has its signed slot less a shift.
#[derive(Deserialize)]
struct ShiftRecord {
    host_clock: HostClock,
    base: TimeBase,
    time_ms: UnixMs,
    _start_slots: (Slot, Slot, Option<i64>),
    /// Its length in microseconds, the first slot of the abandoned time, and the slot of the jump.
    last_step: Option<(i64, Slot, Slot)>,
    moved_entries: Vec<(UnitId, UpdateHash, Slot)>,
}

impl TimeRecord {
    pub(crate) fn new(host_clock: HostClock, base: TimeBase, now: Monotonic) -> Self {
        Self {
            host_clock,
            base,
            time_ms: base.to_unix_ms(now),
            offsets: Vec::new(),
            steps_back: Vec::new(),
            max_used_slots: Vec::new(),
            passed_slots: Vec::new(),
        }
    }

    /// Returns the latest time that the boot which made the record can have reached under it.
    pub fn get_max_time_ms(&self) -> UnixMs {
        self.time_ms.saturating_add(MAX_AGE_MS as i64)
    }

    /// Returns the record of a file of silent heads, if it has an intact one, and the rest of the file.
    /// `entries` are those of the picture file.
    pub fn split_file<'a>(
        file: &'a [u8],
        entries: &[PictureEntry],
        slot_ms: u32,
    ) -> (Option<Self>, &'a [u8]) {
        let split_record = || {
            let (&version @ (VERSION | SHIFT_VERSION), rest) = file.split_first()? else {
                return None;
            };
            let (length, rest) = rest.split_first_chunk()?;
            let (checksum, rest) = rest.split_first_chunk::<CHECKSUM_BYTES>()?;
            let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
            let record = match version {
                _ if !blake3::hash(body).as_bytes().starts_with(checksum) => None,
                VERSION => postcard::take_from_bytes(body)
                    .ok()
                    .map(|(record, rest)| Self {
                        passed_slots: postcard::from_bytes(rest).unwrap_or_default(),
                        ..record
                    }),
                _ => (postcard::from_bytes(body).ok())
                    .map(|record| Self::migrate_record(record, entries, slot_ms)),
            };
            Some((record, rest))
        };
        split_record().unwrap_or((None, file))
    }

    fn migrate_record(record: ShiftRecord, entries: &[PictureEntry], slot_ms: u32) -> Self {
        let offsets = record
            .moved_entries
            .iter()
            .filter_map(|(unit, hash, slot)| {
                let entry = entries.iter().find(|entry| entry.hash == *hash)?;
                let ms = firemesh_types::to_start_ms(entry.sequence.checked_sub(*slot)?, slot_ms);
                Some(((*unit, entry.sequence), AgeOffset::from_report(ms)))
            });
        Self {
            host_clock: record.host_clock,
            base: record.base,
            time_ms: record.time_ms,
            offsets: offsets.collect(),
            max_used_slots: Vec::new(),
            passed_slots: Vec::new(),
            steps_back: Vec::from_iter(
                record
                    .last_step
                    .map(|(micros, _, slot)| (slot, AgeOffset::from_report(micros / 1000))),
            ),
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let body = postcard::to_allocvec(&(self, &self.passed_slots))
            .expect("every field can be serialized");
        let (length, hash) = ((body.len() as u32).to_le_bytes(), blake3::hash(&body));
        let checksum = &hash.as_bytes()[..CHECKSUM_BYTES];
        [&[VERSION], &length[..], checksum, &body].concat()
    }

    /// Returns the record's time on the monotonic clock of `host_clock`. After a power cycle only the
    /// wall clock carries it, which may have been set or stopped meanwhile.
    pub(crate) fn translate_base(&self, host_clock: HostClock) -> TimeBase {
        let change_micros = match self.host_clock.monotonic_id == host_clock.monotonic_id {
            true => 0,
            false => (host_clock.wall_base.offset_micros)
                .saturating_sub(self.host_clock.wall_base.offset_micros),
        };
        TimeBase {
            offset_micros: self.base.offset_micros.saturating_add(change_micros),
        }
    }

    /// Returns whether the clocks of `newer` differ too little to be stored.
    pub fn has_same_clocks(&self, newer: &Self) -> bool {
        let is_near = |first: TimeBase, second: TimeBase| {
            first.offset_micros.abs_diff(second.offset_micros) <= MAX_OFFSET_CHANGE_MICROS
        };
        is_near(self.base, newer.base)
            && is_near(self.host_clock.wall_base, newer.host_clock.wall_base)
            && self.time_ms.abs_diff(newer.time_ms) <= MAX_AGE_MS
            && self.host_clock.monotonic_id == newer.host_clock.monotonic_id
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damaged_record_is_dropped_and_the_heads_stay() {
        let base = TimeBase { offset_micros: 7 };
        let host_clock = HostClock {
            monotonic_id: [1; 16],
            wall_base: base,
        };
        let mut record = TimeRecord::new(host_clock, base, Monotonic::default());
        record.offsets.push(((UnitId(3), 6), AgeOffset::default()));
        record.passed_slots.extend([3..9, 1..1]);
        let heads = &[2, 1, 0, 9][..];
        let file = [&record.encode(), heads].concat();
        assert_eq!(TimeRecord::split_file(heads, &[], 500), (None, heads));
        assert_eq!(
            TimeRecord::split_file(&file, &[], 500),
            (Some(record), heads)
        );
        for index in 1 + size_of::<u32>()..file.len() - heads.len() {
            let mut damaged = file.clone();
            damaged[index] ^= 1;
            assert_eq!(TimeRecord::split_file(&damaged, &[], 500), (None, heads));
        }
    }
}
