//! A node's verified state: keys, records, the picture and the history. It has no radio state.

mod age_offsets;
pub mod checkpoints;
pub mod coverage;
pub mod coverage_index;
pub mod directory;
pub mod history;
mod history_cache;
mod hop_keyring;
pub mod item;
pub mod ledger;
pub mod messages;
pub mod own_log;
pub mod parameters;
pub mod picture;
pub mod record_file;
pub mod reload_queue;
mod replica;
mod storage;
pub mod timing;

pub use replica::{RecordError, Replica, ReplicaBoot, report_health};
pub use storage::{Output, StateFile, StoredState};
