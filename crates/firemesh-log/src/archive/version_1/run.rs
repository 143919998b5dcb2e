//! One unit's updates in consecutive slots, each coded as its difference from the one before.

use std::sync::Arc;

use firemesh_types::{Fix, Report, Slot, UnixMs};
use smallvec::SmallVec;

use super::relative_start::read_relative_start;
use crate::bits::BitReader;
use crate::{Certificate, HashedUpdate, Link, MAX_RUN_LENGTH, Run, Update};

pub(super) const MAX_LATITUDE: i64 = 9_000_000;
pub(super) const MAX_LONGITUDE: i64 = 18_000_000;
pub(super) const MAX_TIME_MS: UnixMs = 1 << 50;
/// Residuals below this magnitude are unary.
const UNARY_RESIDUAL_LIMIT: u32 = 4;

/// Parsing needs no history. Only [`EncodedRun::resolve`] does.
pub struct EncodedRun {
    /// `None` when the run continues an update earlier in the file.
    pub start: Option<ExplicitStart>,
    pub steps: SmallVec<[Step; 2]>,
}

/// A first update that needs no history.
pub struct ExplicitStart {
    pub key_epoch: u16,
    /// How many slots back the link points, and its hash.
    pub previous: Option<(u64, [u8; 16])>,
    pub report: FullReport,
}

/// How a report differs from the one before.
pub enum Step {
    /// A new fix. `residual` is the error of dead reckoning north, east and up. `change` adjusts
    /// the fix interval (from one slot) and the velocity north, east and up.
    Moved {
        residual: [i32; 3],
        change: [i32; 4],
    },
    Repeated,
    Replaced(Box<FullReport>),
}

/// A report whose fix time is in milliseconds before the last one of its slot, so that a fix from
/// the future has no encoding.
#[derive(Clone, Copy)]
pub struct FullReport(pub(super) Report);

impl EncodedRun {
    /// The slot of the update that an implicit run ending in `slot` continues.
    pub fn get_base_slot(&self, slot: Slot) -> Slot {
        slot.saturating_sub(self.steps.len() as u64)
    }

    /// Rebuilds and hashes the updates. Returns `None` if a value is out of range.
    pub fn resolve(
        &self,
        slot: Slot,
        certificate: &Arc<Certificate>,
        base: Option<&HashedUpdate>,
    ) -> Option<Run> {
        let mut updates =
            SmallVec::with_capacity(self.steps.len() + usize::from(self.start.is_some()));
        let mut previous = match &self.start {
            None => *base?,
            Some(start) => {
                let first_slot = slot.checked_sub(self.steps.len() as u64)?;
                let previous = match start.previous {
                    Some((distance, hash)) => Some(Link {
                        slot: first_slot.checked_sub(distance)?,
                        hash,
                    }),
                    None => None,
                };
                let report = start.report.to_report(first_slot, certificate.slot_ms)?;
                updates.push(HashedUpdate::new(
                    certificate,
                    Update {
                        slot: first_slot,
                        report,
                        previous,
                    },
                ));
                updates[0]
            }
        };
        for step in &self.steps {
            let slot = previous.slot() + 1;
            let report = step.apply(&previous.update().report, slot, certificate.slot_ms)?;
            previous = HashedUpdate::new(
                certificate,
                Update {
                    slot,
                    report,
                    previous: Some(previous.to_link()),
                },
            );
            updates.push(previous);
        }
        Some(Run {
            certificate: certificate.clone(),
            updates,
            preamble: None,
        })
    }

    /// Returns the fix that the next explicit member of a bundle may be relative to.
    pub(super) fn get_reference(&self) -> Option<Fix> {
        self.start.as_ref()?.report.0.fix
    }

    pub(super) fn read(
        reader: &mut BitReader,
        usual_length: usize,
        reference: Option<Fix>,
    ) -> Option<Self> {
        let read_count = |reader: &mut BitReader| usize::try_from(reader.read_unsigned(1)?).ok();
        let (step_count, start) = match reader.read_unary(3)? {
            0 => (usual_length, None),
            1 => (1, None),
            2 => match read_count(reader)? {
                0 => (
                    read_count(reader)?,
                    Some(read_relative_start(reader, &reference?)?),
                ),
                step_count => (step_count, None),
            },
            _ => (read_count(reader)?, Some(ExplicitStart::read(reader)?)),
        };
        if !(1..=MAX_RUN_LENGTH).contains(&(step_count + usize::from(start.is_some()))) {
            return None;
        }
        let mut steps = SmallVec::with_capacity(step_count);
        for _ in 0..step_count {
            steps.push(Step::read(reader)?);
        }
        Some(Self { start, steps })
    }
}

impl ExplicitStart {
    fn read(reader: &mut BitReader) -> Option<Self> {
        let key_epoch = reader.read_unsigned(0)?.try_into().ok()?;
        let previous = match reader.read_unsigned(1)? {
            0 => None,
            distance => Some((distance, reader.read_array()?)),
        };
        Some(Self {
            key_epoch,
            previous,
            report: FullReport::read(reader)?,
        })
    }
}

