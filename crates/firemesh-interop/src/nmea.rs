//! NMEA 0183 input: DTM, GGA, GNS, GSA, RMC, VTG and ZDA sentences from any talker, and
//! Garmin's PGRMM.
//!
//! Only the fields in use are parsed, because receivers deviate from the standard in the others.
//! `journal/specification-review.md` lists what a parser of whole sentences lost.

use jiff::civil::{Date, Time};

use crate::datum_confirmation::{Datum, DatumConfirmation, REMEDY, describe_unknown_datum};
use crate::epoch::{EpochAssembler, Observation, ReceiverEpoch, is_plausible};
use crate::time::DAY_MS;
use crate::velocity::{MPS_PER_KNOT, to_ground_velocity_mps};

/// Autonomous, differential, precise, RTK and float RTK.
const MEASURED_GNS_MODES: [char; 5] = ['A', 'D', 'P', 'R', 'F'];
/// Estimated, manual, not valid and simulated.
const UNMEASURED_RMC_MODES: [&str; 4] = ["E", "M", "N", "S"];
/// WGS 84, and PZ-90 and NAD83, which are within about 2 m of it.
const WGS84_DATUM_CODES: [&str; 3] = ["W84", "P90", "NAR"];
/// Garmin's names of such datums, without spaces.
const WGS84_GARMIN_NAMES: [&str; 4] = ["WGS84", "NAD83", "ETRS89", "GDA"];
/// One satellite more than a height needs, and a geometry that leaves no reason to hold the height.
const MIN_3D_SATELLITE_COUNT: usize = 5;
const MAX_3D_PDOP: f64 = 3.0;
/// A receiver with a fix sends a position at least this often.
const MAX_POSITION_INTERVAL_MS: i64 = 1000;

/// Asks a receiver of either talker for its datum, which it otherwise declares rarely or never.
pub const DATUM_QUERY: &[u8] = b"$EIGPQ,DTM*3B\r\n$EIGNQ,DTM*25\r\n";

/// Returns whether `line` holds a sentence with a valid checksum.
pub fn contains_sentence(line: &[u8]) -> bool {
    let text = String::from_utf8_lossy(line);
    (text.split('$').skip(1)).any(|text| Sentence::parse(text).is_some())
}

#[derive(Debug, Default)]
pub struct NmeaDecoder {
    assembler: EpochAssembler,
    /// What the latest GSA said. It has no time, and may follow the rest of its epoch.
    is_fix_3d: Option<bool>,
    /// Whether one of the GSAs since the last other sentence lists the satellites of a 3D fix.
    has_3d_geometry: bool,
    /// What the latest GGA or GNS said.
    has_too_few_satellites: Option<bool>,
    /// Whether the latest GGA, and GNS, with a height had a geoid separation.
    has_separations: [Option<bool>; 2],
    /// The times of day at which a GGA, and a GNS, last counted any satellites.
    counted_times_ms: [Option<i64>; 2],
    /// The latest sentence without a fix or with too few satellites for a height, until it is taken.
    degraded_observation: Option<Observation>,
    /// The time of day of the latest sentence without a fix. No epoch shows one before the first fix.
    invalid_time_of_day_ms: Option<i64>,
    /// A DTM prevails over a PGRMM, because it describes the sentences and not the display.
    has_dtm: bool,
    has_pgrmm: bool,
    datum_confirmation: DatumConfirmation,
    /// From the latest VTG, until it is taken.
    vtg_velocity_mps: Option<[f64; 2]>,
    /// In the order of [`Observation::parts`].
    empty_sentence_filters: [EmptySentenceFilter; 2],
}

/// Drops the empty sentences of a second receiver that has no fix. They show by alternating with
/// sentences of the same type that have a position.
#[derive(Debug, Default)]
struct EmptySentenceFilter {
    /// The times of day of the first and the last empty sentence since the latest position.
    empty_run_ms: Option<[i64; 2]>,
    is_alternating: bool,
}

impl EmptySentenceFilter {
    fn accept(&mut self, observation: &Observation) -> bool {
        let is_short = |[first_ms, last_ms]: [i64; 2]| {
            (last_ms - first_ms).rem_euclid(DAY_MS) < MAX_POSITION_INTERVAL_MS
        };
        if observation.is_invalid && !observation.position_deg.is_some_and(is_plausible) {
            let run_ms = self
                .empty_run_ms
                .get_or_insert([observation.time_of_day_ms; 2]);
            run_ms[1] = observation.time_of_day_ms;
            return !(self.is_alternating && is_short(*run_ms));
        }
        self.is_alternating |= self.empty_run_ms.take().is_some_and(is_short);
        true
    }
}

