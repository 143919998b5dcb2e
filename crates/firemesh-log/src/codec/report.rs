//! Codes the reports of one bundle. A run's first fix is an offset in the bundle's area, and each
//! later one is the error of dead reckoning. All arithmetic is on integers, so every node agrees.

use firemesh_types::{Fix, Report, Slot};

use crate::bits::{BitReader, BitWriter};
use crate::{Certificate, Run};

/// Exp-Golomb orders of a run's first altitude and ground velocity, for a crew and a drone.
const ALTITUDE_ORDERS: [u32; 2] = [1, 2];
const VELOCITY_ORDERS: [u32; 2] = [3, 6];
/// Holds a signed latitude or longitude of up to 180 degrees in 26 bits.
const COORDINATE_ORDER: u32 = 25;
/// Half a metre a second for this long moves a unit by one step of latitude.
const STEP_DURATION_MS: i64 = 2224;

pub struct ReportCoder {
    /// The least latitude and longitude among the runs' first fixes, and the bits of an offset.
    area: [(i64, u32); 2],
    /// Of the previous report, in any run.
    layout: Layout,
    /// The last first altitude of a crew and of a drone.
    altitudes: [i16; 2],
    kind_index: usize,
    slot_ms: i64,
    /// The run's previous fix.
    previous: Option<Fix>,
}

/// Which fields a report has. Neighbouring reports nearly always agree in this.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Layout {
    /// `has_fix`, then whether there is a fix, an altitude, a ground velocity and a climb rate.
    flags: [bool; 5],
    /// The fix's time after the start of its slot.
    offset_ms: i64,
}

impl ReportCoder {
    pub fn write_area(writer: &mut BitWriter, runs: &[Run]) -> Self {
        let find_first_fix =
            |run: &Run| (run.updates.iter()).find_map(|one| one.update().report.fix);
        let area = [0, 1].map(|axis| {
            let values = (runs.iter().filter_map(find_first_fix)).map(|fix| get_axes(&fix)[axis]);
            let min = values.clone().min().unwrap_or(0);
            let width = i64::BITS - (values.max().unwrap_or(0) - min).leading_zeros();
            writer.write_signed(COORDINATE_ORDER, min);
            if runs.len() > 1 {
                writer.write_bits(5, width.into());
            }
            (min, width)
        });
        Self::new(area)
    }

    pub fn read_area(reader: &mut BitReader, run_count: usize) -> Option<Self> {
        let mut read_axis = || {
            let min = reader.read_signed(COORDINATE_ORDER)?;
            let width = if run_count > 1 {
                reader.read_bits(5)?
            } else {
                0
            };
            Some((min, width as u32))
        };
        Some(Self::new([read_axis()?, read_axis()?]))
    }

    pub fn start_run(&mut self, certificate: &Certificate) {
        self.kind_index = usize::from(certificate.kind.is_long_range());
        self.slot_ms = certificate.slot_ms.into();
        self.previous = None;
    }

    pub fn write_report(&mut self, writer: &mut BitWriter, slot: Slot, report: &Report) {
        let layout = Layout {
            flags: [
                report.has_fix,
                report.fix.is_some(),
                report.fix.is_some_and(|fix| fix.altitude_hae_m.is_some()),
                report.fix.is_some_and(|fix| fix.ground_velocity.is_some()),
                report.fix.is_some_and(|fix| fix.climb.is_some()),
            ],
            offset_ms: (report.fix).map_or(0, |fix| fix.time_ms - slot as i64 * self.slot_ms),
        };
        writer.write_optional(
            (layout != self.layout).then_some(layout),
            |writer, layout| {
                layout
                    .flags
                    .iter()
                    .for_each(|flag| writer.write_flag(*flag));
                writer.write_signed(0, layout.offset_ms);
            },
        );
        self.layout = layout;
        let Some(fix) = report.fix else { return };
        let predicted = self.predict_position(fix.time_ms);
        for (axis, value) in get_axes(&fix).into_iter().enumerate() {
            match predicted {
                Some(position) => writer.write_signed(0, value - position[axis]),
                None => writer.write_bits(self.area[axis].1, (value - self.area[axis].0) as u64),
            }
        }
        let [north, east] = fix.ground_velocity.map_or([None; 2], |axes| axes.map(Some));
        let (values, predicted) = (
            [fix.altitude_hae_m, north, east, fix.climb],
            self.predict_values(),
        );
        // A later fix usually has the velocity of the one before.
        let is_steady = self.previous.is_some()
            && (1..4).all(|index| values[index].is_none_or(|value| value == predicted[index].0));
        if self.previous.is_some() {
            writer.write_flag(is_steady);
        }
        for (value, (base, order)) in
            values
                .into_iter()
                .zip(predicted)
                .take(if is_steady { 1 } else { 4 })
        {
            if let Some(value) = value {
                writer.write_signed(order, i64::from(value) - i64::from(base));
            }
        }
        self.advance(fix);
    }

