//! Assembles one epoch from the several messages in which a receiver reports it.

use firemesh_types::{GnssEpoch, GnssFix, UnixMs};

use crate::climb::ClimbEstimator;
use crate::geoid::Geoid;
use crate::time::{DAY_MS, TimeFilter};

/// A part that was absent from this many consecutive epochs is no longer waited for.
const ABSENT_EPOCH_LIMIT: u8 = 3;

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
    /// Latitude and longitude.
    pub position_deg: Option<[f64; 2]>,
    pub altitude_msl_m: Option<f64>,
    pub altitude_hae_m: Option<f64>,
    pub ground_velocity_mps: Option<[f64; 2]>,
    pub climb_mps: Option<f64>,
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

    fn merge(&mut self, later: Self) {
        *self = Self {
            time_of_day_ms: self.time_of_day_ms,
            midnight_ms: later.midnight_ms.or(self.midnight_ms),
            is_invalid: self.is_invalid || later.is_invalid,
            position_deg: later.position_deg.or(self.position_deg),
            altitude_msl_m: later.altitude_msl_m.or(self.altitude_msl_m),
            altitude_hae_m: later.altitude_hae_m.or(self.altitude_hae_m),
            ground_velocity_mps: later.ground_velocity_mps.or(self.ground_velocity_mps),
            climb_mps: later.climb_mps.or(self.climb_mps),
            parts: [0, 1].map(|index| self.parts[index] || later.parts[index]),
        };
    }
}

#[derive(Debug, Default)]
pub(crate) struct EpochAssembler {
    current: Option<Observation>,
    is_current_emitted: bool,
    absent_epoch_counts: [u8; 2],
    time_filter: TimeFilter,
    geoid: Geoid,
    climb_estimator: ClimbEstimator,
}

impl EpochAssembler {
    /// Appends the previous epoch if it was still incomplete, and this one if it is now complete.
    pub fn push(&mut self, observation: Observation, epochs: &mut Vec<ReceiverEpoch>) {
        let current = match &mut self.current {
            Some(current) if current.time_of_day_ms == observation.time_of_day_ms => {
                current.merge(observation);
                *current
            }
            _ => {
                epochs.extend(self.finish());
                *self.current.insert(observation)
            }
        };
        let has_all_parts = (current.parts.iter().zip(self.absent_epoch_counts))
            .all(|(&is_present, absent_count)| is_present || absent_count >= ABSENT_EPOCH_LIMIT);
        if current.is_invalid || (has_all_parts && current.position_deg.is_some()) {
            epochs.extend(self.emit(&current));
        }
    }

    /// Ends the current epoch, and returns it unless it was already emitted.
    pub fn finish(&mut self) -> Option<ReceiverEpoch> {
        // A message with only a time, sent between two epochs, does not say that the fix is lost.
        let current = (self.current.take())
            .filter(|current| current.is_invalid || current.position_deg.is_some())?;
        let epoch = self.emit(&current);
        self.is_current_emitted = false;
        if !current.is_invalid {
            for (count, is_present) in self.absent_epoch_counts.iter_mut().zip(current.parts) {
                *count = if is_present {
                    0
                } else {
                    count.saturating_add(1)
                };
            }
        }
        epoch
    }

    fn emit(&mut self, observation: &Observation) -> Option<ReceiverEpoch> {
        if self.is_current_emitted {
            return None;
        }
        let time_ms = match observation.midnight_ms {
            Some(midnight_ms) => midnight_ms + observation.time_of_day_ms,
            None => self.time_filter.infer_time_ms(observation.time_of_day_ms)?,
        };
        let position_deg = observation
            .position_deg
            .filter(|&position_deg| !observation.is_invalid && is_plausible(position_deg));
        if !self.time_filter.accept(time_ms, position_deg.is_some()) {
            return None;
        }
        self.is_current_emitted = true;
        let mut geoid_separation_m = None;
        let fix = position_deg.map(|[latitude_deg, longitude_deg]| {
            let altitude_hae_m = observation.altitude_hae_m.or_else(|| {
                let altitude_msl_m = observation.altitude_msl_m?;
                Some(altitude_msl_m + self.geoid.compute_separation_m(latitude_deg, longitude_deg))
            });
            geoid_separation_m = (altitude_hae_m.zip(observation.altitude_msl_m))
                .map(|(hae_m, msl_m)| hae_m - msl_m)
                .filter(|separation_m| separation_m.is_finite());
            GnssFix {
                latitude_deg,
                longitude_deg,
                altitude_hae_m,
                ground_velocity_mps: observation.ground_velocity_mps,
                climb_mps: (observation.climb_mps).or_else(|| {
                    (self.climb_estimator).estimate_climb_mps(time_ms, altitude_hae_m?)
                }),
            }
        });
        Some(ReceiverEpoch {
            epoch: GnssEpoch { time_ms, fix },
            geoid_separation_m,
        })
    }
}

/// Exact zeros are what receivers and autopilots send before they have a position.
fn is_plausible([latitude_deg, longitude_deg]: [f64; 2]) -> bool {
    latitude_deg.abs() < 90.0
        && longitude_deg.abs() <= 180.0
        && [latitude_deg, longitude_deg] != [0.0; 2]
}
