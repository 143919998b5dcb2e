//! An autopilot whose receivers, estimator or streams misbehave.

use firemesh_interop::mavlink::{MavMessage, MavlinkDecoder, StreamRequester};
use firemesh_types::{GnssEpoch, GnssFix, Monotonic, UnixMs};
use mavlink::MavHeader;
use mavlink::dialects::common::{
    GLOBAL_POSITION_INT_DATA, GPS_RAW_INT_DATA, GPS2_RAW_DATA, GpsFixType, SYSTEM_TIME_DATA,
};

const START_MS: UnixMs = 1_800_000_000_000;
const HEADER: MavHeader = MavHeader {
    system_id: 1,
    component_id: 1,
    sequence: 0,
};
/// In southern California, where EGM96's separation is -33.5 m.
const LATITUDE: i32 = 342_000_000;
const LONGITUDE: i32 = -1_181_000_000;
const LATITUDE_STEPS_PER_M: i32 = 90;

fn to_monotonic(elapsed_ms: u32) -> Monotonic {
    Monotonic::from_micros(u64::from(elapsed_ms) * 1000)
}

fn to_unix_micros(elapsed_ms: u32) -> u64 {
    (START_MS as u64 + u64::from(elapsed_ms)) * 1000
}

fn make_raw(elapsed_ms: u32) -> GPS_RAW_INT_DATA {
    GPS_RAW_INT_DATA {
        time_usec: to_unix_micros(elapsed_ms),
        fix_type: GpsFixType::GPS_FIX_TYPE_3D_FIX,
        lat: LATITUDE,
        lon: LONGITUDE,
        alt: 1_000_000,
        alt_ellipsoid: 967_000,
        vel: 0,
        ..GPS_RAW_INT_DATA::default()
    }
}

fn make_estimate(uptime_ms: u32) -> MavMessage {
    MavMessage::GLOBAL_POSITION_INT(GLOBAL_POSITION_INT_DATA {
        time_boot_ms: uptime_ms,
        lat: LATITUDE,
        lon: LONGITUDE,
        alt: 1_000_000,
        ..GLOBAL_POSITION_INT_DATA::default()
    })
}

fn decode_messages(
    decoder: &mut MavlinkDecoder,
    elapsed_ms: u32,
    messages: &[MavMessage],
) -> Option<GnssEpoch> {
    (messages.iter())
        .flat_map(|message| decoder.decode_message(to_monotonic(elapsed_ms), HEADER, message))
        .last()
        .map(|epoch| epoch.epoch)
}

/// Returns the fix of the second estimate after `raw` and `others`, which follow a good fix.
fn decode_fix(raw: GPS_RAW_INT_DATA, others: &[MavMessage]) -> Option<GnssFix> {
    let mut decoder = MavlinkDecoder::new(1);
    decode_messages(
        &mut decoder,
        0,
        &[MavMessage::GPS_RAW_INT(make_raw(0)), make_estimate(0)],
    );
    decode_messages(&mut decoder, 200, others);
    decode_messages(
        &mut decoder,
        200,
        &[MavMessage::GPS_RAW_INT(raw), make_estimate(200)],
    );
    decode_messages(&mut decoder, 400, &[make_estimate(400)])
        .unwrap()
        .fix
}

#[test]
fn ellipsoid_height_that_copies_the_sea_level_height_is_ignored() {
    let raw = GPS_RAW_INT_DATA {
        alt_ellipsoid: 1_000_000,
        ..make_raw(200)
    };
    let altitude_m = decode_fix(raw, &[]).unwrap().altitude_hae_m.unwrap();
    assert!((altitude_m - 966.5).abs() < 1.0, "{altitude_m}");
}

#[test]
fn estimate_counts_only_in_the_dimensions_in_which_it_agrees_with_the_receiver() {
    for (north_m, up_m, speed_mps, expected_has_height) in [
        (20, 20, 0, Some(true)),
        (40, 0, 40, Some(true)),
        (40, 0, 0, None),
        (280, 0, 15, None),
        (0, 110, 0, Some(false)),
    ] {
        let mut raw = make_raw(200);
        raw.lat += north_m * LATITUDE_STEPS_PER_M;
        raw.alt += up_m * 1000;
        raw.vel = speed_mps * 100;
        let has_height = decode_fix(raw, &[]).map(|fix| fix.altitude_hae_m.is_some());
        assert_eq!(
            has_height, expected_has_height,
            "{north_m} m north, {up_m} m up"
        );
    }
}

