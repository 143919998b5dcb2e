//! The sans-I/O node: admission, dissemination and the picture.

pub mod common;
pub mod rotating;

mod kind;
mod protocol;
mod upgrade;

pub use kind::ProtocolKind;
pub use protocol::*;