impl Step {
    fn apply(&self, before: &Report, slot: Slot, slot_ms: u32) -> Option<Report> {
        let (residual, change) = match self {
            Self::Moved { residual, change } => (residual, change),
            Self::Repeated => return Some(*before),
            Self::Replaced(report) => return report.to_report(slot, slot_ms),
        };
        let before = before.fix?;
        let interval_ms = i64::from(i16::try_from(i64::from(slot_ms) + i64::from(change[0])).ok()?);
        let mut velocity = [0; 3];
        for (axis, speed) in get_velocity(&before).into_iter().enumerate() {
            velocity[axis] = i16::try_from(speed + i64::from(change[axis + 1])).ok()?;
        }
        let predicted = predict_position(&before, velocity.map(i64::from), interval_ms);
        let [latitude, longitude, altitude] =
            std::array::from_fn(|axis| predicted[axis] + i64::from(residual[axis]));
        let altitude = i16::try_from(altitude).ok()?;
        let fix = Fix {
            time_ms: before.time_ms + interval_ms,
            latitude: check_coordinate(latitude, MAX_LATITUDE)?,
            longitude: check_coordinate(longitude, MAX_LONGITUDE)?,
            altitude_hae_m: before.altitude_hae_m.map(|_| altitude),
            ground_velocity: before.ground_velocity.map(|_| [velocity[0], velocity[1]]),
            climb: before.climb.map(|_| velocity[2]),
        };
        (0..=get_last_ms(slot, slot_ms)?)
            .contains(&fix.time_ms)
            .then_some(Report {
                fix: Some(fix),
                has_fix: true,
            })
    }

    fn read(reader: &mut BitReader) -> Option<Self> {
        let mut change = [0; 4];
        match reader.read_unary(3)? {
            0 => {}
            1 => {
                for value in &mut change {
                    *value = reader.read_signed(0)?.try_into().ok()?;
                }
            }
            2 => return Some(Self::Repeated),
            _ => return Some(Self::Replaced(Box::new(FullReport::read(reader)?))),
        }
        Some(Self::Moved {
            residual: [
                read_residual(reader)?,
                read_residual(reader)?,
                read_residual(reader)?,
            ],
            change,
        })
    }
}

impl FullReport {
    fn to_report(self, slot: Slot, slot_ms: u32) -> Option<Report> {
        let last_ms = get_last_ms(slot, slot_ms)?;
        let fix = self.0.fix.map(|fix| Fix {
            time_ms: last_ms - fix.time_ms,
            ..fix
        });
        fix.is_none_or(|fix| fix.time_ms >= 0)
            .then_some(Report { fix, ..self.0 })
    }

    fn read(reader: &mut BitReader) -> Option<Self> {
        let has_fix = reader.read_flag()?;
        if !reader.read_flag()? {
            return (!has_fix).then_some(Self(Report::default()));
        }
        let read_value =
            |reader: &mut BitReader, order| i16::try_from(reader.read_signed(order)?).ok();
        let fix = Fix {
            time_ms: reader.read_unsigned(9)? as i64,
            latitude: check_coordinate(reader.read_bits(25)? as i64 - MAX_LATITUDE, MAX_LATITUDE)?,
            longitude: check_coordinate(
                reader.read_bits(26)? as i64 - MAX_LONGITUDE,
                MAX_LONGITUDE,
            )?,
            altitude_hae_m: reader.read_optional(|reader| read_value(reader, 7))?,
            ground_velocity: reader
                .read_optional(|reader| Some([read_value(reader, 3)?, read_value(reader, 3)?]))?,
            climb: reader.read_optional(|reader| read_value(reader, 0))?,
        };
        Some(Self(Report {
            fix: Some(fix),
            has_fix,
        }))
    }
}

fn get_last_ms(slot: Slot, slot_ms: u32) -> Option<UnixMs> {
    let end_ms = slot.checked_add(1)?.checked_mul(slot_ms.into())?;
    UnixMs::try_from(end_ms)
        .ok()
        .filter(|end_ms| *end_ms < MAX_TIME_MS)
        .map(|end_ms| end_ms - 1)
}

pub(super) fn check_coordinate(value: i64, limit: i64) -> Option<i32> {
    (value.abs() <= limit).then_some(value as i32)
}

fn get_position(fix: &Fix) -> [i64; 3] {
    [
        fix.latitude.into(),
        fix.longitude.into(),
        fix.altitude_hae_m.unwrap_or(0).into(),
    ]
}

fn get_velocity(fix: &Fix) -> [i64; 3] {
    let [north, east] = fix.ground_velocity.unwrap_or_default();
    [north.into(), east.into(), fix.climb.unwrap_or(0).into()]
}

/// Dead reckoning in integers, because every node must get the same result.
fn predict_position(fix: &Fix, [north, east, up]: [i64; 3], interval_ms: i64) -> [i64; 3] {
    // A velocity step held for this long moves one step of latitude (1.112 m) or altitude (1 m).
    const LATITUDE_STEP_MS: i64 = 2224;
    const ALTITUDE_STEP_MS: i64 = 2000;
    let [latitude, longitude, altitude] = get_position(fix);
    // Bhaskara's approximation of the cosine, within 0.002.
    let degrees_squared = (latitude / 100_000).pow(2);
    let longitude_step_ms =
        (LATITUDE_STEP_MS * (32_400 - 4 * degrees_squared) / (32_400 + degrees_squared)).max(1);
    let to_steps =
        |speed: i64, step_ms: i64| (speed * interval_ms + step_ms / 2).div_euclid(step_ms);
    [
        latitude + to_steps(north, LATITUDE_STEP_MS),
        longitude + to_steps(east, longitude_step_ms),
        altitude + to_steps(up, ALTITUDE_STEP_MS),
    ]
}

fn read_residual(reader: &mut BitReader) -> Option<i32> {
    let mut magnitude = u64::from(reader.read_unary(UNARY_RESIDUAL_LIMIT)?);
    if magnitude == UNARY_RESIDUAL_LIMIT.into() {
        magnitude += reader.read_unsigned(2)?;
    }
    let magnitude = i32::try_from(magnitude).ok()?;
    Some(if magnitude != 0 && reader.read_flag()? {
        -magnitude
    } else {
        magnitude
    })
}
