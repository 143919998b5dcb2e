//! Key changes, restarts and forks against the real protocol, where several faults coincide.

use firemesh_check::{Promise, Report};

use crate::support::simulate_text;

const FLEET: &str = r#"
name = "test"
duration_s = 36
warmup_s = 4
group = [
    { name = "west", kind = "crew", count = 5, layout = { shape = "line", from_m = [-1000, 0], to_m = [0, 0] } },
    { name = "east", kind = "crew", count = 5, layout = { shape = "line", from_m = [100, 0], to_m = [1000, 0] } },
]
"#;
const JAMMER: &str = r#"jammer = [{ pattern = "random", loss = 0.3 }]"#;

fn simulate_script(parts: &[&str]) -> Report {
    simulate_text(&format!("{FLEET}{}", parts.join("\n")))
}

#[track_caller]
fn assert_promises_hold(parts: &[&str]) {
    let report = simulate_script(parts);
    assert!(report.passed, "{}", report.format_verdict());
}

#[test]
fn a_second_revocation_does_not_cancel_the_first_hop_key() {
    assert_promises_hold(&[
        JAMMER,
        r#"event = [
        { at_s = 5, action = "revoke", group = "east", count = 1 },
        { at_s = 16, action = "revoke", group = "east", count = 1 },
    ]"#,
    ]);
}

#[test]
fn the_mesh_stays_whole_when_the_node_that_takes_a_revocation_is_lost() {
    for fault in [
        r#"{ at_s = 5.1, action = "kill", group = "post" }"#,
        r#"{ at_s = 5.001, action = "pause", group = "post", duration_s = 13 }"#,
    ] {
        let report = simulate_text(&format!(
            r#"
            name = "test"
            duration_s = 38
            warmup_s = 4
            group = [
                {{ name = "post", kind = "crew", count = 1, layout = {{ shape = "disc", center_m = [0, 0], radius_m = 10 }} }},
                {{ name = "crews", kind = "crew", count = 69, layout = {{ shape = "disc", center_m = [0, 0], radius_m = 700 }} }},
            ]
            event = [{{ at_s = 5, action = "revoke", group = "crews", count = 1 }}, {fault}]"#
        ));
        assert!(report.passed, "{}", report.format_verdict());
    }
}

/// Random scenarios leave 2 s between the two.
#[test]
fn a_revocation_right_after_a_conflict_does_not_prevent_the_mark() {
    let report = simulate_script(&[
        JAMMER,
        r#"rogue = [{ group = "west", behavior = "equivocate", audience = 1, start_s = 7.9 }]"#,
        r#"event = [{ at_s = 8.3, action = "revoke", group = "west", count = 1 }]"#,
    ]);
    assert!(report.passed, "{}", report.format_verdict());
    assert!(report.detection_ms_max.is_some());
}

#[test]
fn a_unit_rotated_and_restarted_before_a_hop_key_change_keeps_both_keys() {
    assert_promises_hold(&[
        JAMMER,
        r#"event = [
        { at_s = 5, action = "revoke", group = "west", count = 1 },
        { at_s = 5.1, action = "rotate_key", group = "east", count = 2 },
        { at_s = 8, action = "kill", group = "east", duration_s = 1 },
    ]"#,
    ]);
}

#[test]
fn a_rotated_unit_brings_the_hop_key_to_its_side_of_a_partition() {
    assert_promises_hold(&[
        JAMMER,
        r#"event = [
        { at_s = 1, action = "partition", sides = [["east"]], duration_s = 40 },
        { at_s = 2, action = "revoke", group = "west", count = 1 },
        { at_s = 8, action = "rotate_key", group = "east", count = 1 },
    ]"#,
    ]);
}

