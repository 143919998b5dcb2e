//! The default protocol: self-contained bundles, pushed by forwarders that every node computes
//! from the signed picture and that change each second. `docs/protocol.md` states its invariants.
//!
//! `wire` is the frames, `plan` the choice of forwarders, `state` what the node knows, and `tasks`
//! what it does. Each uses only those before it.

#[cfg(test)]
mod announcement_tests;
#[cfg(test)]
mod blame_tests;
mod context;
mod node;
pub mod parameters;
pub mod plan;
#[cfg(test)]
mod recovery_tests;
mod set_cover;
mod state;
mod tasks;
pub mod wire;

pub use node::RotatingNode;
