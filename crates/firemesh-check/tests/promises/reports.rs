//! The exit status, `report.json`, `report.html` and the verdict.

use std::collections::BTreeSet;
use std::fs;

use firemesh_check::record::{Channel, Jammer, JammerPattern, NodeKind, TruthEvent};
use firemesh_check::{Promise, check_and_write};
use firemesh_types::FrameType;
use serde_json::{Value, json};

use crate::fixture::*;

fn write_reports(run: &Run) -> (Value, String) {
    let directory = tempfile::tempdir().unwrap();
    run.write(directory.path());
    check_and_write(directory.path()).unwrap();
    let read = |name| fs::read_to_string(directory.path().join(name)).unwrap();
    (
        serde_json::from_str(&read("report.json")).unwrap(),
        read("report.html"),
    )
}

#[test]
fn the_json_report_has_every_documented_key() {
    let mut run = Run::new(2, 20.0).play();
    for time_s in [10.0, 20.0] {
        run.truth.push((
            time_s,
            TruthEvent::Airtime {
                frame_type: FrameType::Digest,
                frame_count: 9,
                bit_count: 5_000_000,
                busy_micros: 2_000_000,
            },
        ));
        run.truth.push((
            time_s,
            TruthEvent::HarnessLag {
                lag_micros: 7_000,
                dropped_frame_count: 2,
            },
        ));
    }
    let (report, _) = write_reports(&run);
    let latency = json!({"p50": 700, "p99": 700, "p999": 700, "max": 700});
    let expected = json!({
        "/scenario": "test", "/mode": "run", "/protocol": "ideal", "/seed": 1, "/node_count": 2, "/passed": true,
        "/promises/delivery/checked": 30, "/promises/delivery/violations": 0, "/promises/delivery/examples": [],
        "/promises/authenticity/violations": 0, "/promises/monotonicity/violations": 0,
        "/promises/accountability/violations": 0, "/promises/overload/violations": 0,
        "/latency_ms": latency, "/latency_all_pairs_ms": latency, "/latency_near_ms": latency, "/latency_near_drones_ms": null,
        "/connected_pair_fraction": 1.0, "/exact_delivery_fraction": 1.0, "/detection_ms_max": null,
        "/heal": {"convergence_ms_max": null, "stale_updates_sent": null},
        "/airtime/utilization": 0.2, "/airtime/bits_per_second_by_frame_type": {"digest": 500_000},
        "/node": null, "/harness/lag_ms_max": 7, "/harness/dropped_frames": 4,
    });
    for (pointer, value) in expected.as_object().unwrap() {
        assert_eq!(report.pointer(pointer), Some(value), "{pointer}");
    }
}

#[test]
fn topology_counts_relays_after_the_warmup_and_hops_of_the_longest_path() {
    // Crews reach 1500 m, so one hop spans three of them.
    let mut run = Run::new(70, 12.0);
    run.set_positions(5.0, (0..70).map(|index| 500.0 * index as f32));
    assert_eq!(run.check().topology.relay_count, None);
    for (time_s, radio_count) in [(9.0, 50), (11.0, 4), (12.0, 7)] {
        run.truth
            .push((time_s, TruthEvent::Relaying { radio_count }));
    }
    let (report, _) = write_reports(&run);
    assert_eq!(
        report["topology"],
        json!({"relay_count": 5.5, "hop_count": 23})
    );
    run.kill(0, 8.0);
    run.kill(1, 8.0);
    run.kill(2, 8.0);
    assert_eq!(run.check().topology.hop_count, Some(22));
}

#[test]
fn an_informational_promise_leaves_the_exit_status_alone() {
    let run = Run::new(2, 20.0).play_with(|_, _, _| None);
    assert_eq!(run.check().get_exit_status(), 1);
    let report = run
        .with(|run| run.header.informational.push(Promise::Delivery))
        .check();
    assert_eq!(
        (
            report.get_exit_status(),
            report.passed,
            report.promises[&Promise::Delivery].violations
        ),
        (0, true, 30)
    );
}

#[test]
fn a_broken_harness_gives_exit_status_2() {
    let run = Run::new(2, 20.0).play();
    let get_status = |event| {
        run.with(|run| run.truth.push((5.0, event)))
            .check()
            .get_exit_status()
    };
    let lag = |lag_micros| TruthEvent::HarnessLag {
        lag_micros,
        dropped_frame_count: 0,
    };
    let spot_check = |mismatches| TruthEvent::SpotCheck {
        unit: to_unit(0),
        entry_count: 2,
        mismatches,
    };
    assert_eq!(
        [lag(250_000), spot_check(Vec::new())].map(get_status),
        [0; 2]
    );
    assert_eq!(
        [
            lag(250_001),
            spot_check(vec!["unit 1".into()]),
            TruthEvent::HarnessFailure("no effect".into())
        ]
        .map(get_status),
        [2; 3]
    );
}

