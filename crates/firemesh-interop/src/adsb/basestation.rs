//! The BaseStation (SBS) lines that readsb and every dump1090 serve on port 30003.

use std::time::Duration;

use firemesh_types::{Monotonic, UnixMs};
use jiff::civil::DateTime;

use super::{AdsbAddress, AdsbHeight, AdsbReport, PRESSURE_HEIGHT_ERROR_M, clean_callsign};
use crate::velocity::{MPS_PER_KNOT, to_ground_velocity_mps};

const METRES_PER_FOOT: f64 = 0.3048;
const FIELD_COUNT: usize = 22;
/// A lesser delay counts as none. Some receivers write whole seconds.
const MAX_JITTER_MS: i64 = 1000;
/// The receiver's clock loses at most 1 ms in this many.
const DRIFT_INTERVAL_MS: i64 = 1000;
/// The offset of every time zone is a multiple of this.
const TIME_ZONE_STEP_MS: i64 = 15 * 60_000;
/// An aircraft in range causes several lines a second, so a longer gap is an empty sky.
const MIN_EMPTY_SKY_MS: i64 = 5000;
/// A backlog that began under an empty sky is read within this time.
const CLOCK_STEP_TIMEOUT: Duration = Duration::from_secs(2);
/// The transmission types of an airborne position and an airborne velocity.
const AIRBORNE_TYPES: [&str; 2] = ["3", "4"];

/// Gives the lines of one connection the time that they have waited, as in a stalled or slow link
/// or a paused node. Their times are in the receiver's zone, so only the differences count.
#[derive(Debug, Default)]
pub struct BaseStationReader {
    /// The arrival and the own time of the least delayed line.
    reference: Option<(Monotonic, i64)>,
    /// The own time and the delay of the previous line.
    previous_ms: Option<(i64, i64)>,
    /// When a delay appeared under an empty sky, where a step of the receiver's clock looks the same.
    possible_step_at: Option<Monotonic>,
    /// A constant time measures no delay.
    has_time_changed: bool,
}

impl BaseStationReader {
    /// `system_time_ms` is the host's clock at `now`.
    pub fn parse_line(
        &mut self,
        now: Monotonic,
        system_time_ms: UnixMs,
        line: &[u8],
    ) -> Option<AdsbReport> {
        let report = parse_basestation_line(line)?;
        let delay_ms = parse_sending_time(line)
            .map(|time_ms| self.measure_delay_ms(now, system_time_ms, time_ms))
            .filter(|delay_ms| *delay_ms > MAX_JITTER_MS);
        Some(AdsbReport {
            age: Duration::from_millis(delay_ms.unwrap_or(0) as u64),
            ..report
        })
    }

    fn measure_delay_ms(&mut self, now: Monotonic, system_time_ms: UnixMs, time_ms: i64) -> i64 {
        let mut delay_ms = self.reference.map_or(0, |(arrival, reference_ms)| {
            let elapsed_ms = (now - arrival).as_millis() as i64;
            elapsed_ms - elapsed_ms / DRIFT_INTERVAL_MS - (time_ms - reference_ms)
        });
        let (previous_ms, previous_delay_ms) = self.previous_ms.unwrap_or((time_ms, 0));
        self.has_time_changed |= time_ms != previous_ms;
        if !self.has_time_changed && self.reference.is_some() {
            return 0;
        }
        if delay_ms <= MAX_JITTER_MS {
            self.possible_step_at = None;
        } else if previous_delay_ms <= MAX_JITTER_MS && time_ms - previous_ms >= MIN_EMPTY_SKY_MS {
            self.possible_step_at = Some(now);
        }
        // A receiver whose clock has been corrected agrees with the host's, from either side.
        let offset_ms = (system_time_ms - time_ms).rem_euclid(TIME_ZONE_STEP_MS);
        let is_current = offset_ms.min(TIME_ZONE_STEP_MS - offset_ms) <= MAX_JITTER_MS;
        let is_step = (self.possible_step_at).is_some_and(|time| now - time >= CLOCK_STEP_TIMEOUT);
        if delay_ms <= 0 || delay_ms > MAX_JITTER_MS && (is_current || is_step) {
            (self.reference, self.possible_step_at, delay_ms) = (Some((now, time_ms)), None, 0);
        } else if time_ms < previous_ms {
            // Lines come in order, so the clock has stepped back, and a backlog is as long as before.
            delay_ms = previous_delay_ms;
            self.reference = Some((now, time_ms + delay_ms));
        }
        self.previous_ms = Some((time_ms, delay_ms));
        delay_ms
    }
}

/// Reads fields 9 and 10, which dump1090 takes from its host's clock as it writes the line. Returns
/// the milliseconds since 1970 in that host's zone.
fn parse_sending_time(line: &[u8]) -> Option<i64> {
    let mut fields = str::from_utf8(line).ok()?.split(',').skip(8);
    let (date, time) = (fields.next()?.replace('/', "-"), fields.next()?);
    let time: DateTime = format!("{date}T{time}").parse().ok()?;
    let epoch = DateTime::constant(1970, 1, 1, 0, 0, 0, 0);
    Some(time.duration_since(epoch).as_millis() as i64)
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
    // The original dump1090 writes 0 for an altitude that it cannot decode.
    let height_ft = parse_number(11).filter(|_| fields[11] != "0");
    Some(AdsbReport {
        address: AdsbAddress::parse(fields[4])?,
        callsign: clean_callsign(fields[10]),
        height: height_ft.map(|feet| AdsbHeight {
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
        // readsb leaves the flag empty unless the transponder's capability states it.
        is_on_ground: (parse_number(21).map(|flag| flag != 0.0))
            .or(AIRBORNE_TYPES.contains(&fields[1]).then_some(false)),
        ..AdsbReport::default()
    })
}
