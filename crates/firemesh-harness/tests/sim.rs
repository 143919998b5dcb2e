//! The simulator as a protocol sees it, through a protocol that only reports what it is handed.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use firemesh_check::record::get_record_directory;
use firemesh_harness::scenario::{Overrides, Scenario};
use firemesh_harness::sim::{SimOptions, simulate};
use firemesh_proto::{Boot, Input, Output, Protocol, StateFile};
use firemesh_types::{FeedEvent, FrameType, KeyId, LinkId, Monotonic, ProtocolStatus, UnixMs};

const FRAME_BYTES: usize = 1200;
const FLEET: &str = r#"
name = "test"
duration_s = 30
clock_skew_ms = 0
group = [
    { name = "first", kind = "crew", count = 1, layout = { shape = "disc", center_m = [0, 0], radius_m = 9 } },
    { name = "second", kind = "crew", count = 1, layout = { shape = "disc", center_m = [0, 0], radius_m = 9 } },
]
"#;

#[derive(Default)]
struct Observations {
    /// For each restart of unit 0, the age of the epoch in its counter file.
    counter_ages_ms: Vec<Option<i64>>,
    /// For each frame that unit 0 got from unit 1, the time since the epoch at which it was sent.
    frame_ages_ms: Vec<i64>,
    junk_frame_count: usize,
    /// For each report to unit 1 of a sent frame, the time since the epoch at which it was sent.
    report_delays_ms: Vec<i64>,
    /// The dwells that were reported to each unit.
    dwell_indexes: [Vec<u64>; 2],
}

struct Outcome {
    observations: Observations,
    record: BTreeMap<OsString, Vec<u8>>,
}

/// Stores and broadcasts the time of each epoch, and publishes each frame that it hears.
struct Probe {
    boot: Boot,
    receive_delay: Duration,
    observations: Arc<Mutex<Observations>>,
}

impl Probe {
    fn get_unix_ms(&self, now: Monotonic) -> UnixMs {
        self.boot.wall_clock_ms + (now - self.boot.now).as_millis() as i64
    }
}

impl Protocol for Probe {
    fn handle_input(&mut self, now: Monotonic, input: Input<'_>, outputs: &mut Vec<Output>) {
        match input {
            Input::Gnss { epoch, .. } => {
                let bytes = epoch.time_ms.to_le_bytes().to_vec();
                outputs.push(Output::LoadHopKey(
                    LinkId::PRIMARY,
                    self.boot.identity.hop_key,
                ));
                outputs.push(Output::Transmit {
                    link: LinkId::PRIMARY,
                    frame: bytes.repeat(FRAME_BYTES / 8),
                    frame_type: FrameType::Uplink,
                });
                outputs.push(Output::Store {
                    file: StateFile::Counter,
                    bytes,
                });
            }
            Input::Frame(_, frame) => {
                outputs.push(Output::Feed(FeedEvent::PerimeterSet {
                    version: 0,
                    payload: frame[..8].to_vec(),
                }));
                if self.boot.identity.certificate.key.unit.0 == 0 {
                    let mut observations = self.observations.lock().unwrap();
                    let now_ms = self.get_unix_ms(now);
                    match read_time(frame).filter(|_| frame.len() == FRAME_BYTES) {
                        Some(sent_ms) => observations.frame_ages_ms.push(now_ms - sent_ms),
                        None => observations.junk_frame_count += 1,
                    }
                }
            }
            Input::FramesSent(_, count) if self.boot.identity.certificate.key.unit.0 == 1 => {
                let delays_ms = vec![self.get_unix_ms(now) % 500; count];
                let mut observations = self.observations.lock().unwrap();
                observations.report_delays_ms.extend(delays_ms);
            }
            Input::Dwell(_, dwell_index) => {
                let unit = self.boot.identity.certificate.key.unit.to_index();
                let mut observations = self.observations.lock().unwrap();
                if let Some(indexes) = observations.dwell_indexes.get_mut(unit) {
                    indexes.push(dwell_index);
                }
            }
            _ => {}
        }
    }

