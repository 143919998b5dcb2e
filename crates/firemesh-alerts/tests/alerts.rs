mod common;

use std::collections::BTreeSet;

use common::*;
use firemesh_alerts::*;
use firemesh_types::{PictureEntry, Trust, UnitKind, UnixMs};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SQUARE_M: &[[f64; 2]] = &[[0.0, 0.0], [0.0, 1000.0], [1000.0, 1000.0], [1000.0, 0.0]];

fn run_pass(
    monitor: &mut AlertMonitor,
    kind: UnitKind,
    entries: &[PictureEntry],
    now_ms: UnixMs,
) -> Vec<Alert> {
    let units = Vec::from_iter(entries.iter().map(|entry| to_monitored_unit(kind, entry)));
    monitor.update_alerts(&units, to_pass_time(now_ms));
    monitor.iter_alerts().copied().collect()
}

fn create_monitor() -> AlertMonitor {
    let mut monitor = AlertMonitor::new(AlertConfig::default(), SLOT_MS);
    monitor.set_burned_ground(Some(BurnedGround::new(&make_perimeter(&[SQUARE_M]))));
    monitor
}

/// Returns whether the only cause is "inside", and its rounded distance and bearing.
fn describe_edge(causes: &[Cause]) -> (bool, f64, f64) {
    let (is_inside, edge) = match causes {
        [Cause::InsideBurnedGround(edge)] => (true, edge),
        [Cause::NearBurnedGround(edge)] => (false, edge),
        _ => panic!("expected one burned ground alert, got {causes:?}"),
    };
    let distance_m = (edge.distance_m / 5.0).round() * 5.0;
    (is_inside, distance_m, edge.bearing_deg.round() % 360.0)
}

fn find_causes(kind: UnitKind, entries: &[PictureEntry]) -> Vec<Cause> {
    let alerts = run_pass(&mut create_monitor(), kind, entries, NOW_MS);
    alerts.iter().map(|alert| alert.cause).collect()
}

/// Drone 0 flies east from the origin at 100 m and 20 m/s.
fn make_pair(age_ms: i64, position_m: [f64; 3], velocity_mps: [f64; 3]) -> [PictureEntry; 2] {
    [
        make_entry(0, NOW_MS, [0.0, 0.0, 100.0], [0.0, 20.0, 0.0]),
        make_entry(1, NOW_MS - age_ms, position_m, velocity_mps),
    ]
}

fn has_conflict(pair: [PictureEntry; 2]) -> bool {
    (find_causes(UnitKind::Drone, &pair).iter())
        .any(|cause| matches!(cause, Cause::DroneConflict { .. }))
}

#[test]
fn head_on_drones_conflict_at_the_computed_time() {
    let causes = find_causes(
        UnitKind::Drone,
        &make_pair(0, [30.0, 400.0, 110.0], [0.0, -20.0, 0.0]),
    );
    let [Cause::DroneConflict { approach, .. }] = causes[..] else {
        panic!("expected one conflict, got {causes:?}");
    };
    assert!((approach.time_s - 10.0).abs() < 0.05);
    assert!((approach.horizontal_m - 30.0).abs() < 1.0);
    assert_eq!(approach.vertical_m, Some(10.0));
}

#[test]
fn separated_drones_do_not_conflict() {
    let cases = [
        ("abeam", [70.0, 400.0, 100.0], [0.0, -20.0, 0.0]),
        ("above", [0.0, 400.0, 135.0], [0.0, -20.0, 0.0]),
        ("beyond the window", [0.0, 900.0, 100.0], [0.0, -20.0, 0.0]),
        ("diverging", [0.0, -70.0, 100.0], [0.0, -20.0, 0.0]),
        ("climbing clear", [0.0, 400.0, 100.0], [0.0, -20.0, 5.0]),
    ];
    for (name, position_m, velocity_mps) in cases {
        assert!(
            !has_conflict(make_pair(0, position_m, velocity_mps)),
            "{name}"
        );
    }
}

#[test]
fn descent_onto_a_drone_in_formation_conflicts() {
    assert!(has_conflict(make_pair(
        0,
        [0.0, 0.0, 180.0],
        [0.0, 20.0, -4.0]
    )));
}

