//! The activities that join the live path, the link, the replica and the clock.

pub mod acceptance;
pub mod admission;
pub mod answers;
pub mod catch_up;
pub mod fork_search;
pub mod intake;
pub mod introduction;
pub mod inventory;
pub mod key_requester;
pub mod key_spread;
pub mod near_units;
pub mod no_time_notices;
pub mod reachability;
pub mod record_push;
pub mod records;
pub mod stored_spans;
mod suppression;
pub mod synchronizer;
pub mod time_challenger;
pub mod time_evidence;
