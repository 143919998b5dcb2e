//! Whole fleets in the simulator. Cargo runs one test binary at a time, so these share one.

mod backhaul;
mod catch_up;
mod deaf_units;
mod frame_trace;
mod interceptor;
mod invariants;
mod key_change_loss;
mod keys_and_restarts;
mod late_sources;
mod long_slots;
mod mass_enrolment;
mod messages;
mod near_units;
mod overload;
mod partial_roster;
mod perimeters;
mod reachability;
mod regressions;
mod replays;
mod rogues;
mod slow_verifier;
mod sparse_mesh;
mod support;