impl NmeaDecoder {
    /// Starts a new connection. After another datum than WGS 84, positions await a declaration.
    pub fn reset_receiver(&mut self) {
        let mut previous = std::mem::take(self);
        previous.datum_confirmation.restart();
        self.datum_confirmation = previous.datum_confirmation;
    }

    /// Refuses positions until a datum is declared, as after a reconnection that follows another.
    pub fn await_datum(&mut self) {
        self.datum_confirmation.set_datum(Datum::Unknown);
    }

    /// Returns whether the receiver was last known to use another datum than WGS 84.
    pub fn expects_other_datum(&self) -> bool {
        self.has_other_datum()
    }

    /// Returns the epochs that `line` completes. Sentences with a bad checksum are skipped.
    pub fn decode_line(&mut self, line: &[u8]) -> Vec<ReceiverEpoch> {
        let mut epochs = Vec::new();
        // A serial overrun joins a sentence to the remains of the previous one.
        for text in String::from_utf8_lossy(line).split('$').skip(1) {
            let Some(sentence) = Sentence::parse(text) else {
                continue;
            };
            let sentence_type = sentence.get_field(0).get(2..);
            self.has_3d_geometry = sentence_type == Some("GSA")
                && (self.has_3d_geometry || sentence.has_3d_geometry());
            match sentence_type {
                Some("DTM") => {
                    self.has_dtm = true;
                    self.datum_confirmation.set_datum(sentence.convert_dtm());
                }
                Some("RMM") if sentence.get_field(0) == "PGRMM" && !self.has_dtm => {
                    self.has_pgrmm = true;
                    self.datum_confirmation.set_datum(sentence.convert_pgrmm());
                }
                Some("GSA") => {
                    self.is_fix_3d = match sentence.get_field(2) {
                        "3" => Some(true),
                        // Quectel's and Telit's modems send this mode for 3D fixes too.
                        "2" => Some(self.has_3d_geometry),
                        // It may speak for one constellation, or for a second receiver.
                        "1" => self.is_fix_3d.or(Some(false)),
                        _ => self.is_fix_3d,
                    }
                }
                Some("VTG") => {
                    if let Some(velocity_mps) = sentence.convert_vtg() {
                        self.assembler.push_untimed_velocity(velocity_mps);
                        self.vtg_velocity_mps = Some(velocity_mps);
                    }
                }
                Some("ZDA") => {
                    if let Some(time_ms) = sentence.convert_zda() {
                        self.assembler.push_date(time_ms, &mut epochs);
                    }
                }
                _ => self.push_position(&sentence, &mut epochs),
            }
        }
        epochs
    }

    /// Returns why the receiver's positions are refused, if they are.
    pub fn describe_refusal(&self) -> Option<String> {
        match self.datum_confirmation.get_datum() {
            Datum::Wgs84 | Datum::Offset(_) => self.assembler.describe_problem().map(Into::into),
            Datum::Reverting => Some(
                "the receiver's positions have jumped by its datum's offsets, and are refused \
                 until it declares a datum, or for 65 s"
                    .into(),
            ),
            Datum::Unknown => Some(describe_unknown_datum()),
            Datum::Unconvertible(code) => Some(format!(
                "the receiver's positions are refused: it names the datum {code:?} \
                 without offsets from WGS 84; {REMEDY}"
            )),
        }
    }

    pub(crate) fn has_declared_datum(&self) -> bool {
        self.has_dtm || self.has_pgrmm
    }

    pub(crate) fn take_vtg_velocity_mps(&mut self) -> Option<[f64; 2]> {
        self.vtg_velocity_mps.take()
    }

    pub(crate) fn has_invalid_sentence(&self, time_ms: i64) -> bool {
        self.invalid_time_of_day_ms == Some(time_ms.rem_euclid(DAY_MS))
    }

    pub(crate) fn take_degraded_observation(&mut self) -> Option<Observation> {
        self.degraded_observation.take()
    }

