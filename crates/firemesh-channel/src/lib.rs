//! The sans-I/O model of the radio channel: one airtime budget, ranges, keyed hopping and loss.
//!
//! Times are durations since the start of the run. The same seed and calls give the same results.

mod access;
mod channel;
mod config;
mod hopping;
mod jammer;
mod medium;
mod reception;
mod topology;

pub use channel::{Channel, Delivery, Frame, Refusal};
pub use config::{ChannelConfig, Elevation, Position};
pub use jammer::{Area, JamPattern, JammerConfig};
pub use medium::{Collisions, CompletedFrame, Medium};
pub use reception::ReceiveQueue;

/// A set of radio indexes.
pub type RadioSet = fixedbitset::FixedBitSet;
