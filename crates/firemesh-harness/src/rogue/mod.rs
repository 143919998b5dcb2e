//! Rogues: a wrapper around a node's honest protocol, and the behaviours that it can start.

mod aggregate;
mod behavior;
mod flood;
mod message;
mod replay;
mod signed_heads;
mod thief;
mod wrapper;

pub use message::*;
pub use wrapper::{ProtocolFactory, wrap};
