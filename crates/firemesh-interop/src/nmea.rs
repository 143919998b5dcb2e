//! NMEA 0183 input: GGA, RMC and ZDA sentences from any talker.

use chrono::{NaiveDate, NaiveTime, Timelike};
use nmea::ParseResult;
use nmea::sentences::rmc::RmcStatusOfFix;
use nmea::sentences::{FaaMode, GgaData, RmcData};

use crate::epoch::{EpochAssembler, Observation, ReceiverEpoch};
use crate::velocity::to_ground_velocity_mps;

const MPS_PER_KNOT: f64 = 1852.0 / 3600.0;

#[derive(Debug, Default)]
pub struct NmeaDecoder {
    assembler: EpochAssembler,
}

impl NmeaDecoder {
    /// Returns the epochs that `line` completes. Sentences with a bad checksum are skipped.
    pub fn decode_line(&mut self, line: &[u8]) -> Vec<ReceiverEpoch> {
        let mut epochs = Vec::new();
        let text = String::from_utf8_lossy(line);
        // A serial overrun joins a sentence to the remains of the previous one.
        for (start_index, _) in text.match_indices('$') {
            if let Some(observation) = parse_sentence(&text[start_index..]) {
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

fn parse_sentence(text: &str) -> Option<Observation> {
    let sentence = text.get(..text.find('*')? + 3)?;
    match nmea::parse_str(sentence).ok()? {
        ParseResult::GGA(gga) => convert_gga(&gga),
        ParseResult::RMC(rmc) => convert_rmc(&rmc),
        ParseResult::ZDA(zda) => make_observation(zda.utc_time, zda.utc_date()),
        _ => None,
    }
}

fn convert_gga(gga: &GgaData) -> Option<Observation> {
    let altitude_msl_m = gga.altitude.map(f64::from);
    let separation_m = gga.geoid_separation.map(f64::from);
    Some(Observation {
        is_invalid: !gga.fix_type.is_some_and(|fix_type| fix_type.is_valid()),
        position_deg: gga.latitude.zip(gga.longitude).map(Into::into),
        altitude_msl_m,
        altitude_hae_m: (altitude_msl_m.zip(separation_m))
            .map(|(msl_m, separation_m)| msl_m + separation_m),
        parts: [true, false],
        ..make_observation(gga.fix_time, None)?
    })
}

fn convert_rmc(rmc: &RmcData) -> Option<Observation> {
    let is_unmeasured = matches!(
        rmc.faa_mode,
        Some(FaaMode::DataNotValid | FaaMode::Estimated | FaaMode::Manual | FaaMode::Simulator)
    );
    Some(Observation {
        is_invalid: rmc.status_of_fix == RmcStatusOfFix::Invalid || is_unmeasured,
        position_deg: rmc.lat.zip(rmc.lon).map(Into::into),
        ground_velocity_mps: rmc.speed_over_ground.and_then(|knots| {
            let course_deg = rmc.true_course.map(f64::from);
            to_ground_velocity_mps(f64::from(knots) * MPS_PER_KNOT, course_deg)
        }),
        parts: [false, true],
        ..make_observation(rmc.fix_time, rmc.fix_date)?
    })
}

fn make_observation(time: Option<NaiveTime>, date: Option<NaiveDate>) -> Option<Observation> {
    let time = time?;
    Some(Observation {
        time_of_day_ms: i64::from(
            time.num_seconds_from_midnight() * 1000 + time.nanosecond() / 1_000_000,
        ),
        midnight_ms: date.map(|date| date.and_time(NaiveTime::MIN).and_utc().timestamp_millis()),
        ..Observation::default()
    })
}
