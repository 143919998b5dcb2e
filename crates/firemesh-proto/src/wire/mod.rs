//! The frames and notices for keys, records, time and forks. Every parser returns `None` for bytes
//! that it does not accept.

pub mod fingerprints;
pub mod inventory;
pub mod sync_frame;
pub mod time_challenge;
