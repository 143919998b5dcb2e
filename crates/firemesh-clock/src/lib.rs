//! A node's time as an interval, without I/O. Receiver epochs and neighbours' signed times go in. The
//! best estimate and the upper bound come out.

mod age_offset;
mod clock;
mod neighbours;
mod receiver;
mod time_record;

pub use age_offset::{AgeOffset, AgeStep, OffsetSource};
pub use clock::{BOOT_TIME_MARGIN, Clock, ClockBoot, Time, TimeChange};
pub use neighbours::{TimeAnswer, TimeSource};
pub use receiver::{JITTER_MICROS, JUMP_LIMIT_MICROS};
pub use time_record::TimeRecord;
