//! The live path on one link: self-contained bundles, pushed by forwarders that every node computes
//! from the signed picture. `docs/protocol.md` states its invariants.
//!
//! `wire` is the frames, `forwarder_set` the choice of forwarders, `state` what the node knows, `view`
//! and `context` a task's access to that, and `tasks` what it does. Each uses only those before it.

pub mod context;
pub mod forwarder_set;
pub mod parameters;
pub mod records;
pub mod rounds;
mod set_cover;
pub mod state;
pub mod tasks;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
pub mod view;
pub mod wire;
