//! How often origins sign and how long relays collect, from the roster's size and the bit rate.
//!
//! Nothing here depends on how busy the air is, which one flooder could control.

use std::time::Duration;

use firemesh_log::Scheme;
use firemesh_types::{RadioProfile, Slot, UnitKind};

use crate::replica::Replica;

/// The loss that the promises cover.
pub const DESIGN_LOSS: f64 = 0.4;
/// Without the seal.
const UPLINK_BYTES: f64 = 12.0;
/// The share of the airtime up to which every fix is signed, and the most that uplinks may take.
const EVERY_SLOT_SHARE: f64 = 0.2;
const MAX_UPLINK_SHARE: f64 = 0.34;
/// If signing every fix takes more than this, a few needless relays fill the channel.
const NARROW_CHANNEL_SHARE: f64 = 0.15;
/// Streams grow with the fleet too, which leaves less for uplinks.
const LARGE_FLEET_UPLINK_SHARE: f64 = 0.27;
/// Every relay repeats half of each Ed25519 signature. See `journal/half-aggregate.md`.
const HALF_AGGREGATE_UPLINK_SHARE: f64 = 0.11;
/// The start-up timeouts allow for the explicit forms of a fleet whose uplinks take this long.
const USUAL_FLEET_UPLINK_MS: f64 = 150.0;
/// The extra start-up time per millisecond beyond that: 4 s for 1200 units at 2.5 Mbit/s.
const START_EXTENSION_FACTOR: f64 = 28.0;
const MAX_START_EXTENSION_MS: f64 = 8000.0;
/// One relay's followers sign in one slot. More of the fleet than this leaves no time for repeats.
const MAX_FOLLOWER_SHARE: f64 = 0.55;
const MAX_PERIOD_MS: u32 = 2000;
const MAX_CADENCE: u8 = 4;
/// Time for about six rounds of polls.
const RETRY_MS: f64 = 120.0;

#[derive(Clone, Copy, Debug)]
pub struct Schedule {
    /// Fixes per signature.
    pub cadence: u8,
    /// The same under congestion. Beyond twice the usual, the wait for a turn costs more than it saves.
    pub max_cadence: u8,
    /// Whether drones that fly near each other may sign in every slot.
    pub has_spare_airtime: bool,
    /// Whether the channel has little room for this fleet's relays.
    pub is_channel_narrow: bool,
    /// Beyond this, some followers of a relay move to another.
    pub max_follower_count: usize,
    /// How long a bundle waits at a non-relay for others to share its signature check.
    pub batch_delay: Duration,
    /// How much longer than usual the relays need to stream every unit's explicit form.
    pub start_extension: Duration,
    /// Added to the timeouts that detect a failed relay. A large fleet's bundles arrive unevenly, and
    /// its reaction to a false alarm fills the channel.
    pub jitter_allowance: Duration,
    /// The rest are in milliseconds from the start of a slot.
    pub stagger_ms: i64,
    pub first_poll_ms: i64,
    pub close_ms: i64,
}

impl Schedule {
    pub fn new(replica: &Replica, radio: &RadioProfile, fixed_cadence: Option<u8>) -> Self {
        let directory = &replica.directory;
        let kinds = || {
            directory
                .iter_current()
                .filter_map(|unit| Some(directory.get_current(unit)?.kind))
        };
        let (unit_count, drone_count) = (
            kinds().count() as f64,
            kinds().filter(|kind| *kind == UnitKind::Drone).count() as f64,
        );
        let slot_ms = replica.get_incident().slot_ms;
        let scheme = replica.own_log.get_scheme();
        let share_limit = match scheme {
            Scheme::Aggregate => MAX_UPLINK_SHARE,
            Scheme::Ed25519 | Scheme::HalfAggregate => HALF_AGGREGATE_UPLINK_SHARE,
        };
        let uplink_bytes = UPLINK_BYTES + scheme.get_seal_length(1) as f64;
        let uplink_ms = (uplink_bytes + f64::from(radio.frame_overhead_bytes)) * 8000.0
            / f64::from(radio.bitrate_bps);
        let get_share =
            |signer_count: f64| signer_count * uplink_ms / (1.0 - DESIGN_LOSS) / f64::from(slot_ms);
        let fits = |cadence: &u8| {
            get_share(unit_count / f64::from(*cadence))
                <= share_limit.min(match *cadence {
                    1 => EVERY_SLOT_SHARE,
                    2 => MAX_UPLINK_SHARE,
                    _ => LARGE_FLEET_UPLINK_SHARE,
                })
        };
        let cadence = fixed_cadence
            .or_else(|| (1..MAX_CADENCE).find(fits))
            .unwrap_or(MAX_CADENCE);
        let count_with_drones = (unit_count - drone_count) / f64::from(cadence) + drone_count;
        let has_spare_airtime = get_share(count_with_drones) <= share_limit;
        let signer_count = if has_spare_airtime {
            count_with_drones
        } else {
            unit_count / f64::from(cadence)
        };
        let first_round_ms = signer_count * uplink_ms;
        let start_extension = Duration::from_millis(
            ((unit_count * uplink_ms - USUAL_FLEET_UPLINK_MS) * START_EXTENSION_FACTOR)
                .clamp(0.0, MAX_START_EXTENSION_MS) as u64,
        );
        Self {
            cadence,
            max_cadence: fixed_cadence.unwrap_or(
                cadence
                    .max((MAX_PERIOD_MS / slot_ms).min(MAX_CADENCE.min(2 * cadence).into()) as u8),
            ),
            has_spare_airtime,
            is_channel_narrow: get_share(unit_count) > NARROW_CHANNEL_SHARE,
            max_follower_count: if cadence > 1 {
                (unit_count * MAX_FOLLOWER_SHARE) as usize
            } else {
                usize::MAX
            },
            batch_delay: Duration::from_millis((first_round_ms * 2.0).min(250.0) as u64),
            start_extension,
            jitter_allowance: start_extension / 8,
            stagger_ms: (first_round_ms * 0.7) as i64 + 2 * i64::from(radio.dwell_ms),
            first_poll_ms: (first_round_ms * 0.7) as i64 + 3 * i64::from(radio.dwell_ms),
            close_ms: (first_round_ms / (1.0 - DESIGN_LOSS) + RETRY_MS) as i64,
        }
    }

    /// Returns how long a bundle may wait for others, `age_ms` after the start of its slot. A late one waits less.
    pub fn compute_batch_delay(&self, age_ms: i64) -> Duration {
        let late_ms = (age_ms - self.close_ms).max(0) as u64;
        (self.batch_delay * 2)
            .saturating_sub(Duration::from_millis(late_ms))
            .clamp(self.batch_delay / 4, self.batch_delay)
    }
}

/// The slots in which a relay's followers sign: those congruent to `phase` modulo `cadence`.
/// Taking turns by relay, not by unit, gives each relay one bundle a period instead of one a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Turn {
    /// Fixes per signature, 1 to 4.
    pub cadence: u8,
    pub phase: u8,
}

impl Default for Turn {
    fn default() -> Self {
        Self {
            cadence: 1,
            phase: 0,
        }
    }
}

impl Turn {
    /// Returns the latest signing slot up to `slot`.
    pub fn get_due_slot(self, slot: Slot) -> Slot {
        slot.saturating_sub(slot.saturating_sub(self.phase.into()) % Slot::from(self.cadence))
    }
}
