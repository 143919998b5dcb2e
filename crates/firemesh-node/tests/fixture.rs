//! A state directory of format version 1, which every later release must open.
//!
//! It is node 0's after a 28 s run of six units, in which unit 4 equivocated and unit 5 was killed.
//! Its keys follow from the scenario's seed and protect nothing.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use firemesh_alternatives::ProtocolKind;
use firemesh_log::{Identity, Roster};
use firemesh_node::storage::StateDirectory;
use firemesh_proto::{Boot, Input, Output, StateFile, StoredState};
use firemesh_types::{
    FeedEvent, GnssEpoch, KeyId, Monotonic, PictureEntry, RadioProfile, Slot, UnitId,
};

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/v1");
const SLOT_MS: u64 = 500;
/// The last slot of the run.
const LAST_SIGNED_SLOT: Slot = 3_598_785_533;

/// Boots on a copy of the fixture, with GNSS time from 5 s before the run's end, and returns the feed.
fn boot_from_fixture(change_state: impl FnOnce(&mut StoredState)) -> Vec<FeedEvent> {
    boot_protocol(ProtocolKind::default(), Duration::ZERO, change_state)
}

/// Each epoch was read `queue_delay` before the protocol gets it.
fn boot_protocol(
    kind: ProtocolKind,
    queue_delay: Duration,
    change_state: impl FnOnce(&mut StoredState),
) -> Vec<FeedEvent> {
    let copy = tempfile::tempdir().unwrap();
    for entry in fs::read_dir(Path::new(FIXTURE).join("state")).unwrap() {
        let entry = entry.unwrap();
        fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
    }
    let mut state = StateDirectory::open(copy.path(), None).unwrap();
    let segments = &state.stored.history_segments;
    assert_eq!(segments, &[3_598_785_479, 3_598_785_499, 3_598_785_519]);
    assert!(
        !state
            .directory
            .load_file(StateFile::History(segments[0]))
            .unwrap()
            .is_empty()
    );
    change_state(&mut state.stored);

    let read_file = |name| fs::read(Path::new(FIXTURE).join(name)).unwrap();
    let mut now = Monotonic::from_micros(1_000_000_000);
    let mut protocol = kind.start(Boot {
        identity: Arc::new(Identity::decode(&read_file("identity.key")).unwrap()),
        roster: Arc::new(Roster::decode(&read_file("roster.bin")).unwrap()),
        radio: RadioProfile::default(),
        may_relay: true,
        seed: [0; 32],
        now,
        wall_clock_ms: 0,
        stored: state.stored,
    });
    let (mut feed, mut outputs) = (Vec::new(), Vec::new());
    for slot in LAST_SIGNED_SLOT - 10..LAST_SIGNED_SLOT + 60 {
        let epoch = GnssEpoch {
            time_ms: (slot * SLOT_MS) as i64,
            fix: None,
        };
        protocol.handle_input(now, Input::Gnss { epoch, queue_delay }, &mut outputs);
        for _ in 0..10 {
            protocol.poll(now, &mut outputs);
            for output in std::mem::take(&mut outputs) {
                let input = match output {
                    Output::Store { file, .. } => Input::Stored {
                        file,
                        is_durable: true,
                    },
                    Output::Load(file) => Input::Loaded {
                        file,
                        bytes: &state.directory.load_file(file).unwrap(),
                    },
                    Output::Verify { job_id, job, .. } => Input::Verified {
                        job_id,
                        verdicts: job.run(),
                    },
                    Output::Transmit { .. } => Input::FramesSent(1),
                    Output::Feed(event) => {
                        feed.push(event);
                        continue;
                    }
                    _ => continue,
                };
                protocol.handle_input(now, input, &mut outputs);
            }
            now = now + Duration::from_millis(SLOT_MS / 10);
        }
    }
    feed
}

fn find_first_made_slot(feed: &[FeedEvent]) -> Slot {
    let mut slots = feed.iter().filter_map(|event| match event {
        FeedEvent::Made { sequence, .. } => Some(*sequence),
        _ => None,
    });
    slots.next().expect("the node signs")
}

