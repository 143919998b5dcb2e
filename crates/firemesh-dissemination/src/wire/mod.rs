//! The live path's frames. Every parser returns `None` for bytes that it does not accept.

pub mod broadcast;
pub mod item;
pub mod parity;
pub mod poll;
pub mod proposal;
pub mod request;
pub mod uplink;
