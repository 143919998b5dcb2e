//! The daemon: sockets, disk, clock, configuration and the HTTP API.

pub mod api;
pub mod clock;
pub mod config;
pub mod handle;
pub mod radio;
pub mod shared;
