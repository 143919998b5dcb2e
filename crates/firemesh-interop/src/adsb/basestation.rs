//! The BaseStation (SBS) lines that readsb and every dump1090 serve on port 30003.

use std::time::Duration;

use firemesh_types::Monotonic;
use jiff::civil::DateTime;

use super::{AdsbAddress, AdsbHeight, AdsbReport, PRESSURE_HEIGHT_ERROR_M, clean_callsign};
use crate::velocity::{MPS_PER_KNOT, to_ground_velocity_mps};

const METRES_PER_FOOT: f64 = 0.3048;
const FIELD_COUNT: usize = 22;
/// A lesser delay counts as the drift of the receiver's clock. Some receivers write whole seconds.
const MAX_JITTER_MS: i64 = 1000;
/// A backlog is read faster, so a delay that lasts this long is a step of the receiver's clock.
const CLOCK_STEP_TIMEOUT: Duration = Duration::from_secs(2);

/// Gives the lines of one connection the time that they have waited, as during a stall of the link
/// or the node. Their times are in the receiver's zone, so only the differences count.
#[derive(Debug, Default)]
pub struct BaseStationReader {
    /// The arrival and the own time of the last line that had no delay.
    reference: Option<(Monotonic, DateTime)>,
    delayed_since: Option<Monotonic>,
}

impl BaseStationReader {
    pub fn parse_line(&mut self, now: Monotonic, line: &[u8]) -> Option<AdsbReport> {
        let report = parse_basestation_line(line)?;
        let age = parse_sending_time(line).map(|time| self.measure_delay(now, time));
        Some(AdsbReport {
            age: age.unwrap_or_default(),
            ..report
        })
    }

    fn measure_delay(&mut self, now: Monotonic, time: DateTime) -> Duration {
        // A time before the reference is a step too, because lines come in order.
        let reference = (self.reference).filter(|(_, reference_time)| *reference_time <= time);
        let delay_ms = reference.map_or(0, |(arrival, reference_time)| {
            (now - arrival).as_millis() as i64
                - time.duration_since(reference_time).as_millis() as i64
        });
        if delay_ms > MAX_JITTER_MS
            && now - *self.delayed_since.get_or_insert(now) < CLOCK_STEP_TIMEOUT
        {
            return Duration::from_millis(delay_ms as u64);
        }
        (self.reference, self.delayed_since) = (Some((now, time)), None);
        Duration::ZERO
    }
}

/// Reads fields 9 and 10, which dump1090 takes from its host's clock as it writes the line.
fn parse_sending_time(line: &[u8]) -> Option<DateTime> {
    let mut fields = str::from_utf8(line).ok()?.split(',').skip(8);
    let (date, time) = (fields.next()?.replace('/', "-"), fields.next()?);
    format!("{date}T{time}").parse().ok()
}

/// Returns `None` for anything but a whole `MSG` line. The report's age is zero.
pub fn parse_basestation_line(line: &[u8]) -> Option<AdsbReport> {
    let fields = Vec::from_iter(str::from_utf8(line).ok()?.split(',').map(str::trim));
    if fields.len() < FIELD_COUNT || fields[0] != "MSG" {
        return None;
    }
    // With `--gnss`, a height or a rate from GNSS ends in `H`.
    let parse_number = |index: usize| {
        let value: f64 = fields[index].trim_end_matches('H').parse().ok()?;
        value.is_finite().then_some(value)
    };
    Some(AdsbReport {
        address: AdsbAddress::parse(fields[4])?,
        callsign: clean_callsign(fields[10]),
        height: parse_number(11).map(|feet| AdsbHeight {
            metres: feet * METRES_PER_FOOT,
            error_m: if fields[11].ends_with('H') {
                0.0
            } else {
                PRESSURE_HEIGHT_ERROR_M
            },
        }),
        ground_velocity_mps: parse_number(12)
            .and_then(|knots| to_ground_velocity_mps(knots * MPS_PER_KNOT, parse_number(13))),
        position_deg: parse_number(14).zip(parse_number(15)).map(Into::into),
        climb_mps: parse_number(16).map(|feet_per_minute| feet_per_minute * METRES_PER_FOOT / 60.0),
        is_on_ground: parse_number(21).map(|flag| flag != 0.0),
        ..AdsbReport::default()
    })
}
