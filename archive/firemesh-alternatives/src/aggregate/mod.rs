//! The protocol of release 0.2.0: elected relays collect signatures, sum them and stream the sums.
//! `journal/aggregate-protocol.md` explains how the parts fit together.

pub mod schedule;
pub mod stream;
pub mod wire;

mod admission;
mod announcer;
mod backbone;
mod bridge;
mod bundle_encoder;
mod collapse;
mod context;
mod coverage;
mod crowd;
mod direct;
mod election;
mod grounding;
mod hints;
mod history;
mod hold_back;
mod intake;
mod introduction;
mod key_recovery;
mod node;
mod nomination;
mod origin;
mod peer;
mod peers;
mod puller;
mod reach;
mod receive_delay;
mod reception;
mod relay;
mod role;
mod search;
mod send_queue;
mod succession;
mod survey;
mod takeover;
#[cfg(test)]
mod test_node;
mod tip_sweep;
mod unshared;

pub use history::{FILE_VERSION, MIN_SEGMENT_COUNT, RETENTION_MS, decode_segment};
pub use node::AggregateNode;
