//! NMEA, gpsd, MAVLink, Cursor-on-Target and perimeter formats, without I/O.

mod climb;
mod contradiction;
pub mod cot;
mod datum_confirmation;
mod distance;
mod epoch;
pub mod geoid;
pub mod gpsd;
mod gpsd_selection;
pub mod mavlink;
pub mod nmea;
pub mod perimeter;
pub mod time;
mod velocity;
pub mod xml;

pub use epoch::ReceiverEpoch;
