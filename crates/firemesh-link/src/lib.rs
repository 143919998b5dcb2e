//! One radio: its keys, its queue, and which of its senders are ignored.

pub mod acknowledgement;
pub mod backlog;
pub mod batching;
pub mod budget;
pub mod contact;
pub mod drops;
pub mod frame;
pub mod hop_schedule;
mod link;
mod pair_keys;
pub mod parameters;
pub mod precedence;
pub mod radio;
pub mod receipts;
pub mod token_chain;
pub mod transit;
pub mod window_lead;
pub mod window_minimum;
pub mod work_stamp;

pub use link::{Link, Output};
