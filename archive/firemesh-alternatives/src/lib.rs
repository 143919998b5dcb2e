//! The frozen protocols, for comparison with `rotating`, and the selection among all protocols.

pub mod aggregate;
pub mod signed_heads;

mod chains;
mod digest_pull;
mod flood;
mod kind;
mod replica;
#[cfg(test)]
mod testing;
mod upgrade;

pub use kind::ProtocolKind;
