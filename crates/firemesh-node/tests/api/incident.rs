//! A made-up incident that fills a [`NodeHandle`] without a mesh, with a unit in every condition.

use std::f64::consts::TAU;

use firemesh_node::clock::read_monotonic_clock;
use firemesh_node::handle::{Command, NodeHandle};
use firemesh_node::shared::NodeState;
use firemesh_node::submission::SubmitReceipt;
use firemesh_types::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const SLOT_MS: u32 = 500;
pub const START_TIME_MS: UnixMs = 1_818_000_000_000;
pub const MARKUP_CALLSIGN: &str = "<img src=x onerror=alert(1)>&\"";
pub const PROOF_FILE: &[u8] = b"made-up proof";
pub const RECORD_FILE: &[u8] = b"made-up records";

pub const STALE_UNIT: u16 = 3;
pub const NO_FIX_UNIT: u16 = 4;
pub const SUSPECT_UNIT: u16 = 5;
pub const UNTRUSTED_UNIT: u16 = 6;
pub const REVOKED_UNIT: u16 = 7;
pub const NOT_HEARD_UNIT: u16 = 8;
pub const NO_POSITION_UNIT: u16 = 9;
pub const MARKUP_UNIT: u16 = 13;
pub const BURNED_GROUND_UNIT: u16 = 14;
/// These drones circle the same point.
pub const CONFLICT_UNITS: [u16; 2] = [1, 2];

const ORIGIN_DEG: [f64; 2] = [39.9, -121.2];
const METRES_PER_DEGREE: f64 = 111_195.0;

/// Returns a node whose clock reads [`START_TIME_MS`], with two minutes of history.
pub fn create_node(unit_count: u16) -> NodeHandle {
    let mut state = NodeState::new(UnitId(0), SLOT_MS);
    for unit in 0..unit_count {
        let kind = get_kind(unit);
        let callsign = match (unit, kind) {
            (MARKUP_UNIT, _) => MARKUP_CALLSIGN.to_owned(),
            (_, UnitKind::Crew) => format!("Crew {unit}"),
            _ => format!("Drone {unit}"),
        };
        state.apply_event(&FeedEvent::Enrolled(UnitProfile {
            unit: UnitId(unit),
            callsign,
            kind,
        }));
    }
    state.apply_event(&FeedEvent::KeyMarked(KeyId {
        unit: UnitId(UNTRUSTED_UNIT),
        epoch: 0,
    }));
    let payload = make_perimeter().encode().unwrap();
    state.apply_event(&FeedEvent::PerimeterSet {
        version: 3,
        payload,
    });
    state.status = ProtocolStatus {
        signing: SigningState::Signing,
        primary_relay: Some(UnitId(10)),
        heard_relay_count: 3,
        frame_loss: Some(0.38),
        fixes_per_signature: 2,
        dropped_frames: [("bad_tag".to_owned(), 17), ("duplicate".to_owned(), 4210)].into(),
        ..ProtocolStatus::default()
    };
    (state.sent_airtime_fraction, state.heard_airtime_fraction) = (0.002, 0.31);
    for step in (0..=24).rev() {
        move_units(&mut state, START_TIME_MS - step * 5000);
    }
    let offset_micros = START_TIME_MS * 1000 - read_monotonic_clock().micros as i64;
    state.apply_event(&FeedEvent::TimeSet(TimeBase { offset_micros }));
    NodeHandle::new(state, |command| match command {
        Command::ExportProof { reply, .. } => reply.send(Some(PROOF_FILE.to_vec())).unwrap(),
        Command::ExportLinkModel { reply } => {
            let model = firemesh_types::LinkModel {
                ranges_m: [Some(1500.0), Some(6000.0), None],
                blocked_links: vec![[UnitId(0), UnitId(1)]],
                fading_loss: 0.0,
                radio: Default::default(),
                slot_ms: 500,
            };
            reply.send(Some(model)).unwrap();
        }
        Command::ExportRecords { reply } => reply.send(Default::default()).unwrap(),
        Command::SubmitRecords { file, reply } => {
            let result = (file == RECORD_FILE)
                .then_some(SubmitReceipt {
                    record_count: 2,
                    new_record_count: 1,
                })
                .ok_or("not a record file".to_owned());
            reply.send(result).unwrap();
        }
        _ => {}
    })
}

