//! Drone conflict, burned ground and overdue alerts, as functions of the picture.

mod age;
#[allow(dead_code)]
mod approach;

pub use age::*;
pub use approach::{AgedFix, Approach, Separation, compute_closest_approach};
