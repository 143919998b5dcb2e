//! Drone conflict, burned ground, untrusted and overdue alerts, as functions of the picture.

mod age;
mod approach;
mod burned_ground;
mod cause;
mod config;
mod conflict;
mod crew;
mod monitor;
mod severity;

pub use age::*;
pub use approach::{AgedFix, Approach, Separation, compute_closest_approach};
pub use burned_ground::{BurnedGround, Edge};
pub use cause::Cause;
pub use config::*;
pub use monitor::*;

/// A raised alert clears only outside thresholds that are this much wider.
const CLEAR_THRESHOLD_FACTOR: f64 = 1.25;
