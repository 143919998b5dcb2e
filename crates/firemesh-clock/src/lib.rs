//! A node's time, without I/O. Receiver epochs and peers' signed times go in, and the time and its
//! corrections come out.

mod clock;
mod events;
mod gnss_clock;
mod live_majority;
mod live_times;
mod mesh_clock;
mod node_clock;
mod peer_time;
mod stored_time;
mod time_changes;
mod time_record;
mod time_votes;

pub use clock::{BOOT_TIME_MARGIN, Clock, ClockBoot, PEER_AGREEMENT_MS, Time};
pub use events::{ClockEvent, TimeChange, TimeCorrection};
pub use gnss_clock::{JITTER_MICROS, JUMP_LIMIT_MICROS};
pub use live_times::{DISSENT_LIFETIME, LiveMajority, LiveTimes};
pub use mesh_clock::TimeSource;
pub use stored_time::StoredShift;
pub use time_record::TimeRecord;
