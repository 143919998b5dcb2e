//! Tells apart the vehicles that use one system id on a link.
//!
//! Addresses cannot, because a router or a telemetry radio merges all senders, and one autopilot
//! may arrive by two paths. A vehicle is the run of estimates whose uptime and position continue.

use std::collections::VecDeque;
use std::time::Duration;

use firemesh_types::Monotonic;

use super::MAX_ACCELERATION_MPS2;
use super::estimate::Estimate;
use crate::distance::compute_distance_m;

/// A vehicle that was silent for this long has left the link.
const PRESENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// A new vehicle is read after this time, in which the previous one would have sent again.
const PROBATION: Duration = Duration::from_millis(1500);
/// A vehicle that was read for this long is the unit's own, rather than one that joins it.
const INCUMBENCY: Duration = Duration::from_secs(10);
/// The delays of one autopilot's messages over two paths differ by less than this.
const MAX_REORDERING_MS: i64 = 1000;
/// After a longer stall of the link, the autopilot counts as a new vehicle.
const MAX_DELAY_MS: i64 = 10_000;
/// An autopilot's clock loses less than one part in this many.
const CLOCK_DRIFT_DIVISOR: i64 = 1000;
const MAX_POSITION_STEP_M: f64 = 25.0;
const MAX_VEHICLE_COUNT: usize = 16;
/// `MAX_DELAY_MS` of messages at 100 Hz.
const MAX_RECENT_MESSAGE_COUNT: usize = 1000;

/// A message's uptime, and its position if it has one.
type MessageKey = (u32, Option<[f64; 2]>);

#[derive(Clone, Copy, Debug)]
struct Vehicle {
    first_heard_at: Monotonic,
    last_heard_at: Monotonic,
    /// On the monotonic clock, according to the least delayed message.
    boot_time_ms: i64,
    uptime_ms: i64,
    estimate: Option<Estimate>,
    is_on_probation: bool,
    /// It joined an incumbent, so it is not read after that one falls silent.
    is_foreign: bool,
}

impl Vehicle {
    fn has_same_clock(&self, boot_time_ms: i64, uptime_ms: i64) -> bool {
        (-MAX_REORDERING_MS..=MAX_DELAY_MS).contains(&(boot_time_ms - self.boot_time_ms))
            && uptime_ms >= self.uptime_ms - MAX_REORDERING_MS
    }

    fn can_reach(&self, estimate: Option<Estimate>) -> bool {
        (self.estimate.zip(estimate)).is_none_or(|(previous, next)| {
            let interval_s = f64::from(previous.uptime_ms.abs_diff(next.uptime_ms)) / 1000.0;
            let [north_mps, east_mps] = previous.position.ground_velocity_mps.unwrap_or_default();
            let speed_mps = north_mps.hypot(east_mps) + MAX_ACCELERATION_MPS2 * interval_s / 2.0;
            let [from_deg, to_deg] = [previous, next]
                .map(|Estimate { position, .. }| [position.latitude_deg, position.longitude_deg]);
            compute_distance_m(from_deg, to_deg) <= MAX_POSITION_STEP_M + speed_mps * interval_s
        })
    }

    fn is_present(&self, now: Monotonic) -> bool {
        now - self.last_heard_at <= PRESENCE_TIMEOUT
    }
}

#[derive(Debug, Default)]
pub(super) struct VehicleTracker {
    /// The most recently heard is last.
    vehicles: Vec<Vehicle>,
    last_conflict_at: Option<Monotonic>,
    /// With their first arrivals, oldest first.
    recent_messages: VecDeque<(Monotonic, MessageKey)>,
}

impl VehicleTracker {
    /// Takes each message that has an uptime. Returns whether it has arrived before, too long ago to
    /// continue its vehicle, as the backlog of a second path does.
    pub fn is_late_copy(
        &mut self,
        now: Monotonic,
        uptime_ms: u32,
        estimate: Option<Estimate>,
    ) -> bool {
        let position = estimate.map(|estimate| estimate.position);
        let key = (
            uptime_ms,
            position.map(|fix| [fix.latitude_deg, fix.longitude_deg]),
        );
        let get_age_ms = |arrived_at: Monotonic| (now - arrived_at).as_millis() as i64;
        let recent = &mut self.recent_messages;
        recent.retain(|(arrived_at, _)| get_age_ms(*arrived_at) <= MAX_DELAY_MS);
        if let Some((arrived_at, _)) = recent.iter().find(|(_, other)| *other == key) {
            // An autopilot that states no uptime repeats its message while it rests.
            let is_overtaken = recent
                .iter()
                .any(|(_, (other_ms, _))| *other_ms > uptime_ms);
            return is_overtaken && get_age_ms(*arrived_at) > MAX_REORDERING_MS;
        }
        if recent.len() == MAX_RECENT_MESSAGE_COUNT {
            recent.pop_front();
        }
        recent.push_back((now, key));
        false
    }

