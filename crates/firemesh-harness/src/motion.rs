//! Where units are, and what their GNSS receivers measure.

use std::f64::consts::TAU;

use firemesh_channel::Position;
use firemesh_types::{EARTH_RADIUS_M, GnssFix};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;

use crate::scenario::{Group, Layout};

/// A unit that may roam less than this stands still.
const MIN_ROAM_M: f64 = 1.0;

/// One unit's path: straight legs at constant speed between random waypoints.
pub struct Track {
    home_m: Position,
    roam_m: f64,
    speed_mps: f64,
    altitude_m: f64,
    rng: ChaCha8Rng,
    time_s: f64,
    position_m: Position,
    waypoint_m: Position,
}

impl Track {
    /// Starts the track of the unit that has `index` within `group`.
    pub fn new(group: &Group, index: usize, mut rng: ChaCha8Rng) -> Self {
        let home_m = draw_start_position(group, index, &mut rng);
        Self {
            home_m,
            roam_m: group.roam_m,
            speed_mps: if group.roam_m < MIN_ROAM_M {
                0.0
            } else {
                group.speed_mps
            },
            altitude_m: group.get_altitude_m(),
            time_s: 0.0,
            position_m: home_m,
            waypoint_m: draw_in_disc(home_m, group.roam_m, &mut rng),
            rng,
        }
    }

    pub fn advance(&mut self, time_s: f64) {
        let mut travel_m = self.speed_mps * (time_s - self.time_s);
        self.time_s = time_s;
        while travel_m > 0.0 {
            let (direction, distance_m) = self.get_leg();
            if travel_m < distance_m {
                self.position_m =
                    [0, 1].map(|axis| self.position_m[axis] + direction[axis] * travel_m);
                break;
            }
            travel_m -= distance_m;
            self.position_m = self.waypoint_m;
            self.waypoint_m = draw_in_disc(self.home_m, self.roam_m, &mut self.rng);
        }
    }

    pub fn get_position(&self) -> Position {
        self.position_m
    }

    /// Returns the fix of a receiver whose position is off by `error_m`: east, north and up.
    pub fn measure_fix(&self, origin_deg: [f64; 2], error_m: [f64; 3]) -> GnssFix {
        let [east_m, north_m] = [0, 1].map(|axis| self.position_m[axis] + error_m[axis]);
        let [east, north] = self.get_leg().0;
        let east_radius_m = EARTH_RADIUS_M * origin_deg[0].to_radians().cos();
        let longitude_deg = origin_deg[1] + (east_m / east_radius_m).to_degrees();
        GnssFix {
            latitude_deg: origin_deg[0] + (north_m / EARTH_RADIUS_M).to_degrees(),
            longitude_deg: (longitude_deg + 180.0).rem_euclid(360.0) - 180.0,
            altitude_hae_m: Some(self.altitude_m + error_m[2]),
            ground_velocity_mps: Some([north * self.speed_mps, east * self.speed_mps]),
            climb_mps: Some(0.0),
        }
    }

    /// Returns the unit vector towards the waypoint, and the distance to it.
    fn get_leg(&self) -> ([f64; 2], f64) {
        let offset_m = [0, 1].map(|axis| self.waypoint_m[axis] - self.position_m[axis]);
        let distance_m = offset_m[0].hypot(offset_m[1]);
        (
            offset_m.map(|axis_m| axis_m / distance_m.max(f64::MIN_POSITIVE)),
            distance_m,
        )
    }
}

pub fn draw_gnss_error(noise_m: f64, rng: &mut impl Rng) -> [f64; 3] {
    [(); 3].map(|()| noise_m * rng.sample::<f64, _>(StandardNormal))
}

fn draw_start_position(group: &Group, index: usize, rng: &mut impl Rng) -> Position {
    match group.layout {
        Layout::Ellipse {
            center_m,
            radii_m,
            width_m,
        } => {
            let (sine, cosine) = (rng.random::<f64>() * TAU).sin_cos();
            let offset_m = (rng.random::<f64>() - 0.5) * width_m;
            [
                center_m[0] + (radii_m[0] + offset_m) * cosine,
                center_m[1] + (radii_m[1] + offset_m) * sine,
            ]
        }
        Layout::Disc { center_m, radius_m } => draw_in_disc(center_m, radius_m, rng),
        Layout::Rectangle { center_m, size_m } => {
            [0, 1].map(|axis| center_m[axis] + (rng.random::<f64>() - 0.5) * size_m[axis])
        }
        Layout::Line { from_m, to_m } => {
            let share = index as f64 / (group.count - 1).max(1) as f64;
            [0, 1].map(|axis| from_m[axis] + share * (to_m[axis] - from_m[axis]))
        }
    }
}

fn draw_in_disc(center_m: Position, radius_m: f64, rng: &mut impl Rng) -> Position {
    let distance_m = radius_m * rng.random::<f64>().sqrt();
    let (sine, cosine) = (rng.random::<f64>() * TAU).sin_cos();
    [
        center_m[0] + distance_m * cosine,
        center_m[1] + distance_m * sine,
    ]
}
