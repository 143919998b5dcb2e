//! Times one alert pass over a fleet along the edge of a 4,000-vertex perimeter.

#[path = "../tests/common/mod.rs"]
mod common;

use std::f64::consts::TAU;
use std::hint::black_box;

use common::*;
use criterion::{Criterion, criterion_group, criterion_main};
use firemesh_alerts::{AlertConfig, AlertMonitor, BurnedGround};
use firemesh_types::UnitKind;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const VERTEX_COUNT: u32 = 4000;

fn benchmark_alert_pass(criterion: &mut Criterion) {
    for unit_count in [600, 6000] {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        // The fire line grows with the fleet, so that the density of drones stays the same.
        let radius_m = 20.0 * f64::from(unit_count);
        let to_point_m = |angle: f64, offset_m: f64| {
            [angle.sin(), angle.cos()].map(|axis| axis * (radius_m + offset_m))
        };
        let outline_m: Vec<_> = (0..VERTEX_COUNT)
            .map(|index| {
                to_point_m(
                    TAU * f64::from(index) / f64::from(VERTEX_COUNT),
                    random.random_range(-50.0..50.0),
                )
            })
            .collect();
        let burned_ground = BurnedGround::new(&make_perimeter(&[&outline_m]));
        let units: Vec<_> = (0..unit_count)
            .map(|unit| {
                let (kind, speed_mps) = if unit % 10 < 3 {
                    (UnitKind::Drone, 18.0)
                } else {
                    (UnitKind::Crew, 1.5)
                };
                // Squaring crowds the units toward one part of the line.
                let angle = TAU * random.random::<f64>().powi(2);
                let [north_m, east_m] = to_point_m(angle, random.random_range(-250.0..1250.0));
                let (east, north) = random.random_range(0.0..TAU).sin_cos();
                let time_ms = NOW_MS - random.random_range(0..2000);
                to_monitored_unit(
                    kind,
                    &make_entry(
                        unit,
                        time_ms,
                        [north_m, east_m, 100.0],
                        [north * speed_mps, east * speed_mps, 0.0],
                    ),
                )
            })
            .collect();
        let mut monitor = AlertMonitor::new(AlertConfig::default(), SLOT_MS);
        monitor.set_burned_ground(Some(burned_ground));
        criterion.bench_function(&format!("alert_pass/{unit_count}"), |bencher| {
            bencher.iter(|| black_box(monitor.update_alerts(&units, to_pass_time(NOW_MS))));
        });
    }
}

criterion_group!(benches, benchmark_alert_pass);
criterion_main!(benches);
