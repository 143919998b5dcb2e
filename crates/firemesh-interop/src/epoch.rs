//! Assembles one epoch from the several messages in which a receiver reports it.
//!
//! The height and the velocity are parts that arrive at their own rates. An epoch waits only for a
//! part that is due in it, and takes any other from the latest message, until that expires.

use firemesh_types::{GnssEpoch, GnssFix, UnixMs};

use crate::climb::ClimbEstimator;
use crate::contradiction::ContradictionDetector;
use crate::geoid::Geoid;
use crate::time::{DAY_MS, TimeFilter};

/// An older height or velocity is unknown.
const MAX_PART_AGE_MS: i64 = 2000;
/// So many epochs with a position and no date show that the receiver sends none.
const MAX_UNDATED_EPOCH_COUNT: u32 = 10;
/// Where the geoid is further from the ellipsoid, a reported separation of zero is a placeholder.
const MAX_ZERO_SEPARATION_ERROR_M: f64 = 10.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ReceiverEpoch {
    pub epoch: GnssEpoch,
    /// Ellipsoid height minus the receiver's sea-level height, if it reported the latter.
    pub geoid_separation_m: Option<f64>,
}

/// What one message, or several merged, say about an epoch.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Observation {
    pub time_of_day_ms: i64,
    pub midnight_ms: Option<UnixMs>,
    /// True if the receiver says that the position is not a measured one.
    pub is_invalid: bool,
    /// True if the height is assumed. It would pass for vertical separation.
    pub is_2d: bool,
    /// Latitude and longitude.
    pub position_deg: Option<[f64; 2]>,
    pub altitude_msl_m: Option<f64>,
    pub altitude_hae_m: Option<f64>,
    pub ground_velocity_mps: Option<[f64; 2]>,
    pub climb_mps: Option<f64>,
    /// True if `climb_mps` may come from two consecutive heights, and not from the receiver.
    pub may_have_derived_climb: bool,
    /// Whether the message that carries the altitude, and the one with the velocity, arrived.
    pub parts: [bool; 2],
}

impl Observation {
    pub fn from_time(time_ms: UnixMs) -> Self {
        let time_of_day_ms = time_ms.rem_euclid(DAY_MS);
        Self {
            time_of_day_ms,
            midnight_ms: Some(time_ms - time_of_day_ms),
            ..Self::default()
        }
    }

    /// Returns whether a part of this observation still holds at `time_of_day_ms`.
    fn is_fresh_at(&self, time_of_day_ms: i64) -> bool {
        self.compute_age_ms(time_of_day_ms) <= MAX_PART_AGE_MS
    }

    fn compute_age_ms(&self, time_of_day_ms: i64) -> i64 {
        (time_of_day_ms - self.time_of_day_ms).rem_euclid(DAY_MS)
    }

    fn merge(&mut self, later: Self) {
        *self = Self {
            time_of_day_ms: self.time_of_day_ms,
            midnight_ms: later.midnight_ms.or(self.midnight_ms),
            is_invalid: self.is_invalid || later.is_invalid,
            is_2d: later.is_2d,
            position_deg: later.position_deg.or(self.position_deg),
            altitude_msl_m: later.altitude_msl_m.or(self.altitude_msl_m),
            altitude_hae_m: later.altitude_hae_m.or(self.altitude_hae_m),
            ground_velocity_mps: later.ground_velocity_mps.or(self.ground_velocity_mps),
            climb_mps: later.climb_mps.or(self.climb_mps),
            may_have_derived_climb: later.may_have_derived_climb,
            parts: [0, 1].map(|index| self.parts[index] || later.parts[index]),
        };
    }
}

/// The messages that carry the height, or those that carry the velocity.
#[derive(Debug, Default)]
struct Part {
    latest: Option<Observation>,
    /// Epochs without this part since the latest one with it.
    skipped_count: u32,
    /// Epochs without this part between the latest two with it.
    expected_skipped_count: u32,
    /// Whether this part has ever come before the other within an epoch.
    has_come_first: bool,
}

impl Part {
    fn is_due(&self) -> bool {
        self.skipped_count == self.expected_skipped_count
    }

