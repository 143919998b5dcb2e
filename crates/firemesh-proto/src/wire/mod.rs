//! The frames and notices for keys, records, time and forks. Every parser returns `None` for bytes
//! that it does not accept.

pub mod inventory;
pub mod key_request;
pub mod record;
pub mod time_challenge;
pub mod tip_digests;
