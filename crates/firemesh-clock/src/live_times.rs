//! The times that neighbours have given in answer to this node's challenges. A signed frame with an
//! earlier time may be a replay, and an answer cannot be.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_types::{Monotonic, UnitId, UnixMs};

use crate::gnss_clock::JUMP_LIMIT_MICROS;
use crate::mesh_clock::compute_offset_micros;
use crate::time_votes::MAX_DELAY_MICROS;

/// It spans several challenges, so that lost answers rarely change the majority.
const ANSWER_LIFETIME: Duration = Duration::from_secs(20);
/// A frame with another time is a reason to ask for this long.
pub const DISSENT_LIFETIME: Duration = Duration::from_secs(4);
const MIN_MAJORITY_COUNT: usize = 2;

#[derive(Default)]
pub struct LiveTimes {
    answers: BTreeMap<UnitId, Answer>,
}

struct Answer {
    offset_micros: i64,
    round_trip_ms: i64,
    hop_key_epoch: u32,
    at: Monotonic,
}

/// The time of over half of the neighbours that have answered.
#[derive(Clone, Copy)]
pub struct LiveMajority {
    pub(super) offset_micros: i64,
    /// The shortest time from a challenge to an answer of these units.
    pub(super) round_trip_micros: i64,
    pub(super) unit_count: usize,
    /// The latest epoch of a hop key that at least half of these units have reached.
    pub hop_key_epoch: u32,
    /// One of these units.
    pub(super) unit: UnitId,
    at: Monotonic,
}

impl LiveTimes {
    pub fn add_answer(
        &mut self,
        at: Monotonic,
        unit: UnitId,
        time_ms: UnixMs,
        round_trip_ms: i64,
        hop_key_epoch: u32,
    ) {
        let answer = Answer {
            offset_micros: compute_offset_micros(at, time_ms),
            round_trip_ms,
            hop_key_epoch,
            at,
        };
        self.answers.insert(unit, answer);
    }

    pub fn find_majority(&mut self, now: Monotonic) -> Option<LiveMajority> {
        (self.answers).retain(|_, answer| now - answer.at < ANSWER_LIFETIME);
        let mut answers = Vec::from_iter(&self.answers);
        answers.sort_by_key(|(_, answer)| answer.offset_micros);
        let (&unit, &Answer { offset_micros, .. }) = *answers.get(answers.len() / 2)?;
        answers.retain(|(_, answer)| {
            answer.offset_micros.abs_diff(offset_micros) <= JUMP_LIMIT_MICROS as u64
        });
        answers.sort_by_key(|(_, answer)| answer.hop_key_epoch);
        let unit_count = answers.len();
        let round_trip_ms = (answers.iter().map(|(_, answer)| answer.round_trip_ms)).min()?;
        (unit_count >= MIN_MAJORITY_COUNT && 2 * unit_count > self.answers.len()).then(|| {
            LiveMajority {
                offset_micros,
                round_trip_micros: round_trip_ms * 1000,
                unit_count,
                hop_key_epoch: answers[unit_count / 2].1.hop_key_epoch,
                unit,
                at: now,
            }
        })
    }
}

impl LiveMajority {
    pub(super) fn is_recent(&self, now: Monotonic) -> bool {
        now - self.at < ANSWER_LIFETIME
    }
}

pub(super) fn is_same_time(first_micros: i64, second_micros: i64) -> bool {
    first_micros.abs_diff(second_micros) <= MAX_DELAY_MICROS as u64
}
