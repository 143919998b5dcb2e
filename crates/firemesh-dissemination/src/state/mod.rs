//! The state that the live path's tasks share. Nothing here sends a frame on its own.

pub mod activity;
pub mod convergence;
pub mod load;
pub mod outbox;
pub mod peers;
pub mod push_audit;
pub mod repair_clock;
pub mod sectors;
pub mod selector;
pub mod sparse;
pub mod store;
pub mod thinning;
pub mod verification_pacer;
pub mod verifications;