/// Returns the signed heights of 5 Hz epochs, in which the estimate's ellipsoid height is 967 m and
/// each receiver's is `get_offsets_m(elapsed_ms)` above it.
fn decode_altitudes_m(
    duration_ms: u32,
    get_offsets_m: impl Fn(u32) -> Vec<f64>,
) -> Vec<Option<f64>> {
    let mut decoder = MavlinkDecoder::new(1);
    Vec::from_iter((0..duration_ms).step_by(200).map(|elapsed_ms| {
        let offsets_m = get_offsets_m(elapsed_ms).into_iter().enumerate();
        let mut messages = Vec::from_iter(offsets_m.map(|(receiver_index, offset_m)| {
            let mut raw = make_raw(elapsed_ms);
            raw.alt += (offset_m * 1000.0) as i32;
            raw.alt_ellipsoid += (offset_m * 1000.0) as i32;
            match receiver_index {
                0 => MavMessage::GPS_RAW_INT(raw),
                _ => MavMessage::GPS2_RAW(GPS2_RAW_DATA {
                    fix_type: raw.fix_type,
                    lat: raw.lat,
                    lon: raw.lon,
                    alt: raw.alt,
                    alt_ellipsoid: raw.alt_ellipsoid,
                    ..GPS2_RAW_DATA::default()
                }),
            }
        }));
        messages.push(make_estimate(elapsed_ms));
        let epoch = decode_messages(&mut decoder, elapsed_ms, &messages).unwrap();
        epoch.fix.unwrap().altitude_hae_m
    }))
}

#[test]
fn drift_of_the_height_estimate_is_removed_without_a_step() {
    for up_m in (-120..=120).map(f64::from) {
        let expected_m = (up_m.abs() <= 100.0).then_some(967.0 + up_m);
        let altitudes_m = decode_altitudes_m(20_400, |_| vec![up_m]);
        let unconfirmed_count = if up_m.abs() <= 20.0 { 0 } else { 100 };
        let mut expected_m = [expected_m; 102];
        expected_m[..unconfirmed_count].fill(None);
        assert_eq!(altitudes_m, expected_m, "{up_m} m");
    }
    // A drift of 90 m in an hour.
    let altitudes_m = decode_altitudes_m(3_600_000, |ms| vec![f64::from(ms) / 40_000.0]);
    for (index, altitude_m) in (0..).zip(altitudes_m) {
        let error_m = altitude_m.unwrap() - 967.0 - f64::from(index) / 200.0;
        assert!(error_m.abs() < 1.0, "{error_m} m in epoch {index}");
    }
}

#[test]
fn sudden_height_difference_is_unknown_until_it_has_lasted() {
    let altitudes_m = decode_altitudes_m(120_000, |ms| vec![if ms < 1000 { 0.0 } else { 60.0 }]);
    assert_eq!(altitudes_m[..5], [Some(967.0); 5]);
    assert_eq!(altitudes_m[5..105], [None; 100]);
    assert!((altitudes_m[120..].iter()).all(|altitude_m| 1027.0 - altitude_m.unwrap() <= 20.0));
    assert!((1027.0 - altitudes_m[599].unwrap()).abs() < 1.0);

    let glitch_m = decode_altitudes_m(2000, |ms| vec![if ms == 1000 { 60.0 } else { 0.0 }]);
    assert_eq!(glitch_m[5], None);
    assert!((glitch_m[6].unwrap() - 967.0).abs() < 1.0);
}

#[test]
fn receiver_error_after_an_outage_leaves_the_height_unknown() {
    for (outage_ms, is_reconnected) in [(0, false), (3000, false), (30_000, true)] {
        let mut decoder = MavlinkDecoder::new(1);
        let error_range_ms = 5000 + outage_ms..15_000 + outage_ms;
        for elapsed_ms in (0..5000).chain(error_range_ms.start..60_000).step_by(200) {
            if is_reconnected && elapsed_ms == error_range_ms.start {
                decoder.reset_receiver();
            }
            let is_wrong = error_range_ms.contains(&elapsed_ms);
            let mut raw = make_raw(elapsed_ms);
            raw.alt += 60_000 * i32::from(is_wrong);
            raw.alt_ellipsoid = raw.alt - 33_000;
            let messages = [MavMessage::GPS_RAW_INT(raw), make_estimate(elapsed_ms)];
            let epoch = decode_messages(&mut decoder, elapsed_ms, &messages).unwrap();
            let altitude_m = epoch.fix.unwrap().altitude_hae_m;
            assert_eq!(
                altitude_m,
                (!is_wrong).then_some(967.0),
                "at {elapsed_ms} ms"
            );
        }
    }
}

#[test]
fn height_is_right_as_soon_as_both_sources_agree() {
    let altitudes_m = decode_altitudes_m(2000, |ms| vec![if ms < 1000 { 19.0 } else { 0.0 }]);
    assert_eq!(altitudes_m[5..], [Some(967.0); 5]);
}

