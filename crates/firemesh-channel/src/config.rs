//! The physical parameters of the channel.

use firemesh_types::{RADIO_QUEUE_CAPACITY, RadioProfile};

const IP_RADIO_QUEUE_CAPACITY: usize = 1000;

/// Metres east and north of the scenario's origin.
pub type Position = [f64; 2];

/// Selects a radio's ranges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Elevation {
    Ground,
    Air,
}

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
    /// Returns the number of frames that a radio holds before it refuses more.
    pub fn get_queue_capacity(&self) -> usize {
        match self.radio.has_send_reports {
            true => RADIO_QUEUE_CAPACITY,
            false => IP_RADIO_QUEUE_CAPACITY,
        }
    }

    pub fn get_range_m(&self, first: Elevation, second: Elevation) -> f64 {
        match (first, second) {
            (Elevation::Ground, Elevation::Ground) => self.range_ground_ground_m,
            (Elevation::Air, Elevation::Air) => self.range_air_air_m,
            _ => self.range_air_ground_m,
        }
    }
}

pub(crate) fn is_within(first: Position, second: Position, distance_m: f64) -> bool {
    let [east_m, north_m] = [first[0] - second[0], first[1] - second[1]];
    east_m * east_m + north_m * north_m <= distance_m * distance_m
}
