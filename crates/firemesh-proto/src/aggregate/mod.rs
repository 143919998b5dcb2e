//! The default protocol: elected relays collect signatures, sum them and stream the sums.
//! `docs/protocol.md` and `docs/relays.md` explain how the parts fit together.

pub mod pair_keys;
pub mod schedule;
pub mod stream;
pub mod token_chain;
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
mod work_stamp;

pub use node::AggregateNode;