#[test]
fn age_widens_the_separation_until_the_position_is_too_old() {
    let has_conflict_at =
        |age_ms| has_conflict(make_pair(age_ms, [100.0, 400.0, 100.0], [0.0, -20.0, 0.0]));
    assert_eq!(
        [1000, 3000, 11_000].map(has_conflict_at),
        [false, true, false]
    );
}

#[test]
fn unknown_altitude_counts_as_the_same_level() {
    let mut pair = make_pair(0, [0.0, 400.0, 900.0], [0.0, -20.0, 0.0]);
    pair[1].report.fix.as_mut().unwrap().altitude_hae_m = None;
    assert!(has_conflict(pair));
}

#[test]
fn conflict_is_found_across_the_antimeridian() {
    let seam_m = 180.0 * METRES_PER_DEGREE;
    assert!(has_conflict([
        make_entry(0, NOW_MS, [0.0, seam_m - 200.0, 100.0], [0.0, 20.0, 0.0]),
        make_entry(1, NOW_MS, [0.0, 200.0 - seam_m, 100.0], [0.0, -20.0, 0.0]),
    ]));
}

#[test]
fn untrusted_and_revoked_drones_conflict() {
    let has_conflict_with = |trust| {
        let mut pair = make_pair(0, [0.0, 400.0, 100.0], [0.0, -20.0, 0.0]);
        pair[1].trust = trust;
        has_conflict(pair)
    };
    assert_eq!(
        [Trust::Untrusted, Trust::Revoked].map(has_conflict_with),
        [true, true]
    );
}

#[test]
fn conflict_clears_only_beyond_the_wider_threshold_and_the_delay() {
    let mut monitor = create_monitor();
    let steps = [
        (0, 65.0, 0),
        (1, 55.0, 1),
        (9, 70.0, 1),
        (11, 80.0, 1),
        (13, 80.0, 0),
        (14, 70.0, 0),
    ];
    for (time_s, distance_m, expected_count) in steps {
        let now_ms = NOW_MS + time_s * 1000;
        let pair = [(0, 0.0), (1, distance_m)]
            .map(|(unit, north_m)| make_entry(unit, now_ms, [north_m, 0.0, 100.0], [0.0; 3]));
        let alerts = run_pass(&mut monitor, UnitKind::Drone, &pair, now_ms);
        assert_eq!(alerts.len(), expected_count, "at {time_s} s");
        assert!(
            alerts
                .iter()
                .all(|alert| alert.raised_ms == Some(NOW_MS + 1000))
        );
    }
}

#[test]
fn indexed_search_matches_a_comparison_of_all_pairs() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let entries: Vec<_> = (0..400)
        .map(|unit| {
            let position_m =
                [15_000.0, 15_000.0, 200.0].map(|limit| random.random_range(0.0..limit));
            let velocity_mps = [30.0, 30.0, 4.0].map(|limit| random.random_range(-limit..limit));
            make_entry(
                unit,
                NOW_MS - random.random_range(0..3000),
                position_m,
                velocity_mps,
            )
        })
        .collect();
    let to_aged_fix = |entry: &PictureEntry| AgedFix {
        fix: entry.report.fix.unwrap(),
        age_ms: compute_fix_age_ms(entry, SLOT_MS, NOW_MS).unwrap(),
    };
    let mut expected_pairs = BTreeSet::new();
    for (index, first) in entries.iter().enumerate() {
        for second in &entries[index + 1..] {
            let approach = compute_closest_approach(
                &to_aged_fix(first),
                &to_aged_fix(second),
                &Separation::default(),
            );
            if approach.separation_ratio < 1.0 {
                expected_pairs.insert((first.key.unit, second.key.unit));
            }
        }
    }
    let alerts = run_pass(&mut create_monitor(), UnitKind::Drone, &entries, NOW_MS);
    let pairs = alerts.iter().filter_map(|alert| match alert.cause {
        Cause::DroneConflict { other_unit, .. } => Some((alert.unit, other_unit)),
        _ => None,
    });
    assert!(expected_pairs.len() > 20);
    assert_eq!(pairs.collect::<BTreeSet<_>>(), expected_pairs);
}

