//! State directories of format version 1 and later, which every later release must open. Their keys protect nothing.
//!
//! - `v1`: node 0 after a 28 s run of six units, in which unit 4 equivocated and unit 5 was killed.
//! - `v1-silent` and `v1-conflict`: the first 36 s and 29 s of the two scenarios in `archive/tests/upgrade.rs`.
//! - `95abf6d-shifted`, of version 2: node 0 of three, whose receivers were 600 s ahead until unit 2 had fallen silent.
//! - `v1-half-aggregate`: node 0 of six under `half-aggregate`, after unit 3 equivocated.
//! - `v3`: the command node after 18 s with two crews, with each stored kind of message, and its export.
//!   Its bundles hold receipts and health reports, and the command key of unit 3 was revoked first.
//! - `v4`: a post of 0.5.0 after 15 s with three crews, and its export. It has filled the time before its start.
//!   An order was superseded, unit 2 rotated during its emergency, and unit 3 revoked.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, slice};

use firemesh_log::archive::version_1::decode_segment;
use firemesh_log::{Bundle, Identity, Roster, VerifyJob, encode_bundle};
use firemesh_node::alert_log::read_alert_log;
use firemesh_node::history::export::verify_export;
use firemesh_node::history::{HistoryReader, PositionQuery};
use firemesh_node::storage::StateDirectory;
use firemesh_proto::{Boot, Input, Output, Protocol, ProtocolKind, StoredState};
use firemesh_replica::record_file::load_directory;
use firemesh_types::{
    FeedEvent, GnssEpoch, GnssFix, KeyId, LinkId, Message, MessageBody, Monotonic, PictureEntry,
    RadioProfile, Slot, UnitId,
};
use tempfile::TempDir;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
const SLOT_MS: u64 = 500;
const TICK_MS: u64 = 10;
/// The last slot of the run of `v1`.
const LAST_SIGNED_SLOT: Slot = 3_598_785_533;
/// The first slot of the runs of the other fixtures.
const SIMULATION_START_SLOT: Slot = 3_571_214_418;

/// A node whose requests are answered at once. It writes nothing to its disk.
struct Node {
    protocol: Box<dyn Protocol>,
    directory: StateDirectory,
    feed: Vec<FeedEvent>,
    has_fix: bool,
    /// Each epoch was read this long before the protocol gets it.
    queue_delay: Duration,
    _copy: TempDir,
}

impl Node {
    /// Boots the unit at `unit_path` of `fixture` on a copy of its state directory, if it has one.
    fn boot(
        fixture: &str,
        unit_path: &str,
        slot: Slot,
        change_state: impl FnOnce(&mut StoredState),
    ) -> Self {
        let unit_directory = Path::new(FIXTURES).join(fixture).join(unit_path);
        let copy = tempfile::tempdir().unwrap();
        for entry in fs::read_dir(unit_directory.join("state"))
            .into_iter()
            .flatten()
        {
            let entry = entry.unwrap();
            fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
        }
        let mut state = StateDirectory::open(copy.path(), None).unwrap();
        let authority_public_key = read_roster(fixture).incident.authority_public_key;
        state.stored.picture = state.directory.open_picture(&authority_public_key, 0).1;
        change_state(&mut state.stored);
        let identity_file = fs::read(unit_directory.join("identity.key")).unwrap();
        let identity = Identity::decode(&identity_file).unwrap();
        let protocol = ProtocolKind::default().start(Boot {
            seed: [identity.certificate.key.unit.0 as u8; 32],
            identity: Arc::new(identity),
            roster: Arc::new(read_roster(fixture)),
            radio: RadioProfile::default(),
            may_relay: true,
            now: Monotonic::from_micros(slot * SLOT_MS * 1000),
            wall_clock_ms: 0,
            stored: state.stored,
        });
        Self {
            protocol,
            directory: state.directory,
            feed: Vec::new(),
            has_fix: true,
            queue_delay: Duration::ZERO,
            _copy: copy,
        }
    }

