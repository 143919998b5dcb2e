//! NMEA, gpsd, MAVLink, ADS-B, Cursor-on-Target and perimeter formats, without I/O.

pub mod adsb;
mod climb;
mod contradiction;
pub mod cot;
mod datum_confirmation;
mod distance;
mod epoch;
pub mod geoid;
pub mod gpsd;
mod gpsd_selection;
mod gpsd_shared_sentences;
pub mod mavlink;
pub mod nmea;
pub mod perimeter;
pub mod time;
mod velocity;
pub mod xml;
pub mod zone;

pub use epoch::ReceiverEpoch;