#[test]
fn drones_on_one_pad_raise_a_linear_number_of_alerts() {
    let entries: Vec<_> = (0..100)
        .map(|unit| make_entry(unit, NOW_MS, [0.0; 3], [0.0; 3]))
        .collect();
    assert!((50..=300).contains(&find_causes(UnitKind::Drone, &entries).len()));
}

#[test]
fn crew_is_inside_near_or_clear_of_burned_ground() {
    let find_crew_causes = |east_m, east_mps| {
        find_causes(
            UnitKind::Crew,
            &[make_entry(
                0,
                NOW_MS,
                [500.0, east_m, 0.0],
                [0.0, east_mps, 0.0],
            )],
        )
    };
    assert_eq!(
        describe_edge(&find_crew_causes(800.0, 0.0)),
        (true, 200.0, 90.0)
    );
    assert_eq!(
        describe_edge(&find_crew_causes(300.0, 0.0)),
        (true, 300.0, 270.0)
    );
    assert_eq!(
        describe_edge(&find_crew_causes(-80.0, 0.0)),
        (false, 80.0, 90.0)
    );
    assert!(matches!(
        find_crew_causes(-300.0, 12.0)[..],
        [Cause::NearBurnedGround(_)]
    ));
    assert_eq!(find_crew_causes(-300.0, -12.0), []);
    assert_eq!(find_crew_causes(1120.0, 0.0), []);
}

#[test]
fn engine_whose_path_crosses_burned_ground_and_ends_beyond_it_is_warned() {
    // The path of 30 s cuts the square's south-western corner, or passes south of it.
    let count_alerts = |north_m| {
        let engine = make_entry(0, NOW_MS, [north_m, -200.0, 0.0], [-15.0, 15.0, 0.0]);
        find_causes(UnitKind::Crew, &[engine]).len()
    };
    assert_eq!([300.0, 150.0].map(count_alerts), [1, 0]);
}

#[test]
fn crew_on_the_edge_does_not_flap() {
    let mut monitor = create_monitor();
    let edges = [5.0, -5.0, 5.0, -20.0].map(|east_m| {
        let crew = make_entry(0, NOW_MS, [500.0, east_m, 0.0], [0.0; 3]);
        describe_edge(&[run_pass(&mut monitor, UnitKind::Crew, &[crew], NOW_MS)[0].cause])
    });
    // The exit stays to the west while the crew is just outside.
    let inside = (true, 5.0, 270.0);
    assert_eq!(
        edges,
        [inside, (true, 0.0, 270.0), inside, (false, 20.0, 90.0)]
    );
}

#[test]
fn exit_is_not_an_edge_inside_another_polygon() {
    let shifted_m: Vec<_> = SQUARE_M
        .iter()
        .map(|[north, east]| [*north, east + 900.0])
        .collect();
    let mut monitor = create_monitor();
    monitor.set_burned_ground(Some(BurnedGround::new(&make_perimeter(&[
        SQUARE_M, &shifted_m,
    ]))));
    let crew = make_entry(0, NOW_MS, [300.0, 950.0, 0.0], [0.0; 3]);
    let alerts = run_pass(&mut monitor, UnitKind::Crew, &[crew], NOW_MS);
    assert_eq!(describe_edge(&[alerts[0].cause]), (true, 300.0, 180.0));
}

#[test]
fn remembered_clearance_never_hides_an_alert() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut monitor = create_monitor();
    let mut position_m = [-400.0, 500.0];
    let mut alert_count = 0;
    for step in 0..5000 {
        let now_ms = NOW_MS + step * 10_000;
        position_m = position_m
            .map(|axis_m: f64| (axis_m + random.random_range(-150.0..150.0)).clamp(-600.0, 1300.0));
        let [north_mps, east_mps] = [(); 2].map(|()| random.random_range(-8.0..8.0));
        let [north_m, east_m] = position_m;
        let crew = [make_entry(
            0,
            now_ms,
            [north_m, east_m, 0.0],
            [north_mps, east_mps, 0.0],
        )];
        let alerts = run_pass(&mut monitor, UnitKind::Crew, &crew, now_ms);
        if let [expected] = run_pass(&mut create_monitor(), UnitKind::Crew, &crew, now_ms)[..] {
            let is_inside = |alert: Alert| matches!(alert.cause, Cause::InsideBurnedGround(_));
            assert!(is_inside(alerts[0]) >= is_inside(expected), "step {step}");
            alert_count += 1;
        }
    }
    assert!((500..4500).contains(&alert_count));
}

