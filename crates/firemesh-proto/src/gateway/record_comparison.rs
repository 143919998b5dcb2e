//! Compares the records of the two ends of a connection, so that any refusal or loss is repaired.

use std::time::Duration;

use firemesh_log::bits::{BitReader, BitWriter};
use firemesh_replica::Replica;
use firemesh_sync::{Collection, MessageLag, Summary};
use firemesh_types::{Monotonic, Ms, UnitId};

pub const SUMMARY_INTERVAL_MS: Ms = 1000;
/// Differences are comparable only under one salt, and a collision hides one for this long.
const SALT_INTERVAL_MS: Ms = 16_000;
/// A difference that recurs after this long is not a record in transit.
const TRANSIT_TIMEOUT: Duration = Duration::from_millis(1500);
/// Summaries wait behind the records of a long transfer, so a claim never ages more than this.
const MAX_CLAIM_AGE: Duration = Duration::from_secs(4);
const MAX_DIFFERENCE_COUNT: usize = 32;
/// Times that differ by less expire a message within the deadline of its delivery.
const MIN_TIME_DIFFERENCE_MS: u64 = 10_000;

/// The XOR of both ends' checksums. A record that both have gained leaves it unchanged.
type Difference = [u16; Collection::COUNT - 1];

#[derive(Default)]
pub struct RecordComparison {
    /// Since the last agreement or inventory, each with its salt and its first occurrence.
    differences: Vec<((u8, Difference), Monotonic)>,
    message_lag: MessageLag,
    received_at: Monotonic,
    /// True once the peer has answered an inventory, and so has offered all that it held.
    has_answered: bool,
    /// By the last status, the peer's time differs from the node's.
    has_other_time: bool,
    /// By the last summary, the ends hold different first certificates.
    pub has_other_certificates: bool,
    /// The same for the other records of keys.
    pub has_other_keys: bool,
}

/// `age_ms` is the time since the connection opened.
pub fn encode_summary(replica: &Replica, age_ms: Ms) -> Vec<u8> {
    let mut writer = BitWriter::default();
    (replica.summarize_records((age_ms / SALT_INTERVAL_MS) as u8)).write(&mut writer);
    writer.finish()
}

impl RecordComparison {
    /// Returns whether to send an inventory, or `None` if `encoded` is malformed. `is_answered` is
    /// true if the summary follows the answer to this node's last inventory.
    pub fn observe_summary(
        &mut self,
        now: Monotonic,
        replica: &Replica,
        (peer, encoded): (UnitId, &[u8]),
        is_answered: bool,
    ) -> Option<bool> {
        let summary = Summary::read(&mut BitReader::new(encoded))?;
        (self.message_lag).observe_summary(now, peer, &summary, &replica.records);
        self.received_at = now;
        self.has_answered |= is_answered;
        let own = replica.summarize_records(summary.salt);
        let difference: Difference = std::array::from_fn(|index| {
            summary.states[index].checksum ^ own.states[index].checksum
        });
        self.has_other_certificates = difference[Collection::Certificates as usize] != 0;
        self.has_other_keys = difference[Collection::Keys as usize] != 0;
        if !is_answered || difference == Difference::default() {
            self.differences.clear();
            return Some(false);
        }
        let key = (summary.salt, difference);
        if let Some((_, first_at)) = self.differences.iter().find(|(other, _)| *other == key) {
            return Some(now - *first_at >= TRANSIT_TIMEOUT);
        }
        if self.differences.len() == MAX_DIFFERENCE_COUNT {
            self.differences.remove(0);
        }
        self.differences.push((key, now));
        Some(false)
    }

    /// Takes how far the peer's time is ahead of the node's, if the peer has one.
    pub fn observe_time_lead(&mut self, lead_ms: Option<Ms>, round_trip_ms: Ms) {
        let min_difference_ms = MIN_TIME_DIFFERENCE_MS + round_trip_ms.unsigned_abs();
        self.has_other_time = lead_ms.is_some_and(|ms| ms.unsigned_abs() >= min_difference_ms);
    }

    /// Returns whether the peer has messages that this node may lack, and that can change its alerts.
    /// A peer with a wrong time expires other messages, so its summaries would never agree.
    pub fn is_lagging(&self, now: Monotonic, replica: &Replica) -> bool {
        if self.has_answered
            && self.has_other_time
            && replica.clock.find_neighbour_lead_ms(now) == Some(0)
        {
            return false;
        }
        (self.message_lag).is_lagging(now.min(self.received_at + MAX_CLAIM_AGE), &replica.records)
    }
}
