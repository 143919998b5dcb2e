//! Tracks across a correction of the node's time.

use firemesh_node::clock::read_monotonic_clock;
use firemesh_node::shared::NodeState;
use firemesh_types::{
    FeedEvent, Fix, KeyId, PictureEntry, Report, TimeBase, Trust, UnitId, UnitKind, UnitProfile,
    UnixMs,
};

const START_MS: UnixMs = 1_800_000_000_000;
const UNIT: UnitId = UnitId(0);

/// Sets the node's time to `time_ms`, and shows a fix of that time.
fn show_fix(state: &mut NodeState, time_ms: UnixMs) {
    let offset_micros = time_ms * 1000 - read_monotonic_clock().micros as i64;
    state.apply_event(&FeedEvent::TimeSet(TimeBase { offset_micros }));
    let fix = Some(Fix {
        time_ms,
        latitude: 0,
        longitude: 0,
        altitude_hae_m: None,
        ground_velocity: None,
        climb: None,
    });
    state.apply_event(&FeedEvent::Shown(PictureEntry {
        key: KeyId {
            unit: UNIT,
            epoch: 0,
        },
        sequence: time_ms as u64 / 500,
        hash: [0; 16],
        report: Report { fix, has_fix: true },
        trust: Trust::Trusted,
        suspicion: None,
        is_from_before_restart: false,
        age_offset_ms: 0,
    }));
}

#[test]
fn track_drops_the_points_of_a_time_that_was_ahead_and_goes_on() {
    let mut state = NodeState::new(UNIT, 500);
    state.apply_event(&FeedEvent::Enrolled(UnitProfile {
        unit: UNIT,
        callsign: "Engine 7".into(),
        kind: UnitKind::Crew,
    }));
    for elapsed_ms in [0, 3_610_000, 20_000, 30_000] {
        show_fix(&mut state, START_MS + elapsed_ms);
    }
    let points = state.tracks.get_points(UNIT);
    let times_ms = Vec::from_iter(points.iter().map(|point| point.time_ms - START_MS));
    assert_eq!(times_ms, [0, 20_000, 30_000]);
}