#[test]
fn transitions_follow_a_crew_into_burned_ground_and_out() {
    let mut monitor = create_monitor();
    let steps = [
        (0, -500.0),
        (1, -50.0),
        (2, -40.0),
        (3, 50.0),
        (4, -500.0),
        (7, -500.0),
    ];
    let transitions = steps.map(|(time_s, east_m)| {
        let now_ms = NOW_MS + time_s * 1000;
        let crew = make_entry(0, now_ms, [500.0, east_m, 0.0], [0.0; 3]);
        let units = [to_monitored_unit(UnitKind::Crew, &crew)];
        let transitions = monitor.update_alerts(&units, to_pass_time(now_ms));
        Vec::from_iter(transitions.iter().map(|transition| match transition {
            Transition::Raised(alert) => ("raised", describe_edge(&[alert.cause]).0),
            Transition::Cleared(alert) => ("cleared", describe_edge(&[alert.cause]).0),
        }))
    });
    let expected: [&[_]; 6] = [
        &[],
        &[("raised", false)],
        &[],
        &[("cleared", false), ("raised", true)],
        &[],
        &[("cleared", true)],
    ];
    assert_eq!(transitions, expected);
}

#[test]
fn each_entry_into_burned_ground_has_its_own_raised_time() {
    let mut monitor = create_monitor();
    let raised_times_s = [(0, 50.0), (1, 60.0), (2, -50.0), (3, 50.0)].map(|(time_s, east_m)| {
        let now_ms = NOW_MS + time_s * 1000;
        let crew = make_entry(0, now_ms, [500.0, east_m, 0.0], [0.0; 3]);
        let alerts = run_pass(&mut monitor, UnitKind::Crew, &[crew], now_ms);
        (alerts[0].raised_ms.unwrap() - NOW_MS) / 1000
    });
    assert_eq!(raised_times_s, [0, 0, 2, 3]);
}

#[test]
fn burned_ground_alert_outlasts_the_loss_of_the_position_and_of_the_perimeter() {
    let mut monitor = create_monitor();
    let is_inside_at = |monitor: &mut AlertMonitor, time_s: i64, east_m: Option<f64>| {
        let now_ms = NOW_MS + time_s * 1000;
        let mut crew = make_entry(0, now_ms, [500.0, east_m.unwrap_or(0.0), 0.0], [0.0; 3]);
        crew.report.fix = east_m.and(crew.report.fix);
        let alerts = run_pass(monitor, UnitKind::Crew, &[crew], now_ms);
        (alerts.iter()).any(|alert| matches!(alert.cause, Cause::InsideBurnedGround(_)))
    };
    assert!(is_inside_at(&mut monitor, 0, Some(500.0)));
    assert!(is_inside_at(&mut monitor, 10, None));
    assert!(!is_inside_at(&mut monitor, 20, Some(-500.0)));
    assert!(is_inside_at(&mut monitor, 30, Some(500.0)));
    monitor.set_burned_ground(None);
    assert!(is_inside_at(&mut monitor, 40, Some(500.0)));
}

#[test]
fn unit_that_is_heard_and_never_has_a_position_becomes_overdue() {
    let mut monitor = create_monitor();
    let alert_counts = [0, 29, 31].map(|time_s| {
        let now_ms = NOW_MS + time_s * 1000;
        let mut crew = make_entry(0, now_ms, [0.0; 3], [0.0; 3]);
        crew.report = Default::default();
        run_pass(&mut monitor, UnitKind::Crew, &[crew], now_ms).len()
    });
    assert_eq!(alert_counts, [0, 0, 1]);
}