#[test]
fn receiver_error_at_the_start_leaves_the_height_unknown() {
    for error_m in [-60.0, 25.0, 60.0] {
        let altitudes_m =
            decode_altitudes_m(30_000, |ms| vec![if ms < 15_000 { error_m } else { 0.0 }]);
        assert_eq!(altitudes_m[..75], [None; 75]);
        assert_eq!(altitudes_m[75..], [Some(967.0); 75]);
    }
}

#[test]
fn agreement_after_a_drift_counts_only_if_the_estimate_moved() {
    // The estimate is 60 m high for 30 s. Then it is reset, or the receiver becomes as wrong.
    for (outage_ms, later_error_mm, expected_m) in [
        (0, 0, Some(967.0)),
        (12_000, 0, Some(967.0)),
        (0, 60_000, None),
        (12_000, 60_000, None),
    ] {
        let mut decoder = MavlinkDecoder::new(1);
        let mut decode_altitude_m = |elapsed_ms, estimate_error_mm, receiver_error_mm| {
            let mut raw = make_raw(elapsed_ms);
            raw.alt += receiver_error_mm;
            raw.alt_ellipsoid += receiver_error_mm;
            let mut messages = [MavMessage::GPS_RAW_INT(raw), make_estimate(elapsed_ms)];
            if let MavMessage::GLOBAL_POSITION_INT(estimate) = &mut messages[1] {
                estimate.alt += estimate_error_mm;
            }
            let epoch = decode_messages(&mut decoder, elapsed_ms, &messages).unwrap();
            epoch.fix.unwrap().altitude_hae_m
        };
        let drifted_m =
            Vec::from_iter((0..150).map(|index| decode_altitude_m(index * 200, 60_000, 0)));
        assert_eq!(drifted_m[149], Some(967.0));
        for elapsed_ms in (30_000..40_000).step_by(200) {
            let altitude_m =
                decode_altitude_m(elapsed_ms + outage_ms, later_error_mm, later_error_mm);
            assert_eq!(altitude_m, expected_m, "at {elapsed_ms} ms");
        }
    }
}

#[test]
fn step_of_the_estimate_is_disputed_and_then_removed_whole() {
    let mut decoder = MavlinkDecoder::new(1);
    for elapsed_ms in (0..30_000).step_by(200) {
        let mut messages = [
            MavMessage::GPS_RAW_INT(make_raw(elapsed_ms)),
            make_estimate(elapsed_ms),
        ];
        if let MavMessage::GLOBAL_POSITION_INT(estimate) = &mut messages[1] {
            estimate.alt += 60_000 * i32::from(elapsed_ms >= 1000);
        }
        let fix = decode_messages(&mut decoder, elapsed_ms, &messages)
            .unwrap()
            .fix;
        let expected = match elapsed_ms {
            1000..21_000 => (None, Some(60.0)),
            _ => (Some(967.0), None),
        };
        let result = (
            fix.unwrap().altitude_hae_m,
            decoder.get_disputed_difference_m(),
        );
        assert_eq!(result, expected, "at {elapsed_ms} ms");
    }
}

#[test]
fn receiver_error_against_a_climb_is_no_reset_of_the_estimate() {
    // The estimate is 15 m low in a climb of 8 m/s, and the receiver is 32 m low for 4 s.
    let mut decoder = MavlinkDecoder::new(1);
    for elapsed_ms in (0..20_000).step_by(200) {
        let (gain_mm, is_wrong) = (8 * elapsed_ms as i32, (5000..9000).contains(&elapsed_ms));
        let mut raw = make_raw(elapsed_ms);
        raw.alt += gain_mm - 32_000 * i32::from(is_wrong);
        raw.alt_ellipsoid = raw.alt - 33_000;
        let mut messages = [MavMessage::GPS_RAW_INT(raw), make_estimate(elapsed_ms)];
        if let MavMessage::GLOBAL_POSITION_INT(estimate) = &mut messages[1] {
            (estimate.alt, estimate.vz) = (estimate.alt + gain_mm - 15_000, -800);
        }
        let fix = decode_messages(&mut decoder, elapsed_ms, &messages)
            .unwrap()
            .fix;
        let error_m = (fix.unwrap().altitude_hae_m)
            .map(|altitude_m| (altitude_m - 967.0 - f64::from(gain_mm) / 1000.0).round());
        assert_eq!(error_m, (!is_wrong).then_some(0.0), "at {elapsed_ms} ms");
    }
}

#[test]
fn outliers_do_not_restart_the_wait_for_a_first_difference() {
    let altitudes_m = decode_altitudes_m(30_000, |ms| {
        vec![if ms % 15_000 == 7000 { 70.0 } else { 30.0 }]
    });
    assert_eq!(altitudes_m[115..], [Some(997.0); 35]);
}