#[test]
fn stored_counter_keeps_the_node_from_signing_a_slot_again() {
    assert!(find_first_made_slot(&boot_from_fixture(|_| {})) > LAST_SIGNED_SLOT);
    assert!(
        find_first_made_slot(&boot_from_fixture(|stored| stored.counter.clear()))
            < LAST_SIGNED_SLOT
    );
}

#[test]
fn stored_proof_marks_its_key() {
    let key = KeyId {
        unit: UnitId(4),
        epoch: 0,
    };
    assert!(boot_from_fixture(|_| {}).contains(&FeedEvent::KeyMarked(key)));
}

#[test]
fn stored_proof_of_another_scheme_marks_nothing() {
    let feed = boot_protocol(ProtocolKind::HalfAggregate, Duration::ZERO, |_| {});
    assert!(
        !feed
            .iter()
            .any(|event| matches!(event, FeedEvent::KeyMarked(_)))
    );
}

#[test]
fn time_base_excludes_the_queue_delay_of_epochs() {
    let [prompt_micros, delayed_micros] = [0, 246].map(|delay_ms| {
        let feed = boot_protocol(
            ProtocolKind::default(),
            Duration::from_millis(delay_ms),
            |_| {},
        );
        let mut offsets = feed.iter().filter_map(|event| match event {
            FeedEvent::TimeSet(time_base) => Some(time_base.offset_micros),
            _ => None,
        });
        offsets.next_back().expect("the node sets its time")
    });
    assert_eq!(delayed_micros - prompt_micros, 246_000);
}

#[test]
fn stored_head_of_a_silent_unit_is_shown_flagged() {
    assert_eq!(
        list_restart_flags(&boot_from_fixture(|_| {}), UnitId(5)),
        [true]
    );
}

#[test]
fn stored_entry_stays_flagged_without_a_neighbour_and_only_a_newer_head_replaces_it() {
    let find_entry = |event| match event {
        FeedEvent::Restored(entry) if entry.key.unit == UnitId(5) => Some(entry),
        _ => None,
    };
    let head = boot_from_fixture(|_| {})
        .into_iter()
        .find_map(find_entry)
        .unwrap();
    for (sequence, expected_count) in [
        (head.sequence - 1, 2),
        (head.sequence, 1),
        (head.sequence + 1, 1),
    ] {
        let feed =
            boot_from_fixture(|stored| stored.picture = vec![PictureEntry { sequence, ..head }]);
        assert_eq!(
            list_restart_flags(&feed, UnitId(5)),
            vec![true; expected_count],
            "sequence {sequence}"
        );
    }
}

/// A node loads a segment only for a neighbour's query. The heads file has the same format and reader.
#[test]
fn stored_history_holds_verifiable_updates_of_every_other_running_unit() {
    let segment = fs::read(Path::new(FIXTURE).join("state/history-3598785519")).unwrap();
    let feed = boot_from_fixture(|stored| stored.heads = segment);
    for unit in (1..=3).map(UnitId) {
        assert!(is_shown(&feed, unit), "unit {unit}");
        assert!(!is_shown(
            &boot_from_fixture(|stored| stored.heads.clear()),
            unit
        ));
    }
}

fn is_shown(feed: &[FeedEvent], unit: UnitId) -> bool {
    feed.iter()
        .any(|event| matches!(event, FeedEvent::Shown(entry) if entry.key.unit == unit))
}

/// Returns `is_from_before_restart` for each entry of `unit` that the node served.
fn list_restart_flags(feed: &[FeedEvent], unit: UnitId) -> Vec<bool> {
    Vec::from_iter(feed.iter().filter_map(|event| match event {
        FeedEvent::Shown(entry) | FeedEvent::Restored(entry) if entry.key.unit == unit => {
            Some(entry.is_from_before_restart)
        }
        _ => None,
    }))
}