    /// Returns the frames that the node sends.
    fn run_tick(&mut self, time_ms: u64, received_frames: &[Vec<u8>]) -> Vec<Vec<u8>> {
        let now = Monotonic::from_micros(time_ms * 1000);
        let (mut outputs, mut sent_frames) = (Vec::new(), Vec::new());
        if time_ms.is_multiple_of(SLOT_MS) {
            let fix = GnssFix {
                latitude_deg: 39.9,
                longitude_deg: -121.2,
                altitude_hae_m: Some(0.0),
                ground_velocity_mps: Some([0.0; 2]),
                climb_mps: Some(0.0),
            };
            let epoch = GnssEpoch {
                time_ms: time_ms as i64,
                fix: self.has_fix.then_some(fix),
            };
            let queue_delay = self.queue_delay;
            (self.protocol).handle_input(now, Input::Gnss { epoch, queue_delay }, &mut outputs);
        }
        for frame in received_frames {
            (self.protocol).handle_input(now, Input::Frame(LinkId::PRIMARY, frame), &mut outputs);
        }
        self.protocol.poll(now, &mut outputs);
        while !outputs.is_empty() {
            let input = match outputs.remove(0) {
                Output::Store { file, .. } => Input::Stored {
                    file,
                    is_durable: true,
                },
                Output::Load(file) => Input::Loaded {
                    file,
                    bytes: &self.directory.load_file(file).unwrap(),
                },
                Output::Verify { job_id, job, .. } => Input::Verified {
                    job_id,
                    verdicts: job.run(),
                },
                Output::Transmit { frame, .. } => {
                    sent_frames.push(frame);
                    Input::FramesSent(LinkId::PRIMARY, 1)
                }
                Output::Feed(event) => {
                    self.feed.push(event);
                    continue;
                }
                _ => continue,
            };
            self.protocol.handle_input(now, input, &mut outputs);
        }
        sent_frames
    }

    fn list_marked_units(&self) -> Vec<UnitId> {
        Vec::from_iter(self.feed.iter().filter_map(|event| match event {
            FeedEvent::KeyMarked(key) => Some(key.unit),
            _ => None,
        }))
    }
}

/// Runs one node, or two in range of each other, during `slots`.
fn run_nodes(nodes: &mut [Node], slots: Range<Slot>) {
    let mut frames = Vec::new();
    for time_ms in (slots.start * SLOT_MS..slots.end * SLOT_MS).step_by(TICK_MS as usize) {
        for node in &mut *nodes {
            frames = node.run_tick(time_ms, &frames);
        }
        if nodes.len() == 1 {
            frames.clear();
        }
    }
}

fn read_roster(fixture: &str) -> Roster {
    Roster::decode(&fs::read(format!("{FIXTURES}/{fixture}/roster.bin")).unwrap()).unwrap()
}

fn decode_file(fixture: &str, path: &str) -> Vec<Bundle> {
    let certificates = read_roster(fixture).certificates;
    let file = fs::read(format!("{FIXTURES}/{fixture}/{path}")).unwrap();
    let bundles = decode_segment(&file, |key| certificates.get(key.unit.to_index()).cloned());
    bundles.into_iter().map(Option::unwrap).collect()
}

/// Boots `v1` with GNSS time from 5 s before its run's end, and returns the feed.
fn boot_from_fixture(change_state: impl FnOnce(&mut StoredState)) -> Vec<FeedEvent> {
    boot_with_queue_delay(Duration::ZERO, change_state)
}

fn boot_with_queue_delay(
    queue_delay: Duration,
    change_state: impl FnOnce(&mut StoredState),
) -> Vec<FeedEvent> {
    let slots = LAST_SIGNED_SLOT - 10..LAST_SIGNED_SLOT + 60;
    let mut node = Node::boot("v1", "", slots.start, |stored| {
        let expected_segments = [3_598_785_479, 3_598_785_499, 3_598_785_519];
        assert_eq!(stored.history_segments, expected_segments);
        change_state(stored);
    });
    (node.has_fix, node.queue_delay) = (false, queue_delay);
    run_nodes(slice::from_mut(&mut node), slots);
    node.feed
}

/// Returns the first slot at `elapsed_s` into a fixture's simulation.
fn to_slot(elapsed_s: u64) -> Slot {
    SIMULATION_START_SLOT + elapsed_s * 1000 / SLOT_MS
}