#[test]
fn first_update_without_a_position_does_not_end_an_overdue_alert() {
    let mut monitor = create_monitor();
    // The unit has run for longer than this node's monotonic clock.
    for (time_s, has_entry) in [(0, false), (1, true), (20, true)] {
        let now_ms = NOW_MS + time_s * 1000;
        let mut entry = make_entry(0, now_ms, [0.0; 3], [0.0; 3]);
        entry.report = Default::default();
        let mut crew = to_monitored_unit(UnitKind::Crew, &entry);
        crew.entry = has_entry.then_some(entry);
        monitor.set_no_time_ages(
            (!has_entry)
                .then_some((crew.unit, 46_000))
                .into_iter()
                .collect(),
        );
        let time = PassTime {
            monotonic_ms: time_s as u64 * 1000,
            gnss_ms: Some(now_ms),
        };
        monitor.update_alerts(&[crew], time);
        let causes = Vec::from_iter(monitor.iter_alerts().map(|alert| alert.cause));
        let age_ms = 46_000 + time.monotonic_ms;
        assert_eq!(causes, [Cause::Overdue { age_ms }], "at {time_s} s");
    }
}

#[test]
fn maximum_age_widens_a_conflict_and_leaves_its_time() {
    let find_time_s = |north_m, uncertainty_ms| {
        let mut monitor = create_monitor();
        monitor.set_time_uncertainty(uncertainty_ms);
        let pair = make_pair(0, [north_m, 400.0, 100.0], [0.0, -20.0, 0.0]);
        match run_pass(&mut monitor, UnitKind::Drone, &pair, NOW_MS)
            .first()?
            .cause
        {
            Cause::DroneConflict { approach, .. } => Some(approach.time_s.round()),
            _ => None,
        }
    };
    assert_eq!(find_time_s(100.0, 0), None);
    assert_eq!(find_time_s(100.0, 1500), Some(10.0));
}

#[test]
fn overdue_alert_uses_the_maximum_age() {
    let limit_ms = (AlertConfig::default().drone_overdue_s * 1000.0) as i64;
    let entries = [make_entry(0, NOW_MS - limit_ms + 500, [0.0; 3], [0.0; 3])];
    for (uncertainty_ms, expected_count) in [(500, 0), (501, 1)] {
        let mut monitor = create_monitor();
        monitor.set_time_uncertainty(uncertainty_ms);
        let alerts = run_pass(&mut monitor, UnitKind::Drone, &entries, NOW_MS);
        assert_eq!(alerts.len(), expected_count);
    }
}

/// The limit of the time "Time that was behind".
#[test]
#[should_panic(expected = "a unit that was just heard is overdue")]
fn forward_jump_of_the_time_makes_no_unit_overdue() {
    let mut monitor = create_monitor();
    let entry = make_entry(0, NOW_MS, [0.0; 3], [0.0; 3]);
    let units = [to_monitored_unit(UnitKind::Drone, &entry)];
    assert_eq!(monitor.update_alerts(&units, to_pass_time(NOW_MS)), []);
    let time = PassTime {
        gnss_ms: Some(NOW_MS + 60_200),
        ..to_pass_time(NOW_MS + 200)
    };
    assert!(
        monitor.update_alerts(&units, time).is_empty(),
        "a unit that was just heard is overdue"
    );
}

#[test]
fn closest_approach_is_the_least_distance_in_three_dimensions() {
    // Position and velocity of the second drone, then time, horizontal and vertical distance.
    let cases = [
        ([0.0, 0.0, 160.0], [0.0, 20.0, -6.0], [10.0, 0.0, 0.0]),
        ([0.0, 0.0, 40.0], [0.0, 20.0, 6.0], [10.0, 0.0, 0.0]),
        ([0.0, 0.0, 232.0], [0.0, 20.0, -6.0], [22.0, 0.0, 0.0]),
        ([0.0, 40.0, 110.0], [0.0, 16.0, -3.0], [7.6, 9.6, 12.8]),
        ([0.0, 30.0, 110.0], [0.0, 25.0, 1.0], [0.0, 30.0, 10.0]),
    ];
    for (position_m, velocity_mps, expected) in cases {
        let causes = find_causes(UnitKind::Drone, &make_pair(0, position_m, velocity_mps));
        let [Cause::DroneConflict { approach, .. }] = causes[..] else {
            panic!("expected one conflict, got {causes:?}");
        };
        let actual = [
            approach.time_s,
            approach.horizontal_m,
            approach.vertical_m.unwrap(),
        ];
        let is_close = |index: usize| (actual[index] - expected[index]).abs() < 0.2;
        assert!((0..3).all(is_close), "{actual:?}; expected {expected:?}");
    }
}

