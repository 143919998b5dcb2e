//! One unit's updates in consecutive slots. A steady fix costs about 7 bits, and its link none.

use std::sync::Arc;

use firemesh_log::{Certificate, HashedUpdate, Link, MAX_RUN_LENGTH, Run, Update};
use firemesh_types::{Fix, Report, Slot, UnixMs};
use smallvec::SmallVec;

use super::relative_start::{has_relative_form, read_relative_start, write_relative_start};
use firemesh_log::bits::{BitReader, BitWriter};

pub(super) const MAX_LATITUDE: i64 = 9_000_000;
pub(super) const MAX_LONGITUDE: i64 = 18_000_000;
pub(super) const MAX_TIME_MS: UnixMs = 1 << 50;
/// Residuals below this magnitude are unary. Receiver noise of 0.5 m rarely exceeds it.
const UNARY_RESIDUAL_LIMIT: u32 = 4;

/// Parsing needs no history. Only [`WireRun::resolve`] does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WireRun {
    /// `None` when the run continues an update that the receiver holds.
    pub start: Option<ExplicitStart>,
    pub steps: SmallVec<[Step; 2]>,
}

/// A first update that needs no history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExplicitStart {
    pub key_epoch: u16,
    /// How many slots back the link points, and its hash.
    pub previous: Option<(u64, [u8; 16])>,
    pub report: FullReport,
}

/// How a report differs from the one before.
#[derive(Clone, Debug, PartialEq, Eq)]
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
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FullReport(pub(super) Report);

impl WireRun {
    /// `updates` is not empty, and each follows the one before (or `base`) by one slot.
    pub fn new(certificate: &Certificate, base: Option<&Update>, updates: &[&Update]) -> Self {
        let slot_ms = certificate.slot_ms;
        let (start, mut previous, rest) = match base {
            Some(base) => (None, base, updates),
            None => {
                let first = updates[0];
                let start = ExplicitStart {
                    key_epoch: certificate.key.epoch,
                    previous: first
                        .previous
                        .map(|link| (first.slot - link.slot, link.hash)),
                    report: FullReport::new(&first.report, first.slot, slot_ms),
                };
                (Some(start), first, &updates[1..])
            }
        };
        let steps = rest.iter().map(|update| {
            Step::new(
                &std::mem::replace(&mut previous, update).report,
                update,
                slot_ms,
            )
        });
        Self {
            start,
            steps: steps.collect(),
        }
    }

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

    /// An implicit run of `usual_length` steps, or of one, has the shortest prefix.
    pub fn write(&self, writer: &mut BitWriter, usual_length: usize) {
        self.write_member(writer, usual_length, None);
    }

    pub fn read(reader: &mut BitReader, usual_length: usize) -> Option<Self> {
        Self::read_member(reader, usual_length, None)
    }

    /// Returns the fix that the next explicit member of a bundle may be relative to.
    pub(super) fn get_reference(&self) -> Option<Fix> {
        self.start.as_ref()?.report.0.fix
    }

    pub(super) fn write_member(
        &self,
        writer: &mut BitWriter,
        usual_length: usize,
        reference: Option<Fix>,
    ) {
        let reference = reference.filter(|reference| {
            (self.start.as_ref()).is_some_and(|start| has_relative_form(start, reference))
        });
        let form = match (&self.start, self.steps.len()) {
            (Some(_), _) if reference.is_some() => 2,
            (Some(_), _) => 3,
            (None, length) if length == usual_length => 0,
            (None, 1) => 1,
            (None, _) => 2,
        };
        writer.write_unary(form, 3);
        if reference.is_some() {
            // No implicit run is empty.
            writer.write_unsigned(1, 0);
        }
        if form >= 2 {
            writer.write_unsigned(1, self.steps.len() as u64);
        }
        match (&self.start, reference) {
            (Some(start), Some(reference)) => write_relative_start(writer, start, &reference),
            (Some(start), None) => start.write(writer),
            (None, _) => {}
        }
        self.steps.iter().for_each(|step| step.write(writer));
    }

