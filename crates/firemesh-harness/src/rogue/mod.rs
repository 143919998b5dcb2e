//! Rogues: a wrapper around a node's honest protocol, and the behaviours that it can start.

mod behavior;
mod factory;
mod flood;
mod message;
mod replay;
mod rotating;
mod thief;
mod wrapper;

pub use factory::ProtocolFactory;
pub use message::*;
pub use wrapper::wrap;
