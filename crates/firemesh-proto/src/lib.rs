//! The sans-I/O node: admission, dissemination and the picture.

mod protocol;

pub use protocol::*;
