//! The sans-I/O node: admission, dissemination and the picture.

pub mod aggregate;
pub mod common;

mod kind;
mod protocol;
#[cfg(test)]
mod testing;

pub use kind::ProtocolKind;
pub use protocol::*;
