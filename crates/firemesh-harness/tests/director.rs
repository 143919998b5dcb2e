//! The director's script and selection rules, without any protocol.

use std::path::Path;
use std::time::Duration;

use firemesh_check::record::TruthEvent;
use firemesh_harness::director::{Command, Director, NodeCommand, NodeOutput};
use firemesh_harness::rogue::{Audience, FromRogue, Label};
use firemesh_harness::scenario::{DiskMode, Overrides, Scenario};
use firemesh_log::Identity;
use firemesh_types::{FrameType, UnitId, UnitKind};

/// Not a multiple of the slot length.
const START_UNIX_MS: i64 = 1_800_000_000_123;
/// Nodes 0 to 3 are `west`, and 4 to 7 are `east`. All are in range of each other.
const FLEET: &str = r#"
name = "test"
duration_s = 30
group = [
    { name = "west", kind = "crew", count = 4, speed_mps = 10, roam_m = 50, layout = { shape = "line", from_m = [-300, 0], to_m = [0, 0] } },
    { name = "east", kind = "drone", count = 4, enrolled = "late", layout = { shape = "line", from_m = [0, 0], to_m = [300, 0] } },
]
"#;

fn start_director(script: &str) -> Director {
    start_director_with_fleet(FLEET, script)
}

fn start_director_with_fleet(fleet: &str, script: &str) -> Director {
    let scenario = Scenario::parse(
        Path::new("test.toml"),
        format!("{fleet}{script}"),
        Overrides::default(),
    );
    let mut director = Director::new(scenario.unwrap()).unwrap();
    director.begin(START_UNIX_MS);
    let key = director.get_fleet().initial_hop_key;
    for radio in 0..8 {
        director.handle_output(Duration::ZERO, radio, NodeOutput::LoadHopKey(key));
    }
    director
}

/// Advances to `time_s`, and returns the commands to single nodes since the last call.
fn advance_to(director: &mut Director, time_s: f64) -> Vec<(usize, NodeCommand)> {
    director.advance(Duration::from_secs_f64(time_s));
    (director.drain_commands())
        .filter_map(|command| match command {
            Command::Node { radio, command } => Some((radio, command)),
            Command::Deliver { .. } => None,
        })
        .collect()
}

fn list_addressees(
    commands: &[(usize, NodeCommand)],
    is_match: impl Fn(&NodeCommand) -> bool,
) -> Vec<usize> {
    let mut radios: Vec<_> = commands
        .iter()
        .filter(|(_, command)| is_match(command))
        .map(|(radio, _)| *radio)
        .collect();
    radios.sort_unstable();
    radios.dedup();
    radios
}

/// Returns the frame's receivers.
fn send_frame(director: &mut Director, time_s: f64, radio: usize, length: usize) -> Vec<usize> {
    let output = NodeOutput::Transmit {
        frame: vec![0; length],
        frame_type: FrameType::Uplink,
    };
    director.handle_output(Duration::from_secs_f64(time_s), radio, output);
    collect_receivers(director, time_s + 0.01)
}

/// Advances to `time_s`, and returns the receivers of the frames since the last call.
fn collect_receivers(director: &mut Director, time_s: f64) -> Vec<usize> {
    director.advance(Duration::from_secs_f64(time_s));
    (director.drain_commands())
        .flat_map(|command| match command {
            Command::Deliver { receivers, .. } => receivers.ones().collect(),
            Command::Node { .. } => Vec::new(),
        })
        .collect()
}

fn finish_run(director: &mut Director) -> Vec<TruthEvent> {
    director.advance(director.get_end_time());
    director.finish();
    director.drain_truth().map(|(_, event)| event).collect()
}

fn list_failures(truth: Vec<TruthEvent>) -> Vec<String> {
    (truth.into_iter())
        .filter_map(|event| match event {
            TruthEvent::HarnessFailure(cause) => Some(cause),
            _ => None,
        })
        .collect()
}