    fn count_epoch(&mut self, is_present: bool) {
        if is_present {
            self.expected_skipped_count = std::mem::take(&mut self.skipped_count);
        } else {
            self.skipped_count = self.skipped_count.saturating_add(1);
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct EpochAssembler {
    current: Option<Observation>,
    is_current_emitted: bool,
    /// In the order of [`Observation::parts`].
    parts: [Part; 2],
    /// The latest velocity that came without a time, dated by the epoch before it.
    untimed_velocity: Option<Observation>,
    contradictions: ContradictionDetector,
    undated_epoch_count: u32,
    time_filter: TimeFilter,
    geoid: Geoid,
    climb_estimator: ClimbEstimator,
}

impl EpochAssembler {
    /// Appends the previous epoch if it was still incomplete, and this one if it is now complete.
    pub fn push(&mut self, mut observation: Observation, epochs: &mut Vec<ReceiverEpoch>) {
        let velocity_mps = (observation.ground_velocity_mps)
            .or_else(|| (self.parts[1].latest.or(self.untimed_velocity))?.ground_velocity_mps);
        self.contradictions.observe_position(
            observation.time_of_day_ms,
            observation.position_deg.filter(|_| !observation.is_invalid),
            velocity_mps.map(|[north_mps, east_mps]| north_mps.hypot(east_mps)),
        );
        observation.is_invalid |= self.contradictions.is_contradicted();
        match &mut self.current {
            Some(current) if current.time_of_day_ms == observation.time_of_day_ms => {
                if current.parts == observation.parts.map(|is_present| !is_present) {
                    self.parts[0].has_come_first |= current.parts == [true, false];
                    self.parts[1].has_come_first |= current.parts == [false, true];
                }
                current.merge(observation);
                observation = *current;
            }
            // A part that lags behind the other serves the current epoch, and starts no older one.
            Some(current)
                if observation.is_fresh_at(current.time_of_day_ms)
                    && current.parts == observation.parts.map(|is_present| !is_present) => {}
            _ => {
                epochs.extend(self.finish());
                self.current = Some(observation);
                for part in &mut self.parts {
                    (part.latest).take_if(|latest| !latest.is_fresh_at(observation.time_of_day_ms));
                }
                (self.untimed_velocity)
                    .take_if(|latest| !latest.is_fresh_at(observation.time_of_day_ms));
            }
        }
        for (part, is_present) in self.parts.iter_mut().zip(observation.parts) {
            if is_present {
                part.latest = Some(observation);
            }
        }
        match observation.midnight_ms {
            Some(midnight_ms) => self.push_date(midnight_ms + observation.time_of_day_ms, epochs),
            None => epochs.extend(self.emit_if_complete()),
        }
    }

    /// Returns why the source's positions make no fixes, if they lack a date or agreement.
    pub fn describe_problem(&self) -> Option<&'static str> {
        if self.contradictions.is_contradicted() {
            Some(
                "the link's positions are too far apart for one receiver, so none is read; connect only this unit's receiver",
            )
        } else {
            (self.undated_epoch_count >= MAX_UNDATED_EPOCH_COUNT)
                .then_some("the receiver sends positions without a date; switch on its RMC or ZDA")
        }
    }

    /// Takes a velocity that serves while no message with a time carries one. It may belong to the
    /// epoch before or after it, so no epoch waits for it.
    pub fn push_untimed_velocity(&mut self, velocity_mps: [f64; 2]) {
        self.untimed_velocity =
            (self.current.filter(|current| !current.is_invalid)).map(|current| Observation {
                ground_velocity_mps: Some(velocity_mps),
                ..current
            });
    }

    /// Takes a date and time that need not be an epoch's. It dates the epochs around it.
    pub fn push_date(&mut self, time_ms: UnixMs, epochs: &mut Vec<ReceiverEpoch>) {
        // A receiver without a fix may report an arbitrary date.
        if !self.current.is_some_and(|current| current.is_invalid) {
            self.time_filter.set_reference(time_ms);
        }
        epochs.extend(self.emit_if_complete());
    }

    /// Ends the current epoch, and returns it unless it was already emitted.
    pub fn finish(&mut self) -> Option<ReceiverEpoch> {
        let current = self.current.take()?;
        let epoch = self.emit(&current);
        self.undated_epoch_count = match std::mem::take(&mut self.is_current_emitted) {
            false if !current.is_invalid && current.midnight_ms.is_none() => {
                self.undated_epoch_count.saturating_add(1)
            }
            _ => 0,
        };
        for (part, is_present) in self.parts.iter_mut().zip(current.parts) {
            // Without a fix, a receiver may omit a part that it otherwise sends.
            if is_present || !current.is_invalid {
                part.count_epoch(is_present);
            }
        }
        epoch
    }

    /// Returns the current epoch unless it was already emitted. Later messages still merge into it.
    pub fn flush_epoch(&mut self) -> Option<ReceiverEpoch> {
        self.emit(&self.current?)
    }

    fn emit_if_complete(&mut self) -> Option<ReceiverEpoch> {
        let current = self.current?;
        let has_due_parts = (self.parts.iter().zip(current.parts))
            .all(|(part, is_present)| is_present || !part.is_due());
        // A part that has always come first is lost if the other is here without it.
        let first_parts = self.parts.each_ref().map(|part| part.has_come_first);
        let is_first_part_lost = first_parts[0] != first_parts[1]
            && current.parts == first_parts.map(|is_first| !is_first);
        (current.is_invalid || has_due_parts || is_first_part_lost).then(|| self.emit(&current))?
    }

    fn emit(&mut self, observation: &Observation) -> Option<ReceiverEpoch> {
        // A message without a position does not say that the fix is lost.
        if self.is_current_emitted
            || (!observation.is_invalid && observation.position_deg.is_none())
        {
            return None;
        }
        let time_ms = match observation.midnight_ms {
            Some(midnight_ms) => midnight_ms + observation.time_of_day_ms,
            None => self.time_filter.infer_time_ms(observation.time_of_day_ms)?,
        };
        let [height_part, velocity_part] = self.parts.each_ref().map(|part| part.latest);
        let is_invalid = [Some(*observation), height_part, velocity_part]
            .iter()
            .flatten()
            .any(|part| part.is_invalid);
        let position_deg = observation
            .position_deg
            .filter(|&position_deg| !is_invalid && is_plausible(position_deg));
        if !self.time_filter.accept(time_ms, position_deg.is_some()) {
            return None;
        }
        self.is_current_emitted = true;
        let mut geoid_separation_m = None;
        let fix = position_deg.map(|position_deg| {
            let mut fix = GnssFix {
                latitude_deg: position_deg[0],
                longitude_deg: position_deg[1],
                altitude_hae_m: None,
                ground_velocity_mps: (velocity_part.or(self.untimed_velocity))
                    .and_then(|part| part.ground_velocity_mps),
                climb_mps: None,
            };
            if let Some(part) = height_part.filter(|part| !part.is_2d && !observation.is_2d)
                && let Some(altitude_hae_m) = self.compute_altitude_hae_m(&part, position_deg)
            {
                let age_ms = part.compute_age_ms(observation.time_of_day_ms);
                let (estimator, height_ms) = (&mut self.climb_estimator, time_ms - age_ms);
                fix.climb_mps = match part.climb_mps {
                    None => estimator.estimate_climb_mps(height_ms, altitude_hae_m),
                    Some(climb_mps) if part.may_have_derived_climb => {
                        estimator.correct_gpsd_climb_mps(height_ms, altitude_hae_m, climb_mps)
                    }
                    measured_mps => measured_mps,
                };
                let gain_m = fix.climb_mps.unwrap_or(0.0) * age_ms as f64 / 1000.0;
                fix.altitude_hae_m = Some(altitude_hae_m + gain_m);
                geoid_separation_m = (part.altitude_msl_m.map(|msl_m| altitude_hae_m - msl_m))
                    .filter(|separation_m| separation_m.is_finite());
            }
            fix
        });
        if fix.is_none_or(|fix| fix.altitude_hae_m.is_none()) {
            self.climb_estimator.observe_missing_height();
        }
        Some(ReceiverEpoch {
            epoch: GnssEpoch { time_ms, fix },
            geoid_separation_m,
        })
    }

    fn compute_altitude_hae_m(
        &mut self,
        part: &Observation,
        [latitude_deg, longitude_deg]: [f64; 2],
    ) -> Option<f64> {
        let mut compute_separation_m =
            || self.geoid.compute_separation_m(latitude_deg, longitude_deg);
        match (part.altitude_hae_m, part.altitude_msl_m) {
            (None, msl_m) => Some(msl_m? + compute_separation_m()),
            // One height is reported as both, and nothing says which of the two it is.
            (Some(hae_m), Some(msl_m)) if hae_m == msl_m => {
                (compute_separation_m().abs() <= MAX_ZERO_SEPARATION_ERROR_M).then_some(hae_m)
            }
            (hae_m, _) => hae_m,
        }
    }
}

/// Exact zeros are what receivers and autopilots send before they have a position.
pub(crate) fn is_plausible([latitude_deg, longitude_deg]: [f64; 2]) -> bool {
    latitude_deg.abs() < 90.0
        && longitude_deg.abs() <= 180.0
        && [latitude_deg, longitude_deg] != [0.0; 2]
}