    fn poll(&mut self, now: Monotonic, _outputs: &mut Vec<Output>) -> Monotonic {
        now + Duration::from_secs(1)
    }

    fn get_receive_delay(&self) -> Duration {
        self.receive_delay
    }

    fn get_status(&self, _now: Monotonic) -> ProtocolStatus {
        ProtocolStatus::default()
    }

    fn export_proof(&self, _key: KeyId) -> Option<Vec<u8>> {
        None
    }
}

fn read_time(bytes: &[u8]) -> Option<UnixMs> {
    bytes.first_chunk().copied().map(UnixMs::from_le_bytes)
}

fn run_probes(text: &str, thread_count: usize) -> Outcome {
    run_probes_with_delay(text, thread_count, Duration::ZERO)
}

fn run_probes_with_delay(text: &str, thread_count: usize, receive_delay: Duration) -> Outcome {
    let observations = Arc::new(Mutex::new(Observations::default()));
    let shared = observations.clone();
    let factory = Arc::new(move |boot: Boot| -> Box<dyn Protocol> {
        if boot.identity.certificate.key.unit.0 == 0 {
            let age_ms =
                read_time(&boot.stored.counter).map(|time_ms| boot.wall_clock_ms - time_ms);
            shared.lock().unwrap().counter_ages_ms.push(age_ms);
        }
        Box::new(Probe {
            boot,
            receive_delay,
            observations: shared.clone(),
        })
    });
    let options = SimOptions {
        protocol_name: "probe".into(),
        factory,
        thread_count: Some(thread_count),
    };
    let directory = tempfile::tempdir().unwrap();
    let scenario =
        Scenario::parse(Path::new("test.toml"), text.into(), Overrides::default()).unwrap();
    simulate(scenario, options, directory.path()).unwrap();
    let record = (fs::read_dir(get_record_directory(directory.path())).unwrap())
        .map(|entry| entry.unwrap())
        .map(|entry| (entry.file_name(), fs::read(entry.path()).unwrap()))
        .collect();
    Outcome {
        observations: std::mem::take(&mut observations.lock().unwrap()),
        record,
    }
}

#[test]
fn the_record_depends_on_the_seed_and_not_on_the_thread_count() {
    let text = r#"
        name = "test"
        duration_s = 5
        channel = { fading_loss = 0.2 }
        group = [{ name = "all", kind = "crew", count = 30, speed_mps = 9, layout = { shape = "disc", center_m = [0, 0], radius_m = 2000 } }]
        jammer = [{ pattern = "random", loss = 0.3 }]
        rogue = [{ group = "all", behavior = "replay", select = "busiest", start_s = 2 }]
        event = [
            { at_s = 1, action = "kill", group = "all", count = 5, duration_s = 1, disk = "power_loss" },
            { at_s = 3, action = "rotate_key", group = "all", count = 2 },
        ]"#;
    let record = run_probes(text, 1).record;
    assert!(record == run_probes(text, 3).record);
    assert!(record != run_probes(&format!("seed = 2\n{text}"), 1).record);
}

#[test]
fn a_frame_arrives_within_one_tick_after_its_airtime() {
    let ages_ms = run_probes(FLEET, 1).observations.frame_ages_ms;
    // Unit 1's frame follows unit 0's, and each takes 3.9 ms.
    assert!(
        ages_ms.len() >= 59 && ages_ms.iter().all(|age_ms| (7..=10).contains(age_ms)),
        "{ages_ms:?}"
    );
}

#[test]
fn frames_wait_for_as_long_as_the_protocol_allows() {
    let outcome = run_probes_with_delay(FLEET, 1, Duration::from_millis(40));
    let ages_ms = outcome.observations.frame_ages_ms;
    // The delay starts when unit 0 learns that its own frame has left, 4 ms after the epoch.
    assert!(
        ages_ms.len() >= 59 && ages_ms.iter().all(|age_ms| (43..=46).contains(age_ms)),
        "{ages_ms:?}"
    );
}