#[test]
fn epochs_fall_on_multiples_of_the_slot_with_the_scenarios_noise() {
    let commands = advance_to(&mut start_director("report_rate_hz = 3"), 30.0);
    let epochs: Vec<_> = (commands.iter())
        .filter_map(|command| match command {
            (4.., NodeCommand::Gnss(epoch)) => Some(epoch),
            _ => None,
        })
        .collect();
    assert_eq!(epochs.len(), 4 * 90);
    assert!(epochs.iter().all(|epoch| epoch.time_ms % 333 == 0));
    let squared_errors = epochs
        .iter()
        .map(|epoch| (epoch.fix.unwrap().altitude_hae_m.unwrap() - 100.0).powi(2));
    let deviation_m = (squared_errors.sum::<f64>() / epochs.len() as f64).sqrt();
    assert!((deviation_m - 0.5).abs() < 0.08, "{deviation_m}");
}

#[test]
fn units_move_at_their_speed_and_stay_within_roam_m() {
    let track: Vec<[f32; 2]> = (finish_run(&mut start_director("")).iter())
        .filter_map(|event| match event {
            TruthEvent::Positions(positions) => Some(positions[1]),
            _ => None,
        })
        .collect();
    assert_eq!(track[0], [-200.0, 0.0]);
    assert!(
        track
            .iter()
            .all(|position| (position[0] + 200.0).hypot(position[1]) <= 50.01)
    );
    let mut steps_m: Vec<f32> = track
        .windows(2)
        .map(|pair| (pair[1][0] - pair[0][0]).hypot(pair[1][1] - pair[0][1]))
        .collect();
    steps_m.sort_by(f32::total_cmp);
    assert!(
        steps_m[steps_m.len() / 2] > 4.99 && steps_m[steps_m.len() - 1] < 5.01,
        "{steps_m:?}"
    );
}

#[test]
fn a_late_group_is_missing_from_the_roster() {
    let director = start_director("");
    let units: Vec<_> = director
        .get_fleet()
        .roster
        .certificates
        .iter()
        .map(|certificate| certificate.key.unit.0)
        .collect();
    assert_eq!(units, [0, 1, 2, 3]);
}

#[test]
fn busiest_selects_by_airtime_in_the_last_five_seconds() {
    let mut director = start_director(
        r#"event = [{ at_s = 10, action = "kill", group = "west", count = 2, select = "busiest" }]"#,
    );
    for (time_s, radio, length) in [
        (4.0, 0, 1200),
        (6.0, 1, 100),
        (6.1, 1, 100),
        (7.0, 2, 500),
        (8.0, 3, 400),
        (9.0, 4, 1200),
    ] {
        send_frame(&mut director, time_s, radio, length);
    }
    let commands = advance_to(&mut director, 10.0);
    assert_eq!(
        list_addressees(&commands, |command| matches!(
            command,
            NodeCommand::Kill { .. }
        )),
        [2, 3]
    );
    assert_eq!(send_frame(&mut director, 11.0, 0, 10), [1, 4, 5, 6, 7]);
}

#[test]
fn the_node_that_took_a_revocation_never_turns_rogue() {
    let mut director = start_director(
        r#"
        rogue = [{ group = "west", behavior = "blackhole", select = "busiest", start_s = 10 }]
        event = [{ at_s = 5, action = "revoke", group = "east", count = 1 }]"#,
    );
    let commands = advance_to(&mut director, 5.0);
    let is_record = |command: &NodeCommand| matches!(command, NodeCommand::Record(_));
    assert_eq!(list_addressees(&commands, is_record), [0]);
    send_frame(&mut director, 8.0, 0, 1200);
    send_frame(&mut director, 9.0, 2, 100);
    advance_to(&mut director, 10.0);
    let rogues = Vec::from_iter((0..8).filter(|&node| director.is_rogue(node)));
    assert_eq!(rogues, [2]);
}

