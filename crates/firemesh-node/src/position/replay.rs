//! An NMEA log as the position source.

use std::fs::File;
use std::io::BufReader;
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use firemesh_interop::ReceiverEpoch;
use firemesh_interop::nmea::NmeaDecoder;

use super::read_sentences;
use super::sink::EpochSink;
use crate::clock::read_wall_clock_ms;
use crate::essential_thread::spawn_essential_thread;
use crate::warning::print_warning;

/// An older epoch would set the node's clock back, and make an old position look current.
const MAX_LATENESS_MS: i64 = 500;

pub(super) fn start_playback(
    path: &Path,
    shift_to_now: bool,
    mut sink: EpochSink,
) -> anyhow::Result<()> {
    let name = path.display().to_string();
    let describe_error = || format!("cannot read {name}");
    ensure!(
        std::fs::metadata(path)
            .with_context(describe_error)?
            .is_file(),
        "{name} is not a regular file; read a device with [position.nmea]"
    );
    let file = File::open(path).with_context(describe_error)?;
    spawn_essential_thread("replay", move || {
        let mut offset_ms = (!shift_to_now).then_some(0);
        let (mut sent_count, mut skipped_count) = (0_u64, 0_u64);
        let mut replay_epoch = |mut epoch: ReceiverEpoch| {
            let (now_ms, time_ms) = (read_wall_clock_ms(), &mut epoch.epoch.time_ms);
            *time_ms += *offset_ms.get_or_insert(now_ms - *time_ms);
            if now_ms - *time_ms > MAX_LATENESS_MS {
                skipped_count += 1;
            } else {
                thread::sleep(Duration::from_millis((*time_ms - now_ms).max(0) as u64));
                sink.send_epochs([epoch]);
                sent_count += 1;
            }
        };
        let mut decoder = NmeaDecoder::default();
        let result = read_sentences(BufReader::new(file), |line| {
            decoder
                .decode_line(line)
                .into_iter()
                .for_each(&mut replay_epoch);
        });
        decoder.finish().into_iter().for_each(replay_epoch);
        if let Some(message) = decoder.describe_refusal() {
            print_warning(format_args!("{name}: {message}"));
        }
        let cause = result.map_or_else(|error| error.to_string(), |()| "end of file".into());
        print_warning(format_args!(
            "{name}: {cause} after {sent_count} epochs, and {skipped_count} that were skipped \
                 because their time had passed"
        ));
    })?;
    Ok(())
}
