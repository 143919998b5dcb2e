//! The ages and sequence numbers of entries that a node held under a time that was ahead.

use firemesh_alerts::compute_last_heard_ms;
use firemesh_node::clock::read_monotonic_clock;
use firemesh_node::shared::NodeState;
use firemesh_types::{
    FeedEvent, KeyId, PictureEntry, Report, TimeBase, Trust, UnitId, UnitKind, UnitProfile, UnixMs,
};

const STORED_MS: UnixMs = 1_800_000_000_000;
const ENTRY: PictureEntry = PictureEntry {
    key: KeyId {
        unit: UnitId(0),
        epoch: 0,
    },
    sequence: STORED_MS as u64 / 500,
    hash: [0; 16],
    report: Report {
        fix: None,
        has_fix: false,
    },
    trust: Trust::Trusted,
    suspicion: None,
    is_from_before_restart: true,
    age_offset_ms: 0,
};

fn enroll_unit(state: &mut NodeState) {
    state.apply_event(&FeedEvent::Enrolled(UnitProfile {
        unit: UnitId(0),
        callsign: "Engine 7".into(),
        kind: UnitKind::Crew,
    }));
}

#[test]
fn sequence_number_does_not_decrease_after_a_correction() {
    let mut state = NodeState::new(UnitId(1), 500);
    state.stored_max_sequences.insert(UnitId(0), 100);
    for (sequence, expected) in [
        (99, None),
        (100, Some(100)),
        (500, Some(500)),
        (200, None),
        (499, None),
        (501, Some(501)),
    ] {
        enroll_unit(&mut state);
        state.apply_event(&FeedEvent::Shown(PictureEntry {
            sequence,
            is_from_before_restart: false,
            ..ENTRY
        }));
        let unit = state.units[0].as_ref().unwrap();
        assert_eq!(unit.get_shown_sequence(), expected);
    }
}

#[test]
fn entry_from_after_the_boot_gets_no_age_when_its_slot_comes() {
    let mut state = NodeState::new(UnitId(1), 500);
    let boot_micros = read_monotonic_clock().micros as i64;
    let make_time_event = |boot_ms: UnixMs| {
        FeedEvent::TimeSet(TimeBase {
            offset_micros: boot_ms * 1000 - boot_micros,
        })
    };
    enroll_unit(&mut state);
    state.apply_event(&FeedEvent::Restored(ENTRY));
    let replacement = PictureEntry {
        hash: [1; 16],
        is_from_before_restart: false,
        ..ENTRY
    };
    for (event, expected_ms) in [
        (make_time_event(STORED_MS - 3_600_000), None),
        // A change of trust repeats the entry.
        (FeedEvent::Restored(ENTRY), None),
        // The time of this boot was the wrong one.
        (make_time_event(STORED_MS + 600_000), Some(900_000)),
        (make_time_event(STORED_MS - 40_000), None),
        (FeedEvent::Shown(replacement), Some(900_000)),
        (make_time_event(STORED_MS - 40_000), Some(900_000)),
    ] {
        state.apply_event(&event);
        let entry = state.units[0].as_ref().unwrap().entry.unwrap();
        let age_ms = compute_last_heard_ms(&entry, 500, STORED_MS + 900_000);
        assert_eq!(age_ms, expected_ms, "after {event:?}");
    }
}