#[test]
fn spikes_of_a_drifted_estimate_cost_only_their_own_heights() {
    let mut decoder = MavlinkDecoder::new(1);
    for elapsed_ms in (0..60_000).step_by(200) {
        let is_spike = (7000..8000).contains(&(elapsed_ms % 15_000));
        let mut messages = [
            MavMessage::GPS_RAW_INT(make_raw(elapsed_ms)),
            make_estimate(elapsed_ms),
        ];
        if let MavMessage::GLOBAL_POSITION_INT(estimate) = &mut messages[1] {
            estimate.alt += if is_spike { 70_000 } else { 30_000 };
        }
        let fix = decode_messages(&mut decoder, elapsed_ms, &messages)
            .unwrap()
            .fix;
        if elapsed_ms >= 25_000 {
            assert_eq!(
                fix.unwrap().altitude_hae_m,
                (!is_spike).then_some(967.0),
                "at {elapsed_ms} ms"
            );
        }
    }
}

#[test]
fn spike_of_the_estimate_between_two_receiver_fixes_is_not_signed() {
    // GPS_RAW_INT is sent every 500 ms, and the estimate every 100 ms.
    for (drift_m, up_m, north_m) in [(0, 40, 0), (30, 40, 0), (60, -60, 0), (0, 0, 80)] {
        let mut decoder = MavlinkDecoder::new(1);
        for elapsed_ms in (0..30_000).step_by(100) {
            if elapsed_ms % 500 == 0 {
                let raw = MavMessage::GPS_RAW_INT(make_raw(elapsed_ms));
                decode_messages(&mut decoder, elapsed_ms, &[raw]);
            }
            let spike_factor = i32::from((25_100..26_200).contains(&elapsed_ms));
            let mut messages = [make_estimate(elapsed_ms)];
            if let MavMessage::GLOBAL_POSITION_INT(estimate) = &mut messages[0] {
                estimate.alt += (drift_m + up_m * spike_factor) * 1000;
                estimate.lat += north_m * spike_factor * LATITUDE_STEPS_PER_M;
            }
            let epoch = decode_messages(&mut decoder, elapsed_ms, &messages).unwrap();
            let result = (epoch.fix).map(|fix| (fix.latitude_deg, fix.altitude_hae_m));
            let may_be_unknown = elapsed_ms < 21_000 || (25_100..26_500).contains(&elapsed_ms);
            assert!(
                result == Some((34.2, Some(967.0)))
                    || may_be_unknown && result == (north_m == 0).then_some((34.2, None)),
                "{result:?} at {elapsed_ms} ms, drift_m={drift_m} up_m={up_m} north_m={north_m}"
            );
        }
    }
}

#[test]
fn fast_flight_between_two_receiver_fixes_is_no_spike() {
    // 45 m/s north and 15 m/s up, with a fix every 2 s. A stalled link delivers 2 s at once.
    for delivery_interval_ms in [200, 2000] {
        let mut decoder = MavlinkDecoder::new(1);
        for sent_ms in (0..20_000_u32).step_by(200) {
            let latitude = LATITUDE + 45 * LATITUDE_STEPS_PER_M * sent_ms as i32 / 1000;
            let altitude_mm = 1_000_000 + 15 * sent_ms as i32;
            let raw = MavMessage::GPS_RAW_INT(GPS_RAW_INT_DATA {
                lat: latitude,
                alt: altitude_mm,
                alt_ellipsoid: altitude_mm - 33_000,
                vel: 4500,
                ..make_raw(sent_ms)
            });
            let mut messages = [raw, make_estimate(sent_ms)];
            if let MavMessage::GLOBAL_POSITION_INT(estimate) = &mut messages[1] {
                (estimate.lat, estimate.alt) = (latitude, altitude_mm);
                (estimate.vx, estimate.vz) = (4500, -1500);
            }
            let received_ms = (sent_ms / delivery_interval_ms + 1) * delivery_interval_ms;
            let messages = &messages[usize::from(sent_ms % 2000 != 0)..];
            let epoch = decode_messages(&mut decoder, received_ms, messages).unwrap();
            let altitude_m = epoch.fix.and_then(|fix| fix.altitude_hae_m);
            assert!(altitude_m.is_some(), "at {sent_ms} ms");
        }
    }
}

