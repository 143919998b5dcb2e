//! Whether a receiver's declaration of another datum than WGS 84 still holds.
//!
//! A receiver may declare its datum once, or every 30 s, and may stop when it is set to WGS 84 or
//! replaced. So without a recent declaration neither that datum nor WGS 84 can be assumed.

use crate::distance::compute_distance_m;
use crate::time::DAY_MS;

/// Spans two declarations at an interval of 30 s.
const TIMEOUT_MS: i64 = 65_000;
/// A longer gap between two positions can hide a change of the datum.
const MAX_STEP_MS: i64 = 3000;
/// A jump by a smaller offset looks like noise or a turn.
const MIN_DETECTABLE_OFFSET_M: f64 = 20.0;
/// A declared offset varies by less than this along a track.
const MAX_OFFSET_CHANGE_DEG: f64 = 1e-5;

/// Ends each warning about a datum.
pub(crate) const REMEDY: &str = "set the receiver to WGS 84, and if it then declares no datum, \
    delete the file other-datum in the state directory and restart the node";

pub(crate) fn describe_unknown_datum() -> String {
    format!(
        "the receiver's positions are refused until it declares its datum again, because its link \
         has named another datum than WGS 84; {REMEDY}"
    )
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) enum Datum {
    #[default]
    Wgs84,
    /// The receiver's latitude and longitude minus those on WGS 84, in degrees.
    Offset([f64; 2]),
    /// The code of a datum that is given without offsets from WGS 84.
    Unconvertible(String),
    /// The positions have jumped by the offset. They are on WGS 84 unless a declaration follows.
    Reverting,
    /// Another datum was declared, and may have changed since.
    Unknown,
}

#[derive(Clone, Copy, Debug)]
struct Motion {
    time_of_day_ms: i64,
    position_deg: [f64; 2],
    velocity_deg_per_ms: [f64; 2],
}

#[derive(Debug, Default)]
pub(crate) struct DatumConfirmation {
    datum: Datum,
    /// Until `Offset` or `Reverting` ends, in the time of positions.
    remaining_ms: i64,
    /// Whether a declaration came after the latest sentence with or without a fix.
    has_new_declaration: bool,
    motion: Option<Motion>,
}

impl DatumConfirmation {
    pub fn get_datum(&self) -> &Datum {
        &self.datum
    }

    pub fn set_datum(&mut self, datum: Datum) {
        let is_same_offset = matches!((&self.datum, &datum), (Datum::Offset(old), Datum::Offset(new))
            if (0..2).all(|axis| (old[axis] - new[axis]).abs() < MAX_OFFSET_CHANGE_DEG));
        *self = Self {
            datum,
            remaining_ms: TIMEOUT_MS,
            has_new_declaration: true,
            motion: self.motion.filter(|_| is_same_offset),
        };
    }

    /// Starts a new connection, which may lead to another receiver.
    pub fn restart(&mut self) {
        if matches!(self.datum, Datum::Offset(_) | Datum::Unconvertible(_)) {
            self.set_datum(Datum::Unknown);
        }
    }

    /// Takes each sentence's position as the receiver sent it, or `None` if it has no fix.
    pub fn observe_position(&mut self, time_of_day_ms: i64, position_deg: Option<[f64; 2]>) {
        let is_just_declared = std::mem::take(&mut self.has_new_declaration);
        let Some(position_deg) = position_deg else {
            return;
        };
        let previous = self.motion.map(|motion| {
            let step_ms = time_of_day_ms - motion.time_of_day_ms;
            (
                motion,
                (step_ms + DAY_MS / 2).rem_euclid(DAY_MS) - DAY_MS / 2,
            )
        });
        let previous = previous.filter(|(_, step_ms)| step_ms.abs() <= MAX_STEP_MS);
        let mut velocity_deg_per_ms = [0.0; 2];
        match previous {
            // Another sentence of the same epoch, or one that lags behind.
            Some((_, ..=0)) => return,
            Some((motion, step_ms)) => {
                velocity_deg_per_ms = [0, 1]
                    .map(|axis| (position_deg[axis] - motion.position_deg[axis]) / step_ms as f64);
                self.remaining_ms = (self.remaining_ms - step_ms).max(0);
                if self.has_jumped_by_offset(motion, step_ms, position_deg) {
                    (self.datum, self.remaining_ms) = (Datum::Reverting, TIMEOUT_MS);
                }
            }
            None => {}
        }
        self.motion = Some(Motion {
            time_of_day_ms,
            position_deg,
            velocity_deg_per_ms,
        });
        let is_after_gap = previous.is_none() && !is_just_declared;
        match self.datum {
            Datum::Offset(_) if is_after_gap || self.remaining_ms == 0 => {
                self.datum = Datum::Unknown;
            }
            Datum::Reverting if self.remaining_ms == 0 => self.datum = Datum::Wgs84,
            _ => {}
        }
    }

    fn has_jumped_by_offset(&self, motion: Motion, step_ms: i64, position_deg: [f64; 2]) -> bool {
        let Datum::Offset(offset_deg) = self.datum else {
            return false;
        };
        let expected_deg = [0, 1].map(|axis| {
            motion.position_deg[axis] + motion.velocity_deg_per_ms[axis] * step_ms as f64
        });
        let wgs84_deg = [0, 1].map(|axis| expected_deg[axis] - offset_deg[axis]);
        let offset_m = compute_distance_m(expected_deg, wgs84_deg);
        offset_m >= MIN_DETECTABLE_OFFSET_M
            && compute_distance_m(position_deg, wgs84_deg) < offset_m / 2.0
    }
}