    pub fn read_report(&mut self, reader: &mut BitReader, slot: Slot) -> Option<Report> {
        if reader.read_flag()? {
            for flag in &mut self.layout.flags {
                *flag = reader.read_flag()?;
            }
            self.layout.offset_ms = reader.read_signed(0)?;
        }
        let [has_fix, has_position, has_altitude, has_velocity, has_climb] = self.layout.flags;
        if !has_position {
            return Some(Report { fix: None, has_fix });
        }
        let slot_start_ms = i64::try_from(slot).ok()?.checked_mul(self.slot_ms)?;
        let time_ms = slot_start_ms.checked_add(self.layout.offset_ms)?;
        // A fix from before 1970 or after its slot would have a wrong age.
        if time_ms < 0 || self.layout.offset_ms >= self.slot_ms {
            return None;
        }
        let predicted = self.predict_position(time_ms);
        let mut read_axis = |axis: usize, limit_deg: i64| {
            let value = match predicted {
                Some(position) => position[axis] + reader.read_signed(0)?,
                None => self.area[axis].0 + reader.read_bits(self.area[axis].1)? as i64,
            };
            (value.abs() <= limit_deg * 100_000).then_some(value as i32)
        };
        let (latitude, longitude) = (read_axis(0, 90)?, read_axis(1, 180)?);
        let is_present = [has_altitude, has_velocity, has_velocity, has_climb];
        let is_steady = self.previous.is_some() && reader.read_flag()?;
        let mut values = [None; 4];
        for (index, (base, order)) in self.predict_values().into_iter().enumerate() {
            if is_present[index] {
                let value = i64::from(base)
                    + if is_steady && index > 0 {
                        0
                    } else {
                        reader.read_signed(order)?
                    };
                values[index] = Some(i16::try_from(value).ok()?);
            }
        }
        let [altitude_hae_m, north, east, climb] = values;
        let fix = Fix {
            time_ms,
            latitude,
            longitude,
            altitude_hae_m,
            ground_velocity: north.zip(east).map(Into::into),
            climb,
        };
        self.advance(fix);
        Some(Report {
            fix: Some(fix),
            has_fix,
        })
    }

    fn new(area: [(i64, u32); 2]) -> Self {
        Self {
            area,
            layout: Layout {
                flags: [true; 5],
                offset_ms: 0,
            },
            altitudes: [0; 2],
            kind_index: 0,
            slot_ms: 0,
            previous: None,
        }
    }

    fn predict_position(&self, time_ms: i64) -> Option<[i64; 2]> {
        let fix = self.previous?;
        let [north, east] = fix.ground_velocity.unwrap_or_default().map(i64::from);
        let elapsed_ms = (time_ms - fix.time_ms).clamp(0, 10_000);
        // Bhaskara's approximation of the cosine.
        let square = (i64::from(fix.latitude) / 100_000).clamp(-85, 85).pow(2);
        let east = east * (32_400 + square) / (32_400 - 4 * square);
        let to_steps =
            |speed: i64| (speed * elapsed_ms + STEP_DURATION_MS / 2).div_euclid(STEP_DURATION_MS);
        let [latitude, longitude] = get_axes(&fix);
        Some([latitude + to_steps(north), longitude + to_steps(east)])
    }

    /// Returns the expected altitude, ground velocity and climb rate, each with its code's order.
    fn predict_values(&self) -> [(i16, u32); 4] {
        let velocity_order = VELOCITY_ORDERS[self.kind_index];
        match self.previous {
            Some(fix) => {
                let [north, east] = fix.ground_velocity.unwrap_or_default();
                let altitude = fix.altitude_hae_m.unwrap_or(0);
                [altitude, north, east, fix.climb.unwrap_or(0)].map(|value| (value, 0))
            }
            None => [
                (
                    self.altitudes[self.kind_index],
                    ALTITUDE_ORDERS[self.kind_index],
                ),
                (0, velocity_order),
                (0, velocity_order),
                (0, 0),
            ],
        }
    }

    fn advance(&mut self, fix: Fix) {
        if let Some(altitude) = fix.altitude_hae_m {
            self.altitudes[self.kind_index] = altitude;
        }
        self.previous = Some(fix);
    }
}

fn get_axes(fix: &Fix) -> [i64; 2] {
    [fix.latitude.into(), fix.longitude.into()]
}
