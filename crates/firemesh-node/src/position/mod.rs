//! Position input: an NMEA receiver, gpsd or a MAVLink autopilot.

mod autopilot;
mod health;
mod replay;
mod sink;

use std::io::{self, BufRead, Read};
use std::num::NonZeroU8;
use std::path::{Path, PathBuf};

use firemesh_interop::gpsd::{GpsdDecoder, WATCH_REQUEST};
use firemesh_interop::nmea::NmeaDecoder;
use serde::Deserialize;

use crate::handle::NodeHandle;
use crate::link::{Link, LinkAddress};
use crate::warning::ThrottledWarning;
pub(crate) use autopilot::Autopilot;
pub use health::{SourceHealth, SourceState, SourceStatus};
use sink::EpochSink;
pub(crate) use sink::GeoidSeparation;

/// gpsd's longest line is 10,240 bytes. A longer one is read in pieces, which do not parse.
const MAX_LINE_BYTES: u64 = 16_384;

/// The `[position.KIND]` table of the configuration.
#[derive(Debug, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum PositionConfig {
    Nmea {
        link: LinkAddress,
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
    },
    Mavlink {
        link: LinkAddress,
        #[serde(default = "get_default_system_id")]
        system_id: NonZeroU8,
    },
}

impl PositionConfig {
    fn format_name(&self) -> String {
        match self {
            Self::Nmea { link } => format!("nmea {link}"),
            Self::NmeaFile { path, .. } => format!("nmea_file {}", path.display()),
            Self::Gpsd { link, .. } => format!("gpsd {link}"),
            Self::Mavlink { link, system_id } => format!("mavlink {link}, system {system_id}"),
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
    pub(crate) autopilot: Option<Autopilot>,
}

pub(crate) fn start_source(
    config: Option<&PositionConfig>,
    handle: &NodeHandle,
) -> anyhow::Result<PositionSource> {
    let mut source = PositionSource::default();
    handle.update_state(|state| {
        state.position_source = config.map(|config| SourceHealth {
            name: config.format_name(),
            ..SourceHealth::default()
        });
    });
    let mut sink = EpochSink::new(handle.clone(), source.geoid_separation.clone());
    match config {
        None => {}
        Some(PositionConfig::Nmea { link }) => {
            Link::start(link.clone(), move |_, reader| {
                let mut decoder = NmeaDecoder::default();
                read_lines(reader, |line| sink.send_epochs(decoder.decode_line(line)))
            })?;
        }
        Some(PositionConfig::NmeaFile { path, shift_to_now }) => {
            replay::start_playback(path, *shift_to_now, sink)?;
        }
        Some(PositionConfig::Gpsd { link, device }) => {
            let (device, mut warning) = (device.clone(), ThrottledWarning::default());
            Link::start(link.clone(), move |link, reader| {
                link.send_bytes(WATCH_REQUEST);
                let mut decoder = GpsdDecoder::new(device.clone());
                read_lines(reader, |line| {
                    sink.send_epochs(decoder.decode_line(line));
                    if let Some(message) = decoder.take_warning() {
                        warning.print(message);
                    }
                })
            })?;
        }
        Some(PositionConfig::Mavlink { link, system_id }) => {
            source.autopilot = Some(Autopilot::start(link.clone(), *system_id, Some(sink))?);
        }
    }
    Ok(source)
}

/// Calls `handle_line` with each line of `reader` until its end, in bounded memory.
pub fn read_lines(mut reader: impl BufRead, mut handle_line: impl FnMut(&[u8])) -> io::Result<()> {
    let mut line = Vec::new();
    while (&mut reader)
        .take(MAX_LINE_BYTES)
        .read_until(b'\n', &mut line)?
        > 0
    {
        handle_line(&line);
        line.clear();
    }
    Ok(())
}

pub(crate) fn get_default_system_id() -> NonZeroU8 {
    NonZeroU8::MIN
}

fn get_default_gpsd_link() -> LinkAddress {
    LinkAddress::Tcp("127.0.0.1:2947".into())
}