#[test]
fn overlapping_polygons_of_either_direction_form_a_union() {
    let diamond_m: &[[f64; 2]] = &[
        [500.0, 600.0],
        [900.0, 1000.0],
        [900.0, 1000.0],
        [500.0, 1400.0],
        [100.0, 1000.0],
    ];
    let burned_ground = BurnedGround::new(&make_perimeter(&[SQUARE_M, diamond_m]));
    // The ray from each probe passes through two vertices of the diamond.
    let is_burned = [-100.0, 300.0, 800.0, 1200.0, 1500.0].map(|east_m| {
        let fix = make_entry(0, NOW_MS, [500.0, east_m, 0.0], [0.0; 3])
            .report
            .fix
            .unwrap();
        burned_ground.contains(&fix)
    });
    assert_eq!(is_burned, [false, true, true, true, false]);
}

#[test]
fn unit_that_is_heard_without_a_new_position_is_overdue() {
    let mut entry = make_entry(0, NOW_MS - 20_000, [-5000.0, 0.0, 0.0], [0.0; 3]);
    entry.sequence += 40;
    assert_eq!(find_causes(UnitKind::Crew, &[entry]), []);
    assert_eq!(
        find_causes(UnitKind::Drone, &[entry]),
        [Cause::Overdue { age_ms: 20_000 }]
    );
}

#[test]
fn age_is_never_negative_or_younger_than_the_slot() {
    let compute_age_ms = |slot_time_ms: i64, fix_time_ms| {
        let mut entry = make_entry(0, NOW_MS + slot_time_ms, [0.0; 3], [0.0; 3]);
        entry.report.fix.as_mut().unwrap().time_ms = NOW_MS + fix_time_ms;
        compute_fix_age_ms(&entry, SLOT_MS, NOW_MS)
    };
    assert_eq!(compute_age_ms(0, -700), Some(700));
    assert_eq!(compute_age_ms(0, 100), Some(0));
    assert_eq!(compute_age_ms(-60_000, 0), Some(59_500));
    assert_eq!(compute_age_ms(3_600_000, 3_600_000), None);
}

#[test]
fn impossible_threshold_is_refused_by_name() {
    assert_eq!(AlertConfig::default().validate(), Ok(()));
    for crew_overdue_s in [0.0, f64::NAN, f64::INFINITY] {
        let config = AlertConfig {
            crew_overdue_s,
            ..AlertConfig::default()
        };
        assert!(
            config
                .validate()
                .unwrap_err()
                .to_string()
                .starts_with("crew_overdue_s is")
        );
    }
}

fn remove_velocity(entry: &mut PictureEntry) {
    entry.report.fix.as_mut().unwrap().ground_velocity = None;
}

#[test]
fn drones_of_unknown_velocity_are_assumed_to_head_for_each_other() {
    let find_causes_at = |east_m| {
        let mut pair = make_pair(0, [0.0, east_m, 100.0], [0.0; 3]);
        pair.iter_mut().for_each(remove_velocity);
        find_causes(UnitKind::Drone, &pair)
    };
    let causes = find_causes_at(700.0);
    let [Cause::DroneConflict { approach, .. }] = causes[..] else {
        panic!("expected one conflict, got {causes:?}");
    };
    assert!((approach.time_s - 17.5).abs() < 0.3, "{approach:?}");
    assert_eq!(approach.horizontal_m, 0.0);
    assert_eq!(find_causes_at(880.0), []);
}

