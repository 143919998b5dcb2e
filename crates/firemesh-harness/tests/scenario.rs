//! Reading scenario files: defaults, `extends`, and the location of errors.

use std::fs;
use std::path::Path;

use firemesh_harness::scenario::{Overrides, RadioKind, Scenario};

const BASE: &str = r#"name = "base"
duration_s = 30

[channel]
fading_loss = 0.1
dwell_ms = 5

[[group]]
name = "crews"
kind = "crew"
count = 4
layout = { shape = "disc", center_m = [0, 0], radius_m = 100 }
"#;

fn parse_text(text: &str) -> Result<Scenario, String> {
    Scenario::parse(Path::new("test.toml"), text.into(), Overrides::default())
        .map_err(|error| error.to_string())
}

fn load_files(files: &[(&str, &str)]) -> Result<Scenario, String> {
    let directory = tempfile::tempdir().unwrap();
    for (name, text) in files {
        fs::write(directory.path().join(name), text).unwrap();
    }
    let prefix = format!("{}/", directory.path().display());
    Scenario::load(&directory.path().join(files[0].0), Overrides::default())
        .map_err(|error| error.to_string().replace(&prefix, ""))
}

#[test]
fn every_shipped_scenario_loads() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let paths: Vec<_> = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    assert!(paths.len() >= 15);
    for path in paths.iter().filter(|path| path.is_file()) {
        let scenario = Scenario::load(path, Overrides::default()).unwrap();
        assert_eq!(Some(scenario.name.as_ref()), path.file_stem());
    }
    for directory in paths.iter().filter(|path| path.is_dir()) {
        for entry in fs::read_dir(directory).unwrap() {
            Scenario::load(&entry.unwrap().path(), Overrides::default()).unwrap();
        }
    }
}

#[test]
fn missing_keys_take_their_defaults() {
    let scenario = parse_text(BASE).unwrap();
    assert_eq!(
        (scenario.seed, scenario.warmup_s, scenario.get_slot_ms()),
        (1, 10.0, 500)
    );
    assert_eq!(
        (
            scenario.origin_deg,
            scenario.gnss_noise_m,
            scenario.clock_skew_ms
        ),
        ([39.9, -121.2], 0.5, 50.0)
    );
    let group = &scenario.groups[0];
    assert_eq!(
        (
            group.speed_mps,
            group.roam_m,
            group.get_altitude_m(),
            group.start_s
        ),
        (0.0, 300.0, 0.0, 0.0)
    );
}

#[test]
fn a_top_level_key_replaces_the_whole_value_of_the_base() {
    let child = "extends = \"base.toml\"\nseed = 9\n[channel]\nfading_loss = 0.3\n";
    let scenario = load_files(&[("child.toml", child), ("base.toml", BASE)]).unwrap();
    assert_eq!(
        (
            scenario.name.as_str(),
            scenario.seed,
            scenario.get_node_count()
        ),
        ("base", 9, 4)
    );
    assert_eq!(
        (scenario.channel.fading_loss, scenario.channel.dwell_ms),
        (0.3, 10)
    );
}

#[test]
fn an_error_in_a_base_names_the_base() {
    let base = BASE.replace("count = 4", "count = 0");
    let error = load_files(&[
        ("child.toml", "extends = \"base.toml\""),
        ("base.toml", &base),
    ]);
    assert_eq!(error.unwrap_err(), "base.toml:11: count must be at least 1");
}

#[test]
fn a_cycle_and_a_missing_base_are_refused() {
    let cycle = load_files(&[("a.toml", "\nextends = \"a.toml\"")]).unwrap_err();
    assert!(
        cycle.starts_with("a.toml:2: extends forms a cycle"),
        "{cycle}"
    );
    let missing = load_files(&[("a.toml", "extends = \"b.toml\"")]).unwrap_err();
    assert!(
        missing.starts_with("a.toml:1: extends: cannot read b.toml"),
        "{missing}"
    );
}

