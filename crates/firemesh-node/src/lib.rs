//! The daemon: sockets, disk, clock, configuration and the HTTP API.

mod airtime;
pub mod api;
pub mod clock;
pub mod config;
mod credentials;
pub mod daemon;
mod event_loop;
pub mod handle;
mod inbox;
pub mod link;
pub mod output;
pub mod position;
pub mod radio;
pub mod shared;
pub mod storage;
mod udp_socket;
pub mod tracks;
mod verifier;
mod warning;
