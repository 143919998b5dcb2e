//! The phases of delivery and the causes of airtime, in records whose answers are known.

use std::collections::BTreeMap;
use std::ops::Range;

use firemesh_check::record::{AirFrame, Content, FramePart, TruthEvent};
use firemesh_check::report::{AirtimeCause, Phase};
use firemesh_check::{Report, TraceSelection, check_and_trace};
use firemesh_types::FrameType;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

const ORIGIN: usize = 0;
const COLLECTOR: usize = 1;
const FORWARDER: usize = 2;
const OBSERVER: usize = 3;
/// The fix of the only pair that is late, and so the only one in `traced_pairs.late`.
const FIX_S: f64 = 12.0;
const FRAME_MS: u32 = 2;
const FRAME_BYTES: u32 = 200;
const PART_BYTES: u32 = 50;

/// Returns a run in which the observer shows no update of the origin from `FIX_S` on, until it shows
/// the run of `run_ms` at `shown_ms`. The forwarder shows that run at `verified_ms`.
/// All times in milliseconds are after `FIX_S`.
fn create_run(run_ms: u32, verified_ms: u32, shown_ms: u32) -> Run {
    let run_s = to_seconds(run_ms);
    Run::new(4, 20.0).play_with(|origin, observer, time_s| match (origin, observer) {
        (ORIGIN, OBSERVER) if (FIX_S..run_s).contains(&time_s) => None,
        (ORIGIN, OBSERVER) if time_s >= run_s => {
            Some(LATENCY_S.max(to_seconds(shown_ms) - time_s + (time_s - run_s) / 100.0))
        }
        (ORIGIN, FORWARDER) if time_s == run_s => Some(to_seconds(verified_ms) - run_s),
        _ => Some(LATENCY_S),
    })
}

fn select_pair(fix_times_s: Range<f64>) -> TraceSelection {
    TraceSelection {
        count: 1,
        fix_times_s,
    }
}

fn to_seconds(offset_ms: u32) -> f64 {
    FIX_S + f64::from(offset_ms) / 1e3
}

fn create_uplink(run_ms: u32) -> Content {
    Content::Uplink {
        unit: to_unit(ORIGIN),
        slot: to_slot(to_seconds(run_ms)),
    }
}

/// Its id is `run_ms`.
fn create_bundle(run_ms: u32) -> Content {
    Content::Bundle {
        id: run_ms,
        slot: to_slot(to_seconds(run_ms)),
        units: vec![to_unit(ORIGIN)],
    }
}

fn send_frame(
    run: &mut Run,
    [queued_ms, end_ms]: [u32; 2],
    transmitter: usize,
    receivers: &[usize],
    contents: &[Content],
) {
    let create_part = |content: &Content| FramePart {
        byte_count: PART_BYTES,
        content: content.clone(),
    };
    let frame = AirFrame {
        transmitter: transmitter as u16,
        frame_type: FrameType::Poll,
        queued_micros: 1000 * (end_ms - queued_ms),
        airtime_nanos: 1_000_000 * u64::from(FRAME_MS),
        byte_count: FRAME_BYTES,
        receivers: receivers.iter().copied().collect(),
        parts: contents.iter().map(create_part).collect(),
    };
    run.truth
        .push((to_seconds(end_ms), TruthEvent::Frame(Box::new(frame))));
}

/// Takes the run of 1,500 ms to the forwarder, which has it at 2,200 ms.
fn send_to_forwarder(run: &mut Run) {
    let (uplink, bundle) = ([create_uplink(1500)], [create_bundle(1500)]);
    send_frame(run, [1540, 1550], ORIGIN, &[], &uplink);
    // The observer overhears the uplink, and waits for the bundle.
    send_frame(run, [1700, 1720], ORIGIN, &[COLLECTOR, OBSERVER], &uplink);
    send_frame(run, [1800, 1810], ORIGIN, &[COLLECTOR], &uplink);
    send_frame(run, [2000, 2032], COLLECTOR, &[ORIGIN], &bundle);
    send_frame(run, [2190, 2200], COLLECTOR, &[FORWARDER], &bundle);
}

