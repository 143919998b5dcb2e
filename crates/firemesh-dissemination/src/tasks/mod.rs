//! The live path's activities. Each keeps its own state, and meets the others through the context.

pub mod acknowledger;
pub mod allowances;
pub mod collector;
pub mod decoder;
pub mod origin;
pub mod puller;
pub mod surveyor;
mod tagger;
pub mod transmitter;
