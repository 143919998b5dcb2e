//! The random scenarios of `sweep --devices`.

use std::path::Path;

use firemesh_harness::scenario::{Overrides, RadioKind, Scenario};

#[test]
fn scenarios_with_devices_are_valid_keep_their_faults_and_use_every_key() {
    let mut all_text = String::new();
    for seed in 1..=300 {
        let plain = Scenario::generate(seed);
        let text = plain.clone().add_field_devices().to_toml().unwrap();
        all_text += &text;
        let scenario = Scenario::parse(Path::new("test.toml"), text, Overrides::default()).unwrap();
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
