//! Position input: an NMEA receiver, gpsd or a MAVLink autopilot.

mod autopilot;
mod datum_flag;
mod datum_notice;
mod fixed;
mod flight_duty;
mod flushing_reader;
mod gpsd;
mod nmea;
mod own_position;
mod replay;
mod sink;
mod takeoff_file;
mod unsigned;

use std::io::{self, BufRead};
use std::num::NonZeroU8;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use serde::Deserialize;

use crate::handle::NodeHandle;
use crate::link::{LinkAddress, LinkOptions, MAX_LINE_BYTES};
pub use crate::source_health::{SourceHealth, SourceState, SourceStatus, UnsignedPosition};
pub(crate) use autopilot::Autopilot;
use datum_flag::DatumFlag;
pub use fixed::FixedPosition;
pub(crate) use flight_duty::start_duty_updates;
pub(crate) use own_position::OwnPosition;
use sink::EpochSink;
pub(crate) use sink::GeoidSeparation;
pub(crate) use takeoff_file::TakeoffFile;
pub(crate) use unsigned::{find_unsigned_fix, is_newest_fix_misdated};

/// A source that sends nothing for this long is reconnected, which repeats the node's requests.
const SOURCE_SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// An autopilot reads its receiver on a fast line. This allows for that, and for the link to the node.
const AUTOPILOT_MAX_DELAY_MS: u16 = 500;
/// A receiver is sent nothing about any unit, so any route serves.
const SOURCE_LINK_OPTIONS: LinkOptions = LinkOptions {
    silence_timeout: Some(SOURCE_SILENCE_TIMEOUT),
    radio_interface: None,
};

/// The `[position.KIND]` table of the configuration.
#[derive(Debug, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum PositionConfig {
    Nmea {
        link: LinkAddress,
        max_delay_ms: Option<u16>,
    },
    /// A log, each epoch of which is passed on when the system clock reaches its time.
    NmeaFile {
        path: PathBuf,
        /// Moves the log's first epoch to the present. Only for exercises and tests.
        #[serde(default)]
        shift_to_now: bool,
    },
    Gpsd {
        #[serde(default = "get_default_gpsd_link")]
        link: LinkAddress,
        /// gpsd's name of the receiver to read, such as `/dev/ttyACM0`.
        device: Option<String>,
        max_delay_ms: Option<u16>,
    },
    Mavlink {
        link: LinkAddress,
        #[serde(default = "get_default_system_id")]
        system_id: NonZeroU8,
        max_delay_ms: Option<u16>,
    },
}

impl PositionConfig {
    fn format_name(&self) -> String {
        match self {
            Self::Nmea { link, .. } => format!("nmea {link}"),
            Self::NmeaFile { path, .. } => format!("nmea_file {}", path.display()),
            Self::Gpsd { link, .. } => format!("gpsd {link}"),
            Self::Mavlink {
                link, system_id, ..
            } => format!("mavlink {link}, system {system_id}"),
        }
    }

    /// Returns the longest time from an epoch to its arrival, if the operator has stated it.
    pub(crate) fn get_max_delay(&self) -> Option<Duration> {
        let delay_ms = match self {
            Self::Nmea { max_delay_ms, .. } | Self::Gpsd { max_delay_ms, .. } => *max_delay_ms,
            Self::Mavlink { max_delay_ms, .. } => max_delay_ms.or(Some(AUTOPILOT_MAX_DELAY_MS)),
            Self::NmeaFile { .. } => None,
        };
        delay_ms.map(|delay_ms| Duration::from_millis(delay_ms.into()))
    }

    pub(crate) fn get_link(&self) -> Option<&LinkAddress> {
        match self {
            Self::Nmea { link, .. } | Self::Gpsd { link, .. } | Self::Mavlink { link, .. } => {
                Some(link)
            }
            Self::NmeaFile { .. } => None,
        }
    }

    /// Makes a relative path relative to `base_directory`.
    pub fn resolve_paths(&mut self, base_directory: &Path) {
        if let Self::NmeaFile { path, .. } = self {
            *path = base_directory.join(&*path);
        }
    }
}

/// What the outputs share with the position input.
#[derive(Default)]
pub struct PositionSource {
    pub(crate) geoid_separation: GeoidSeparation,
    pub(crate) own_position: OwnPosition,
    pub(crate) autopilot: Option<Autopilot>,
}

pub(crate) fn start_source(
    config: Option<&PositionConfig>,
    handle: &NodeHandle,
    state_directory: &Path,
    radio_interface: Option<&str>,
) -> anyhow::Result<PositionSource> {
    let mut source = PositionSource::default();
    handle.update_state(|state| {
        state.position_source = config.map(|config| SourceHealth {
            name: config.format_name(),
            ..SourceHealth::default()
        });
    });
    let is_autopilot = matches!(config, Some(PositionConfig::Mavlink { .. }));
    let sink = EpochSink::new(handle.clone(), &source, is_autopilot);
    let link = match config {
        None => return Ok(source),
        Some(PositionConfig::NmeaFile { path, shift_to_now }) => {
            replay::start_playback(path, *shift_to_now, sink)?;
            return Ok(source);
        }
        Some(PositionConfig::Nmea { link, .. }) => {
            nmea::start_receiver(link.clone(), DatumFlag::open(state_directory)?, sink)?
        }
        Some(PositionConfig::Gpsd { link, device, .. }) => {
            let datum_flag = DatumFlag::open(state_directory)?;
            gpsd::start_client(link.clone(), device.clone(), datum_flag, sink)?
        }
        Some(PositionConfig::Mavlink {
            link, system_id, ..
        }) => {
            let own_position = source.own_position.clone();
            let autopilot = Autopilot::start(
                link.clone(),
                *system_id,
                radio_interface,
                handle.clone(),
                own_position,
                Some(sink),
                TakeoffFile::open(state_directory)?,
            )?;
            start_duty_updates(autopilot.clone(), handle.clone())?;
            source.autopilot.insert(autopilot).link.clone()
        }
    };
    handle.update_state(|state| {
        if let Some(health) = &mut state.position_source {
            health.link = link.health;
        }
    });
    Ok(source)
}

pub(crate) fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Calls `handle_sentence` with each NMEA sentence of `reader` until its end, in bounded memory.
///
/// A sentence ends with its checksum, because a datagram, or a line that ends in a carriage return,
/// has no line feed to wait for.
pub fn read_sentences(
    reader: impl BufRead,
    mut handle_sentence: impl FnMut(&[u8]),
) -> io::Result<()> {
    let mut sentence = Vec::new();
    for byte in reader.bytes() {
        sentence.push(byte?);
        if matches!(sentence[..], [.., b'*', high, low] if high.is_ascii_hexdigit() && low.is_ascii_hexdigit())
            || sentence.ends_with(b"\n")
            || sentence.len() as u64 == MAX_LINE_BYTES
        {
            handle_sentence(&sentence);
            sentence.clear();
        }
    }
    Ok(())
}

pub(crate) fn get_default_system_id() -> NonZeroU8 {
    NonZeroU8::MIN
}

fn get_default_gpsd_link() -> LinkAddress {
    LinkAddress::Tcp("127.0.0.1:2947".into())
}
