//! Position input: an NMEA receiver, gpsd or a MAVLink autopilot.

mod autopilot;
mod datum_flag;
mod flushing_reader;
mod own_position;
mod replay;
mod sink;
mod unsigned;

use std::cell::RefCell;
use std::io::{self, BufRead, Read};
use std::num::NonZeroU8;
use std::path::{Path, PathBuf};
use std::time::Duration;

use firemesh_interop::gpsd::{GpsdDecoder, format_watch_request};
use firemesh_interop::nmea::NmeaDecoder;
use serde::Deserialize;

use crate::handle::NodeHandle;
use crate::link::{Link, LinkAddress};
pub use crate::source_health::{SourceHealth, SourceState, SourceStatus, UnsignedPosition};
use crate::warning::ThrottledWarning;
pub(crate) use autopilot::Autopilot;
use datum_flag::DatumFlag;
use flushing_reader::FlushingReader;
pub(crate) use own_position::OwnPosition;
use sink::EpochSink;
pub(crate) use sink::GeoidSeparation;
pub(crate) use unsigned::{find_unsigned_fix, is_newest_fix_misdated};

/// gpsd's longest line is 10,240 bytes. A longer one is read in pieces, which do not parse.
const MAX_LINE_BYTES: u64 = 16_384;
/// A source that sends nothing for this long is reconnected, which repeats the node's requests.
const SOURCE_SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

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
    pub(crate) own_position: OwnPosition,
    pub(crate) autopilot: Option<Autopilot>,
}

pub(crate) fn start_source(
    config: Option<&PositionConfig>,
    handle: &NodeHandle,
    state_directory: &Path,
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
    match config {
        None => {}
        Some(PositionConfig::Nmea { link }) => {
            let mut decoder = NmeaDecoder::default();
            let mut datum_flag = DatumFlag::open(state_directory)?;
            if datum_flag.is_set() {
                decoder.await_datum();
            }
            let mut warning = ThrottledWarning::default();
            let (decoder, sink) = (RefCell::new(decoder), RefCell::new(sink));
            Link::start(
                link.clone(),
                Some(SOURCE_SILENCE_TIMEOUT),
                move |link, reader| {
                    // A UDP server learns the node's address from a datagram.
                    if matches!(link.address, LinkAddress::UdpOut(_)) {
                        link.send_bytes(b"\r\n");
                    }
                    decoder.borrow_mut().reset_receiver();
                    let flush_epoch = || decoder.borrow_mut().flush_epoch();
                    let reader = FlushingReader::wrap_reader(reader, &sink, flush_epoch);
                    read_sentences(reader, |sentence| {
                        let mut decoder = decoder.borrow_mut();
                        sink.borrow_mut().send_epochs(decoder.decode_line(sentence));
                        datum_flag.set_value(decoder.expects_other_datum());
                        if let Some(message) = decoder.describe_refusal() {
                            warning.print(message);
                        }
                    })
                },
            )?;
        }
        Some(PositionConfig::NmeaFile { path, shift_to_now }) => {
            replay::start_playback(path, *shift_to_now, sink)?;
        }
        Some(PositionConfig::Gpsd { link, device }) => {
            let watch_request = format_watch_request(device.as_deref());
            let mut decoder = GpsdDecoder::new(device.clone());
            let mut datum_flag = DatumFlag::open(state_directory)?;
            if datum_flag.is_set() {
                decoder.await_datum();
            }
            let mut warning = ThrottledWarning::default();
            let (decoder, sink) = (RefCell::new(decoder), RefCell::new(sink));
            Link::start(
                link.clone(),
                Some(SOURCE_SILENCE_TIMEOUT),
                move |link, reader| {
                    link.send_bytes(watch_request.as_bytes());
                    decoder.borrow_mut().reset_receiver();
                    let flush_epoch = || decoder.borrow_mut().flush_epoch();
                    let reader = FlushingReader::wrap_reader(reader, &sink, flush_epoch);
                    read_lines(reader, |line| {
                        let mut decoder = decoder.borrow_mut();
                        sink.borrow_mut().send_epochs(decoder.decode_line(line));
                        datum_flag.set_value(decoder.expects_other_datum());
                        if let Some(message) = decoder.take_warning() {
                            warning.print(message);
                        }
                    })
                },
            )?;
        }
        Some(PositionConfig::Mavlink { link, system_id }) => {
            source.autopilot = Some(Autopilot::start(
                link.clone(),
                *system_id,
                source.own_position.clone(),
                Some(sink),
            )?);
        }
    }
    Ok(source)
}

/// Calls `handle_line` with each line of `reader` until its end, in bounded memory.
fn read_lines(mut reader: impl BufRead, mut handle_line: impl FnMut(&[u8])) -> io::Result<()> {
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