#[track_caller]
fn assert_late_phases(run: &Run, expected_ms: &[(Phase, u32)], expected_largest: Phase) -> Report {
    let report = run.check();
    let late = report.traced_pairs.clone().unwrap().late.unwrap();
    let mut actual_ms = late.mean_ms_by_phase;
    actual_ms.retain(|_, mean_ms| *mean_ms != 0.0);
    assert_eq!(
        actual_ms,
        BTreeMap::from_iter(
            expected_ms
                .iter()
                .map(|&(phase, ms)| (phase, f64::from(ms)))
        )
    );
    assert_eq!(
        actual_ms.values().sum::<f64>(),
        report.latency_ms.unwrap().max as f64
    );
    assert_eq!(
        late.fraction_by_largest_phase,
        [(expected_largest, 1.0)].into()
    );
    report
}

fn list_phases_to_forwarder(others: &[(Phase, u32)]) -> Vec<(Phase, u32)> {
    let phases = [
        (Phase::Signature, 1500),
        (Phase::UplinkTurn, 40),
        (Phase::UplinkAir, 10),
        (Phase::UplinkRepeats, 170),
        (Phase::CollectorHold, 280),
        (Phase::Air, 2 * FRAME_MS),
    ];
    [&phases, others].concat()
}

#[test]
fn a_pair_is_traced_through_repeats_and_parity() {
    let mut run = create_run(1500, 2225, 3100);
    send_to_forwarder(&mut run);
    let parity = [Content::Parity { ids: vec![1500] }];
    send_frame(
        &mut run,
        [2300, 2400],
        FORWARDER,
        &[],
        &[create_bundle(1500)],
    );
    send_frame(&mut run, [2500, 2600], FORWARDER, &[OBSERVER], &parity);
    send_frame(&mut run, [2900, 3000], FORWARDER, &[OBSERVER], &parity);
    send_frame(
        &mut run,
        [3090, 3110],
        FORWARDER,
        &[OBSERVER],
        &[create_bundle(1500)],
    );
    let expected_ms = list_phases_to_forwarder(&[
        (Phase::NodeQueue, 75),
        (Phase::RadioQueue, 30 + 98),
        (Phase::Repeats, 168 + 600),
        (Phase::Verification, 25 + 100),
    ]);
    let report = assert_late_phases(&run, &expected_ms, Phase::Repeats);

    // The sample of a short run has every pair.
    let traced = report.traced_pairs.unwrap();
    assert_eq!(Some(traced.latency_ms.percentiles), report.latency_ms);
    let phases = report.latency_phases_ms.unwrap();
    let sum_ms: f64 = phases.values().map(|distribution| distribution.mean).sum();
    assert!((sum_ms - traced.latency_ms.mean).abs() < 1e-6);
    assert_eq!(phases[&Phase::Repeats].percentiles.max, 768);

    let directory = tempfile::tempdir().unwrap();
    run.write(directory.path());
    let (_, text) = check_and_trace(directory.path(), &select_pair(0.0..20.0)).unwrap();
    for expected in [
        "fix of 0 at 12.000 s, shown by 3 after 3100 ms, largest phase repeats",
        "path: 0 CREW-0 > 1 CREW-1 > 2 CREW-2 > 3 CREW-3",
        "*   1700   1720  from 0     0.3 km  to 2    [1 3]",
        "    2300   2400  from 2     0.1 km  to 0    []",
    ] {
        assert!(text.contains(expected), "no {expected:?} in {text}");
    }
    let (_, text) = check_and_trace(directory.path(), &select_pair(12.1..20.0)).unwrap();
    assert!(
        text.contains("fix of 0 at 12.500 s, shown by 3 after 2600 ms"),
        "{text}"
    );
    let error = check_and_trace(directory.path(), &select_pair(0.0..5.0)).unwrap_err();
    assert_eq!(
        error.to_string(),
        "no sampled pair has its fix in 0.0..5.0 s"
    );
    let page = std::fs::read_to_string(directory.path().join("report.html")).unwrap();
    assert!(page.contains("<td>uplink_repeats</td>") && page.contains("<td>lost</td>"));
}