#[test]
fn silent_unit_survives_the_upgrade_and_reaches_a_node_with_an_empty_disk() {
    let (unit, expected_slot) = (UnitId(149), 3_571_214_445);
    let heads = decode_file("v1-silent", "crew/state/heads");
    let key = KeyId { unit, epoch: 0 };
    let bundle = heads.iter().find(|bundle| bundle.find_run(key).is_some());
    let max_frame_bytes = RadioProfile::default().max_frame_bytes.into();
    assert!(encode_bundle(bundle.unwrap()).len() > max_frame_bytes);

    let mut crew = Node::boot("v1-silent", "crew", to_slot(37), |_| {});
    run_nodes(slice::from_mut(&mut crew), to_slot(37)..to_slot(46));
    let mut nodes = [crew, Node::boot("v1-silent", "wiped", to_slot(46), |_| {})];
    // A node is running 3 s after its start, and then has 10 s.
    run_nodes(&mut nodes, to_slot(46)..to_slot(59));
    for node in nodes {
        let last_entry = node.feed.iter().rev().find_map(|event| match event {
            FeedEvent::Shown(entry) | FeedEvent::Restored(entry) if entry.key.unit == unit => {
                Some(entry)
            }
            _ => None,
        });
        let entry = last_entry.expect("the node shows the silent unit");
        let fix = entry.report.fix.unwrap();
        assert_eq!(
            (entry.sequence, fix.latitude, fix.longitude),
            (expected_slot, 3_990_245, -12_119_691)
        );
        assert_eq!(node.list_marked_units(), []);
    }
}

/// Returns the units that each side has marked 10 s after the partition ends.
fn heal_partition(change_state: fn(&mut StoredState)) -> [Vec<UnitId>; 2] {
    let mut nodes = ["west", "east"].map(|side| {
        let mut node = Node::boot("v1-conflict", side, to_slot(30), change_state);
        run_nodes(slice::from_mut(&mut node), to_slot(30)..to_slot(44));
        assert_eq!(node.list_marked_units(), []);
        node
    });
    run_nodes(&mut nodes, to_slot(44)..to_slot(54));
    nodes.each_ref().map(Node::list_marked_units)
}

#[test]
fn conflict_from_before_the_upgrade_is_proved_after_it() {
    assert_eq!(heal_partition(|_| {}), [[UnitId(10)]; 2]);
    // Only the history files hold the two conflicting updates.
    assert_eq!(
        heal_partition(|stored| stored.history_segments.clear()),
        [[]; 2]
    );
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
    let mut node = Node::boot("v1-half-aggregate", "", to_slot(22), |stored| {
        let directory =
            load_directory(&read_roster("v1-half-aggregate"), &stored.records, &[0; 32]);
        let key = KeyId {
            unit: UnitId(3),
            epoch: 0,
        };
        assert!(directory.get_proof(key).is_some(), "the proof verifies");
    });
    run_nodes(slice::from_mut(&mut node), to_slot(22)..to_slot(57));
    assert_eq!(node.list_marked_units(), []);
}