#[test]
fn events_skip_rogues_and_revoke_takes_them_first() {
    let mut director = start_director(
        r#"
        rogue = [
            { group = "east", behavior = "replay", start_s = 5 },
            { group = "east", behavior = "replay", start_s = 20 },
        ]
        event = [
            { at_s = 6, action = "pause", group = "east", duration_s = 1 },
            { at_s = 8, action = "revoke", group = "east", count = 2 },
        ]"#,
    );
    let commands = advance_to(&mut director, 10.0);
    let (rogues, honest): (Vec<usize>, Vec<usize>) =
        (4..8).partition(|&node| director.is_rogue(node));
    assert_eq!(rogues.len(), 2);
    assert_eq!(
        list_addressees(&commands, |command| matches!(command, NodeCommand::Pause)),
        honest
    );
    assert_eq!(
        list_addressees(&commands, |command| matches!(
            command,
            NodeCommand::Record(_)
        )),
        [0]
    );
    let mut revoked: Vec<usize> = (finish_run(&mut director).into_iter())
        .flat_map(|event| match event {
            TruthEvent::Revoked {
                keys,
                via: UnitId(0),
                hop_key_epoch: 1,
            } => keys,
            _ => Vec::new(),
        })
        .map(|key| key.unit.to_index())
        .collect();
    revoked.sort_unstable();
    assert_eq!(revoked, rogues);
}

#[test]
fn a_partition_separates_the_named_side_from_the_rest_until_it_ends() {
    let mut director = start_director(
        r#"event = [{ at_s = 5, action = "partition", sides = [["east"]], duration_s = 5 }]"#,
    );
    assert_eq!(send_frame(&mut director, 6.0, 0, 10), [1, 2, 3]);
    assert_eq!(
        send_frame(&mut director, 10.0, 0, 10),
        [1, 2, 3, 4, 5, 6, 7]
    );
}

#[test]
fn the_honest_frames_of_a_bridging_rogue_do_not_cross_a_partition() {
    let mut director = start_director(
        r#"
        rogue = [{ group = "east", behavior = "equivocate", across_partition = true, start_s = 1 }]
        event = [{ at_s = 5, action = "partition", sides = [["east"]], duration_s = 20 }]"#,
    );
    let rogue = (4..8).find(|&node| director.is_rogue(node)).unwrap();
    assert!(
        send_frame(&mut director, 6.0, rogue, 10)
            .iter()
            .all(|&receiver| receiver >= 4)
    );
    assert_eq!(send_frame(&mut director, 7.0, 0, 10), [1, 2, 3]);
}

#[test]
fn overlapping_gnss_losses_end_with_the_last() {
    let mut director = start_director(
        r#"event = [
            { at_s = 5, action = "gnss_loss", group = "west", duration_s = 5 },
            { at_s = 7, action = "gnss_loss", group = "west", duration_s = 5 },
        ]"#,
    );
    let is_epoch = |command: &NodeCommand| matches!(command, NodeCommand::Gnss(_));
    advance_to(&mut director, 5.0);
    assert_eq!(
        list_addressees(&advance_to(&mut director, 12.0), is_epoch),
        [4, 5, 6, 7]
    );
    assert_eq!(
        list_addressees(&advance_to(&mut director, 13.0), is_epoch).len(),
        8
    );
}

#[test]
fn a_restart_keeps_a_stepped_clock_and_a_rotated_key_and_the_thief_gets_the_old_key() {
    let mut director = start_director(
        r#"
        clock_skew_ms = 0
        event = [
            { at_s = 1, action = "clock_step", group = "west", offset_ms = -5000 },
            { at_s = 2, action = "rotate_key", group = "west" },
            { at_s = 3, action = "kill", group = "west", duration_s = 1, disk = "empty" },
        ]"#,
    );
    advance_to(&mut director, 0.5);
    let mut starts: Vec<_> = (advance_to(&mut director, 4.0).into_iter())
        .filter_map(|(radio, command)| match command {
            NodeCommand::Start(start) => {
                let key = Identity::decode(&start.identity).unwrap().certificate.key;
                Some((
                    radio >= 8,
                    key.epoch,
                    start.boot_index,
                    start.wall_clock_offset_ms,
                ))
            }
            _ => None,
        })
        .collect();
    assert_eq!(starts.len(), 8);
    starts.dedup();
    assert_eq!(starts, [(true, 0, 0, 0), (false, 1, 1, -5000)]);
}