#[test]
fn change_of_speed_between_two_receiver_fixes_is_no_spike() {
    // Each returns north and up in metres, and their rates, for the seconds since the last fix.
    let manoeuvres: [fn(f64) -> [f64; 4]; 2] = [
        |time_s| [6.0 * time_s * time_s, 0.0, 12.0 * time_s, 0.0],
        |time_s| {
            [
                0.0,
                (20.0 - 4.0 * time_s) * time_s,
                0.0,
                20.0 - 8.0 * time_s,
            ]
        },
    ];
    for (index, compute_state) in manoeuvres.into_iter().enumerate() {
        let mut decoder = MavlinkDecoder::new(1);
        for elapsed_ms in (0..=32_400_u32).step_by(200) {
            let mut messages = [
                MavMessage::GPS_RAW_INT(make_raw(elapsed_ms)),
                make_estimate(elapsed_ms),
            ];
            if let MavMessage::GLOBAL_POSITION_INT(estimate) = &mut messages[1]
                && elapsed_ms >= 30_000
            {
                let [north_m, up_m, north_mps, up_mps] =
                    compute_state(f64::from(elapsed_ms - 30_000) / 1000.0);
                estimate.lat += north_m as i32 * LATITUDE_STEPS_PER_M;
                estimate.alt += up_m as i32 * 1000;
                (estimate.vx, estimate.vz) = (north_mps as i16 * 100, up_mps as i16 * -100);
            }
            let messages = &messages[usize::from(elapsed_ms > 30_000)..];
            let epoch = decode_messages(&mut decoder, elapsed_ms, messages).unwrap();
            let altitude_m = epoch.fix.and_then(|fix| fix.altitude_hae_m);
            assert!(altitude_m.is_some(), "manoeuvre {index} at {elapsed_ms} ms");
        }
    }
}

#[test]
fn median_of_two_receivers_and_the_estimate_is_signed() {
    for (offsets_m, expected_m) in [
        ([110.0, 0.0], 967.0),
        ([60.0, 2.0], 969.0),
        ([-5.0, 5.0], 967.0),
        ([-42.0, -38.0], 929.0),
    ] {
        let altitudes_m = decode_altitudes_m(20_200, |_| offsets_m.to_vec());
        let unconfirmed_count = if offsets_m[1].abs() <= 20.0 { 0 } else { 100 };
        let mut expected_m = [Some(expected_m); 101];
        expected_m[..unconfirmed_count].fill(None);
        assert_eq!(altitudes_m, expected_m, "{offsets_m:?}");
    }
}

#[test]
fn lasting_height_error_of_the_receiver_is_not_signed() {
    let altitudes_m = decode_altitudes_m(90_000, |ms| vec![if ms < 30_000 { 0.0 } else { 40.0 }]);
    assert_eq!(altitudes_m[..150], [Some(967.0); 150]);
    assert_eq!(altitudes_m[150..200], [None; 50]);
    assert!(
        (altitudes_m.iter().flatten()).all(|altitude_m| (altitude_m - 967.0).abs() <= 20.0),
        "the receiver's error is signed: {:?}",
        altitudes_m.last()
    );
}

#[test]
fn estimate_that_moves_within_seconds_is_not_blamed_on_a_steady_receiver() {
    for (first_error_mm, last_error_mm) in [(30_000, 0), (0, 30_000)] {
        let mut decoder = MavlinkDecoder::new(1);
        let altitudes_m = (0..110_000).step_by(200).map(|elapsed_ms: u32| {
            let ramp_ms = elapsed_ms.clamp(60_000, 64_000) as i32 - 60_000;
            let mut estimate = make_estimate(elapsed_ms);
            if let MavMessage::GLOBAL_POSITION_INT(position) = &mut estimate {
                position.alt += first_error_mm + (last_error_mm - first_error_mm) * ramp_ms / 4000;
            }
            let messages = [MavMessage::GPS_RAW_INT(make_raw(elapsed_ms)), estimate];
            let epoch = decode_messages(&mut decoder, elapsed_ms, &messages).unwrap();
            epoch.fix.unwrap().altitude_hae_m
        });
        let last_altitude_m = Vec::from_iter(altitudes_m).pop().flatten();
        assert!(
            last_altitude_m.is_some_and(|altitude_m| (altitude_m - 967.0).abs() < 3.0),
            "{last_altitude_m:?} after {first_error_mm} mm"
        );
    }
}