#[test]
fn bad_values_are_refused_with_line_and_cause() {
    let kill = "[[event]]\nat_s = 1\naction = \"kill\"\n";
    let replay = "[[rogue]]\ngroup = \"crews\"\nbehavior = \"replay\"\n";
    for (addition, expected) in [
        ("colour = 1".to_owned(), "13: unknown field `colour`"),
        (
            "speed_mps = nan".into(),
            "13: speed_mps must be from 0 to 1000, not NaN",
        ),
        (
            "start_s = 30".into(),
            "13: start_s is 30, but the run ends at 30 s",
        ),
        (
            "[[jammer]]\npattern = \"random\"".into(),
            "13: loss is required",
        ),
        (
            "[[jammer]]\npattern = \"random\"\nloss = 1.5".into(),
            "15: loss must be from 0 to 1",
        ),
        (
            "[[jammer]]\npattern = \"keyed\"\nradius_m = 5".into(),
            "15: radius_m needs center_m",
        ),
        (
            format!("{kill}group = \"drones\""),
            "16: group names \"drones\", but the groups are",
        ),
        (
            format!("{kill}group = \"crews\"\ncount = 5"),
            "17: count is 5, but group \"crews\" has 4",
        ),
        (
            format!("{kill}group = \"crews\"\noffset_ms = 5"),
            "17: offset_ms does not apply to action",
        ),
        (kill.into(), "13: group is required for action \"kill\""),
        (
            format!("{replay}fraction = 0.5"),
            "16: fraction applies only to behavior \"censor\"",
        ),
        (
            format!("{replay}start_s = 5\nend_s = 5"),
            "17: end_s must be after start_s",
        ),
        (
            format!("{replay}count = 3\n{replay}count = 2"),
            "20: count is 2, but group \"crews\" has 1",
        ),
        (
            "[[event]]\nat_s = 1\naction = \"partition\"\nduration_s = 1\nsides = [[\"crews\"]]"
                .into(),
            "17: sides must split the groups",
        ),
    ] {
        let error = parse_text(&format!("{BASE}{addition}")).unwrap_err();
        assert!(
            error.starts_with(&format!("test.toml:{expected}")),
            "{error}"
        );
    }
}

#[test]
fn a_fleet_past_the_limit_is_refused() {
    let error = parse_text(&BASE.replace("count = 4", "count = 9_000_000_000")).unwrap_err();
    assert!(error.contains("above the limit of 8192 units"), "{error}");
}

#[test]
fn a_byte_order_mark_and_crlf_change_nothing() {
    assert_eq!(
        parse_text(&format!("\u{feff}{}", BASE.replace('\n', "\r\n"))).unwrap(),
        parse_text(BASE).unwrap()
    );
}

#[test]
fn generated_scenarios_are_valid_and_survive_being_written() {
    for seed in 0..500 {
        let scenario = Scenario::generate(seed);
        assert!(
            (20..=150).contains(&scenario.get_node_count()),
            "seed {seed}"
        );
        assert_eq!(
            parse_text(&scenario.to_toml().unwrap()),
            Ok(scenario),
            "seed {seed}"
        );
    }
}

#[test]
fn a_third_of_the_generated_scenarios_have_the_full_load_and_large_ones_are_valid() {
    let has_full_load = |&seed: &u64| {
        let scenario = Scenario::generate(seed);
        scenario.channel.bitrate_bps as usize * 600 <= 2_500_000 * scenario.get_node_count()
    };
    assert_eq!((1..=300).filter(has_full_load).count(), 100);
    for seed in 1..=300 {
        let scenario = parse_text(&Scenario::generate_large(seed).to_toml().unwrap()).unwrap();
        assert!((300..=600).contains(&scenario.get_node_count()));
    }
}

#[test]
fn impossible_delays_and_far_deadlines_are_refused() {
    let in_channel = |line: &str| BASE.replace("dwell_ms = 5", line);
    let viewers = BASE.replace("\"crew\"", "\"viewer\"");
    let event = "[[event]]\nat_s = 1\ngroup = \"crews\"\n";
    for (text, expected) in [
        (
            in_channel("latency_ms = [50, 10]"),
            "6: latency_ms is [50, 10], but its minimum must come first",
        ),
        (
            in_channel("latency_ms = [-1, 10]"),
            "6: latency_ms must be from 0 to 10000, not -1",
        ),
        (
            in_channel("latency_ms = 10"),
            "6: invalid type: integer `10`, expected an array of length 2",
        ),
        (
            in_channel("batch_interval_ms = inf"),
            "6: batch_interval_ms must be from 0 to 10000, not inf",
        ),
        (
            format!("{BASE}source_delay_ms = [2, 1]"),
            "13: source_delay_ms is [2, 1], but",
        ),
        (
            format!("{viewers}source_delay_ms = [1, 2]"),
            "13: source_delay_ms does not apply to kind \"viewer\"",
        ),
        (
            format!("{viewers}{event}action = \"gnss_loss\"\nduration_s = 1"),
            "16: action is \"gnss_loss\", but group \"crews\" has no GNSS",
        ),
        (
            format!("{BASE}{event}action = \"deafen\""),
            "13: duration_s is required for action \"deafen\"",
        ),
        (
            format!("near_m = 1500\n{BASE}"),
            "1: near_m needs far_deadline_s",
        ),
        (
            format!("far_deadline_s = 15\n{BASE}"),
            "1: far_deadline_s needs near_m",
        ),
        (
            format!("near_m = 1500\nfar_deadline_s = 2\n{BASE}"),
            "2: far_deadline_s must be from 3 to",
        ),
    ] {
        let error = parse_text(&text).unwrap_err();
        assert!(
            error.starts_with(&format!("test.toml:{expected}")),
            "{error}"
        );
    }
}

