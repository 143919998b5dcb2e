//! Units and perimeters at metre offsets, for the tests and the benchmark.

use firemesh_alerts::{MonitoredUnit, PassTime};
use firemesh_types::*;

pub const SLOT_MS: u32 = 500;
pub const NOW_MS: UnixMs = 1_800_000_000_000;
/// On the equator, so that a degree is equally long on both axes.
pub const METRES_PER_DEGREE: f64 = 111_195.0;

/// `position_m` is north, east and up. So is `velocity_mps`.
pub fn make_entry(
    unit: u16,
    time_ms: UnixMs,
    position_m: [f64; 3],
    velocity_mps: [f64; 3],
) -> PictureEntry {
    let fix = GnssFix {
        latitude_deg: position_m[0] / METRES_PER_DEGREE,
        longitude_deg: position_m[1] / METRES_PER_DEGREE,
        altitude_hae_m: Some(position_m[2]),
        ground_velocity_mps: Some([velocity_mps[0], velocity_mps[1]]),
        climb_mps: Some(velocity_mps[2]),
    };
    PictureEntry {
        key: KeyId {
            unit: UnitId(unit),
            epoch: 0,
        },
        sequence: time_ms as u64 / u64::from(SLOT_MS),
        hash: [0; 16],
        report: Report {
            fix: Fix::quantize(time_ms, &fix),
            has_fix: true,
        },
        trust: Trust::Trusted,
        suspicion: None,
        is_from_before_restart: false,
        age_offset_ms: 0,
    }
}

pub fn make_perimeter(polygons_m: &[&[[f64; 2]]]) -> Perimeter {
    let to_steps =
        |metres: f64| (metres / METRES_PER_DEGREE * COORDINATE_STEPS_PER_DEGREE).round() as i32;
    let to_vertex = |&[north_m, east_m]: &[f64; 2]| PerimeterVertex {
        latitude: to_steps(north_m),
        longitude: to_steps(east_m),
    };
    Perimeter {
        name: "Test".into(),
        mapped_time_ms: None,
        signed_time_ms: NOW_MS,
        polygons: polygons_m
            .iter()
            .map(|polygon| polygon.iter().map(to_vertex).collect())
            .collect(),
    }
}

pub fn to_monitored_unit(kind: UnitKind, entry: &PictureEntry) -> MonitoredUnit {
    MonitoredUnit {
        unit: entry.key.unit,
        kind,
        trust: entry.trust,
        is_marked: entry.trust == Trust::Untrusted,
        entry: Some(*entry),
        emergency: None,
        stand_down: None,
    }
}

pub fn to_pass_time(now_ms: UnixMs) -> PassTime {
    PassTime {
        monotonic_ms: now_ms as u64,
        gnss_ms: Some(now_ms),
    }
}