#[test]
fn drones_of_unknown_height_or_with_old_positions_do_not_displace_a_measured_conflict() {
    for (age_ms, has_height) in [(0, false), (9000, true), (9000, false)] {
        let velocity_mps = [18.0, 0.0, 0.0];
        let mut entries = vec![
            make_entry(0, NOW_MS - 400, [0.0, 0.0, 100.0], velocity_mps),
            make_entry(1, NOW_MS - 400, [0.0, 30.0, 100.0], velocity_mps),
        ];
        for unit in 2..5 {
            let position_m = [-0.018 * age_ms as f64, 5.0 * f64::from(unit), 200.0];
            let mut entry = make_entry(unit, NOW_MS - age_ms, position_m, velocity_mps);
            (entry.report.fix.as_mut().unwrap().altitude_hae_m).take_if(|_| !has_height);
            entries.push(entry);
        }
        let alerts = run_pass(&mut create_monitor(), UnitKind::Drone, &entries, NOW_MS);
        let is_measured_conflict = |alert: &Alert| matches!(alert.cause, Cause::DroneConflict { other_unit, .. } if other_unit.0 == 1);
        assert!(
            alerts.iter().any(is_measured_conflict),
            "{age_ms} ms: {alerts:?}"
        );
    }
}

#[test]
fn drones_of_unknown_velocity_do_not_displace_a_measured_conflict() {
    for age_ms in [0, 9000] {
        let mut entries = vec![
            make_entry(0, NOW_MS, [0.0, 0.0, 100.0], [0.0; 3]),
            make_entry(1, NOW_MS, [50.0, 0.0, 100.0], [0.0; 3]),
        ];
        for (unit, east_m) in [(2, 150.0), (3, -150.0), (4, 160.0)] {
            let mut entry = make_entry(unit, NOW_MS - age_ms, [0.0, east_m, 100.0], [0.0; 3]);
            remove_velocity(&mut entry);
            entries.push(entry);
        }
        let alerts = run_pass(&mut create_monitor(), UnitKind::Drone, &entries, NOW_MS);
        let is_measured_conflict = |alert: &Alert| matches!(alert.cause, Cause::DroneConflict { other_unit, .. } if other_unit.0 == 1);
        assert!(alerts.iter().any(is_measured_conflict), "{alerts:?}");
    }
}

#[test]
fn drone_of_unknown_climb_may_descend_within_the_look_ahead() {
    let has_conflict_at = |altitude_m| {
        let mut pair = make_pair(0, [0.0, 0.0, altitude_m], [0.0, 20.0, 0.0]);
        pair[1].report.fix.as_mut().unwrap().climb = None;
        has_conflict(pair)
    };
    assert_eq!([240.0, 260.0].map(has_conflict_at), [true, false]);
}

#[test]
fn withheld_velocity_or_climb_never_hides_a_conflict() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut conflict_count = 0;
    for _ in 0..20_000 {
        let [north_m, east_m, up_m] =
            [300.0, 700.0, 150.0].map(|limit| random.random_range(-limit..limit));
        let velocity_mps = [14.0, 14.0, 6.0].map(|limit| random.random_range(-limit..limit));
        let pair = make_pair(0, [north_m, east_m, 100.0 + up_m], velocity_mps);
        if has_conflict(pair) {
            conflict_count += 1;
            for (has_velocity, has_climb) in [(false, true), (true, false), (false, false)] {
                let mut pair = pair;
                let fix = pair[1].report.fix.as_mut().unwrap();
                fix.ground_velocity = fix.ground_velocity.filter(|_| has_velocity);
                fix.climb = fix.climb.filter(|_| has_climb);
                assert!(has_conflict(pair), "{pair:?}");
            }
        }
    }
    assert!(conflict_count > 100);
}

#[test]
fn vertical_separation_grows_with_age_times_speed() {
    // At 8 s and 15 m/s the separation is 150 m.
    let has_conflict_at =
        |altitude_m| has_conflict(make_pair(8000, [0.0, 400.0, altitude_m], [0.0, -15.0, 0.0]));
    assert_eq!([245.0, 255.0].map(has_conflict_at), [true, false]);
}

#[test]
fn old_drone_conflicts_until_it_is_overdue() {
    let config = AlertConfig {
        drone_overdue_s: 60.0,
        ..AlertConfig::default()
    };
    let pair = make_pair(30_000, [0.0, 30.0, 100.0], [0.0; 3]);
    let mut monitor = AlertMonitor::new(config, SLOT_MS);
    let alerts = run_pass(&mut monitor, UnitKind::Drone, &pair, NOW_MS);
    assert_eq!(alerts.len(), 1);
}

