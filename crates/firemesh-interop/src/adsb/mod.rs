//! Aircraft that an ADS-B receiver or an autopilot reports. Nothing about them is authenticated.

mod basestation;
mod reports;
mod table;

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::basestation::{BaseStationReader, parse_basestation_line};
pub use self::reports::{TrafficReports, merge_tracks};
pub use self::table::{AdsbTable, AdsbTrack, MAX_TRACK_COUNT};

/// Pressure altitude is off by 210 m for 25 hPa, and by as much again at 2,500 m on a hot day.
pub(crate) const PRESSURE_HEIGHT_ERROR_M: f64 = 400.0;
/// Sets an anonymous or a radar track's address apart from an ICAO address with the same digits.
const NON_ICAO_FLAG: u32 = 1 << 24;

/// As text, six hex digits, after a `~` unless it is an ICAO address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct AdsbAddress(pub u32);

/// What one message says of an aircraft.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct AdsbReport {
    pub address: AdsbAddress,
    pub callsign: Option<String>,
    pub position_deg: Option<[f64; 2]>,
    pub height: Option<AdsbHeight>,
    pub ground_velocity_mps: Option<[f64; 2]>,
    pub climb_mps: Option<f64>,
    pub is_on_ground: Option<bool>,
    pub age: Duration,
    /// The unit's own autopilot has this aircraft.
    pub is_from_autopilot: bool,
    /// Its sender may repeat it without increasing `age`.
    pub may_be_repeated: bool,
}

/// The ellipsoid height is within `error_m` of `metres`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct AdsbHeight {
    pub metres: f64,
    pub error_m: f64,
}

impl AdsbAddress {
    pub fn parse(text: &str) -> Option<Self> {
        let (digits, flag) =
            (text.strip_prefix('~')).map_or((text, 0), |rest| (rest, NON_ICAO_FLAG));
        let is_hex = digits.len() == 6 && digits.bytes().all(|byte| byte.is_ascii_hexdigit());
        let number = u32::from_str_radix(digits, 16).ok().filter(|_| is_hex)?;
        Some(Self(number | flag))
    }
}

impl fmt::Display for AdsbAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let prefix = if self.0 & NON_ICAO_FLAG == 0 { "" } else { "~" };
        write!(formatter, "{prefix}{:06X}", self.0 % NON_ICAO_FLAG)
    }
}

impl Serialize for AdsbAddress {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for AdsbAddress {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        Self::parse(text.trim()).ok_or_else(|| {
            serde::de::Error::custom(format!("the address {text:?} is not six hex digits"))
        })
    }
}

/// Keeps what a transponder can send: up to eight letters and digits.
pub(crate) fn clean_callsign(text: &str) -> Option<String> {
    let callsign = String::from_iter(text.chars().filter(char::is_ascii_alphanumeric).take(8));
    (!callsign.is_empty()).then_some(callsign)
}