#[test]
fn lasting_step_of_the_receiver_is_adopted_only_with_more_evidence() {
    // The stated error after the step, whether a second receiver steps too, and an outage before it.
    for (error_mm, has_second_receiver, outage_ms, expected_is_adopted) in [
        (30_000, false, 0, false),
        (30_000, false, 30_000, false),
        (3000, false, 0, true),
        (30_000, true, 0, true),
        (30_000, false, 600_000, true),
    ] {
        let mut decoder = MavlinkDecoder::new(1);
        let mut altitude_m = None;
        for elapsed_ms in (0..30_000)
            .chain(30_000 + outage_ms..150_000 + outage_ms)
            .step_by(200)
        {
            let mut raw = make_raw(elapsed_ms);
            raw.v_acc = 30_000;
            if elapsed_ms >= 30_000 {
                (raw.alt, raw.alt_ellipsoid, raw.v_acc) = (1_040_000, 1_007_000, error_mm);
            }
            let second = has_second_receiver.then(|| {
                MavMessage::GPS2_RAW(GPS2_RAW_DATA {
                    fix_type: raw.fix_type,
                    lat: raw.lat,
                    lon: raw.lon,
                    alt: raw.alt,
                    ..GPS2_RAW_DATA::default()
                })
            });
            let messages = [MavMessage::GPS_RAW_INT(raw), make_estimate(elapsed_ms)];
            let messages = Vec::from_iter(second.into_iter().chain(messages));
            let epoch = decode_messages(&mut decoder, elapsed_ms, &messages).unwrap();
            altitude_m = epoch.fix.unwrap().altitude_hae_m;
        }
        let context = format!("{error_mm} mm, {has_second_receiver}, {outage_ms} ms");
        assert_eq!(
            altitude_m.map(f64::round),
            expected_is_adopted.then_some(1007.0),
            "{context}"
        );
        assert_eq!(
            decoder.describe_problem().is_none(),
            expected_is_adopted,
            "{context}"
        );
    }
}

#[test]
fn second_receiver_confirms_the_estimate_when_the_first_fails() {
    for (north_m, expected_has_fix) in [(0, true), (280, false)] {
        let second = MavMessage::GPS2_RAW(GPS2_RAW_DATA {
            fix_type: GpsFixType::GPS_FIX_TYPE_3D_FIX,
            lat: LATITUDE + north_m * LATITUDE_STEPS_PER_M,
            lon: LONGITUDE,
            alt: 1_000_000,
            ..GPS2_RAW_DATA::default()
        });
        let failed = GPS_RAW_INT_DATA {
            fix_type: GpsFixType::GPS_FIX_TYPE_NO_GPS,
            ..GPS_RAW_INT_DATA::default()
        };
        assert_eq!(decode_fix(failed, &[second]).is_some(), expected_has_fix);
    }
}

#[test]
fn repeated_receiver_fix_confirms_estimates_no_longer_than_a_single_one() {
    // The receiver measures once a second until 5 s, and again from 12 s. Its latest fix is sent at 5 Hz.
    let mut decoder = MavlinkDecoder::new(1);
    for elapsed_ms in (0..14_000).step_by(200) {
        let fix_ms = match elapsed_ms {
            5000..12_000 => 5000,
            _ => elapsed_ms / 1000 * 1000,
        };
        if elapsed_ms == 10_000 {
            decoder.reset_receiver();
        }
        let messages = [
            MavMessage::GPS_RAW_INT(make_raw(fix_ms)),
            make_estimate(elapsed_ms),
        ];
        let epoch = decode_messages(&mut decoder, elapsed_ms, &messages);
        assert_eq!(
            epoch.and_then(|epoch| epoch.fix.and(Some(epoch.time_ms))),
            (elapsed_ms - fix_ms <= 2500).then_some(START_MS + i64::from(elapsed_ms)),
            "at {elapsed_ms} ms"
        );
    }
}

#[test]
fn fix_without_satellites_is_none_from_an_autopilot_that_counts_them() {
    // 255 is an unknown count.
    for (counts, expected_has_fix) in [
        ([12, 0], false),
        ([0, 0], true),
        ([255, 0], true),
        ([12, 255], true),
    ] {
        for is_second_receiver in [false, true] {
            let mut decoder = MavlinkDecoder::new(1);
            let epochs = [0, 1].map(|index| {
                let elapsed_ms = 200 * index as u32;
                let raw = GPS_RAW_INT_DATA {
                    satellites_visible: counts[index],
                    ..make_raw(elapsed_ms)
                };
                let status = match is_second_receiver {
                    false => MavMessage::GPS_RAW_INT(raw),
                    true => MavMessage::GPS2_RAW(GPS2_RAW_DATA {
                        time_usec: raw.time_usec,
                        fix_type: raw.fix_type,
                        satellites_visible: raw.satellites_visible,
                        ..GPS2_RAW_DATA::default()
                    }),
                };
                decode_messages(
                    &mut decoder,
                    elapsed_ms,
                    &[status, make_estimate(elapsed_ms)],
                )
            });
            let has_fixes = epochs.map(|epoch| epoch.unwrap().fix.is_some());
            assert_eq!(has_fixes, [true, expected_has_fix], "{counts:?}");
        }
    }
}