    /// Returns whether the latest GSA was of a 2D fix.
    pub(crate) fn has_2d_gsa(&self) -> bool {
        self.is_fix_3d == Some(false)
    }

    /// Returns whether the receiver gives its height without a geoid separation.
    pub(crate) fn lacks_separation(&self) -> bool {
        self.has_separations.iter().flatten().max() == Some(&false)
    }

    pub(crate) fn has_other_datum(&self) -> bool {
        *self.datum_confirmation.get_datum() != Datum::Wgs84
    }

    /// Returns whether the latest sentences say that the height is held, if any has been read.
    pub(crate) fn is_height_assumed(&self) -> Option<bool> {
        (self.is_fix_3d.map(|is_3d| !is_3d)).max(self.has_too_few_satellites)
    }

    /// Returns whether `sentence` has no satellites. Some receivers always count zero, and some
    /// count only GPS in GGA, and all constellations in GNS.
    fn detect_extrapolation(&mut self, sentence: &Sentence<'_>, time_of_day_ms: i64) -> bool {
        let type_index = usize::from(sentence.get_field(0).ends_with("GNS"));
        let satellite_count = sentence.parse_satellite_count();
        if satellite_count > Some(0) {
            self.counted_times_ms[type_index] = Some(time_of_day_ms);
        }
        satellite_count == Some(0)
            && self.counted_times_ms != [None; 2]
            && self.counted_times_ms[1 - type_index].is_none_or(|counted_ms| {
                (time_of_day_ms - counted_ms).rem_euclid(DAY_MS) > MAX_POSITION_INTERVAL_MS
            })
    }

    fn push_position(&mut self, sentence: &Sentence<'_>, epochs: &mut Vec<ReceiverEpoch>) {
        let Some(mut observation) = sentence.to_observation() else {
            return;
        };
        if !self.empty_sentence_filters[usize::from(observation.parts[1])].accept(&observation) {
            return;
        }
        observation.is_invalid |= self.detect_extrapolation(sentence, observation.time_of_day_ms);
        if observation.altitude_msl_m.is_some() {
            self.has_separations[usize::from(sentence.get_field(0).ends_with("GNS"))] =
                Some(observation.altitude_hae_m.is_some());
        }
        if observation.is_invalid || sentence.has_too_few_satellites() {
            self.degraded_observation = Some(observation);
        }
        if observation.is_invalid {
            self.invalid_time_of_day_ms = Some(observation.time_of_day_ms);
            // The next fix may be 2D, and its GSA may follow it.
            self.is_fix_3d = self.is_fix_3d.and(Some(false));
        }
        observation.is_2d = self.is_fix_3d == Some(false);
        if observation.parts[0] {
            self.has_too_few_satellites = Some(sentence.has_too_few_satellites());
        }
        if sentence.has_too_few_satellites() {
            (observation.altitude_msl_m, observation.altitude_hae_m) = (None, None);
        }
        self.datum_confirmation.observe_position(
            observation.time_of_day_ms,
            (observation.position_deg)
                .filter(|&value| !observation.is_invalid && is_plausible(value)),
        );
        match *self.datum_confirmation.get_datum() {
            Datum::Wgs84 => {}
            Datum::Offset([north_deg, east_deg]) => {
                let position_deg = observation
                    .position_deg
                    .filter(|&value| is_plausible(value));
                observation.is_invalid |= position_deg != observation.position_deg;
                observation.position_deg = position_deg.map(|[latitude_deg, longitude_deg]| {
                    let longitude_deg =
                        (longitude_deg - east_deg + 180.0).rem_euclid(360.0) - 180.0;
                    [latitude_deg - north_deg, longitude_deg]
                });
                // The separation is from the other datum's ellipsoid.
                observation.altitude_hae_m = None;
            }
            Datum::Unconvertible(_) | Datum::Reverting | Datum::Unknown => {
                observation.is_invalid = true
            }
        }
        self.assembler.push(observation, epochs);
    }

    /// Returns the current epoch without the sentence that it still waits for.
    pub fn flush_epoch(&mut self) -> Option<ReceiverEpoch> {
        self.assembler.flush_epoch()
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
        let observation = match self.get_field(0).get(2..)? {
            "GGA" => self.convert_gga()?,
            "GNS" => self.convert_gns()?,
            "RMC" => self.convert_rmc()?,
            _ => return None,
        };
        Some(Observation {
            time_of_day_ms: self.parse_time_of_day_ms()?,
            ..observation
        })
    }