#[test]
fn the_wait_for_an_answer_is_a_pull_only_if_the_request_arrived() {
    let create_pulled_run = |request_receivers: &[usize]| {
        let mut run = create_run(1500, 2225, 3100);
        send_to_forwarder(&mut run);
        let request = Content::Request {
            target: to_unit(FORWARDER),
            ids: vec![1500],
        };
        send_frame(
            &mut run,
            [2800, 2810],
            OBSERVER,
            request_receivers,
            &[request],
        );
        send_frame(
            &mut run,
            [2998, 3000],
            FORWARDER,
            &[OBSERVER],
            &[create_bundle(1500)],
        );
        run
    };
    for (receivers, phase) in [(&[FORWARDER][..], Phase::Pull), (&[], Phase::NodeQueue)] {
        let expected_ms = list_phases_to_forwarder(&[
            (phase, 773),
            (Phase::RadioQueue, 30),
            (Phase::Repeats, 168),
            (Phase::Verification, 25 + 100),
        ]);
        assert_late_phases(&create_pulled_run(receivers), &expected_ms, phase);
    }
}

#[test]
fn a_replaced_run_was_lost_before_or_after_its_collector() {
    let mut run = create_run(2500, 2600, 3200);
    send_frame(&mut run, [1010, 1020], ORIGIN, &[], &[create_uplink(1000)]);
    send_frame(
        &mut run,
        [1510, 1520],
        ORIGIN,
        &[COLLECTOR],
        &[create_uplink(1500)],
    );
    send_frame(
        &mut run,
        [1610, 1620],
        COLLECTOR,
        &[],
        &[create_bundle(1500)],
    );
    send_frame(
        &mut run,
        [2530, 2540],
        ORIGIN,
        &[OBSERVER],
        &[create_uplink(2500)],
    );
    let expected_ms = [
        (Phase::Signature, 1000),
        (Phase::LostUplink, 500),
        (Phase::LostBundle, 1000),
        (Phase::UplinkTurn, 30),
        (Phase::UplinkAir, 10),
        (Phase::CollectorHold, 660),
    ];
    assert_late_phases(&run, &expected_ms, Phase::LostBundle);
}

#[test]
fn a_display_without_an_honest_frame_is_untraced() {
    let mut run = create_run(1500, 2225, 3100);
    send_frame(
        &mut run,
        [2000, 2010],
        FORWARDER,
        &[OBSERVER],
        &[Content::Rogue],
    );
    assert_late_phases(&run, &[(Phase::Untraced, 3100)], Phase::Untraced);
}