#[test]
fn fix_type_8_is_no_fix_before_the_first_heartbeat() {
    let raw = GPS_RAW_INT_DATA {
        fix_type: GpsFixType::GPS_FIX_TYPE_PPP,
        ..make_raw(200)
    };
    assert_eq!(decode_fix(raw, &[]), None);
}

#[test]
fn a_few_wrong_receiver_times_date_no_position() {
    for (faulty_range_ms, error_ms) in [(1000..1200, 1000), (2000..2600, 18_000)] {
        let mut decoder = MavlinkDecoder::new(1);
        for elapsed_ms in (0..6000).step_by(200) {
            let raw =
                make_raw(elapsed_ms + error_ms * u32::from(faulty_range_ms.contains(&elapsed_ms)));
            let messages = [MavMessage::GPS_RAW_INT(raw), make_estimate(elapsed_ms)];
            let epoch = decode_messages(&mut decoder, elapsed_ms, &messages).unwrap();
            assert_eq!(epoch.time_ms, START_MS + i64::from(elapsed_ms));
        }
    }
}

#[test]
fn stall_of_the_link_dates_no_position_wrongly() {
    // GPS_RAW_INT is sent every 500 ms, SYSTEM_TIME every 300 ms, and the estimate every 200 ms.
    for (start_ms, duration_ms) in (2950..6000)
        .step_by(50)
        .flat_map(|ms| [(ms, 200), (ms, 1500), (ms, 2300), (ms, 8000)])
    {
        let mut decoder = MavlinkDecoder::new(1);
        for sent_ms in (0..20_000).step_by(100) {
            let stall_ms = start_ms..start_ms + duration_ms;
            let received_ms = if stall_ms.contains(&sent_ms) {
                stall_ms.end
            } else {
                sent_ms
            };
            if sent_ms % 500 == 0 {
                decode_messages(
                    &mut decoder,
                    received_ms,
                    &[MavMessage::GPS_RAW_INT(make_raw(sent_ms))],
                );
            }
            if sent_ms % 300 == 0 {
                let drifted_clock = MavMessage::SYSTEM_TIME(SYSTEM_TIME_DATA {
                    time_unix_usec: to_unix_micros(sent_ms + 1200),
                    time_boot_ms: sent_ms,
                });
                decode_messages(&mut decoder, received_ms, &[drifted_clock]);
            }
            if sent_ms % 200 == 0
                && let Some(epoch) =
                    decode_messages(&mut decoder, received_ms, &[make_estimate(sent_ms)])
            {
                let error_ms = epoch.time_ms - START_MS - i64::from(sent_ms);
                assert!(
                    (-100..=0).contains(&error_ms),
                    "{stall_ms:?}: {error_ms} ms at {sent_ms}"
                );
            }
        }
    }
}

#[test]
fn reboot_during_a_link_outage_discards_the_boot_time() {
    let raw = MavMessage::GPS_RAW_INT(GPS_RAW_INT_DATA {
        time_usec: 0,
        ..make_raw(0)
    });
    let clock = MavMessage::SYSTEM_TIME(SYSTEM_TIME_DATA {
        time_unix_usec: to_unix_micros(10_000),
        time_boot_ms: 10_000,
    });
    let mut decoder = MavlinkDecoder::new(1);
    assert!(
        decode_messages(
            &mut decoder,
            10_000,
            &[raw.clone(), clock, make_estimate(10_000)]
        )
        .is_some()
    );
    assert_eq!(
        decode_messages(&mut decoder, 30_000, &[raw, make_estimate(15_000)]),
        None
    );
}

/// Sends a heartbeat each second, and the estimate, GPS_RAW_INT and SYSTEM_TIME at `intervals_ms`,
/// of which 0 is never. Returns the ids that the polls at each full second request.
fn collect_requests(
    requester: &mut StreamRequester,
    range_ms: std::ops::Range<u32>,
    intervals_ms: [u32; 3],
    has_fix: bool,
) -> Vec<u32> {
    let messages = [
        make_estimate(0),
        MavMessage::GPS_RAW_INT(make_raw(0)),
        MavMessage::SYSTEM_TIME(SYSTEM_TIME_DATA::default()),
        MavMessage::HEARTBEAT(Default::default()),
    ];
    let mut requests = Vec::new();
    for elapsed_ms in range_ms {
        let now = to_monotonic(elapsed_ms);
        for (message, interval_ms) in messages.iter().zip(intervals_ms.into_iter().chain([1000])) {
            if elapsed_ms.checked_rem(interval_ms) == Some(0) {
                requester.count_message(now, HEADER, message, has_fix);
            }
        }
        if elapsed_ms % 1000 == 0 {
            requests.extend(requester.poll_requests(now));
        }
    }
    Vec::from_iter(requests.iter().map(|request| match request {
        MavMessage::COMMAND_LONG(command) => command.param1 as u32,
        other => panic!("{other:?} is no command"),
    }))
}

