//! The sans-I/O node: admission, dissemination and the picture.

pub mod aggregate;
pub mod common;
pub mod signed_heads;

mod digest_pull;
mod flood;
mod kind;
mod protocol;
#[cfg(test)]
mod testing;

pub use kind::ProtocolKind;
pub use protocol::*;
