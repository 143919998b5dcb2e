//! The daemon: sockets, disk, clock, configuration and the HTTP API.

pub mod clock;
pub mod handle;
pub mod shared;
