//! The sans-I/O node: admission, dissemination and the picture.

pub mod common;
pub mod rotating;

mod protocol;

pub use protocol::*;
