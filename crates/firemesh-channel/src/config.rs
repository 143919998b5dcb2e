//! The physical parameters of the channel.

use std::time::Duration;

use firemesh_types::{RadioProfile, UnitKind};

/// Metres east and north of the scenario's origin.
pub type Position = [f64; 2];

#[derive(Clone, Debug, PartialEq)]
pub struct ChannelConfig {
    pub radio: RadioProfile,
    pub frequency_count: u32,
    /// The probability of loss for each frame at each receiver, on top of jamming.
    pub fading_loss: f64,
    pub range_ground_ground_m: f64,
    pub range_air_ground_m: f64,
    pub range_air_air_m: f64,
    /// Lets two frames overlap when no radio is in range of both transmitters.
    pub spatial_reuse: bool,
}

impl Default for ChannelConfig {
    fn default() -> Self {
        Self {
            radio: RadioProfile::default(),
            frequency_count: 50,
            fading_loss: 0.0,
            range_ground_ground_m: 1500.0,
            range_air_ground_m: 6000.0,
            range_air_air_m: 15_000.0,
            spatial_reuse: false,
        }
    }
}

impl ChannelConfig {
    /// Returns the airtime of a frame of `length` bytes, overhead included.
    pub fn compute_airtime(&self, length: usize) -> Duration {
        let bit_count = (length as u64 + u64::from(self.radio.frame_overhead_bytes)) * 8;
        Duration::from_nanos((bit_count * 1_000_000_000).div_ceil(self.radio.bitrate_bps.into()))
    }

    pub fn get_range_m(&self, first: UnitKind, second: UnitKind) -> f64 {
        match (first, second) {
            (UnitKind::Crew, UnitKind::Crew) => self.range_ground_ground_m,
            (UnitKind::Drone, UnitKind::Drone) => self.range_air_air_m,
            _ => self.range_air_ground_m,
        }
    }
}

pub(crate) fn is_within(first: Position, second: Position, distance_m: f64) -> bool {
    let [east_m, north_m] = [first[0] - second[0], first[1] - second[1]];
    east_m * east_m + north_m * north_m <= distance_m * distance_m
}
