//! A run on several machines. The first has the arbiter and the record, and the others join it.

mod clock_offset;
mod join;
mod link;
mod listener;
mod peer;

pub use join::{JoinOptions, join_run};
pub(super) use listener::Listener;
pub(super) use peer::{Peer, SILENCE_TIMEOUT_MICROS};