#[test]
fn only_a_hopping_radio_tells_its_node_when_a_frame_has_left() {
    // Unit 1's frame follows unit 0's. Each takes 97 ms with 16 bytes of overhead, and 100 with 51.
    for (radio, expected_delays_ms, expected_ages_ms) in
        [("hopping", 194..198, 194..198), ("ip", 0..1, 200..204)]
    {
        let channel = format!(r#"channel = {{ radio = "{radio}", bitrate_bps = 100_000 }}"#);
        let observations = run_probes(&format!("{FLEET}{channel}"), 1).observations;
        for (times_ms, expected_ms) in [
            (observations.report_delays_ms, expected_delays_ms),
            (observations.frame_ages_ms, expected_ages_ms),
        ] {
            assert!((59..=60).contains(&times_ms.len()), "{radio}: {times_ms:?}");
            assert!(
                times_ms.iter().all(|time_ms| expected_ms.contains(time_ms)),
                "{radio}: {times_ms:?}"
            );
        }
    }
}

#[test]
fn only_a_hopping_radio_reports_each_change_of_dwell_to_sender_and_receiver() {
    let list_dwells = |channel: &str| {
        let text = format!("{FLEET}channel = {{ {channel} }}");
        run_probes(&text, 1).observations.dwell_indexes
    };
    assert!(list_dwells(r#"radio = "ip""#).iter().all(Vec::is_empty));
    let [first, second] = list_dwells("dwell_ms = 2000");
    assert_eq!(first, second);
    assert!((15..=16).contains(&first.len()), "{first:?}");
    assert!(first.windows(2).all(|pair| pair[1] == pair[0] + 1));
}

#[test]
fn a_restart_finds_the_disk_that_the_event_names() {
    for (disk, expected_ms) in [
        ("intact", Some(2000..2501)),
        ("power_loss", Some(2000..2510)),
        ("old", Some(22_000..22_501)),
        ("empty", None),
    ] {
        let script = format!(
            r#"event = [{{ at_s = 25, action = "kill", group = "first", duration_s = 2, disk = "{disk}" }}]"#
        );
        let ages_ms = run_probes(&format!("{FLEET}{script}"), 1)
            .observations
            .counter_ages_ms;
        match (&ages_ms[..], expected_ms) {
            ([None, None], None) => {}
            ([None, Some(age_ms)], Some(range)) if range.contains(age_ms) => {}
            _ => panic!("disk {disk}: {ages_ms:?}"),
        }
    }
}

#[test]
fn frames_wait_for_a_paused_process() {
    let script = r#"event = [{ at_s = 5, action = "pause", group = "first", duration_s = 4 }]"#;
    let ages_ms = run_probes(&format!("{FLEET}{script}"), 1)
        .observations
        .frame_ages_ms;
    assert!(ages_ms.len() >= 59);
    assert!(
        (3500..=4010).contains(ages_ms.iter().max().unwrap()),
        "{ages_ms:?}"
    );
}

#[test]
fn a_flood_without_airtime_arrives_in_full_through_a_jammer() {
    let script = r#"
        jammer = [{ pattern = "random", loss = 1 }]
        rogue = [{ group = "second", behavior = "flood", junk = "random", start_s = 5, end_s = 7 }]"#;
    let observations = run_probes(&format!("{FLEET}{script}"), 1).observations;
    assert!(observations.frame_ages_ms.is_empty());
    assert!(
        (39_800..=40_000).contains(&observations.junk_frame_count),
        "{}",
        observations.junk_frame_count
    );
}

#[test]
fn a_replay_ranges_from_a_tenth_of_a_second_to_the_oldest_frames() {
    let script = r#"rogue = [{ group = "second", behavior = "replay" }]"#;
    let ages_ms = run_probes(&format!("{FLEET}{script}"), 1)
        .observations
        .frame_ages_ms;
    for range in [100..300, 1000..3000, 20_000..30_000] {
        assert!(
            ages_ms.iter().any(|age_ms| range.contains(age_ms)),
            "no age in {range:?}"
        );
    }
}
