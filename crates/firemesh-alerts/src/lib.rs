//! Emergency, conflict, burned ground, zone, untrusted and overdue alerts, as functions of the picture.

mod age;
mod airspace;
mod approach;
mod burned_ground;
mod cause;
mod config;
mod conflict;
mod crew;
mod duty;
mod edge_index;
mod flights;
mod monitor;
mod reported_aircraft;
mod severity;
mod zone;

pub use age::*;
pub use approach::{AgedFix, Approach, Separation, compute_closest_approach};
pub use burned_ground::{BurnedGround, Edge};
pub use cause::Cause;
pub use config::*;
pub use duty::StandDown;
pub use flights::FlightDetector;
pub use monitor::*;
pub use reported_aircraft::ReportedAircraft;
pub use zone::{IndexedZone, ZoneOffset};

/// A raised alert clears only outside thresholds that are this much wider.
const CLEAR_THRESHOLD_FACTOR: f64 = 1.25;