#[test]
fn a_hop_key_spreads_under_a_keyed_jammer_and_a_flood() {
    assert_promises_hold(&[r#"
        jammer = [{ pattern = "keyed", start_s = 5 }]
        rogue = [{ group = "east", behavior = "flood", junk = "spoofed", rate_hz = 2000, start_s = 4 }]
        event = [{ at_s = 9, action = "revoke", group = "west", count = 1 }]"#]);
}

#[test]
fn a_partitioned_group_recovers_the_hop_key_during_a_flood() {
    assert_promises_hold(&[
        JAMMER,
        r#"
        rogue = [{ group = "west", behavior = "flood", junk = "spoofed", rate_hz = 4000, start_s = 17 }]
        event = [
            { at_s = 4, action = "partition", sides = [["east"]], duration_s = 15 },
            { at_s = 5, action = "revoke", group = "east", count = 1 },
        ]"#,
    ]);
}

#[test]
fn nodes_that_boot_without_gnss_time_on_a_wrong_wall_clock_receive() {
    for offset_ms in [3_600_000, -3_600_000, -1200] {
        let events = format!(
            r#"event = [
            {{ at_s = 5, action = "clock_step", group = "east", offset_ms = {offset_ms} }},
            {{ at_s = 6, action = "gnss_loss", group = "east", duration_s = 22 }},
            {{ at_s = 12, action = "kill", group = "east", count = 3, duration_s = 1 }},
        ]"#
        );
        assert_promises_hold(&[JAMMER, &events]);
    }
}

#[test]
fn a_restart_on_an_overloaded_channel_never_shows_an_older_update() {
    let report = simulate_script(&[
        JAMMER,
        r#"
        channel = { bitrate_bps = 14_000 }
        rogue = [{ group = "west", behavior = "replay", start_s = 5 }]
        event = [{ at_s = 16, action = "kill", group = "east", count = 3, duration_s = 1 }]"#,
    ]);
    assert!(
        report.promises[&Promise::Delivery].violations > 0,
        "the channel is not overloaded"
    );
    let violation_count = report.promises[&Promise::Monotonicity].violations;
    assert_eq!(violation_count, 0, "{}", report.format_verdict());
}

#[test]
fn a_restarted_node_lists_a_silent_unit_after_its_relay_fails_and_one_neighbour_is_left() {
    let report = simulate_text(
        r#"
        name = "test"
        duration_s = 36
        warmup_s = 4
        group = [
            { name = "restarted", kind = "crew", count = 1, layout = { shape = "disc", center_m = [0, 0], radius_m = 10 } },
            { name = "others", kind = "crew", count = 3, layout = { shape = "disc", center_m = [0, 0], radius_m = 500 } },
        ]
        event = [
            { at_s = 8, action = "kill", group = "others", count = 1 },
            { at_s = 17, action = "kill", group = "restarted", duration_s = 1, disk = "empty" },
            { at_s = 19, action = "kill", group = "others", count = 1, select = "busiest" },
        ]"#,
    );
    assert!(report.passed, "{}", report.format_verdict());
}

#[test]
fn restarted_nodes_list_a_silent_unit_despite_a_lying_relay_and_replays() {
    assert_promises_hold(&[
        JAMMER,
        r#"
        rogue = [
            { group = "west", behavior = "blackhole", start_s = 5 },
            { group = "west", behavior = "replay", start_s = 5 },
        ]
        event = [
            { at_s = 10, action = "kill", group = "west", count = 1 },
            { at_s = 17, action = "kill", group = "east", count = 3, duration_s = 1, disk = "empty" },
        ]"#,
    ]);
}

/// The two updates follow the start of the partition closely, and the rogue's later runs agree.
#[test]
fn a_conflict_in_a_short_partition_is_detected() {
    for seed in 1..=4 {
        let report = simulate_script(&[
            &format!("seed = {seed}"),
            r#"rogue = [{ group = "west", behavior = "equivocate", across_partition = true, start_s = 5 }]"#,
            r#"event = [{ at_s = 8, action = "partition", sides = [["east"]], duration_s = 3 }]"#,
        ]);
        assert!(report.passed, "{}", report.format_verdict());
        assert!(report.detection_ms_max.is_some());
    }
}

#[test]
fn a_last_update_that_only_restarted_nodes_hold_is_spread_after_a_heal() {
    assert_promises_hold(&[r#"event = [
        { at_s = 6, action = "partition", sides = [["east"]], duration_s = 9 },
        { at_s = 12, action = "kill", group = "east", count = 1 },
        { at_s = 12.1, action = "kill", group = "east", duration_s = 4 },
    ]"#]);
}

#[test]
fn nodes_that_restart_at_a_heal_are_sent_no_superseded_head() {
    let report = simulate_script(&[
        JAMMER,
        r#"event = [
        { at_s = 6, action = "partition", sides = [["east"]], duration_s = 15 },
        { at_s = 15, action = "kill", group = "east", count = 2, duration_s = 5.5, disk = "empty" },
    ]"#,
    ]);
    assert!(report.passed, "{}", report.format_verdict());
    let stale_count = report.heal.stale_updates_sent.unwrap();
    assert!(stale_count <= 5, "more than one side's bundle was sent");
    assert_eq!(stale_count, 0, "superseded updates were sent");
}
