//! NMEA 0183 input: GGA, GNS, GSA, RMC and ZDA sentences from any talker.
//!
//! Only the fields in use are parsed, because receivers deviate from the standard in the others.
//! `journal/specification-review.md` lists what a parser of whole sentences lost.

use jiff::civil::{Date, Time};

use crate::epoch::{EpochAssembler, Observation, ReceiverEpoch};
use crate::velocity::to_ground_velocity_mps;

const MPS_PER_KNOT: f64 = 1852.0 / 3600.0;
/// Autonomous, differential, precise, RTK and float RTK.
const MEASURED_GNS_MODES: [char; 5] = ['A', 'D', 'P', 'R', 'F'];
/// Estimated, manual, not valid and simulated.
const UNMEASURED_RMC_MODES: [&str; 4] = ["E", "M", "N", "S"];

#[derive(Debug, Default)]
pub struct NmeaDecoder {
    assembler: EpochAssembler,
    /// What the latest GSA said. It has no time, and may follow the rest of its epoch.
    is_fix_2d: bool,
}

impl NmeaDecoder {
    /// Returns the epochs that `line` completes. Sentences with a bad checksum are skipped.
    pub fn decode_line(&mut self, line: &[u8]) -> Vec<ReceiverEpoch> {
        let mut epochs = Vec::new();
        // A serial overrun joins a sentence to the remains of the previous one.
        for text in String::from_utf8_lossy(line).split('$').skip(1) {
            let Some(sentence) = Sentence::parse(text) else {
                continue;
            };
            if sentence.get_field(0).ends_with("GSA") {
                self.is_fix_2d = sentence.get_field(2) == "2";
            } else if let Some(mut observation) = sentence.to_observation() {
                // The height of a 2D fix is assumed, and would pass for vertical separation.
                if self.is_fix_2d || sentence.has_too_few_satellites() {
                    (observation.altitude_msl_m, observation.altitude_hae_m) = (None, None);
                }
                self.assembler.push(observation, &mut epochs);
            }
        }
        epochs
    }

    /// Returns the last epoch of a log, if it was incomplete.
    pub fn finish(&mut self) -> Option<ReceiverEpoch> {
        self.assembler.finish()
    }
}

/// Field 0 is the talker and the type, so that indexes equal the standard's field numbers.
struct Sentence<'a>(Vec<&'a str>);

impl<'a> Sentence<'a> {
    /// `text` follows a `$`.
    fn parse(text: &'a str) -> Option<Self> {
        let (body, suffix) = text.split_once('*')?;
        let checksum = u8::from_str_radix(suffix.get(..2)?, 16).ok()?;
        (body.bytes().fold(0, |sum, byte| sum ^ byte) == checksum)
            .then(|| Self(body.split(',').collect()))
    }

    fn to_observation(&self) -> Option<Observation> {
        let time = Time::strptime("%H%M%S%.f", self.get_field(1)).ok()?;
        let observation = match self.get_field(0).get(2..)? {
            "GGA" => self.convert_gga()?,
            "GNS" => self.convert_gns()?,
            "RMC" => self.convert_rmc()?,
            "ZDA" => Observation {
                midnight_ms: parse_date("%d,%m,%Y", &self.0.get(2..5)?.join(",")),
                ..Observation::default()
            },
            _ => return None,
        };
        Some(Observation {
            time_of_day_ms: time.duration_since(Time::midnight()).as_millis() as i64,
            ..observation
        })
    }

    /// A height needs four satellites. A count of zero beside a fix means that it is not reported.
    fn has_too_few_satellites(&self) -> bool {
        matches!(self.get_field(0).get(2..), Some("GGA" | "GNS"))
            && matches!(self.get_field(7).parse::<u8>(), Ok(1..=3))
    }

    fn convert_gga(&self) -> Option<Observation> {
        let is_measured = match self.get_field(6).parse::<u8>().ok()? {
            // Quality 9 is NovAtel's for SBAS.
            1..=5 | 9 => true,
            // No fix, estimated, manual and simulated.
            0 | 6..=8 => false,
            _ => return None,
        };
        let parse_metres = |index| {
            self.parse_number(index)
                .filter(|_| matches!(self.get_field(index + 1), "M" | ""))
        };
        Some(self.convert_fix_data(is_measured, parse_metres(9), parse_metres(11)))
    }

    /// The mode has one letter for each constellation. A sentence without it only adds detail.
    fn convert_gns(&self) -> Option<Observation> {
        let modes = Some(self.get_field(6)).filter(|modes| !modes.is_empty())?;
        let is_measured = modes.contains(MEASURED_GNS_MODES);
        Some(self.convert_fix_data(is_measured, self.parse_number(9), self.parse_number(10)))
    }

    fn convert_fix_data(
        &self,
        is_measured: bool,
        altitude_msl_m: Option<f64>,
        separation_m: Option<f64>,
    ) -> Observation {
        Observation {
            is_invalid: !is_measured,
            position_deg: self.parse_position_deg(2),
            altitude_msl_m,
            altitude_hae_m: (altitude_msl_m.zip(separation_m))
                .map(|(msl_m, separation_m)| msl_m + separation_m),
            parts: [true, false],
            ..Observation::default()
        }
    }

    fn convert_rmc(&self) -> Option<Observation> {
        let is_invalid = match self.get_field(2) {
            "A" | "D" => UNMEASURED_RMC_MODES.contains(&self.get_field(12)),
            "V" => true,
            _ => return None,
        };
        Some(Observation {
            midnight_ms: parse_date("%d%m%y", self.get_field(9)),
            is_invalid,
            position_deg: self.parse_position_deg(3),
            ground_velocity_mps: self.parse_number(7).and_then(|knots| {
                to_ground_velocity_mps(knots * MPS_PER_KNOT, self.parse_number(8))
            }),
            parts: [false, true],
            ..Observation::default()
        })
    }

    /// Reads four fields from `index`: `ddmm.mmmm`, N or S, `dddmm.mmmm`, and E or W.
    fn parse_position_deg(&self, index: usize) -> Option<[f64; 2]> {
        let parse_coordinate = |index, [positive, negative]: [&str; 2]| {
            let value = self.parse_number(index).filter(|&value| value >= 0.0)?;
            // A receiver may round 59.99999 minutes up without a carry.
            let minutes = Some(value % 100.0).filter(|&minutes| minutes <= 60.0)?;
            let degrees = (value / 100.0).floor() + minutes / 60.0;
            match self.get_field(index + 1) {
                hemisphere if hemisphere == positive => Some(degrees),
                hemisphere if hemisphere == negative => Some(-degrees),
                _ => None,
            }
        };
        Some([
            parse_coordinate(index, ["N", "S"])?,
            parse_coordinate(index + 2, ["E", "W"])?,
        ])
    }

    fn parse_number(&self, index: usize) -> Option<f64> {
        let value: f64 = self.get_field(index).parse().ok()?;
        value.is_finite().then_some(value)
    }

    /// Earlier versions of the standard have fewer fields, so a missing field is empty.
    fn get_field(&self, index: usize) -> &'a str {
        self.0.get(index).copied().unwrap_or_default()
    }
}

/// Returns the Unix time of the date's midnight.
fn parse_date(format: &str, text: &str) -> Option<i64> {
    let date = Date::strptime(format, text).ok()?;
    Some(date.duration_since(Date::constant(1970, 1, 1)).as_millis() as i64)
}
