//! The node's activities. Each keeps its own state, and meets the others through the context.

pub mod acceptance;
pub mod acknowledger;
pub mod admission;
mod allowances;
pub mod answers;
pub mod catch_up;
pub mod collector;
pub mod decoder;
pub mod fork_search;
pub mod intake;
pub mod introduction;
pub mod inventory;
pub mod key_requester;
pub mod key_spread;
pub mod near_units;
pub mod origin;
pub mod puller;
pub mod record_push;
pub mod records;
pub mod stored_spans;
mod suppression;
pub mod surveyor;
pub mod synchronizer;
mod tagger;
pub mod time_challenger;
pub mod time_evidence;
pub mod transmitter;