/// Moves each unit along a circle of its own beside the fire's edge.
pub fn move_units(state: &mut NodeState, now_ms: UnixMs) {
    for unit in 0..state.units.len() as u16 {
        let is_conflicting = CONFLICT_UNITS.contains(&unit);
        let mut random = ChaCha8Rng::seed_from_u64(if is_conflicting { 1 } else { unit.into() });
        let (radius_m, speed_mps, altitude_m) = match get_kind(unit) {
            UnitKind::Crew => (120.0, 1.5, 900.0),
            _ => (600.0, 18.0, random.random_range(960.0..1400.0)),
        };
        let edge_offset_m = match unit {
            BURNED_GROUND_UNIT => -900.0,
            _ => 300.0 + 2500.0 * random.random::<f64>().powi(2),
        };
        let center_m = compute_edge_point_m(random.random_range(0.0..TAU), edge_offset_m);
        let update_time_ms = match unit {
            NOT_HEARD_UNIT => continue,
            STALE_UNIT | UNTRUSTED_UNIT | REVOKED_UNIT => now_ms.min(START_TIME_MS - 45_000),
            _ => now_ms - random.random_range(300..1400),
        };
        let time_ms = match unit {
            NO_FIX_UNIT => now_ms.min(START_TIME_MS - 20_000),
            _ => update_time_ms,
        };
        let elapsed_s = (time_ms - START_TIME_MS) as f64 / 1000.0;
        let (sine, cosine) = (f64::from(unit) * 0.07 + elapsed_s * speed_mps / radius_m).sin_cos();
        let [latitude_deg, longitude_deg] = to_degrees([
            center_m[0] + radius_m * sine,
            center_m[1] + radius_m * cosine,
        ]);
        let fix = GnssFix {
            latitude_deg,
            longitude_deg,
            altitude_hae_m: Some(altitude_m),
            ground_velocity_mps: Some([speed_mps * cosine, -speed_mps * sine]),
            climb_mps: Some(0.0),
        };
        state.apply_event(&FeedEvent::Shown(PictureEntry {
            key: KeyId {
                unit: UnitId(unit),
                epoch: 0,
            },
            sequence: update_time_ms as u64 / u64::from(SLOT_MS),
            hash: [0; 16],
            report: Report {
                fix: Fix::quantize(time_ms, &fix).filter(|_| unit != NO_POSITION_UNIT),
                has_fix: ![NO_FIX_UNIT, NO_POSITION_UNIT].contains(&unit),
            },
            trust: match unit {
                UNTRUSTED_UNIT => Trust::Untrusted,
                REVOKED_UNIT => Trust::Revoked,
                _ => Trust::Trusted,
            },
            suspicion: (unit == SUSPECT_UNIT).then_some(Suspicion::ImpossibleJump),
            is_from_before_restart: false,
            age_offset_ms: 0,
        }));
    }
}

fn get_kind(unit: u16) -> UnitKind {
    if unit % 10 < 3 && unit > 0 {
        UnitKind::Drone
    } else {
        UnitKind::Crew
    }
}

fn make_perimeter() -> Perimeter {
    let vertices = (0..1500).map(|index| {
        let point_deg = to_degrees(compute_edge_point_m(TAU * f64::from(index) / 1500.0, 0.0));
        let [latitude, longitude] =
            point_deg.map(|degrees| (degrees * COORDINATE_STEPS_PER_DEGREE) as i32);
        PerimeterVertex {
            latitude,
            longitude,
        }
    });
    Perimeter {
        name: "Ridge <b>Fire</b>".to_owned(),
        mapped_time_ms: Some(START_TIME_MS - 7_200_000),
        signed_time_ms: START_TIME_MS - 600_000,
        polygons: vec![vertices.rev().collect()],
    }
}

/// Returns metres north and east of the origin, `offset_m` outside the fire's edge.
pub fn compute_edge_point_m(angle: f64, offset_m: f64) -> [f64; 2] {
    let harmonics = [3.0, 5.0, 11.0, 23.0, 47.0];
    let scale = 1.0
        + harmonics
            .map(|order: f64| (order * angle + order).sin() * 0.35 / order)
            .iter()
            .sum::<f64>();
    [
        (7000.0 * scale + offset_m) * angle.sin(),
        (11_000.0 * scale + offset_m) * angle.cos(),
    ]
}

pub fn to_degrees([north_m, east_m]: [f64; 2]) -> [f64; 2] {
    let east_scale = ORIGIN_DEG[0].to_radians().cos();
    [
        ORIGIN_DEG[0] + north_m / METRES_PER_DEGREE,
        ORIGIN_DEG[1] + east_m / METRES_PER_DEGREE / east_scale,
    ]
}