#[test]
fn crew_of_unknown_velocity_or_age_has_a_wider_margin() {
    let count_alerts_without_velocity = |east_m| {
        let mut crew = make_entry(0, NOW_MS, [500.0, east_m, 0.0], [0.0; 3]);
        remove_velocity(&mut crew);
        find_causes(UnitKind::Crew, &[crew]).len()
    };
    assert_eq!([-550.0, -650.0].map(count_alerts_without_velocity), [1, 0]);
    // A fix from the future has no known age, so the crew may have walked for 30 s.
    let count_alerts_without_age = |east_m| {
        let crew = make_entry(0, NOW_MS + 60_000, [500.0, east_m, 0.0], [2.0, 0.0, 0.0]);
        find_causes(UnitKind::Crew, &[crew]).len()
    };
    assert_eq!([-150.0, -170.0].map(count_alerts_without_age), [1, 0]);
}

#[test]
fn distances_hold_at_each_of_two_distant_fires() {
    // At 60 degrees north a degree of longitude is half as long as on the equator.
    let to_northern =
        |[north_m, east_m]: [f64; 2]| [60.0 * METRES_PER_DEGREE + north_m, 2.0 * east_m];
    let northern_m = Vec::from_iter(SQUARE_M.iter().copied().map(to_northern));
    for polygons_m in [[SQUARE_M, &northern_m], [&northern_m, SQUARE_M]] {
        for (position_m, east_mps, expected) in [
            ([500.0, -90.0], 0.0, (false, 90.0, 90.0)),
            ([500.0, -300.0], 12.0, (false, 300.0, 90.0)),
            ([300.0, 200.0], 0.0, (true, 200.0, 270.0)),
            ([200.0, 300.0], 0.0, (true, 200.0, 180.0)),
        ] {
            for [north_m, east_m] in [position_m, to_northern(position_m)] {
                let mut monitor = create_monitor();
                monitor.set_burned_ground(Some(BurnedGround::new(&make_perimeter(&polygons_m))));
                let crew = make_entry(0, NOW_MS, [north_m, east_m, 0.0], [0.0, east_mps, 0.0]);
                let alerts = run_pass(&mut monitor, UnitKind::Crew, &[crew], NOW_MS);
                let causes = Vec::from_iter(alerts.iter().map(|alert| alert.cause));
                assert_eq!(describe_edge(&causes), expected);
            }
        }
    }
}

#[test]
fn unsigned_fix_alerts_beside_the_entry_unless_it_supersedes_it() {
    let make_entry_at = |east_m| make_entry(0, NOW_MS, [500.0, east_m, 0.0], [0.0; 3]);
    let list_alerts = |kind, signed_east_m, unsigned_east_m, supersedes_entry| {
        let (mut monitor, entry) = (create_monitor(), make_entry_at(signed_east_m));
        let fix = make_entry_at(unsigned_east_m).report.fix.unwrap();
        let unsigned = UnsignedFix {
            aged_fix: AgedFix { fix, age_ms: 0 },
            supersedes_entry,
        };
        monitor.set_unsigned_fix(Some((entry.key.unit, unsigned)));
        run_pass(&mut monitor, kind, &[entry], NOW_MS)
    };
    // Expected: whether the crew is inside, and whether the alert is at the unsigned position.
    for (signed_east_m, unsigned_east_m, supersedes_entry, expected) in [
        (-900.0, 300.0, true, Some((true, true))),
        (300.0, -900.0, true, None),
        (300.0, -80.0, true, Some((false, true))),
        (300.0, -80.0, false, Some((true, false))),
        (300.0, 800.0, false, Some((true, true))),
    ] {
        let alerts = list_alerts(
            UnitKind::Crew,
            signed_east_m,
            unsigned_east_m,
            supersedes_entry,
        );
        let actual = alerts.first().map(|alert| {
            let is_inside = matches!(alert.cause, Cause::InsideBurnedGround(_));
            (is_inside, alert.unsigned_fix.is_some())
        });
        assert_eq!(actual, expected, "{signed_east_m} {unsigned_east_m}");
    }
    assert_eq!(list_alerts(UnitKind::Drone, 0.0, 20.0, false), []);
}