#[test]
fn time_base_excludes_the_queue_delay_of_epochs() {
    let [prompt_micros, delayed_micros] = [0, 246].map(|delay_ms| {
        let feed = boot_with_queue_delay(Duration::from_millis(delay_ms), |_| {});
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
    let segment = fs::read(Path::new(FIXTURES).join("v1/state/history-3598785519")).unwrap();
    let feed = boot_from_fixture(|stored| stored.heads = segment);
    for unit in (1..=3).map(UnitId) {
        // A stored update is never shown as new, although this boot precedes the segment's end.
        let flags = list_restart_flags(&feed, unit);
        assert!(!flags.is_empty() && !flags.contains(&false), "unit {unit}");
        let other_feed = boot_from_fixture(|stored| stored.heads.clear());
        assert!(list_restart_flags(&other_feed, unit).is_empty());
    }
}

#[test]
fn shift_of_the_previous_release_becomes_an_age_offset() {
    let (unit, boot_slot) = (UnitId(2), 3_599_155_220);
    // The first has only the entry and the time record, and the second only the head.
    let changes: [fn(&mut StoredState); 2] = [
        |stored| {
            // The record's version, length and checksum precede its body.
            let body_length = usize::from(stored.heads[1]);
            stored.heads.truncate(9 + body_length);
        },
        |stored| stored.picture.clear(),
    ];
    for change_state in changes {
        let mut node = Node::boot("95abf6d-shifted", "", boot_slot, change_state);
        run_nodes(slice::from_mut(&mut node), boot_slot..boot_slot + 20);
        let offset_ms = 600_000;
        assert!((node.feed).contains(&FeedEvent::AgeOffsetSet { unit, offset_ms }));
        assert_eq!(list_restart_flags(&node.feed, unit), [true]);
    }
}

#[test]
fn every_stored_bundle_of_either_scheme_decodes_and_verifies() {
    for (fixture, unit_path) in [
        ("v1", ""),
        ("v1-silent", "crew"),
        ("v1-conflict", "west"),
        ("v1-half-aggregate", ""),
    ] {
        let mut slots = Vec::new();
        Node::boot(fixture, unit_path, 0, |stored| {
            slots = stored.history_segments.clone()
        });
        let decode_segment =
            |slot| decode_file(fixture, &format!("{unit_path}/state/history-{slot}"));
        let job = VerifyJob {
            bundles: slots.into_iter().flat_map(decode_segment).collect(),
            weight_seed: [1; 32],
        };
        let verdicts = job.run();
        assert!(
            verdicts.len() > 20 && verdicts.iter().all(Result::is_ok),
            "{fixture}"
        );
    }
}

fn describe_message(message: &Message) -> String {
    let content = match &message.body {
        MessageBody::Emergency { text } => format!("emergency {text}"),
        MessageBody::Cancellation { target, .. } => format!("cancels {:.8}", target.to_string()),
        MessageBody::Receipt { state, .. } => format!("{state:?}"),
        MessageBody::Duty { unit, state } => format!("{unit} is {state:?}"),
        MessageBody::Order {
            text, addressees, ..
        } => format!("order {text} to {}", addressees.iter().count()),
        tally @ MessageBody::Tally { .. } => {
            format!(
                "tally {:?}",
                [1, 2].map(|unit| tally.get_tallied_state(UnitId(unit)).unwrap())
            )
        }
        MessageBody::Text { text } => format!("text {text}"),
        MessageBody::Division { unit, division } => format!("{unit} in {division}"),
        MessageBody::Name { unit, name } => format!("{unit} named {name}"),
        MessageBody::Zone(zone) => {
            let excluded_units = Vec::from_iter(zone.excluded_keys.iter().map(|key| key.unit.0));
            let position = zone.shape.get_vertices().last().unwrap().to_degrees();
            format!(
                "{zone} to {position:.2?} until {} excluding {excluded_units:?}",
                zone.expiry_ms
            )
        }
        MessageBody::Traffic(_) | MessageBody::Supersession { .. } => {
            unreachable!("no fixture holds a traffic report or a supersession")
        }
    };
    format!(
        "{:.8} {}: {content}",
        message.id.to_string(),
        message.key.unit
    )
}

/// In the order of the log. The last tally replaces the one before it.
const VERSION_3_MESSAGES: [&str; 15] = [
    "ba348eb5 1: emergency False alarm",
    "23acff47 1: cancels ba348eb5",
    "b20dda7c 2: emergency Cut off",
    "bc5e2f2c 1: text Need water",
    "55c20e5d 0: Received",
    "dff1b187 1: 1 is OffShift",
    "e73491d3 0: order Withdraw to 11",
    "633b559f 0: 1 in B",
    "90c0340a 0: 1 named Task Force 2",
    "f61ebf08 0: Safety zone Meadow to [-121.31, 44.11] until 1799680010848 excluding [3]",
    "bb22fe2e 0: Escape route Road to [-121.31, 44.08] until 1799680010871 excluding [3]",
    "cba8f033 0: Drop zone Tanker to [-121.30, 44.20] until 1799597210904 excluding []",
    "5ce1459e 0: cancels cba8f033",
    "cb491fcb 0: tally [Received, Received]",
    "38be4bac 0: tally [Acknowledged, Received]",
];

#[test]
fn node_shows_every_stored_message_of_version_3() {
    let boot_slot = 3_599_187_300;
    let mut node = Node::boot("v3", "", boot_slot, |_| {});
    run_nodes(slice::from_mut(&mut node), boot_slot..boot_slot + 10);
    let mut messages = Vec::from_iter(node.feed.iter().filter_map(|event| match event {
        FeedEvent::MessageShown(shown) => Some(describe_message(&shown.message)),
        _ => None,
    }));
    let mut expected = VERSION_3_MESSAGES.to_vec();
    expected.remove(13);
    messages.sort();
    expected.sort();
    assert_eq!(messages, expected);
}

#[test]
fn history_of_version_3_is_read_from_the_state_directory_and_from_the_export() {
    let (fixture, roster) = (Path::new(FIXTURES).join("v3"), read_roster("v3"));
    let (export, extracted) = (
        fs::read(fixture.join("incident.fmx")).unwrap(),
        tempfile::tempdir().unwrap(),
    );
    let authority_key = &roster.incident.authority_public_key;
    let report = verify_export(&export[..], authority_key, Some(extracted.path())).unwrap();
    let bundles = report.bundles;
    assert_eq!(
        [bundles.authentic, bundles.invalid, bundles.unreadable],
        [81, 0, 0]
    );
    assert_eq!((report.message_count, report.alert_count), (15, 1));
    for directory in [&fixture.join("state"), extracted.path()] {
        let reader = HistoryReader::open(directory, &roster).unwrap();
        let query = PositionQuery {
            unit: UnitId(1),
            times_ms: 0..=2_000_000_000_000,
            is_low_cost: false,
        };
        let positions = reader.read_positions(&query).unwrap();
        assert_eq!(
            (positions.points.len(), positions.unreadable_count),
            (18, 0)
        );
        let log = reader.read_messages().unwrap();
        let messages = log
            .messages
            .iter()
            .map(|(_, message)| describe_message(message));
        assert_eq!(Vec::from_iter(messages), VERSION_3_MESSAGES);
        let (transitions, unreadable_count) = read_alert_log(directory, |_| true).unwrap();
        assert_eq!(
            (&*transitions[0].alert.id, unreadable_count),
            ("emergency-2", 0)
        );
    }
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

#[test]
fn node_shows_all_that_it_stored_in_version_4() {
    let boot_slot = 3_599_249_320;
    let mut node = Node::boot("v4", "", boot_slot, |_| {});
    run_nodes(slice::from_mut(&mut node), boot_slot..boot_slot + 10);
    let (mut facts, mut restored_units) = (BTreeSet::new(), BTreeSet::new());
    for event in &node.feed {
        facts.extend(match event {
            FeedEvent::MessageShown(shown) => Some(format!("{:.8}", shown.message.id.to_string())),
            FeedEvent::KeyRevoked(key) => Some(format!("revoked {}", key.unit)),
            FeedEvent::PerimeterSet { version, .. } => Some(format!("perimeter {version}")),
            _ => None,
        });
        if let FeedEvent::Restored(entry) = event {
            restored_units.insert((entry.key.unit.0, entry.key.epoch));
        }
    }
    // Both orders, their tallies, the zone, the division, the text and its receipt, both
    // emergencies, the cancellation and the duty state.
    let expected = "5b8ac95e,4e5c873d,e1eaca0f,0edccaaf,a07c30f9,4c034f08,8ebb2d9a,58f0eb33,\
        d8efa9a6,6024b54a,c77e5181,21fd505e,revoked 3,perimeter 1";
    let missing = Vec::from_iter(expected.split(',').filter(|fact| !facts.contains(*fact)));
    assert_eq!(missing, [""; 0]);
    assert_eq!(
        Vec::from_iter(restored_units),
        [(0, 0), (1, 0), (2, 1), (3, 0)]
    );
    let now = Monotonic::from_micros((boot_slot + 10) * SLOT_MS * 1000);
    assert_eq!(node.protocol.get_status(now).hop_key_epoch, 2);
}

#[test]
fn history_of_version_4_is_read_from_the_state_directory_and_from_the_export() {
    let (fixture, roster) = (Path::new(FIXTURES).join("v4"), read_roster("v4"));
    let export = fs::read(fixture.join("incident.fmx")).unwrap();
    let (extracted, key) = (
        tempfile::tempdir().unwrap(),
        &roster.incident.authority_public_key,
    );
    let report = verify_export(&export[..], key, Some(extracted.path())).unwrap();
    let bundles = report.bundles;
    assert_eq!(
        [bundles.authentic, bundles.invalid, bundles.unreadable],
        [166, 0, 0]
    );
    for directory in [&fixture.join("state"), extracted.path()] {
        let reader = HistoryReader::open_checked(directory, &roster).unwrap();
        let position_counts = [0, 1, 2, 3].map(|unit| {
            let query = PositionQuery {
                unit: UnitId(unit),
                times_ms: 0..=2_000_000_000_000,
                is_low_cost: false,
            };
            reader.read_positions(&query).unwrap().points.len()
        });
        assert_eq!(position_counts, [30, 49, 48, 33]);
        let log = reader.read_messages().unwrap();
        assert_eq!((log.messages.len(), log.invalid_count), (16, 0));
        let (transitions, unreadable_count) = read_alert_log(directory, |_| true).unwrap();
        assert_eq!((transitions.len(), unreadable_count), (3, 0));
    }
}
