//! The wire format of the aggregate protocol. `journal/aggregate-protocol.md` describes it bit by bit.

pub mod announce;
pub mod bundle;
pub mod direct;
pub mod header;
pub mod item;
pub mod key_request;
pub mod pull;
pub mod run;
pub mod stream_frame;
pub mod uplink;

mod relative_start;

#[cfg(test)]
mod tests;