#[test]
fn examples_are_spread_and_do_not_depend_on_the_thread_count() {
    let run = Run::new(24, 30.0).play_with(|_, _, _| Some(4.0));
    let [report, other] = [1, 5].map(|count| {
        rayon::ThreadPoolBuilder::new()
            .num_threads(count)
            .build()
            .unwrap()
            .install(|| run.check())
    });
    assert_eq!(report, other);
    let examples = &report.promises[&Promise::Delivery].examples;
    let seconds: BTreeSet<_> = examples
        .iter()
        .map(|example| example.time_s as u32)
        .collect();
    let origins: BTreeSet<_> = examples.iter().map(|example| example.origin).collect();
    assert!(
        examples.len() <= 10 && seconds.len() >= 5 && origins.len() >= 5,
        "{examples:?}"
    );
    assert!(report.format_verdict().lines().count() <= 24);
}

#[test]
fn markup_and_control_characters_stay_text() {
    const MARKUP: &str = "\"'><script>alert(1)</script>\u{1b}[2J";
    let mut run = Run::new(3, 20.0).play_with(|_, _, _| None);
    (run.header.scenario, run.header.protocol) = (MARKUP.into(), MARKUP.into());
    run.header
        .nodes
        .iter_mut()
        .for_each(|node| (node.callsign, node.group) = (MARKUP.into(), MARKUP.into()));
    run.start_rogue(2, MARKUP, 12.0);
    run.truth
        .push((5.0, TruthEvent::HarnessFailure(MARKUP.into())));
    let (_, html) = write_reports(&run);
    assert!(html.contains("&lt;script&gt;") && !html.contains("<script"));
    assert!(!run.check().format_verdict().contains('\u{1b}'));
}

#[test]
fn the_page_names_an_unscripted_outage_at_the_top_and_among_the_events() {
    let mut run = Run::new(3, 20.0).play();
    let outage = TruthEvent::UnscriptedOutage("node 0 was killed from outside".into());
    run.truth.push((8.0, outage));
    let (_, html) = write_reports(&run);
    assert!(html.contains("Unscripted outage at 8.0 s: node 0 was killed from outside"));
    assert!(html.contains("<td>unscripted outage (node 0 was killed from outside)"));
}

#[test]
fn a_mesh_in_which_nobody_hears_anyone_is_not_tested() {
    let mut run = Run::new(3, 20.0);
    run.header.channel = Some(Channel {
        bitrate_bps: 1_234_567,
        frame_overhead_bytes: 480,
        is_ip_radio: true,
        blocked_link_fraction: 0.0,
        latency_ms: [0.0; 2],
        batch_interval_ms: 0.0,
    });
    run.header.jammers.push(Jammer {
        pattern: JammerPattern::Sweep,
        loss: 0.85,
        start_s: 0.0,
        end_s: None,
        area: None,
    });
    let directory = tempfile::tempdir().unwrap();
    run.play_with(|_, _, _| None).write(directory.path());
    let report = firemesh_check::check_and_write(directory.path()).unwrap();
    assert_eq!((report.get_exit_status(), report.passed), (3, false));
    let page = std::fs::read_to_string(directory.path().join("report.html")).unwrap();
    for text in [&report.format_verdict(), &page] {
        for expected in ["NOT TESTED", "not tested", "0.00% of all pairs"] {
            assert!(text.contains(expected), "no {expected:?} in {text}");
        }
    }
    assert!(page.contains("1234567 bit/s") && page.contains("sweep, 85.0% loss"));
}

#[test]
fn on_time_fraction_counts_unconnected_pairs_and_rostered_latency_omits_late_units() {
    let mut run = Run::new(4, 20.0);
    run.header.nodes[2].is_enrolled_late = true;
    run.set_positions(1.0, [0.0, 100.0, 200.0, 9000.0]);
    let run = run.play_with(|origin, observer, _| match (origin, observer) {
        (3, 0) => Some(2.9),
        (3, _) | (_, 3) => None,
        (2, _) | (_, 2) => Some(2.0),
        _ => Some(1.0),
    });
    let report = run.assert_passes();
    assert_eq!(report.on_time_fraction, 7.0 / 12.0);
    assert_eq!(report.latency_ms.unwrap().max, 2000);
    assert_eq!(report.latency_rostered_ms.unwrap().max, 1000);
}

#[test]
fn the_page_says_when_it_cuts_latencies() {
    let render_page = |latency_s| {
        write_reports(&Run::new(2, 40.0).play_with(|_, _, time_s| match time_s {
            10.0.. if time_s < 9.0 + latency_s => None,
            _ => Some(1.0),
        }))
        .1
    };
    assert!(!render_page(12.0).contains("is cut"));
    let page = render_page(14.0);
    assert!(page.contains("The chart is cut at 12 s") && page.contains("The longest is 14000 ms."));
}

#[test]
fn close_drones_are_within_200_metres() {
    let mut run = Run::new(4, 20.0);
    run.set_positions(1.0, [0.0, 200.0, 401.0, 100.0]);
    for node in &mut run.header.nodes[..3] {
        node.kind = NodeKind::Drone;
    }
    let run =
        run.play_with(|origin, observer, _| Some(if origin + observer == 1 { 0.4 } else { 0.9 }));
    let report = run.assert_passes();
    assert_eq!(report.latency_close_drones_ms.unwrap().max, 400);
    assert_eq!(report.latency_near_drones_ms.unwrap().max, 900);
}