#[test]
fn each_byte_on_air_has_one_cause() {
    let mut run = create_run(1500, 2225, 3100);
    send_to_forwarder(&mut run);
    let (bundle, parity) = (create_bundle(1500), Content::Parity { ids: vec![1500] });
    let frames: [(&[usize], &[Content]); 7] = [
        (
            &[COLLECTOR],
            &[bundle.clone(), Content::Signature, Content::Digest],
        ),
        (&[COLLECTOR], std::slice::from_ref(&parity)),
        (&[OBSERVER], std::slice::from_ref(&parity)),
        (&[], &[bundle, Content::Signature, Content::Notice]),
        (&[], &[Content::Digest, Content::Signature]),
        (&[OBSERVER], &[]),
        (&[OBSERVER], &[Content::Rogue]),
    ];
    for (end_ms, (receivers, contents)) in (2310..).step_by(10).zip(frames) {
        send_frame(&mut run, [2300, end_ms], FORWARDER, receivers, contents);
    }
    send_frame(
        &mut run,
        [5000, 5010],
        COLLECTOR,
        &[OBSERVER],
        &[create_bundle(1500)],
    );
    let airtime = run.check().airtime;
    let bytes_per_share = 20_000.0 / f64::from(FRAME_MS) * f64::from(FRAME_BYTES);
    let actual_bytes = (airtime.utilization_by_cause.unwrap().into_iter())
        .map(|(cause, share)| (cause, (share * bytes_per_share).round() as u32));
    let expected_bytes = [
        (AirtimeCause::Uplink, 50),
        (AirtimeCause::Bundle, 2 * 50),
        (AirtimeCause::Parity, 50),
        (AirtimeCause::NeedlessRepeat, 2 * 50),
        (AirtimeCause::NeedlessForwarding, 50),
        (AirtimeCause::FrameOverhead, 6 * 150 + 50),
        (AirtimeCause::FrameSignature, 50),
        (AirtimeCause::Lost, 200 + 150),
        (AirtimeCause::OldBundle, 200),
        (AirtimeCause::Notice, 50),
        (AirtimeCause::Poll, 200),
        (AirtimeCause::Digest, 50 + 200),
        (AirtimeCause::Rogue, 200),
    ];
    assert_eq!(Vec::from_iter(actual_bytes), expected_bytes);
    assert_eq!(
        expected_bytes.iter().map(|(_, bytes)| bytes).sum::<u32>(),
        13 * FRAME_BYTES
    );
    // The forwarder holds a frame for 70 ms, and sends for 14 ms of those.
    let radio_time = airtime.radio_time_fraction.unwrap();
    assert_eq!(
        (radio_time.on_air.max, radio_time.waiting.max),
        (0.014 / 20.0, 0.056 / 20.0)
    );
}

#[test]
fn a_record_without_frames_has_no_phases() {
    let directory = tempfile::tempdir().unwrap();
    Run::new(2, 20.0).play().write(directory.path());
    let (report, _) = check_and_trace(directory.path(), &TraceSelection::default()).unwrap();
    assert!(report.passed && report.latency_phases_ms.is_none());
    assert!(report.airtime.utilization_by_cause.is_none());
    let error = check_and_trace(directory.path(), &select_pair(0.0..20.0)).unwrap_err();
    assert_eq!(error.to_string(), "the record has no frames to trace");
}

/// The frames contradict each other: they take no time, form cycles and name nodes that do not exist.
#[test]
fn phases_sum_to_the_latency_whatever_the_frames() {
    for seed in 0..20 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut run = create_run(1500, 2225, 3100);
        for _ in 0..300 {
            let run_ms = 500 * rng.random_range(0..5);
            let ids = vec![500 * rng.random_range(0..5)];
            let target = to_unit(rng.random_range(0..6));
            let contents = [
                create_uplink(run_ms),
                create_bundle(run_ms),
                Content::Parity { ids: ids.clone() },
                Content::Request { target, ids },
                Content::Uplink {
                    unit: target,
                    slot: u64::MAX,
                },
                Content::Bundle {
                    id: run_ms,
                    slot: u64::MAX,
                    units: vec![target],
                },
            ];
            let contents = Vec::from_iter(contents.into_iter().filter(|_| rng.random_bool(0.3)));
            let receivers = Vec::from_iter((0..6).filter(|_| rng.random()));
            let queued_ms = 100 * rng.random_range(0..35);
            let times_ms = [queued_ms, queued_ms + 100 * rng.random_range(0..3)];
            send_frame(
                &mut run,
                times_ms,
                rng.random_range(0..6),
                &receivers,
                &contents,
            );
        }
        let directory = tempfile::tempdir().unwrap();
        run.write(directory.path());
        let (report, _) = check_and_trace(directory.path(), &select_pair(0.0..20.0)).unwrap();
        let traced = report.traced_pairs.unwrap();
        assert_eq!(
            Some(traced.latency_ms.percentiles),
            report.latency_ms,
            "seed {seed}"
        );
        let busy_share: f64 = report.airtime.utilization_by_cause.unwrap().values().sum();
        assert!(
            (busy_share - 300.0 * 0.002 / 20.0).abs() < 1e-9,
            "seed {seed}"
        );
    }
}
