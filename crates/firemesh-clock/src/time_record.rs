//! The time under which a node has stored its updates. It precedes the file of silent heads, so one
//! write replaces both.

use firemesh_types::{Slot, TimeBase, UnitId, UnixMs, UpdateHash};
use serde::{Deserialize, Serialize};

const FILE_HEADER: [u8; 1] = [3];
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

/// A confirmed jump back, which a return to the abandoned time undoes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeStep {
    pub step_micros: i64,
    /// The first slot that the node received under the abandoned time.
    pub start_slot: Slot,
    /// The slot of the jump, under the corrected time.
    pub correction_slot: Slot,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeRecord {
    pub host_clock: HostClock,
    pub base: TimeBase,
    /// When the record was made.
    pub time_ms: UnixMs,
    /// Updates from this slot on are of this time.
    pub start_slot: Slot,
    /// Heads from this slot to `start_slot` may be of this time or of an earlier one.
    pub unverified_slot: Slot,
    /// If time returns by this much, those heads are of the earlier time.
    pub unverified_lead_micros: Option<i64>,
    pub last_step: Option<TimeStep>,
    /// By unit: the shifted slot of each entry that the picture file holds at its signed one.
    pub moved_entries: Vec<(UnitId, UpdateHash, Slot)>,
}

impl TimeRecord {
    /// Returns the record of a file of silent heads, if it has an intact one, and the rest of the file.
    pub fn split_file(file: &[u8]) -> (Option<Self>, &[u8]) {
        let split_record = || {
            let (length, rest) = file.strip_prefix(&FILE_HEADER)?.split_first_chunk()?;
            let (checksum, rest) = rest.split_first_chunk::<CHECKSUM_BYTES>()?;
            let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
            let is_intact = blake3::hash(body).as_bytes().starts_with(checksum);
            Some((postcard::from_bytes(body).ok().filter(|_| is_intact), rest))
        };
        split_record().unwrap_or((None, file))
    }

    pub fn encode(&self) -> Vec<u8> {
        let body = postcard::to_allocvec(self).expect("every field can be serialized");
        let (length, hash) = ((body.len() as u32).to_le_bytes(), blake3::hash(&body));
        let checksum = &hash.as_bytes()[..CHECKSUM_BYTES];
        [&FILE_HEADER, &length[..], checksum, &body].concat()
    }

    /// Returns the record's time on the monotonic clock of `host_clock`. After a power cycle only the
    /// wall clock carries it, which may have been set or stopped meanwhile.
    pub fn translate_base(&self, host_clock: HostClock) -> TimeBase {
        let change_micros = match self.host_clock.monotonic_id == host_clock.monotonic_id {
            true => 0,
            false => (host_clock.wall_base.offset_micros)
                .saturating_sub(self.host_clock.wall_base.offset_micros),
        };
        TimeBase {
            offset_micros: self.base.offset_micros.saturating_add(change_micros),
        }
    }

    /// Returns whether `newer` differs too little to be stored.
    pub fn is_equivalent(&self, newer: &Self) -> bool {
        let is_near = |first: TimeBase, second: TimeBase| {
            first.offset_micros.abs_diff(second.offset_micros) <= MAX_OFFSET_CHANGE_MICROS
        };
        let get_exact_fields = |record: &Self| {
            let correction_slot = record.last_step.map(|step| step.correction_slot);
            let slots = (record.start_slot, record.unverified_slot, correction_slot);
            (record.host_clock.monotonic_id, slots)
        };
        is_near(self.base, newer.base)
            && is_near(self.host_clock.wall_base, newer.host_clock.wall_base)
            && self.time_ms.abs_diff(newer.time_ms) <= MAX_AGE_MS
            && get_exact_fields(self) == get_exact_fields(newer)
            && (newer.moved_entries.iter())
                .all(|entry| self.moved_entries.binary_search(entry).is_ok())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damaged_record_is_dropped_and_the_heads_stay() {
        let base = TimeBase { offset_micros: 7 };
        let record = TimeRecord {
            host_clock: HostClock {
                monotonic_id: [1; 16],
                wall_base: base,
            },
            base,
            time_ms: 9,
            start_slot: 5,
            unverified_slot: 4,
            unverified_lead_micros: None,
            last_step: None,
            moved_entries: vec![(UnitId(3), [2; 16], 6)],
        };
        let heads = &[2, 1, 0, 9][..];
        let file = [&record.encode(), heads].concat();
        assert_eq!(TimeRecord::split_file(heads), (None, heads));
        assert_eq!(TimeRecord::split_file(&file), (Some(record), heads));
        for index in FILE_HEADER.len() + size_of::<u32>()..file.len() - heads.len() {
            let mut damaged = file.clone();
            damaged[index] ^= 1;
            assert_eq!(TimeRecord::split_file(&damaged), (None, heads));
        }
    }
}
