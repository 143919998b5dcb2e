//! What every protocol shares: time, the node's own log, keys, other units' chains and the picture.

pub mod bits;
pub mod budget;
pub mod chains;
pub mod clock;
pub mod directory;
pub mod drops;
pub mod hop_schedule;
pub mod mesh_clock;
pub mod own_log;
pub mod picture;
pub mod records;
pub mod replica;
