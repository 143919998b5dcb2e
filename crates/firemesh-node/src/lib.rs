//! The daemon: sockets, disk, clock, configuration and the HTTP API.

mod airtime;
pub mod alerts;
pub mod api;
pub mod clock;
pub mod config;
pub mod credentials;
pub mod daemon;
mod essential_thread;
mod event_loop;
pub mod handle;
pub mod history;
mod identity_copy;
mod inbox;
pub mod link;
pub mod output;
pub mod position;
pub mod radio;
pub mod shared;
pub mod storage;
pub mod submission;
mod tcp_listener;
pub mod tracks;
mod udp_socket;
mod verifier;
pub mod warning;