#[test]
fn impossible_nets_and_backhauls_are_refused() {
    parse_text(&format!("{BASE}nets = []\nbackhaul = \"hub\"")).unwrap();
    let outage = "[[event]]\nat_s = 1\naction = \"backhaul_outage\"\nduration_s = 1";
    let group_name = &parse_text(BASE).unwrap().groups[0].name;
    for (text, expected) in [
        ("nets = []", "needs a backhaul"),
        ("nets = ['a', 'b', 'c']", "at most two radios"),
        ("nets = ['a', 'a']", "has one name twice"),
        (
            "backhaul = \"client\"",
            "needs a group with backhaul = \"hub\"",
        ),
        ("[backhaul]\nloss = 1", "test.toml:14: "),
        (
            &format!("{outage}\ngroup = {group_name:?}"),
            "has no backhaul",
        ),
    ] {
        let error = parse_text(&format!("{BASE}{text}")).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn ip_channel_and_its_nodes_count_the_bytes_that_a_real_datagram_adds() {
    use firemesh_node::radio::Radio;
    use firemesh_node::radio::udp::{UdpConfig, UdpRadio};
    use firemesh_types::{FrameType, HopKey, Monotonic};

    let peer = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let mut radio = UdpRadio::open(&UdpConfig {
        destinations: vec![peer.local_addr().unwrap().to_string().parse().unwrap()],
        listen: "127.0.0.1:0".parse().ok(),
        ..UdpConfig::default()
    })
    .unwrap();
    radio.load_hop_key(HopKey([1; 32]));
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/ip-wifi-600.toml");
    let channel = Scenario::load(&path, Overrides::default()).unwrap().channel;
    assert_eq!(channel.to_node_profile(), radio.get_profile());
    // The scenario's 135 bytes are the link's 78, and the nominal 57 for IP, UDP and encryption.
    for frame_length in [2, 67, 1200] {
        radio.transmit(vec![0; frame_length], FrameType::Uplink);
        radio.flush(Monotonic::default()).unwrap();
        let packet_length = 20 + 8 + peer.recv(&mut [0; 2048]).unwrap();
        let overhead_bytes = usize::from(channel.to_config().radio.frame_overhead_bytes);
        assert_eq!(frame_length + overhead_bytes, 78 + packet_length);
    }
}

#[test]
fn scenarios_with_devices_are_valid_keep_their_faults_and_use_every_key() {
    let mut all_text = String::new();
    for seed in 1..=300 {
        let plain = Scenario::generate(seed);
        let text = plain.clone().add_field_devices().to_toml().unwrap();
        all_text += &text;
        let scenario = parse_text(&text).unwrap();
        assert_eq!(scenario.channel.radio, RadioKind::Ip);
        assert!(scenario.events.starts_with(&plain.events), "seed {seed}");
        assert_eq!(
            (scenario.jammers, scenario.rogues),
            (plain.jammers, plain.rogues)
        );
    }
    for expected in [
        "latency_ms = [10.0, 42.0]",
        "batch_interval_ms = 102.4",
        "source_delay_ms = [50.0, 450.0]",
        "far_deadline_s",
        "\"deafen\"",
        "\"viewer\"",
        "\"repeater\"",
        "\"aircraft\"",
    ] {
        assert!(all_text.contains(expected), "no scenario has {expected}");
    }
}