    /// Takes each message that has an uptime, and is no late copy.
    pub fn observe_uptime(&mut self, now: Monotonic, uptime_ms: u32, estimate: Option<Estimate>) {
        let uptime_ms = i64::from(uptime_ms);
        let boot_time_ms = (now.micros / 1000) as i64 - uptime_ms;
        // A backlog that drains looks like a vehicle whose clock approaches the incumbent's.
        let matches = (self.vehicles.iter().enumerate()).filter(|(_, vehicle)| {
            vehicle.has_same_clock(boot_time_ms, uptime_ms) && vehicle.can_reach(estimate)
        });
        let Some((index, _)) = matches.max_by_key(|(_, vehicle)| !vehicle.is_foreign) else {
            if self.vehicles.len() == MAX_VEHICLE_COUNT {
                self.vehicles.remove(0);
            }
            self.vehicles.push(Vehicle {
                first_heard_at: now,
                last_heard_at: now,
                boot_time_ms,
                uptime_ms,
                estimate,
                is_on_probation: !self.vehicles.is_empty(),
                is_foreign: false,
            });
            return;
        };
        let mut vehicle = self.vehicles.remove(index);
        if vehicle.is_present(now) {
            for other in &mut self.vehicles[index..] {
                let has_other_clock =
                    (other.boot_time_ms - vehicle.boot_time_ms).abs() > MAX_REORDERING_MS;
                // One autopilot's estimate may jump and return, but not jump there again.
                if has_other_clock || vehicle.first_heard_at > other.first_heard_at {
                    self.last_conflict_at = Some(now);
                }
                other.is_foreign |= has_other_clock
                    && !vehicle.is_foreign
                    && other.first_heard_at >= vehicle.first_heard_at + INCUMBENCY;
            }
        }
        let drift_ms = (now - vehicle.last_heard_at).as_millis() as i64;
        vehicle.boot_time_ms = boot_time_ms
            .min(vehicle.boot_time_ms + (drift_ms + CLOCK_DRIFT_DIVISOR - 1) / CLOCK_DRIFT_DIVISOR);
        (vehicle.last_heard_at, vehicle.uptime_ms) = (now, uptime_ms);
        vehicle.estimate = estimate.or(vehicle.estimate);
        vehicle.is_on_probation &= now - vehicle.first_heard_at < PROBATION;
        self.vehicles.push(vehicle);
    }

    /// Returns whether two vehicles send, or only one that is not the unit's own.
    pub fn is_ambiguous(&self, now: Monotonic) -> bool {
        (self.last_conflict_at).is_some_and(|time| now - time <= PRESENCE_TIMEOUT)
            || self
                .find_latest(now)
                .is_some_and(|vehicle| vehicle.is_foreign)
    }

    /// Returns whether messages that arrive now can be taken for the unit's own.
    pub fn is_readable(&self, now: Monotonic) -> bool {
        !self.is_ambiguous(now)
            && (self.find_latest(now)).is_none_or(|vehicle| !vehicle.is_on_probation)
    }

    /// Returns whether the latest uptime came from the present vehicle that was heard first.
    pub fn is_latest_the_incumbent(&self, now: Monotonic) -> bool {
        self.find_latest(now).is_some_and(|latest| {
            let mut competitors = (self.vehicles.iter())
                .filter(|vehicle| vehicle.is_present(now) && !vehicle.is_foreign);
            !latest.is_foreign
                && competitors.all(|competitor| competitor.first_heard_at >= latest.first_heard_at)
        })
    }

    fn find_latest(&self, now: Monotonic) -> Option<&Vehicle> {
        (self.vehicles.last()).filter(|vehicle| vehicle.is_present(now))
    }
}
