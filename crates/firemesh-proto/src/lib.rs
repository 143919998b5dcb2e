//! The sans-I/O node. It composes the clock, the replica, the link and the live path.

#[cfg(test)]
mod announcement_tests;
#[cfg(test)]
mod blackout_tests;
#[cfg(test)]
mod blame_tests;
mod composition;
mod gateway;
mod health;
mod kind;
mod node;
pub mod parameters;
mod protocol;
#[cfg(test)]
mod recovery_tests;
mod second_radio;
mod tasks;
mod upgrade;
pub mod wire;

pub use gateway::wire as backhaul_wire;
pub use kind::ProtocolKind;
pub use node::RotatingNode;
pub use protocol::*;
pub use second_radio::DualRadioNode;