    pub(super) fn read_member(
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
    fn write(&self, writer: &mut BitWriter) {
        writer.write_unsigned(0, self.key_epoch.into());
        writer.write_unsigned(1, self.previous.map_or(0, |(distance, _)| distance));
        if let Some((_, hash)) = &self.previous {
            writer.write_bytes(hash);
        }
        self.report.write(writer);
    }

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
    fn new(before: &Report, update: &Update, slot_ms: u32) -> Self {
        if *before == update.report {
            return Self::Repeated;
        }
        Self::find_motion(before, &update.report, slot_ms)
            .filter(|step| step.apply(before, update.slot, slot_ms) == Some(update.report))
            .unwrap_or_else(|| {
                Self::Replaced(Box::new(FullReport::new(
                    &update.report,
                    update.slot,
                    slot_ms,
                )))
            })
    }

    fn find_motion(before: &Report, after: &Report, slot_ms: u32) -> Option<Self> {
        let (before, after) = (before.fix?, after.fix?);
        let interval_ms = i16::try_from(after.time_ms - before.time_ms).ok()?.into();
        let (velocity_before, velocity) = (get_velocity(&before), get_velocity(&after));
        let (predicted, position) = (
            predict_position(&before, velocity, interval_ms),
            get_position(&after),
        );
        let [north, east, up] =
            std::array::from_fn(|axis| (velocity[axis] - velocity_before[axis]) as i32);
        Some(Self::Moved {
            residual: std::array::from_fn(|axis| (position[axis] - predicted[axis]) as i32),
            change: [(interval_ms - i64::from(slot_ms)) as i32, north, east, up],
        })
    }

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

    fn write(&self, writer: &mut BitWriter) {
        match self {
            Self::Moved { residual, change } => {
                let has_change = *change != [0; 4];
                writer.write_unary(has_change.into(), 3);
                if has_change {
                    change
                        .iter()
                        .for_each(|value| writer.write_signed(0, (*value).into()));
                }
                residual
                    .iter()
                    .for_each(|value| write_residual(writer, *value));
            }
            Self::Repeated => writer.write_unary(2, 3),
            Self::Replaced(report) => {
                writer.write_unary(3, 3);
                report.write(writer);
            }
        }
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
    fn new(report: &Report, slot: Slot, slot_ms: u32) -> Self {
        let last_ms = get_last_ms(slot, slot_ms).unwrap_or(UnixMs::MAX);
        let fix = report.fix.map(|fix| Fix {
            time_ms: (last_ms - fix.time_ms).max(0),
            ..fix
        });
        Self(Report { fix, ..*report })
    }

    fn to_report(self, slot: Slot, slot_ms: u32) -> Option<Report> {
        let last_ms = get_last_ms(slot, slot_ms)?;
        let fix = self.0.fix.map(|fix| Fix {
            time_ms: last_ms - fix.time_ms,
            ..fix
        });
        fix.is_none_or(|fix| fix.time_ms >= 0)
            .then_some(Report { fix, ..self.0 })
    }

    fn write(&self, writer: &mut BitWriter) {
        writer.write_flag(self.0.has_fix);
        writer.write_flag(self.0.fix.is_some());
        let Some(fix) = &self.0.fix else { return };
        writer.write_unsigned(9, fix.time_ms as u64);
        writer.write_bits(25, (i64::from(fix.latitude) + MAX_LATITUDE) as u64);
        writer.write_bits(26, (i64::from(fix.longitude) + MAX_LONGITUDE) as u64);
        let mut write_optional = |order, values: Option<&[i16]>| {
            writer.write_flag(values.is_some());
            values
                .into_iter()
                .flatten()
                .for_each(|value| writer.write_signed(order, (*value).into()));
        };
        write_optional(7, fix.altitude_hae_m.as_ref().map(std::slice::from_ref));
        write_optional(
            3,
            fix.ground_velocity.as_ref().map(|velocity| &velocity[..]),
        );
        write_optional(0, fix.climb.as_ref().map(std::slice::from_ref));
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

fn write_residual(writer: &mut BitWriter, value: i32) {
    let magnitude = value.unsigned_abs();
    writer.write_unary(magnitude.min(UNARY_RESIDUAL_LIMIT), UNARY_RESIDUAL_LIMIT);
    if let Some(excess) = magnitude.checked_sub(UNARY_RESIDUAL_LIMIT) {
        writer.write_unsigned(2, excess.into());
    }
    if value != 0 {
        writer.write_flag(value < 0);
    }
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