    fn parse_time_of_day_ms(&self) -> Option<i64> {
        let time = Time::strptime("%H%M%S%.f", self.get_field(1)).ok()?;
        Some(time.duration_since(Time::midnight()).as_millis() as i64)
    }

    /// Returns the Unix time.
    fn convert_zda(&self) -> Option<i64> {
        Some(parse_date("%d,%m,%Y", &self.0.get(2..5)?.join(","))? + self.parse_time_of_day_ms()?)
    }

    /// Returns north and east velocity. The form from before version 2, without units, is not read.
    fn convert_vtg(&self) -> Option<[f64; 2]> {
        let is_measured = !UNMEASURED_RMC_MODES.contains(&self.get_field(9));
        let knots = (self.parse_number(5)).filter(|_| is_measured && self.get_field(6) == "N")?;
        to_ground_velocity_mps(knots * MPS_PER_KNOT, self.parse_number(1))
    }

    /// Reads a GSA. In the manual mode, M, a receiver holds its height with any satellites.
    fn has_3d_geometry(&self) -> bool {
        let satellite_count = (3..15)
            .filter(|&index| self.parse_number(index) > Some(0.0))
            .count();
        self.get_field(1) == "A"
            && satellite_count >= MIN_3D_SATELLITE_COUNT
            && self
                .parse_number(15)
                .is_some_and(|pdop| pdop <= MAX_3D_PDOP)
            && self.parse_number(17).is_some_and(|vdop| vdop > 0.0)
    }

    /// A position in the local datum is the one in the reference datum plus the offsets.
    fn convert_dtm(&self) -> Datum {
        let parse_offset_deg = |index, directions| {
            let minutes = self.parse_number(index).filter(|&minutes| minutes >= 0.0)?;
            Some(minutes / 60.0 * self.parse_sign(index + 1, directions)?)
        };
        let offset_deg = (parse_offset_deg(3, ["N", "S"]).zip(parse_offset_deg(5, ["E", "W"])))
            .filter(|_| WGS84_DATUM_CODES.contains(&self.get_field(8)));
        match (self.get_field(1), offset_deg) {
            (code, _) if WGS84_DATUM_CODES.contains(&code) => Datum::Wgs84,
            // The code is empty if unknown, as under RTK, and 999 if the offsets define the datum.
            ("", None) | ("" | "999", Some((0.0, 0.0))) => Datum::Wgs84,
            (code, None | Some((0.0, 0.0))) => Datum::Unconvertible(code.to_owned()),
            (_, Some(offset_deg)) => Datum::Offset(offset_deg.into()),
        }
    }

    fn convert_pgrmm(&self) -> Datum {
        let name = self.get_field(1).replace(' ', "");
        match name.is_empty() || WGS84_GARMIN_NAMES.contains(&name.as_str()) {
            true => Datum::Wgs84,
            false => Datum::Unconvertible(self.get_field(1).to_owned()),
        }
    }

    /// A height needs four satellites.
    fn has_too_few_satellites(&self) -> bool {
        matches!(self.parse_satellite_count(), Some(1..=3))
    }

    fn parse_satellite_count(&self) -> Option<u8> {
        (self.get_field(7).parse().ok())
            .filter(|_| matches!(self.get_field(0).get(2..), Some("GGA" | "GNS")))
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
        let parse_coordinate = |index, hemispheres| {
            let value = self.parse_number(index).filter(|&value| value >= 0.0)?;
            // A receiver may round 59.99999 minutes up without a carry.
            let minutes = Some(value % 100.0).filter(|&minutes| minutes <= 60.0)?;
            let degrees = (value / 100.0).floor() + minutes / 60.0;
            Some(degrees * self.parse_sign(index + 1, hemispheres)?)
        };
        Some([
            parse_coordinate(index, ["N", "S"])?,
            parse_coordinate(index + 2, ["E", "W"])?,
        ])
    }

    fn parse_sign(&self, index: usize, [positive, negative]: [&str; 2]) -> Option<f64> {
        match self.get_field(index) {
            direction if direction == positive => Some(1.0),
            direction if direction == negative => Some(-1.0),
            _ => None,
        }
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
