//! What every protocol shares: time, the node's own log, keys, records and the picture.

pub mod budget;
pub mod checkpoints;
pub mod clock;
pub mod directory;
pub mod drops;
pub mod hop_schedule;
pub mod live_times;
pub mod mesh_clock;
pub mod node_clock;
pub mod own_log;
pub mod pair_keys;
pub mod peer_time;
pub mod picture;
pub mod record_file;
pub mod records;
pub mod replica;
pub mod time_record;
pub mod time_votes;
pub mod token_chain;
pub mod work_stamp;
