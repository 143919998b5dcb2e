//! A state file with every kind of record, which every later release must open.
//!
//! Release 0.1.0 wrote it on unit 0 of four. Unit 3 was enrolled late and cloned, unit 2 was
//! rotated, unit 1 was revoked and rotated, and a perimeter was signed. Its keys protect nothing.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use firemesh_log::{Identity, Roster};
use firemesh_proto::ProtocolKind;
use firemesh_proto::{Boot, Input, Output, StoredState};
use firemesh_types::{FeedEvent, GnssEpoch, KeyId, Monotonic, Perimeter, UnitId, UnixMs};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/v2/unit");
/// 2027-02-01, after the stored hop key took effect.
const BOOT_TIME_MS: UnixMs = 1_801_440_000_000;

fn read_fixture(name: &str) -> Vec<u8> {
    fs::read(Path::new(FIXTURE_DIRECTORY).join(name)).unwrap()
}

/// Returns the feed of the first two seconds after a boot with `records` on disk.
fn boot_with_records(records: Vec<u8>) -> Vec<FeedEvent> {
    let mut protocol = ProtocolKind::default().start(Boot {
        identity: Arc::new(Identity::decode(&read_fixture("identity.key")).unwrap()),
        roster: Arc::new(Roster::decode(&read_fixture("roster.bin")).unwrap()),
        stored: StoredState {
            records,
            ..StoredState::default()
        },
        radio: Default::default(),
        may_relay: true,
        seed: [0; 32],
        now: Monotonic::default(),
        wall_clock_ms: BOOT_TIME_MS,
    });
    let mut outputs = Vec::new();
    for elapsed_ms in (0..2000).step_by(500) {
        let now = Monotonic::default() + Duration::from_millis(elapsed_ms);
        let time_ms = BOOT_TIME_MS + elapsed_ms as UnixMs;
        let epoch = GnssEpoch { time_ms, fix: None };
        protocol.handle_input(
            now,
            Input::Gnss {
                epoch,
                queue_delay: Duration::ZERO,
            },
            &mut outputs,
        );
        protocol.poll(now, &mut outputs);
    }
    (outputs.into_iter())
        .filter_map(|output| match output {
            Output::Feed(event) => Some(event),
            _ => None,
        })
        .collect()
}

#[test]
fn every_kind_of_stored_record_takes_effect() {
    let feed = boot_with_records(read_fixture("records"));
    let empty_disk_feed = boot_with_records(Vec::new());
    let to_key = |index, epoch| KeyId {
        unit: UnitId(index),
        epoch,
    };
    for expected in [
        FeedEvent::KeyRevoked(to_key(1, 0)),
        FeedEvent::KeyReplaced(to_key(2, 1)),
        FeedEvent::KeyMarked(to_key(3, 0)),
        FeedEvent::HopKeyAdopted { epoch: 1 },
    ] {
        assert!(feed.contains(&expected), "{expected:?} is missing");
        assert!(!empty_disk_feed.contains(&expected), "{expected:?}");
    }
    let perimeter = feed.iter().find_map(|event| match event {
        FeedEvent::PerimeterSet { payload, .. } => Some(Perimeter::decode(payload).unwrap()),
        _ => None,
    });
    assert_eq!(perimeter.unwrap().name, "oak");
}