#[test]
fn a_silent_rogue_and_an_event_without_a_node_never_take_effect() {
    let mut director = start_director(
        r#"
        rogue = [{ group = "east", behavior = "replay", start_s = 5 }]
        event = [
            { at_s = 1, action = "kill", group = "west" },
            { at_s = 2, action = "pause", group = "west", duration_s = 1 },
        ]"#,
    );
    let failures = list_failures(finish_run(&mut director));
    assert_eq!(failures.len(), 2, "{failures:?}");
    assert!(failures[0].starts_with("event 2 (pause at 2 s) never took effect"));
    assert!(failures[1].starts_with("rogue 1 (replay at 5 s) never took effect"));
}

#[test]
fn an_event_after_a_shortened_run_never_takes_effect() {
    let text = format!(r#"{FLEET}event = [{{ at_s = 20, action = "kill", group = "west" }}]"#);
    let overrides = Overrides {
        seed: None,
        duration_s: Some(10.0),
    };
    let mut director =
        Director::new(Scenario::parse(Path::new("test.toml"), text, overrides).unwrap()).unwrap();
    director.begin(START_UNIX_MS);
    assert_eq!(
        list_failures(finish_run(&mut director)),
        ["event 1 (kill at 20 s) never took effect: the run ended before it"]
    );
}

/// Returns the times in milliseconds and the names of the events that change node 0's process.
fn list_process_changes(director: &mut Director) -> Vec<(i64, &'static str)> {
    let changes = director.drain_truth().filter_map(|(time, event)| {
        let name = match event {
            TruthEvent::Started {
                unit: UnitId(0), ..
            } => "started",
            TruthEvent::Killed { unit: UnitId(0) } => "killed",
            TruthEvent::Paused { unit: UnitId(0) } => "paused",
            TruthEvent::Resumed { unit: UnitId(0) } => "resumed",
            _ => return None,
        };
        Some((time / 1000 - START_UNIX_MS, name))
    });
    changes.collect()
}

#[test]
fn an_outage_is_backdated_but_never_to_before_the_last_start() {
    let mut director = start_director("");
    advance_to(&mut director, 5.0);
    director.suspend_node(Duration::from_secs(4), 0);
    advance_to(&mut director, 7.0);
    director.restore_node(0);
    advance_to(&mut director, 8.0);
    director.lose_node(Duration::from_secs(6), 0, DiskMode::PowerLoss);
    advance_to(&mut director, 9.0);
    director.restore_node(0);
    let expected = [
        (0, "started"),
        (4000, "paused"),
        (7000, "resumed"),
        (7000, "killed"),
        (9000, "started"),
    ];
    assert_eq!(list_process_changes(&mut director), expected);
    assert_eq!(director.get_boot_index(0), Some(1));
}

#[test]
fn a_scripted_restart_or_resume_waits_for_the_end_of_an_outage() {
    for (action, stopped, restored) in [
        ("kill", "killed", "started"),
        ("pause", "paused", "resumed"),
    ] {
        let script = format!(
            "event = [{{ at_s = 2, action = '{action}', group = 'west', duration_s = 4 }}]"
        );
        let mut director = start_director(&script);
        advance_to(&mut director, 5.0);
        director.suspend_node(Duration::from_secs(4), 0);
        advance_to(&mut director, 9.0);
        director.restore_node(0);
        assert_eq!(
            list_process_changes(&mut director),
            [(0, "started"), (2000, stopped), (9000, restored)]
        );
    }
}

#[test]
fn an_ip_radio_queues_a_thousand_frames() {
    for (radio, expected_count) in [("hopping", 32), ("ip", 1000)] {
        let mut director = start_director(&format!(r#"channel = {{ radio = "{radio}" }}"#));
        for _ in 0..1100 {
            let output = NodeOutput::Transmit {
                frame: vec![0; 100],
                frame_type: FrameType::Uplink,
            };
            director.handle_output(Duration::ZERO, 0, output);
        }
        director.advance(Duration::from_secs(2));
        let deliveries = (director.drain_commands())
            .filter(|command| matches!(command, Command::Deliver { .. }));
        assert_eq!(deliveries.count(), expected_count);
    }
}

#[test]
fn the_record_holds_exactly_the_links_that_terrain_blocks() {
    let mut director = start_director("channel = { blocked_link_fraction = 0.5 }");
    let receivers: Vec<_> = (0..8)
        .map(|radio| send_frame(&mut director, radio as f64, radio, 10))
        .collect();
    let mut blocked_count = 0;
    for event in finish_run(&mut director) {
        if let TruthEvent::LinksBlocked { unit, others } = event {
            blocked_count += others.len();
            for other in 0..unit.to_index() {
                let is_up = !others.contains(&UnitId(other as u16));
                assert_eq!(receivers[unit.to_index()].contains(&other), is_up);
                assert_eq!(receivers[other].contains(&unit.to_index()), is_up);
            }
        }
    }
    assert!((7..=21).contains(&blocked_count), "{blocked_count} of 28");
}

#[test]
fn start_spread_delays_each_unit_by_its_own_draw() {
    let text = FLEET.replace(
        "count = 4, speed",
        "count = 40, start_s = 2, start_spread_s = 10, speed",
    );
    let scenario = Scenario::parse(Path::new("test.toml"), text, Overrides::default());
    let mut director = Director::new(scenario.unwrap()).unwrap();
    director.begin(START_UNIX_MS);
    let start_counts = [0.0, 2.0, 7.0, 12.0].map(|time_s| {
        let commands = advance_to(&mut director, time_s);
        list_addressees(&commands, |command| {
            matches!(command, NodeCommand::Start(_))
        })
        .len()
    });
    let [4, 0, first_half @ 10..=30, second_half] = start_counts else {
        panic!("{start_counts:?}");
    };
    assert_eq!(first_half + second_half, 40);
}

#[test]
fn a_frame_in_transit_is_lost_to_a_node_that_restarts_or_turns_deaf() {
    let mut director = start_director(
        r#"channel = { latency_ms = [200, 300] }
        event = [
            { at_s = 2.1, action = "kill", group = "east", duration_s = 0.01 },
            { at_s = 2.1, action = "deafen", group = "west", duration_s = 1 },
        ]"#,
    );
    send_frame(&mut director, 1.0, 0, 10);
    assert_eq!(collect_receivers(&mut director, 1.2), [0; 0]);
    assert_eq!(collect_receivers(&mut director, 1.301).len(), 7);
    send_frame(&mut director, 2.0, 0, 10);
    assert_eq!(collect_receivers(&mut director, 3.0), [0; 0]);
}

#[test]
fn a_conflicting_update_counts_as_delivered_when_the_batch_arrives() {
    let mut director = start_director(
        r#"channel = { latency_ms = [200, 200], batch_interval_ms = 100 }
        rogue = [{ group = "west", count = 4, behavior = "equivocate" }]"#,
    );
    let label = Label {
        key: director.get_fleet().members[0].key,
        sequence: 1,
        hash: [1; 16],
        actors: Audience::Except(Vec::new()),
    };
    let message = FromRogue::Transmit {
        frame: vec![0; 10],
        frame_type: FrameType::Uplink,
        audience: Audience::Except(Vec::new()),
        labels: vec![label],
    };
    director.handle_output(
        Duration::from_secs(1),
        0,
        NodeOutput::Harness(message.encode()),
    );
    director.advance(Duration::from_secs(2));
    let times_ms: Vec<i64> = (director.drain_truth())
        .filter(|(_, event)| matches!(event, TruthEvent::Delivered { .. }))
        .map(|(time, _)| time / 1000 - START_UNIX_MS)
        .collect();
    assert!(matches!(times_ms[..], [1200..=1300]), "{times_ms:?}");
}

#[test]
fn deaf_nodes_transmit_and_receive_again_when_the_last_event_ends() {
    let mut director = start_director(
        r#"event = [
            { at_s = 1, action = "deafen", group = "west", duration_s = 2 },
            { at_s = 2, action = "deafen", group = "west", duration_s = 2 },
        ]"#,
    );
    assert_eq!(send_frame(&mut director, 1.5, 0, 10), [4, 5, 6, 7]);
    assert_eq!(send_frame(&mut director, 3.5, 7, 10), [4, 5, 6]);
    assert_eq!(send_frame(&mut director, 4.5, 7, 10), [0, 1, 2, 3, 4, 5, 6]);
    let changes: Vec<_> = (director.drain_truth())
        .filter_map(|(time, event)| match event {
            TruthEvent::ReceptionLost { unit: UnitId(0) } => {
                Some((time / 1000 - START_UNIX_MS, true))
            }
            TruthEvent::ReceptionRestored { unit: UnitId(0) } => {
                Some((time / 1000 - START_UNIX_MS, false))
            }
            _ => None,
        })
        .collect();
    assert_eq!(changes, [(1000, true), (4000, false)]);
}

#[test]
fn each_late_source_has_its_own_constant_delay() {
    let fleet = FLEET.replace("roam_m = 50", "source_delay_ms = [100, 700]");
    let mut director = start_director_with_fleet(&fleet, "");
    let mut delays_ms = vec![Vec::new(); 8];
    for time_ms in 0..3000 {
        for (radio, command) in advance_to(&mut director, time_ms as f64 / 1000.0) {
            if let NodeCommand::Gnss(epoch) = command {
                delays_ms[radio].push(START_UNIX_MS + time_ms - epoch.time_ms);
            }
        }
    }
    for (radio, delays_ms) in delays_ms.iter().enumerate() {
        let expected = if radio < 4 { 100..=700 } else { 0..=0 };
        assert!(delays_ms.len() >= 4 && expected.contains(&delays_ms[0]));
        assert!(delays_ms.iter().all(|&delay_ms| delay_ms == delays_ms[0]));
    }
    assert_ne!(delays_ms[0][0], delays_ms[1][0]);
}

#[test]
fn a_viewer_gets_no_epoch_and_repeaters_and_aircraft_have_the_ranges_of_drones() {
    let fleet = r#"
        name = "test"
        duration_s = 30
        group = [
            { name = "viewers", kind = "viewer", count = 4, layout = { shape = "line", from_m = [-9000, 0], to_m = [-3000, 0] } },
            { name = "repeaters", kind = "repeater", count = 2, layout = { shape = "line", from_m = [0, 0], to_m = [14000, 0] } },
            { name = "aircraft", kind = "aircraft", count = 2, layout = { shape = "line", from_m = [0, 14000], to_m = [0, 16000] } },
        ]"#;
    let mut director = start_director_with_fleet(fleet, "");
    let commands = advance_to(&mut director, 1.0);
    let addressees = list_addressees(&commands, |command| matches!(command, NodeCommand::Gnss(_)));
    assert_eq!(addressees, [4, 5, 6, 7]);
    assert_eq!(send_frame(&mut director, 1.0, 4, 10), [2, 3, 5, 6]);
    assert_eq!(send_frame(&mut director, 2.0, 3, 10), [4]);
    let certificates = &director.get_fleet().roster.certificates;
    let kinds = [0, 4, 6].map(|unit| certificates[unit].kind);
    assert_eq!(
        kinds,
        [UnitKind::Viewer, UnitKind::Repeater, UnitKind::Aircraft]
    );
}