#[test]
fn streams_are_requested_on_connecting_and_when_they_are_slow() {
    let mut requester = StreamRequester::new(1);
    for (range_ms, intervals_ms, has_fix, expected_ids) in [
        (0..1001, [0, 0, 0], true, &[33, 24, 2, 124][..]),
        (1001..4001, [220, 600, 1500], true, &[]),
        (4001..7001, [200, 1500, 0], true, &[24, 2]),
        (7001..10_001, [1500, 500, 1000], true, &[33]),
        (10_001..13_001, [200, 500, 1000], false, &[124]),
    ] {
        let ids = collect_requests(&mut requester, range_ms, intervals_ms, has_fix);
        assert_eq!(ids, expected_ids, "{intervals_ms:?}");
    }
    let mut silent = StreamRequester::new(1);
    let counts = [0, 1000].map(|elapsed_ms| silent.poll_requests(to_monotonic(elapsed_ms)).len());
    assert_eq!(counts, [0, 4]);
}

#[test]
fn fast_streams_are_not_slowed_on_connecting_or_after_an_outage() {
    let mut requester = StreamRequester::new(1);
    for range_ms in [950..5001, 7900..20_000] {
        let ids = collect_requests(&mut requester, range_ms, [50, 100, 500], true);
        // The second receiver's stream is missing.
        assert!(ids.iter().all(|&id| id == 124), "{ids:?}");
    }
}

#[test]
fn spike_with_a_speed_that_explains_it_is_not_signed() {
    let mut decoder = MavlinkDecoder::new(1);
    for elapsed_ms in (0..27_000).step_by(100) {
        if elapsed_ms % 1000 == 0 {
            let raw = MavMessage::GPS_RAW_INT(make_raw(elapsed_ms));
            decode_messages(&mut decoder, elapsed_ms, &[raw]);
        }
        let mut messages = [make_estimate(elapsed_ms)];
        if let MavMessage::GLOBAL_POSITION_INT(estimate) = &mut messages[0]
            && elapsed_ms == 25_900
        {
            estimate.lat += 100 * LATITUDE_STEPS_PER_M;
            estimate.vx = 10_000;
        }
        let epoch = decode_messages(&mut decoder, elapsed_ms, &messages).unwrap();
        assert!(
            epoch.fix.is_none_or(|fix| fix.latitude_deg == 34.2),
            "the spike is signed at {elapsed_ms} ms"
        );
    }
}

#[test]
fn height_spike_with_a_climb_that_explains_it_is_not_signed() {
    let mut decoder = MavlinkDecoder::new(1);
    for elapsed_ms in (0..27_000).step_by(100) {
        let mut messages = [
            MavMessage::GPS_RAW_INT(make_raw(elapsed_ms)),
            make_estimate(elapsed_ms),
        ];
        if let MavMessage::GLOBAL_POSITION_INT(estimate) = &mut messages[1]
            && elapsed_ms == 25_900
        {
            (estimate.alt, estimate.vz) = (estimate.alt + 60_000, -6000);
        }
        let messages = &messages[usize::from(elapsed_ms % 1000 != 0)..];
        let fix = decode_messages(&mut decoder, elapsed_ms, messages)
            .unwrap()
            .fix;
        let expected_m = (elapsed_ms != 25_900).then_some(967.0);
        assert_eq!(
            fix.unwrap().altitude_hae_m,
            expected_m,
            "at {elapsed_ms} ms"
        );
    }
}

#[test]
fn streams_that_do_not_come_on_request_are_named() {
    let mut requester = StreamRequester::new(1);
    collect_requests(&mut requester, 0..1001, [0, 0, 0], false);
    assert_eq!(requester.describe_problem(), None);
    for (range_ms, intervals_ms, expected) in [
        (1001..4001, [200, 0, 0], "send GPS_RAW_INT on"),
        (
            4001..7001,
            [0, 500, 0],
            "send GLOBAL_POSITION_INT or SYSTEM_TIME on",
        ),
    ] {
        collect_requests(&mut requester, range_ms, intervals_ms, false);
        let problem = requester.describe_problem().unwrap();
        assert!(problem.contains(expected), "{problem}");
    }
    // PX4 needs no SYSTEM_TIME.
    collect_requests(&mut requester, 7001..10_001, [200, 500, 0], true);
    assert_eq!(requester.describe_problem(), None);
    // A silent autopilot is the link's problem.
    requester.poll_requests(to_monotonic(13_000));
    assert_eq!(requester.describe_problem(), None);
}
