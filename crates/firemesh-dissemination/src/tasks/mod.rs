//! The live path's activities. Each keeps its own state, and meets the others through the context.

pub mod acknowledger;
pub mod adopter;
pub mod allowances;
mod announcer;
pub mod clusters;
pub mod collector;
pub mod contention;
mod coverage_monitor;
pub mod decoder;
pub mod early_copies;
pub mod failover;
pub mod feedback;
pub mod link_reporter;
pub mod local_scope;
pub mod merger;
pub mod origin;
pub mod pruner;
pub mod puller;
pub mod set_agreement;
mod tagger;
pub mod transmitter;
mod uplink_fallback;
