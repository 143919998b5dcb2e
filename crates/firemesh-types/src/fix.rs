//! Positions, as a receiver reports them and as they are signed.

use serde::{Deserialize, Serialize};

use crate::UnixMs;

/// Resolution of signed coordinates: 1.11 m or less, so rounding moves a fix by under 0.8 m.
pub const COORDINATE_STEPS_PER_DEGREE: f64 = 1e5;
/// Resolution of signed velocities: 0.5 m/s per axis.
pub const VELOCITY_STEPS_PER_MPS: f64 = 2.0;

/// The mean radius.
pub const EARTH_RADIUS_M: f64 = 6_371_008.8;

/// One measurement epoch of a GNSS receiver that knows the time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GnssEpoch {
    pub time_ms: UnixMs,
    /// `None` when the receiver reports that it has no fix.
    pub fix: Option<GnssFix>,
}

/// A position at the receiver's resolution, on WGS84.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GnssFix {
    pub latitude_deg: f64,
    pub longitude_deg: f64,
    /// Height above the ellipsoid.
    pub altitude_hae_m: Option<f64>,
    /// North and east.
    pub ground_velocity_mps: Option<[f64; 2]>,
    /// Positive upward.
    pub climb_mps: Option<f64>,
}

/// A position at the resolution that is signed and sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fix {
    /// When the position was measured. A repeated fix keeps its time.
    pub time_ms: UnixMs,
    /// In steps of [`COORDINATE_STEPS_PER_DEGREE`].
    pub latitude: i32,
    pub longitude: i32,
    pub altitude_hae_m: Option<i16>,
    /// North and east, in steps of [`VELOCITY_STEPS_PER_MPS`].
    pub ground_velocity: Option<[i16; 2]>,
    pub climb: Option<i16>,
}

impl Fix {
    /// Rounds `fix` to the signed resolution. Returns `None` for coordinates that are not on Earth.
    pub fn quantize(time_ms: UnixMs, fix: &GnssFix) -> Option<Self> {
        let to_steps = |value: f64| (value * VELOCITY_STEPS_PER_MPS).round() as i16;
        let is_on_earth = fix.latitude_deg.abs() <= 90.0 && fix.longitude_deg.abs() <= 180.0;
        is_on_earth.then(|| Self {
            time_ms,
            latitude: (fix.latitude_deg * COORDINATE_STEPS_PER_DEGREE).round() as i32,
            longitude: (fix.longitude_deg * COORDINATE_STEPS_PER_DEGREE).round() as i32,
            altitude_hae_m: fix
                .altitude_hae_m
                .filter(|altitude| altitude.is_finite())
                .map(|altitude| altitude.round() as i16),
            ground_velocity: fix
                .ground_velocity_mps
                .filter(|velocity| velocity.iter().all(|axis| axis.is_finite()))
                .map(|velocity| velocity.map(to_steps)),
            climb: fix
                .climb_mps
                .filter(|climb| climb.is_finite())
                .map(to_steps),
        })
    }

    /// Converts to degrees, metres and metres per second.
    pub fn to_gnss_fix(&self) -> GnssFix {
        let to_mps = |steps: i16| f64::from(steps) / VELOCITY_STEPS_PER_MPS;
        GnssFix {
            latitude_deg: f64::from(self.latitude) / COORDINATE_STEPS_PER_DEGREE,
            longitude_deg: f64::from(self.longitude) / COORDINATE_STEPS_PER_DEGREE,
            altitude_hae_m: self.altitude_hae_m.map(f64::from),
            ground_velocity_mps: self.ground_velocity.map(|velocity| velocity.map(to_mps)),
            climb_mps: self.climb.map(to_mps),
        }
    }

    /// Returns the metres north and east from `self` to `other` on a local flat Earth.
    pub fn compute_offset_m(&self, other: &Self) -> [f64; 2] {
        let to_degrees = |steps: f64| steps / COORDINATE_STEPS_PER_DEGREE;
        let north_deg = to_degrees(f64::from(other.latitude) - f64::from(self.latitude));
        let east_deg = to_degrees(f64::from(other.longitude) - f64::from(self.longitude));
        let wrapped_east_deg = (east_deg + 180.0).rem_euclid(360.0) - 180.0;
        let east_scale = to_degrees(f64::from(self.latitude)).to_radians().cos();
        [north_deg, wrapped_east_deg * east_scale]
            .map(|degrees| degrees.to_radians() * EARTH_RADIUS_M)
    }

    /// Returns the horizontal distance to `other`.
    pub fn compute_distance_m(&self, other: &Self) -> f64 {
        let [north_m, east_m] = self.compute_offset_m(other);
        north_m.hypot(east_m)
    }
}

/// What a unit says about itself in one slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    /// The newest position that the unit has measured since it started.
    pub fix: Option<Fix>,
    /// False means "alive, no fix": `fix` is only the last known position.
    pub has_fix: bool,
}
