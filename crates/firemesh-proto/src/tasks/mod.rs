//! The activities that join the live path, the link, the replica and the clock.

pub mod acceptance;
pub mod admission;
pub mod answers;
pub mod catch_up;
pub mod forks;
pub mod imports;
pub mod intake;
pub mod live_volunteer;
pub mod near_units;
pub mod no_time_notices;
pub mod reachability;
pub mod stored_spans;
pub mod sync;
pub mod time_challenger;
pub mod time_evidence;
pub mod wrapped_heads;
