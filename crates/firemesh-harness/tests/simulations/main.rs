//! Whole fleets in the simulator. Cargo runs one test binary at a time, so these share one.

mod catch_up;
mod deaf_units;
mod keys_and_restarts;
mod long_slots;
mod near_units;
mod overload;
mod partial_roster;
mod reachability;
mod regressions;
mod rogues;
#[path = "../support/mod.rs"]
mod support;
