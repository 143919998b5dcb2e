//! NMEA and gpsd decoding, against receivers' logs and gpsd's own reading of them.

mod samples;

use firemesh_interop::ReceiverEpoch;
use firemesh_interop::geoid::Geoid;
use firemesh_interop::gpsd::{GpsdDecoder, format_watch_request};
use firemesh_interop::nmea::NmeaDecoder;
use firemesh_interop::time::{WEEK_ROLLOVER_MS, format_time, parse_time};
use firemesh_types::GnssEpoch;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const GGA: &str = "GPGGA,235959.00,4404.1305,N,12118.8515,W,1,11,0.8,1127.4,M,-19.6,M,,";
const RMC: &str = "GNRMC,235959.00,A,4404.1305,N,12118.8515,W,10.0,90.0,311226,,,A";

fn append_checksum(body: &[u8]) -> Vec<u8> {
    let checksum = body.iter().fold(0, |checksum, byte| checksum ^ byte);
    [b"$", body, format!("*{checksum:02X}\r\n").as_bytes()].concat()
}

fn decode_sentence(decoder: &mut NmeaDecoder, body: &str) -> Vec<ReceiverEpoch> {
    decoder.decode_line(&append_checksum(body.as_bytes()))
}

fn decode_log(log: &[u8]) -> Vec<ReceiverEpoch> {
    let mut decoder = NmeaDecoder::default();
    let lines = log.split(|&byte| byte == b'\n');
    let mut epochs = Vec::from_iter(lines.flat_map(|line| decoder.decode_line(line)));
    epochs.extend(decoder.finish());
    epochs
}

#[test]
fn assumed_height_of_a_2d_fix_is_dropped() {
    for (mode, satellite_count, expected) in
        [("3", "11", true), ("2", "11", false), ("3", "03", false)]
    {
        let mut decoder = NmeaDecoder::default();
        decode_sentence(
            &mut decoder,
            &format!("GNGSA,A,{mode},01,02,03,,,,,,,,,,2.0,1.0,1.7"),
        );
        decode_sentence(
            &mut decoder,
            &GGA.replace(",11,", &format!(",{satellite_count},")),
        );
        let fix = decode_sentence(&mut decoder, RMC)[0].epoch.fix.unwrap();
        assert_eq!(
            fix.altitude_hae_m.is_some(),
            expected,
            "{mode} {satellite_count}"
        );
    }
}

#[test]
fn epoch_is_emitted_with_its_last_sentence_and_only_once() {
    for [first, second] in [[GGA, RMC], [RMC, GGA]] {
        let mut decoder = NmeaDecoder::default();
        assert_eq!(decode_sentence(&mut decoder, first), []);
        let epoch = decode_sentence(&mut decoder, second)[0].epoch;
        assert_eq!(format_time(epoch.time_ms), "2026-12-31T23:59:59.000Z");
        let fix = epoch.fix.unwrap();
        assert!((fix.longitude_deg + 121.314_191_67).abs() < 1e-8);
        assert!((fix.altitude_hae_m.unwrap() - 1107.8).abs() < 1e-3);
        let [north_mps, east_mps] = fix.ground_velocity_mps.unwrap();
        assert!(north_mps.abs() < 1e-6 && (east_mps - 5.144).abs() < 1e-3);
        assert_eq!(decode_sentence(&mut decoder, second), []);
        assert_eq!(decoder.finish(), None);
    }
}

#[test]
fn receiver_without_gga_is_not_waited_for() {
    let mut decoder = NmeaDecoder::default();
    let mut last_time_ms = None;
    for second in 0..5 {
        let epochs = decode_sentence(
            &mut decoder,
            &RMC.replace("235959", &format!("12000{second}")),
        );
        last_time_ms = epochs.last().map(|epoch| epoch.epoch.time_ms);
    }
    assert_eq!(last_time_ms, parse_time("2026-12-31T12:00:04Z").ok());
}

#[test]
fn gga_after_midnight_gets_the_next_date() {
    let mut decoder = NmeaDecoder::default();
    for body in [GGA, RMC, &GGA.replace("235959", "000000")] {
        decode_sentence(&mut decoder, body);
    }
    let time_ms = decoder.finish().unwrap().epoch.time_ms;
    assert_eq!(format_time(time_ms), "2027-01-01T00:00:00.000Z");
}

#[test]
fn unmeasured_positions_are_not_fixes_and_need_an_earlier_fix_for_their_time() {
    for quality in ["0", "6", "7", "8"] {
        let unmeasured = GGA.replace(",W,1,", &format!(",W,{quality},"));
        let mut decoder = NmeaDecoder::default();
        assert_eq!(decode_sentence(&mut decoder, &unmeasured), []);
        assert_eq!(decode_sentence(&mut decoder, RMC), []);
        for body in [GGA, RMC] {
            decode_sentence(&mut decoder, &body.replace("235959", "235958"));
        }
        assert_eq!(
            decode_sentence(&mut decoder, &unmeasured)[0].epoch.fix,
            None
        );
    }
}

#[test]
fn sentences_that_deviate_in_unused_fields_give_the_same_fix() {
    let decode_pair = |[first, second]: [&str; 2]| {
        let mut decoder = NmeaDecoder::default();
        decode_sentence(&mut decoder, first);
        decode_sentence(&mut decoder, second)
    };
    let expected = decode_pair([GGA, RMC]);
    assert_eq!(expected.len(), 1);
    let long_position = format!("4404.1305{0},N,12118.8515{0},W", "0".repeat(20));
    for pair in [
        [&GGA.replace(",W,1,", ",W,9,"), RMC],
        [
            &GGA.replace("4404.1305,N,12118.8515,W", &long_position),
            RMC,
        ],
        [GGA, &RMC.replace(",,,A", ",0,N")],
        [GGA, &RMC.replace(",,,A", ",,W,A")],
        [
            "GNGNS,235959.00,4404.1305,N,12118.8515,W,NANN,13,0.9,1127.4,-19.6,,",
            RMC,
        ],
    ] {
        assert_eq!(decode_pair(pair), expected, "{pair:?}");
    }
    let fix = decode_pair(
        [GGA, RMC]
            .map(|body| body.replace("4404.", "804."))
            .each_ref()
            .map(String::as_str),
    )[0]
    .epoch
    .fix;
    assert!((fix.unwrap().latitude_deg - 8.068_841_67).abs() < 1e-8);
    let estimated = "GNGNS,235959.00,4404.1305,N,12118.8515,W,EN,0,0.9,1127.4,-19.6,,";
    assert_eq!(decode_pair([RMC, estimated]), []);
}

#[test]
fn zda_between_two_epochs_does_not_report_a_lost_fix() {
    let earlier = [GGA, RMC].map(|body| body.replace("235959.00", "235957.80"));
    let log = [
        &earlier[0],
        &earlier[1],
        "GPZDA,235958.00,31,12,2026,,",
        GGA,
        RMC,
    ];
    let epochs = decode_log(&log.map(|body| append_checksum(body.as_bytes())).concat());
    let has_fixes = Vec::from_iter(epochs.iter().map(|epoch| epoch.epoch.fix.is_some()));
    assert_eq!(has_fixes, [true, true]);
}

const NOON_MS: i64 = 1_798_718_400_000;

/// Returns `body` at `elapsed_ms` after noon, in a climb of 5 m/s.
fn retime_sentence(body: &str, elapsed_ms: i64) -> String {
    let time = format_time(NOON_MS + elapsed_ms)[11..22].replace(':', "");
    let altitude_m = 1127.4 + elapsed_ms as f64 * 0.005;
    (body.replace("235959.00", &time)).replace("1127.4", &format!("{altitude_m:.1}"))
}

/// Each sentence is given as its body, its interval, its phase and its timestamp's offset in ms.
/// Feeds 20 s of epochs, and returns those of the last 10 s, each of which must come at once.
fn decode_schedule(interval_ms: i64, sentences: &[(&str, i64, i64, i64)]) -> Vec<GnssEpoch> {
    let (mut decoder, mut result) = (NmeaDecoder::default(), Vec::new());
    for elapsed_ms in (0..20_000).step_by(interval_ms as usize) {
        let epochs = Vec::from_iter(
            (sentences.iter())
                .filter(|(_, interval_ms, phase_ms, _)| elapsed_ms % interval_ms == *phase_ms)
                .flat_map(|(body, _, _, offset_ms)| {
                    decode_sentence(&mut decoder, &retime_sentence(body, elapsed_ms + offset_ms))
                })
                .map(|epoch| epoch.epoch),
        );
        if elapsed_ms >= 10_000 {
            let times_ms = Vec::from_iter(epochs.iter().map(|epoch| epoch.time_ms - NOON_MS));
            assert_eq!(times_ms, [elapsed_ms], "{sentences:?}");
            result.extend(epochs);
        }
    }
    result
}

#[test]
fn sentences_at_different_rates_make_complete_fixes_without_delay() {
    for (interval_ms, sentences) in [
        (100, [(GGA, 100, 0, 0), (RMC, 1000, 0, 0)]),
        (200, [(RMC, 1000, 0, 0), (GGA, 200, 0, 0)]),
        (200, [(RMC, 200, 0, 0), (GGA, 1000, 0, 0)]),
        (1000, [(RMC, 2000, 0, 0), (GGA, 2000, 1000, 0)]),
        (1000, [(GGA, 1000, 0, 0), (RMC, 1000, 0, -1000)]),
    ] {
        for epoch in decode_schedule(interval_ms, &sentences) {
            let fix = epoch.fix.unwrap();
            let expected_m = 1107.8 + (epoch.time_ms - NOON_MS) as f64 * 0.005;
            assert!(
                (fix.altitude_hae_m.unwrap() - expected_m).abs() < 0.1,
                "{sentences:?}"
            );
            assert!((fix.climb_mps.unwrap() - 5.0).abs() < 0.1, "{sentences:?}");
            assert!((fix.ground_velocity_mps.unwrap()[1] - 5.144).abs() < 1e-3);
        }
    }
}

#[test]
fn height_and_velocity_expire_after_two_seconds() {
    let expected = [true, true, true, false, false].repeat(2);
    let epochs = decode_schedule(1000, &[(RMC, 1000, 0, 0), (GGA, 5000, 0, 0)]);
    assert!(
        epochs
            .iter()
            .map(|epoch| epoch.fix.unwrap().altitude_hae_m.is_some())
            .eq(expected.clone())
    );
    let epochs = decode_schedule(1000, &[(GGA, 1000, 0, 0), (RMC, 5000, 0, 0)]);
    assert!(
        epochs
            .iter()
            .map(|epoch| epoch.fix.unwrap().ground_velocity_mps.is_some())
            .eq(expected)
    );
}

#[test]
fn vtg_gives_the_velocity_without_delay_until_it_expires() {
    let [gga, zda, vtg, estimated] = [
        GGA,
        "GPZDA,235959.00,31,12,2026,,",
        "GPVTG,90.0,T,75.0,M,10.0,N,18.5,K,A",
        "GPVTG,90.0,T,75.0,M,10.0,N,18.5,K,E",
    ]
    .map(|body| (body, 1000, 0, 0));
    for (sentences, expected) in [
        ([gga, vtg, zda], [true; 5]),
        ([vtg, zda, gga], [true; 5]),
        ([gga, estimated, zda], [false; 5]),
        (
            [gga, (vtg.0, 5000, 0, 0), zda],
            [false, true, true, false, false],
        ),
    ] {
        let east_speeds_mps =
            Vec::from_iter(decode_schedule(1000, &sentences).iter().map(|epoch| {
                (epoch.fix.unwrap().ground_velocity_mps).map(|[_, east_mps]| east_mps.round())
            }));
        let expected = expected.map(|is_known| is_known.then_some(5.0)).repeat(2);
        assert_eq!(east_speeds_mps, expected, "{sentences:?}");
    }
}

#[test]
fn gsa_of_mode_2_with_the_satellites_of_a_3d_fix_keeps_the_height() {
    let many = "GPGSA,A,2,03,06,07,11,19,,,,,,,,1.3,1.0,0.8,1";
    let few = "GNGSA,A,2,20,17,23,14,,,,,,,,,1.3,1.0,0.8,3";
    for (sentences, expected_has_height) in [
        (&[many][..], true),
        (&[few, many, few], true),
        (&[few], false),
        (&[many, "GPGSV,1,1,00", few], false),
        (&[&many.replace(",A,", ",M,")], false),
        (&[&many.replace("0.8", "")], false),
        (&[&many.replace("1.3", "34.7")], false),
    ] {
        let bodies = sentences.iter().chain(&[GGA, RMC]);
        let log = Vec::from_iter(bodies.flat_map(|body| append_checksum(body.as_bytes())));
        let altitude_m = decode_log(&log)[0].epoch.fix.unwrap().altitude_hae_m;
        assert_eq!(altitude_m.is_some(), expected_has_height, "{sentences:?}");
    }
}

#[test]
fn receiver_that_contradicts_itself_has_no_fix() {
    let void = "GNRMC,235959.00,V,,,,,,,311226,,,N";
    for (rmc, interval_ms) in [
        (void, 200),
        (void, 1000),
        (&RMC.replace("4404.1", "4404.2"), 200),
    ] {
        let mut decoder = NmeaDecoder::default();
        for elapsed_ms in (0..5000).step_by(200) {
            let is_consistent = elapsed_ms < 1000;
            let mut epochs = decode_sentence(&mut decoder, &retime_sentence(GGA, elapsed_ms));
            if elapsed_ms % interval_ms == 0 {
                let body = if is_consistent { RMC } else { rmc };
                epochs.extend(decode_sentence(
                    &mut decoder,
                    &retime_sentence(body, elapsed_ms),
                ));
            }
            if elapsed_ms >= 2000 {
                assert_eq!(epochs[0].epoch.fix, None, "{rmc} every {interval_ms} ms");
            }
        }
    }
}

#[test]
fn second_receiver_without_a_fix_does_not_hide_the_first() {
    let (gga, rmc) = ((GGA, 1000, 0, 0), (RMC, 1000, 0, 0));
    for offset_ms in [0, 300, 3000, -3_600_000] {
        let empty_gga = ("GPGGA,235959.00,,,,,0,00,,,M,,M,,", 1000, 0, offset_ms);
        let empty_rmc = ("GNRMC,235959.00,V,,,,,,,060180,,,N", 1000, 0, offset_ms);
        let empty_gsa = ("GPGSA,A,1,,,,,,,,,,,,,,,", 1000, 0, 0);
        let gsa = ("GPGSA,A,3,01,02,03,04,,,,,,,,,2.0,1.0,1.7", 1000, 0, 0);
        for sentences in [
            [empty_rmc, empty_gga, empty_gsa, gga, rmc, gsa],
            [gga, empty_gga, gsa, empty_gsa, empty_rmc, rmc],
        ] {
            for epoch in decode_schedule(1000, &sentences) {
                assert!(epoch.fix.unwrap().altitude_hae_m.is_some());
            }
        }
    }
}

#[test]
fn zda_dates_the_epochs_around_it_and_corrects_their_date() {
    let zda = "GPZDA,235959.00,31,12,2026,,";
    for offset_ms in [0, 20, 500] {
        let mut decoder = NmeaDecoder::default();
        let mut times_ms = Vec::new();
        for elapsed_ms in (0..10_000).step_by(1000) {
            let zda = zda.replace(",31,", if elapsed_ms < 6000 { ",30," } else { ",31," });
            for body in [
                retime_sentence(GGA, elapsed_ms),
                retime_sentence(&zda, elapsed_ms + offset_ms),
            ] {
                let epochs = decode_sentence(&mut decoder, &body);
                times_ms.extend(epochs.iter().map(|epoch| epoch.epoch.time_ms - NOON_MS));
            }
        }
        assert!(
            times_ms.ends_with(&[7000, 8000, 9000]),
            "{offset_ms}: {times_ms:?}"
        );
    }
}

#[test]
fn declared_datum_is_converted_or_refused() {
    let wgs84_deg = [44.0 + 4.1305 / 60.0, -121.0 - 18.8515 / 60.0];
    for (fields, expected_shift_minutes) in [
        ("W84,C", Some([0.0, 0.0])),
        (",,,,,,,", Some([0.0, 0.0])),
        ("999,,0.0,N,0.0,E,0.0,W84", Some([0.0, 0.0])),
        ("NAS,C,0.0090,N,0.0660,E,0.0,W84", Some([-0.009, -0.066])),
        ("999,,0.08,S,0.07,W,-47.7,W84", Some([0.08, 0.07])),
        ("NAR,C", Some([0.0, 0.0])),
        ("NAS,C", None),
        ("NAS,C,0.0,N,0.0,E,0.0,W84", None),
        ("NAS,C,0.1,N,0.1,E,0.0,W72", None),
    ] {
        let log =
            [&format!("GPDTM,{fields}"), GGA, RMC].map(|body| append_checksum(body.as_bytes()));
        let fix = decode_log(&log.concat())
            .iter()
            .find_map(|epoch| epoch.epoch.fix);
        let shift_minutes = fix.map(|fix| {
            [
                fix.latitude_deg - wgs84_deg[0],
                fix.longitude_deg - wgs84_deg[1],
            ]
            .map(|degrees| (degrees * 60e4).round() / 1e4)
        });
        assert_eq!(shift_minutes, expected_shift_minutes, "{fields}");
    }
}

#[test]
fn first_fix_has_no_height_until_its_gsa_says_3d() {
    let gsa = "GPGSA,A,MODE,,,,,,,,,,,,,,,";
    let mut decoder = NmeaDecoder::default();
    decode_sentence(&mut decoder, &gsa.replace("MODE", "1"));
    for (elapsed_ms, mode, expected_has_height) in
        [(0, "2", false), (1000, "3", false), (2000, "3", true)]
    {
        decode_sentence(&mut decoder, &retime_sentence(RMC, elapsed_ms));
        let fix = decode_sentence(&mut decoder, &retime_sentence(GGA, elapsed_ms))[0]
            .epoch
            .fix;
        assert_eq!(fix.unwrap().altitude_hae_m.is_some(), expected_has_height);
        decode_sentence(&mut decoder, &gsa.replace("MODE", mode));
    }
}

#[test]
fn gsa_of_a_constellation_without_a_fix_does_not_make_a_fix_3d() {
    let log = [
        "GPGSA,A,2,,,,,,,,,,,,,,,",
        "GLGSA,A,1,,,,,,,,,,,,,,,",
        GGA,
        RMC,
    ];
    let epochs = decode_log(&log.map(|body| append_checksum(body.as_bytes())).concat());
    assert_eq!(epochs[0].epoch.fix.unwrap().altitude_hae_m, None);
}

#[test]
fn separation_of_zero_far_from_the_geoid_model_leaves_the_height_unknown() {
    let mut decoder = NmeaDecoder::default();
    decode_sentence(&mut decoder, RMC);
    let epoch = decode_sentence(&mut decoder, &GGA.replace("-19.6", "0.0"))[0];
    assert_eq!(epoch.epoch.fix.unwrap().altitude_hae_m, None);
}

#[test]
fn missing_separation_comes_from_the_geoid_model() {
    let mut decoder = NmeaDecoder::default();
    decode_sentence(&mut decoder, RMC);
    let epoch = decode_sentence(&mut decoder, &GGA.replace("-19.6", ""))[0];
    assert!((epoch.epoch.fix.unwrap().altitude_hae_m.unwrap() - 1107.8).abs() < 1.0);
}

#[test]
fn geoid_model_agrees_with_the_egm96_grid_of_proj() {
    // From `cct +proj=vgridshift +grids=egm96_15.gtx +multiplier=1`.
    for (latitude_deg, longitude_deg, expected_m) in [
        (41.57, -93.75, -31.389),
        (55.69, 37.62, 14.417),
        (31.25, 121.59, 11.561),
        (-33.68, 151.29, 23.084),
    ] {
        let separation_m = Geoid::default().compute_separation_m(latitude_deg, longitude_deg);
        assert!((separation_m - expected_m).abs() < 0.2, "{separation_m}");
    }
}

#[test]
fn nmea_logs_and_gpsd_reports_of_them_give_the_same_fixes() {
    for name in [
        "beidou-gb",
        "bu353-glonass",
        "gp-320fw-2019-04-07-coldboot",
        "mt3339",
        "mtk-3301",
        "neo-m8n",
        "nmea-rtk",
        "sl869",
    ] {
        let Some(log) = samples::read_sample(&format!("nmea/{name}.log")) else {
            return;
        };
        let nmea_epochs = decode_log(&log);
        assert!(
            nmea_epochs[0].epoch.fix.is_some(),
            "{name}: cold-start time"
        );
        let reports = samples::read_sample(&format!("nmea/{name}.log.chk")).unwrap();
        let mut decoder = GpsdDecoder::default();
        let mut compared_count = 0;
        for expected in
            (reports.split(|&byte| byte == b'\n')).flat_map(|line| decoder.decode_line(line))
        {
            let Some(expected_fix) = expected.epoch.fix else {
                continue;
            };
            let is_same_time = |actual: &&ReceiverEpoch| {
                (actual.epoch.time_ms - expected.epoch.time_ms) % WEEK_ROLLOVER_MS == 0
            };
            let actual = nmea_epochs.iter().find(is_same_time);
            let context = format!("{name}: {actual:?}, {expected:?}");
            let fix = actual.and_then(|actual| actual.epoch.fix).expect(&context);
            assert!(
                (fix.latitude_deg - expected_fix.latitude_deg).abs() < 1e-7,
                "{context}"
            );
            assert!(
                (fix.longitude_deg - expected_fix.longitude_deg).abs() < 1e-7,
                "{context}"
            );
            if let Some((actual_m, expected_m)) =
                fix.altitude_hae_m.zip(expected_fix.altitude_hae_m)
            {
                assert!((actual_m - expected_m).abs() < 0.01, "{context}");
            }
            compared_count += 1;
        }
        // These two logs have too few dated 3D fixes for gpsd's time to settle.
        let is_short = ["beidou-gb", "gp-320fw-2019-04-07-coldboot"].contains(&name);
        assert!(compared_count > 0 || is_short, "{name}");
    }
}

#[test]
fn gpsd_time_settles_and_partial_reports_merge() {
    let mut decoder = GpsdDecoder::default();
    let mut decode_report = |second: u8, fields: &str| {
        let line = format!(
            r#"{{"class":"TPV","time":"2027-01-01T00:00:0{second}.000Z","lat":44,"lon":-121,{fields}}}"#
        );
        decoder.decode_line(line.as_bytes())
    };
    for second in [0, 1] {
        assert_eq!(
            decode_report(second, r#""mode":3,"altHAE":80,"speed":0"#),
            []
        );
    }
    assert_eq!(decode_report(2, r#""mode":3,"altHAE":80,"altMSL":100"#), []);
    let merged = decode_report(2, r#""mode":3,"speed":2,"track":0"#)[0];
    assert_eq!(merged.geoid_separation_m, Some(-20.0));
    assert_eq!(
        merged.epoch.fix.unwrap().ground_velocity_mps,
        Some([2.0, 0.0])
    );
    assert_eq!(
        decode_report(3, r#""mode":3,"status":5"#)[0].epoch.fix,
        None
    );
    assert_eq!(decode_report(4, r#""mode":1"#)[0].epoch.fix, None);
    assert_eq!(
        decode_report(5, r#""mode":3,"status":7"#)[0].epoch.fix,
        None
    );
}

fn decode_tpv(decoder: &mut GpsdDecoder, second: u8, fields: &str) -> Vec<ReceiverEpoch> {
    let time = format!("2027-01-01T00:00:{second:02}.000Z");
    decoder
        .decode_line(format!(r#"{{"class":"TPV","time":"{time}","lon":-121,{fields}}}"#).as_bytes())
}

#[test]
fn gpsd_epoch_that_is_split_into_two_reports_is_complete() {
    const COMPLETE: &str = r#""mode":3,"lat":44,"altHAE":80,"speed":15,"track":0"#;
    // What gpsd 3.22 sends after GGA and after GNS, once it has lost the rest of one epoch.
    for partial in [
        r#""mode":3,"lat":44,"altHAE":80,"speed":15"#,
        r#""mode":0,"lat":44"#,
    ] {
        let mut decoder = GpsdDecoder::default();
        for second in 0..10 {
            assert_eq!(decode_tpv(&mut decoder, second, partial), []);
            let epochs = decode_tpv(&mut decoder, second, COMPLETE);
            if second >= 2 {
                assert_eq!(
                    epochs[0].epoch.fix.unwrap().ground_velocity_mps,
                    Some([15.0, 0.0])
                );
            }
        }
    }
}

#[test]
fn garmin_datum_is_refused_unless_it_is_near_wgs84_or_a_dtm_overrides_it() {
    for (sentences, expected_has_fix) in [
        (&["PGRMM,NAD27 CONUS"][..], false),
        (&["PGRMM,NAD27 CONUS", "PGRMM,WGS 84"], true),
        (&["PGRMM,NAD83"], true),
        (
            &["GPDTM,W84,,0.0,N,0.0,E,0.0,W84", "PGRMM,NAD27 CONUS"],
            true,
        ),
    ] {
        let mut decoder = NmeaDecoder::default();
        let epochs = (sentences.iter().chain(&[GGA, RMC]))
            .flat_map(|body| decode_sentence(&mut decoder, body));
        let has_fix = epochs.last().is_some_and(|epoch| epoch.epoch.fix.is_some());
        assert_eq!(has_fix, expected_has_fix, "{sentences:?}");
        assert_eq!(decoder.describe_refusal().is_none(), expected_has_fix);
    }
}

/// gpsd reports six 3D fixes, and passes on `lines` before the last two. Returns whether the last
/// has a height, or `None` without a fix.
fn decode_gpsd_stream(lines: &[&str]) -> Option<bool> {
    let mut decoder = GpsdDecoder::default();
    let mut epochs = Vec::new();
    for second in 0..6 {
        let lines = if second < 4 { &[GGA, RMC] } else { lines };
        for line in lines
            .iter()
            .map(|line| line.replace("235959", &format!("23590{second}")))
        {
            epochs.extend(match line.starts_with('{') {
                true => decoder.decode_line(line.as_bytes()),
                false => decoder.decode_line(&append_checksum(line.as_bytes())),
            });
        }
        let report = format!(
            r#"{{"class":"TPV","device":"/dev/a","mode":3,"time":"2026-12-31T23:59:0{second}Z",
            "lat":44.0688,"lon":-121.3142,"altHAE":1107.8,"speed":0,"track":0}}"#
        );
        epochs.extend(decoder.decode_line(report.as_bytes()));
    }
    assert_eq!(epochs.len(), 4);
    epochs[3].epoch.fix.map(|fix| fix.altitude_hae_m.is_some())
}

#[test]
fn gpsd_fix_counts_only_as_far_as_the_receivers_sentences_agree() {
    let (gga_of_three, void_rmc) = (GGA.replace(",11,", ",03,"), RMC.replace(",A,", ",V,"));
    let gsa_2d = "GPGSA,A,2,01,02,03,04,,,,,,,,,2.0,1.0,1.7";
    let other_device = r#"{"class":"TPV","device":"/dev/b","mode":1}"#;
    let sky_of_three = r#"{"class":"SKY","device":"/dev/a","uSat":3}"#;
    for (lines, expected) in [
        (&[GGA, RMC][..], Some(true)),
        (&[&gga_of_three, RMC], Some(false)),
        (&[GGA, gsa_2d, RMC], Some(false)),
        (&[GGA, &void_rmc], None),
        (&[GGA, RMC, "PGRMM,NAD27 CONUS"], None),
        (&["GPDTM,NAS,,0.0050,N,0.0600,E,0.0,W84", RMC, GGA], None),
        (&["GPDTM,W84,,0.0,N,0.0,E,0.0,W84", RMC, GGA], Some(true)),
        (&[other_device, &gga_of_three, &void_rmc], Some(true)),
        (&[other_device, sky_of_three], Some(false)),
    ] {
        assert_eq!(decode_gpsd_stream(lines), expected, "{lines:?}");
    }
}

/// As `decode_gpsd_stream`, while gpsd serves two receivers, of which `sender` sends `sentence`.
fn decode_two_gpsd_receivers(sender: &str, sentence: &str) -> Option<bool> {
    let mut decoder = GpsdDecoder::default();
    decoder.decode_line(br#"{"class":"DEVICES","devices":[{"path":"/dev/a"},{"path":"/dev/b"}]}"#);
    assert_eq!(
        Vec::from_iter(decoder.list_separate_devices()),
        ["/dev/a", "/dev/b"]
    );
    let mut epochs = Vec::new();
    for elapsed_ms in (0..14_000).step_by(1000) {
        let mut send_line = |device, line: &[u8]| {
            epochs.extend(decoder.decode_line(line));
            epochs.extend(decoder.decode_device_line(device, line));
        };
        for device in ["/dev/b", "/dev/a"] {
            let extra = (device == sender && elapsed_ms >= 4000).then_some(sentence);
            for body in [GGA, RMC].into_iter().chain(extra) {
                send_line(
                    device,
                    &append_checksum(retime_sentence(body, elapsed_ms).as_bytes()),
                );
            }
            // The second receiver's fix is 3D unless its sentence says otherwise.
            let mode = if device == "/dev/b" && !sentence.contains("NA") {
                2
            } else {
                3
            };
            let report = format_tpv(elapsed_ms).replace('}', r#","speed":0}"#);
            let report = report.replace(
                r#"/dev/a","mode":3"#,
                &format!(r#"{device}","mode":{mode}"#),
            );
            let is_on_nad27 =
                device == sender && [NAD27_DTM, "PGRMM,NAD27 CONUS"].contains(&sentence);
            let report = report.replace("44.0688", if is_on_nad27 { "44.0695" } else { "44.0688" });
            send_line(device, report.as_bytes());
        }
    }
    let last_epoch = epochs.last().unwrap().epoch;
    assert!(
        last_epoch.fix.is_none_or(|fix| fix.latitude_deg == 44.0688),
        "{last_epoch:?}"
    );
    assert_eq!(last_epoch.time_ms, NOON_MS + 13_000);
    last_epoch.fix.map(|fix| fix.altitude_hae_m.is_some())
}

#[test]
fn sentence_counts_only_for_its_own_receiver_while_gpsd_serves_several() {
    for (sentence, expected) in [
        (GGA, Some(true)),
        ("GPDTM,W84,,0.0,N,0.0,E,0.0,W84", Some(true)),
        ("GPGSA,A,2,01,02,03,04,,,,,,,,,2.0,1.0,1.7", Some(false)),
        (&GGA.replace(",11,", ",03,"), Some(false)),
        (&GGA.replace(",W,1,", ",W,0,"), None),
        (&RMC.replace(",A,", ",V,"), None),
    ] {
        assert_eq!(
            decode_two_gpsd_receivers("/dev/a", sentence),
            expected,
            "{sentence}"
        );
        assert_eq!(
            decode_two_gpsd_receivers("/dev/b", sentence),
            Some(true),
            "{sentence}"
        );
    }
}

#[test]
fn gpsd_receiver_on_another_datum_yields_to_one_on_wgs84() {
    for sentence in [NAD27_DTM, "PGRMM,NAD27 CONUS"] {
        for sender in ["/dev/a", "/dev/b"] {
            assert_eq!(
                decode_two_gpsd_receivers(sender, sentence),
                Some(true),
                "{sender}"
            );
        }
        let other_device = r#"{"class":"TPV","device":"/dev/b","mode":1}"#;
        assert_eq!(
            decode_gpsd_stream(&[sentence, other_device, GGA, RMC]),
            None
        );
    }
}

#[test]
fn height_without_a_separation_is_the_same_through_gpsd() {
    let (mut nmea, mut gpsd) = (NmeaDecoder::default(), GpsdDecoder::default());
    let mut epochs = [Vec::new(), Vec::new()];
    for elapsed_ms in (0..4000).step_by(1000) {
        for body in [&GGA.replace("1127.4,M,-19.6", "1000.0,M,"), RMC] {
            let line = append_checksum(retime_sentence(body, elapsed_ms).as_bytes());
            epochs[0].extend(nmea.decode_line(&line));
            gpsd.decode_line(&line);
        }
        // gpsd's own separation makes the ellipsoid height.
        let report = format_tpv(elapsed_ms).replace("1107.8", r#"970.7,"altMSL":1000.0,"speed":0"#);
        epochs[1].extend(gpsd.decode_line(report.as_bytes()));
    }
    let [direct_m, gpsd_m] =
        epochs.map(|epochs| epochs.last().unwrap().epoch.fix.unwrap().altitude_hae_m);
    assert_eq!(gpsd_m.unwrap(), direct_m.unwrap());
}

#[test]
fn two_receivers_on_one_link_give_no_fix_until_one_is_gone() {
    // The second is 185 m away, and sends from 5 to 10 s.
    for lag_ms in [0, 1000] {
        let mut decoder = NmeaDecoder::default();
        for elapsed_ms in (0..15_000).step_by(1000) {
            let mut bodies = Vec::from([GGA, RMC].map(|body| retime_sentence(body, elapsed_ms)));
            if (5000..10_000).contains(&elapsed_ms) {
                bodies.extend([GGA, RMC].map(|body| {
                    retime_sentence(body, elapsed_ms - lag_ms).replace("4404.1", "4404.2")
                }));
                bodies.rotate_left(if elapsed_ms % 2000 == 0 { 2 } else { 0 });
            }
            let epochs = bodies
                .iter()
                .flat_map(|body| decode_sentence(&mut decoder, body));
            let fixes = Vec::from_iter(epochs.filter_map(|epoch| epoch.epoch.fix));
            let context = format!("at {elapsed_ms} ms, lag_ms={lag_ms}");
            match elapsed_ms {
                6000..10_000 => assert!(
                    fixes.is_empty() && decoder.describe_refusal().is_some(),
                    "{context}"
                ),
                10_000..13_000 => {}
                _ => assert!(
                    fixes.len() == 1 && fixes[0].latitude_deg < 44.07,
                    "{context}"
                ),
            }
        }
    }
}

#[test]
fn receiver_that_sends_no_date_is_named() {
    let mut decoder = NmeaDecoder::default();
    for second in 0..12 {
        decode_sentence(&mut decoder, &retime_sentence(GGA, second * 1000));
    }
    assert!(decoder.describe_refusal().unwrap().contains("RMC or ZDA"));
    for second in 12..14 {
        decode_sentence(&mut decoder, &retime_sentence(RMC, second * 1000));
    }
    assert_eq!(decoder.describe_refusal(), None);
}

#[test]
fn sentence_that_follows_its_report_withdraws_the_next_fix() {
    let mut decoder = GpsdDecoder::default();
    let mut fix_seconds = Vec::new();
    for second in 0..10 {
        let report = format_tpv(second * 1000).replace('}', r#","speed":0}"#);
        let epochs = decoder.decode_line(report.as_bytes());
        fix_seconds.extend(
            epochs
                .iter()
                .filter_map(|epoch| epoch.epoch.fix.map(|_| second)),
        );
        let status = if (4..7).contains(&second) { "V" } else { "A" };
        let rmc = retime_sentence(RMC, second * 1000).replace(
            "A,4404.1305,N,12118.8515",
            &format!("{status},4404.1280,N,12118.8520"),
        );
        decoder.decode_line(&append_checksum(rmc.as_bytes()));
    }
    assert_eq!(fix_seconds, [2, 3, 4, 8, 9]);
}

#[test]
fn climb_that_gpsd_derives_from_two_fast_epochs_is_replaced() {
    // The receiver descends at 3 m/s, and reports whole metres at 10 Hz.
    let get_height_m = |elapsed_ms: i64| (1000 - elapsed_ms * 3 / 1000) as f64;
    for measured_mps in [None, Some(-3.25)] {
        let mut decoder = GpsdDecoder::default();
        for elapsed_ms in (100..6000).step_by(100) {
            let height_m = get_height_m(elapsed_ms);
            let climb_mps =
                measured_mps.unwrap_or((height_m - get_height_m(elapsed_ms - 100)) * 10.0);
            let fields = format!(r#"{height_m},"speed":0,"climb":{climb_mps}"#);
            let epochs =
                decoder.decode_line(format_tpv(elapsed_ms).replace("1107.8", &fields).as_bytes());
            if elapsed_ms >= 3000 {
                let fix = epochs[0].epoch.fix.unwrap();
                assert_eq!(
                    fix.climb_mps,
                    measured_mps.or(Some(-3.0)),
                    "at {elapsed_ms} ms"
                );
            }
        }
    }
}

#[test]
fn climb_of_gpsd_counts_at_once_unless_it_is_frozen() {
    // The receiver hovers for 3 s and then descends at 4 m/s, and reports decimetres at 5 Hz.
    for (frozen_mps, first_right_ms) in [(None, 3200), (Some(0.0), 5000), (Some(2.0), 5000)] {
        let mut decoder = GpsdDecoder::default();
        for elapsed_ms in (0..8000_i64).step_by(200) {
            let height_m = 1000.0 - (elapsed_ms - 3000).max(0) as f64 * 0.004;
            let climb_mps = frozen_mps.unwrap_or(if elapsed_ms > 3000 { -4.0 } else { 0.0 });
            let fields = format!(r#"{height_m},"speed":0,"climb":{climb_mps}"#);
            let epochs =
                decoder.decode_line(format_tpv(elapsed_ms).replace("1107.8", &fields).as_bytes());
            if elapsed_ms >= first_right_ms {
                let error_mps = epochs[0].epoch.fix.unwrap().climb_mps.unwrap() + 4.0;
                assert!(error_mps.abs() < 0.01, "{frozen_mps:?} at {elapsed_ms} ms");
            }
        }
    }
}

#[test]
fn frozen_climb_of_gpsd_is_replaced_in_a_slow_descent_and_at_any_report_interval() {
    // Heights are whole metres.
    for (interval_ms, climb_mps) in [(200, -0.8), (1000, -0.8), (2000, -3.0), (3000, -3.0)] {
        let mut decoder = GpsdDecoder::default();
        for elapsed_ms in (0..40_000_i64).step_by(interval_ms) {
            let height_m = (1000.0 + climb_mps * elapsed_ms as f64 / 1000.0).round();
            let fields = format!(r#"{height_m},"speed":0,"climb":0.2"#);
            let epochs =
                decoder.decode_line(format_tpv(elapsed_ms).replace("1107.8", &fields).as_bytes());
            if elapsed_ms >= 15_000 {
                let error_mps = epochs[0].epoch.fix.unwrap().climb_mps.unwrap() - climb_mps;
                assert!(error_mps.abs() < 0.5, "{interval_ms} at {elapsed_ms} ms");
            }
        }
    }
}

#[test]
fn satellites_of_gns_outweigh_a_gga_that_counts_none() {
    let gns = "GNGNS,235959.00,4404.1305,N,12118.8515,W,NAA,09,0.8,1127.4,-19.6,,";
    let mut decoder = NmeaDecoder::default();
    let mut fix_count = 0;
    for second in 0..10 {
        let gga = GGA.replace(",11,", if second < 3 { ",05," } else { ",00," });
        for body in [&gga, gns, RMC] {
            let epochs = decode_sentence(&mut decoder, &retime_sentence(body, second * 1000));
            fix_count += epochs
                .iter()
                .filter(|epoch| epoch.epoch.fix.is_some())
                .count();
        }
    }
    assert_eq!(fix_count, 10);
}

#[test]
fn fix_without_satellites_is_none_from_a_receiver_that_counts_them() {
    let gga_of_none = GGA.replace(",11,", ",00,");
    for (first_gga, expected_has_fix) in [(GGA, false), (&gga_of_none, true)] {
        let mut decoder = NmeaDecoder::default();
        let mut epochs = Vec::new();
        for (elapsed_ms, gga) in [(0, first_gga), (1000, &gga_of_none)] {
            for body in [gga, RMC] {
                epochs.extend(decode_sentence(
                    &mut decoder,
                    &retime_sentence(body, elapsed_ms),
                ));
            }
        }
        assert_eq!(epochs[1].epoch.fix.is_some(), expected_has_fix);
    }
    assert_eq!(decode_gpsd_stream(&[&gga_of_none, RMC]), None);

    for (first_count, expected_has_fix) in [(10, false), (0, true)] {
        let mut decoder = GpsdDecoder::default();
        let mut epochs = Vec::new();
        for second in 0..8 {
            let (mode, count) = if second < 5 { (3, first_count) } else { (2, 0) };
            let fields = format!(r#""mode":{mode},"lat":44,"speed":0"#);
            epochs.extend(decode_tpv(&mut decoder, second, &fields));
            decoder.decode_line(format!(r#"{{"class":"SKY","uSat":{count}}}"#).as_bytes());
        }
        assert_eq!(epochs.last().unwrap().epoch.fix.is_some(), expected_has_fix);
    }
}

#[test]
fn gpsd_fix_with_sensor_fusion_outranks_the_gga_that_gpsd_makes_up() {
    let mut fields = Vec::from_iter(GGA.split(','));
    fields[6] = "6";
    let estimated_gga = fields.join(",");
    for (status, expected_has_fix) in [(6, true), (5, false), (1, false)] {
        let mut decoder = GpsdDecoder::default();
        let mut epochs = Vec::new();
        for time_ms in (0..8000).step_by(1000) {
            for body in [&estimated_gga, RMC] {
                decoder.decode_line(&append_checksum(retime_sentence(body, time_ms).as_bytes()));
            }
            let report = format_tpv(time_ms).replace('}', &format!(r#","status":{status}}}"#));
            epochs.extend(decoder.decode_line(report.as_bytes()));
        }
        let has_fix = epochs.iter().any(|epoch| epoch.epoch.fix.is_some());
        assert_eq!(has_fix, expected_has_fix, "status {status}");
    }
}

#[test]
fn epoch_that_loses_its_first_sentence_ends_with_its_last() {
    for [first, last] in [[GGA, RMC], [RMC, GGA]] {
        let mut decoder = NmeaDecoder::default();
        let mut decode_times_ms = |body, elapsed_ms| {
            let line = append_checksum(retime_sentence(body, elapsed_ms).as_bytes());
            let epochs = decoder.decode_line(&line).into_iter();
            Vec::from_iter(epochs.map(|epoch| epoch.epoch.time_ms - NOON_MS))
        };
        for elapsed_ms in (0..20_000).step_by(1000) {
            if elapsed_ms % 5000 != 4000 {
                assert!(decode_times_ms(first, elapsed_ms).is_empty());
            }
            assert_eq!(decode_times_ms(last, elapsed_ms), [elapsed_ms]);
        }
        // Once the order has varied, an epoch waits for both.
        decode_times_ms(last, 20_000);
        decode_times_ms(first, 20_000);
        for elapsed_ms in [21_000, 22_000] {
            decode_times_ms(last, elapsed_ms);
            decode_times_ms(first, elapsed_ms);
        }
        assert!(decode_times_ms(last, 23_000).is_empty());
    }
}

#[test]
fn gpsd_positions_in_another_datum_are_refused() {
    for (datum, expected_has_fix) in [
        ("WGS84", true),
        ("NAD83", true),
        ("NAD27", false),
        ("NAS", false),
    ] {
        let mut decoder = GpsdDecoder::default();
        decode_tpv(
            &mut decoder,
            0,
            &format!(r#""mode":3,"lat":44,"datum":"{datum}""#),
        );
        let mut epochs =
            (1..9).flat_map(|second| decode_tpv(&mut decoder, second, r#""mode":3,"lat":44"#));
        assert_eq!(
            epochs.any(|epoch| epoch.epoch.fix.is_some()),
            expected_has_fix
        );
        assert_eq!(decoder.take_warning().is_none(), expected_has_fix);
    }
}

/// Feeds reports from each device, given as name, mode and latitude. Returns the latitudes that
/// were read, and the last warning.
fn decode_devices(
    decoder: &mut GpsdDecoder,
    seconds: std::ops::Range<u8>,
    devices: &[(&str, u8, f64)],
) -> (Vec<f64>, Option<String>) {
    let (mut latitudes_deg, mut warning) = (Vec::new(), None);
    for second in seconds {
        for (device, mode, latitude_deg) in devices {
            let fields = format!(
                r#""device":"{device}","mode":{mode},"lat":{latitude_deg},"altHAE":80,"speed":0"#
            );
            let epochs = decode_tpv(decoder, second, &fields);
            latitudes_deg.extend(
                epochs
                    .iter()
                    .filter_map(|epoch| Some(epoch.epoch.fix?.latitude_deg)),
            );
            warning = decoder.take_warning().or(warning);
        }
    }
    (latitudes_deg, warning)
}

#[test]
fn gpsd_devices_are_not_mixed() {
    let devices = [
        ("/dev/cold", 1, 89.0),
        ("/dev/a", 3, 44.0),
        ("/dev/b", 3, 44.0001),
    ];
    let mut decoder = GpsdDecoder::default();
    decoder.decode_line(br#"{"class":"DEVICES","devices":[]}"#);
    assert!(decoder.take_warning().unwrap().contains("no receiver"));
    let (latitudes_deg, warning) = decode_devices(&mut decoder, 0..5, &devices);
    assert_eq!(latitudes_deg, [44.0; 3]);
    assert!(
        warning
            .unwrap()
            .contains(r#""/dev/a" is read and "/dev/b" is ignored"#)
    );
    assert_eq!(
        decode_devices(&mut decoder, 5..12, &devices[2..]),
        (vec![44.0001; 3], None)
    );
    decoder.decode_line(br#"{"class":"DEVICE","path":"/dev/cold","activated":0}"#);
    assert_eq!(
        decode_devices(&mut decoder, 12..13, &devices).0,
        [44.0001; 1]
    );
    decoder.decode_line(br#"{"class":"DEVICE","path":"/dev/b","activated":0}"#);
    assert_eq!(
        decode_devices(&mut decoder, 13..18, &devices[1..2]),
        (vec![44.0; 3], None)
    );

    let decode_configured =
        |device: &str| decode_devices(&mut GpsdDecoder::new(Some(device.into())), 0..5, &devices);
    assert_eq!(decode_configured("/dev/b").0, [44.0001; 3]);
    let (latitudes_deg, warning) = decode_configured("/dev/misspelled");
    assert!(latitudes_deg.is_empty() && warning.unwrap().contains("none from device"));
}

#[test]
fn gpsd_receiver_that_disagreed_does_not_replace_a_closed_one() {
    let devices = [("/dev/a", 3, 44.0), ("/dev/b", 3, 45.0)];
    let mut decoder = GpsdDecoder::default();
    decode_devices(&mut decoder, 0..5, &devices);
    decoder.decode_line(br#"{"class":"DEVICE","path":"/dev/a","activated":0}"#);
    let (latitudes_deg, warning) = decode_devices(&mut decoder, 5..15, &devices[1..]);
    assert!(latitudes_deg.is_empty() && warning.unwrap().contains("disagree"));
}

#[test]
fn gpsd_receivers_are_not_compared_across_an_outage() {
    let mut decoder = GpsdDecoder::default();
    decode_devices(
        &mut decoder,
        0..5,
        &[("/dev/a", 3, 44.0), ("/dev/b", 3, 44.0)],
    );
    let (latitudes_deg, warning) = decode_devices(&mut decoder, 25..30, &[("/dev/a", 3, 44.004)]);
    assert_eq!((latitudes_deg, warning), (vec![44.004; 5], None));
}

#[test]
fn gpsd_network_receiver_is_read_once_the_other_receiver_cannot_be_the_units() {
    let (old, new) = ("tcp://engine-7:4001", "tcp://engine-7:4002");
    for (first_device, listed_devices, expected_count) in [
        (old, &[new][..], 3),
        (old, &[old, new], 0),
        ("/dev/unplugged", &[new], 0),
    ] {
        let mut decoder = GpsdDecoder::default();
        decode_devices(&mut decoder, 0..5, &[(first_device, 3, 44.0)]);
        decoder.reset_receiver();
        let devices = Vec::from_iter(
            listed_devices
                .iter()
                .map(|path| serde_json::json!({"path": path})),
        );
        let list = serde_json::json!({"class": "DEVICES", "devices": devices});
        decoder.decode_line(list.to_string().as_bytes());
        let (latitudes_deg, _) = decode_devices(&mut decoder, 10..15, &[(new, 3, 44.0)]);
        assert_eq!(
            latitudes_deg.len(),
            expected_count,
            "{first_device}, {list}"
        );
    }
}

#[test]
fn gpsd_receiver_that_returns_under_another_name_is_read() {
    let mut decoder = GpsdDecoder::default();
    decode_devices(&mut decoder, 0..5, &[("/dev/ttyACM0", 3, 44.0)]);
    let (latitudes_deg, _) = decode_devices(&mut decoder, 10..18, &[("/dev/ttyACM1", 3, 44.01)]);
    assert_eq!(latitudes_deg, [44.01; 3]);
}

#[test]
fn gpsd_receiver_that_may_be_another_units_is_not_read() {
    let remote = ("tcp://engine-7:4001", 3, 45.0);
    let decode = |devices: &[_]| decode_devices(&mut GpsdDecoder::default(), 0..5, devices);
    assert_eq!(decode(&[remote]), (vec![45.0; 3], None));
    assert_eq!(decode(&[remote, ("/dev/a", 3, 44.0)]).0, [44.0; 3]);
    for other in [("/dev/cold", 1, 44.0), ("udp://0.0.0.0:5000", 3, 44.0)] {
        let (latitudes_deg, warning) = decode(&[remote, other]);
        assert!(latitudes_deg.is_empty() && warning.unwrap().contains("set device"));
    }
    for (listed_device, expected_count) in
        [("/dev/silent", 0), ("/dev/pps0", 3), ("ntrip://caster", 3)]
    {
        let mut decoder = GpsdDecoder::default();
        let list = format!(r#"{{"class":"DEVICES","devices":[{{"path":"{listed_device}"}}]}}"#);
        decoder.decode_line(list.as_bytes());
        assert_eq!(
            decode_devices(&mut decoder, 0..5, &[remote]).0.len(),
            expected_count
        );
    }

    let (mut decoder, devices) = (
        GpsdDecoder::default(),
        [("/dev/a", 3, 44.0), ("/dev/b", 3, 45.0)],
    );
    let (latitudes_deg, warning) = decode_devices(&mut decoder, 0..5, &devices);
    assert!(latitudes_deg.is_empty() && warning.unwrap().contains("disagree"));
    assert_eq!(
        decode_devices(&mut decoder, 5..20, &devices[1..]).0,
        [0.0; 0]
    );
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 4096,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn damaged_sentences_never_give_a_position_off_the_earth(
        edits in prop::collection::vec((0..3_usize, 0..35_usize, "[-0-9.,*$eEnNAV\u{e9}]{0,3}"), 1..4),
    ) {
        let mut bodies = [GGA, RMC, "GPZDA,235959.00,31,12,2026,00,00"].map(Vec::from);
        for (body_index, index, text) in edits {
            let body = &mut bodies[body_index];
            let index = index * 2 % body.len();
            body.splice(index..=index, text.into_bytes());
        }
        let log = bodies.map(|body| append_checksum(&body)).concat();
        for fix in decode_log(&log).iter().filter_map(|epoch| epoch.epoch.fix) {
            prop_assert!(fix.latitude_deg.abs() < 90.0 && fix.longitude_deg.abs() <= 180.0);
        }
    }
}

const NAD27_DTM: &str = "GPDTM,NAS,,0.0050,N,0.0600,E,0.0,W84";

fn format_tpv(elapsed_ms: i64) -> String {
    let time = format_time(NOON_MS + elapsed_ms);
    format!(
        r#"{{"class":"TPV","device":"/dev/a","mode":3,"time":"{time}","lat":44.0688,"lon":-121.3142,"altHAE":1107.8}}"#
    )
}

#[test]
fn positions_await_the_datum_after_a_reconnection() {
    // The link is reopened before second 10. The last two cases are a single declaration and WGS 84.
    for (dtm_seconds, expected_nmea_second, expected_gpsd_second) in [
        (&[5, 35, 65][..], Some(35), None),
        (&[5], None, None),
        (&[], Some(10), Some(12)),
    ] {
        let (mut nmea, mut gpsd) = (NmeaDecoder::default(), GpsdDecoder::default());
        let mut first_fix_seconds = [None; 2];
        for second in 0..90 {
            if second == 10 {
                nmea.reset_receiver();
                gpsd.reset_receiver();
                first_fix_seconds = [None; 2];
            }
            let mut log = Vec::from_iter(dtm_seconds.contains(&second).then_some(NAD27_DTM));
            log.extend([GGA, RMC]);
            let mut epochs = [Vec::new(), Vec::new()];
            for body in log {
                let line = append_checksum(retime_sentence(body, second * 1000).as_bytes());
                epochs[0].extend(nmea.decode_line(&line));
                epochs[1].extend(gpsd.decode_line(&line));
            }
            let report = format_tpv(second * 1000).replace('}', r#","speed":0}"#);
            epochs[1].extend(gpsd.decode_line(report.as_bytes()));
            for (first_second, epochs) in first_fix_seconds.iter_mut().zip(epochs) {
                if epochs.iter().any(|epoch| epoch.epoch.fix.is_some()) {
                    first_second.get_or_insert(second);
                }
            }
        }
        assert_eq!(
            first_fix_seconds,
            [expected_nmea_second, expected_gpsd_second],
            "{dtm_seconds:?}"
        );
    }
}

/// Returns the seconds from 6 on with a fix, read directly and through gpsd, and requires that each is
/// right. The receiver moves east by 13 m/s, and is on NAD27 until `repair_second`.
fn decode_fix_seconds(
    dtm_seconds: &[i64],
    repair_second: i64,
    outage_seconds: std::ops::Range<i64>,
    reconnection_seconds: &[i64],
) -> [Vec<i64>; 2] {
    let (mut nmea, mut gpsd) = (NmeaDecoder::default(), GpsdDecoder::default());
    let mut fix_seconds = [Vec::new(), Vec::new()];
    for second in (0..150).filter(|second| !outage_seconds.contains(second)) {
        if reconnection_seconds.contains(&second) {
            nmea.reset_receiver();
        }
        let west_minutes = 18.8515 - 0.01 * second as f64;
        let offset_minutes = if second < repair_second { 0.06 } else { 0.0 };
        let longitude = format!("121{:07.4}", west_minutes - offset_minutes);
        let dtm = dtm_seconds.contains(&second).then_some(NAD27_DTM);
        for body in dtm.into_iter().chain([GGA, RMC]) {
            let body = retime_sentence(body, second * 1000).replace("12118.8515", &longitude);
            let line = append_checksum(body.as_bytes());
            for epoch in nmea.decode_line(&line) {
                if let Some(fix) = epoch.epoch.fix.filter(|_| second > 5) {
                    let error_deg = fix.longitude_deg + 121.0 + west_minutes / 60.0;
                    assert!(error_deg.abs() < 1e-6, "{error_deg} degrees at {second} s");
                    fix_seconds[0].push(second);
                }
            }
            gpsd.decode_line(&line);
        }
        let report = format_tpv(second * 1000).replace('}', r#","speed":0}"#);
        let epochs = gpsd.decode_line(report.as_bytes());
        if second > 5 && epochs.iter().any(|epoch| epoch.epoch.fix.is_some()) {
            fix_seconds[1].push(second);
        }
    }
    fix_seconds
}

#[test]
fn datum_that_is_not_repeated_never_counts_as_wgs84() {
    let [nmea_seconds, gpsd_seconds] = decode_fix_seconds(&[5, 130], 150, 0..0, &[]);
    assert_eq!(nmea_seconds, Vec::from_iter((6..70).chain(130..150)));
    assert_eq!(gpsd_seconds, [0; 0]);
}

#[test]
fn receiver_that_is_set_to_wgs84_loses_its_offsets_at_once() {
    let [nmea_seconds, gpsd_seconds] = decode_fix_seconds(&[5, 35], 40, 0..0, &[]);
    assert_eq!(nmea_seconds, Vec::from_iter((6..40).chain(105..150)));
    assert_eq!(gpsd_seconds, Vec::from_iter(105..150));
}

#[test]
fn offsets_do_not_outlast_an_outage() {
    let repaired_seconds = decode_fix_seconds(&[5, 35], 42, 40..45, &[]);
    assert_eq!(repaired_seconds, [Vec::from_iter(6..40), Vec::new()]);
    let [unchanged_seconds, _] = decode_fix_seconds(&[5, 35, 65, 95, 125], 150, 40..45, &[]);
    assert_eq!(unchanged_seconds, Vec::from_iter((6..40).chain(65..150)));
}

#[test]
fn wait_for_a_datum_continues_across_reconnections() {
    let [fix_seconds, _] = decode_fix_seconds(&[5, 35], 40, 0..0, &[60, 80, 100, 120, 140]);
    assert_eq!(fix_seconds, Vec::from_iter((6..40).chain(105..150)));
}

#[test]
fn gpsd_is_asked_only_for_the_configured_device() {
    let parse_device = |device| {
        let request = format_watch_request(device);
        let options = request.strip_prefix("?WATCH=").unwrap().split(';').next();
        let options: serde_json::Value = serde_json::from_str(options.unwrap()).unwrap();
        assert_eq!(options["nmea"], true);
        options["device"].as_str().map(str::to_owned)
    };
    assert_eq!(parse_device(Some("/dev/\"a")).unwrap(), "/dev/\"a");
    assert_eq!(parse_device(Some("gpsd://engine-7#/dev/a")), None);
    assert_eq!(parse_device(None), None);

    let mut decoder = GpsdDecoder::new(Some("/dev/misspelled".into()));
    decoder.decode_line(br#"{"class":"DEVICES","devices":[{"path":"/dev/a"}]}"#);
    assert!(decoder.take_warning().unwrap().contains(r#"["/dev/a"]"#));
}

#[test]
fn second_receiver_costs_no_height_without_a_configured_device() {
    let lines = [
        "GPGSA,A,2,01,02,03,,,,,,,,,,5.0,1.0,1.7",
        r#"{"class":"TPV","device":"/dev/b","mode":2}"#,
        GGA,
        RMC,
    ];
    let has_height = decode_gpsd_stream(&lines).unwrap();
    assert!(has_height, "another receiver's 2D fix cost the height");
}

#[test]
fn flushed_epoch_is_complete_and_is_emitted_once() {
    let mut decoder = NmeaDecoder::default();
    for body in [GGA, RMC] {
        decode_sentence(&mut decoder, &retime_sentence(body, 0));
    }
    assert_eq!(decoder.flush_epoch(), None);
    assert_eq!(
        decode_sentence(&mut decoder, &retime_sentence(GGA, 1000)),
        []
    );
    let epoch = decoder.flush_epoch().unwrap().epoch;
    assert_eq!(epoch.time_ms, NOON_MS + 1000);
    assert!(epoch.fix.unwrap().ground_velocity_mps.is_some());
    assert_eq!(
        decode_sentence(&mut decoder, &retime_sentence(RMC, 1000)),
        []
    );
    assert_eq!(decoder.finish(), None);
}

#[test]
fn gpsd_forgets_the_sentences_of_an_unplugged_receiver() {
    let mut decoder = GpsdDecoder::default();
    let mut last_fix = None;
    for second in 0..50 {
        if second == 5 {
            decoder.decode_line(br#"{"class":"TPV","device":"/dev/b","mode":1}"#);
            decoder.decode_line(&append_checksum(b"GPGSA,A,1,,,,,,,,,,,,,,,"));
        }
        for body in [GGA, RMC] {
            let line = append_checksum(retime_sentence(body, second * 1000).as_bytes());
            decoder.decode_line(&line);
        }
        let report = format_tpv(second * 1000).replace('}', r#","speed":0}"#);
        for epoch in decoder.decode_line(report.as_bytes()) {
            last_fix = epoch.epoch.fix;
        }
    }
    assert!(last_fix.unwrap().altitude_hae_m.is_some());
}

#[test]
fn gpsd_fix_takes_the_velocity_of_vtg_unless_another_device_may_have_sent_it() {
    for has_other_device in [false, true] {
        let mut decoder = GpsdDecoder::default();
        let mut epochs = Vec::new();
        for second in 0..8 {
            decoder.decode_line(&append_checksum(
                retime_sentence(GGA, second * 1000).as_bytes(),
            ));
            epochs.extend(decoder.decode_line(format_tpv(second * 1000).as_bytes()));
            if has_other_device {
                decoder.decode_line(br#"{"class":"TPV","device":"/dev/b","mode":1}"#);
            }
            decoder.decode_line(&append_checksum(b"GPVTG,0.0,T,,M,19.44,N,36.0,K,A"));
        }
        let velocity_mps = epochs
            .last()
            .unwrap()
            .epoch
            .fix
            .unwrap()
            .ground_velocity_mps;
        assert_eq!(
            velocity_mps.map(|axes| axes.map(f64::round)),
            (!has_other_device).then_some([10.0, 0.0])
        );
    }
}

#[test]
fn height_step_through_gpsd_is_no_climb() {
    let mut decoder = GpsdDecoder::default();
    for elapsed_ms in (0..8000_i64).step_by(1000) {
        let height_m = if elapsed_ms < 4000 { 1000.0 } else { 1012.0 };
        let fields = format!(r#"{height_m},"speed":0,"climb":0"#);
        let epochs =
            decoder.decode_line(format_tpv(elapsed_ms).replace("1107.8", &fields).as_bytes());
        if elapsed_ms >= 3000 {
            let climb_mps = epochs[0].epoch.fix.unwrap().climb_mps.unwrap();
            assert!(climb_mps.abs() <= 1.0, "the step is reported as a climb");
        }
    }
}

#[test]
fn climb_that_gpsd_derives_from_a_held_height_is_not_signed() {
    // The receiver holds 1000 m with three satellites from 4 to 12 s, and is then level at 1048 m.
    let mut decoder = GpsdDecoder::default();
    let mut fixes = Vec::new();
    for second in 0..14 {
        let satellites = if (4..12).contains(&second) {
            ",03,"
        } else {
            ",11,"
        };
        for body in [&GGA.replace(",11,", satellites), RMC] {
            let sentence = retime_sentence(body, second * 1000);
            decoder.decode_line(&append_checksum(sentence.as_bytes()));
        }
        let height_m = if second < 12 { 1000 } else { 1048 };
        let climb_mps = if second == 12 { 48 } else { 0 };
        let fields = format!(r#"{height_m},"speed":0,"climb":{climb_mps}"#);
        let epochs = decoder.decode_line(
            format_tpv(second * 1000)
                .replace("1107.8", &fields)
                .as_bytes(),
        );
        let new_fixes = epochs.iter().filter_map(|epoch| epoch.epoch.fix);
        fixes.extend(new_fixes.map(|fix| (fix.altitude_hae_m, fix.climb_mps)));
    }
    let expected = [
        (None, None),
        (Some(1048.0), None),
        (Some(1048.0), Some(0.0)),
    ];
    assert_eq!(fixes.last_chunk(), Some(&expected));
}

#[test]
fn receivers_whose_epochs_alternate_give_no_fix_and_a_fast_or_stray_one_keeps_it() {
    // Each gives the metres north of the epoch with an index. Epochs are 500 ms apart.
    type Track = (fn(i64) -> i64, &'static str, bool);
    let tracks: [Track; 4] = [
        (|index| index % 2 * 90, "0.0", false),
        (|index| index * 75, "290.0", true),
        (|index| index * 75, "", true),
        (|index| i64::from(index == 10) * 900, "0.0", true),
    ];
    for (get_north_m, knots, expected_has_fix) in tracks {
        let mut decoder = NmeaDecoder::default();
        for index in 0..20 {
            let latitude = format!("{:.4}", 4404.0 + get_north_m(index) as f64 / 1852.0);
            let epochs = [GGA, &RMC.replace("10.0", knots)].map(|body| {
                let body = retime_sentence(body, index * 500).replace("4404.1305", &latitude);
                decode_sentence(&mut decoder, &body)
            });
            let has_fix = epochs
                .concat()
                .iter()
                .any(|epoch| epoch.epoch.fix.is_some());
            assert!(
                index < 3 || has_fix == expected_has_fix,
                "epoch {index} at {knots:?} knots"
            );
        }
    }
}

/// NMEA 0183 has a receiver on another datum send DTM before each position.
#[test]
fn conforming_receiver_is_converted_from_its_first_whole_epoch() {
    let bodies = [NAD27_DTM, GGA, RMC];
    for skipped_count in 0..bodies.len() {
        let mut decoder = NmeaDecoder::default();
        let sentences =
            (0..9).flat_map(|second| bodies.map(|body| retime_sentence(body, second * 1000)));
        let epochs =
            (sentences.skip(skipped_count)).flat_map(|body| decode_sentence(&mut decoder, &body));
        let latitudes_deg =
            Vec::from_iter(epochs.filter_map(|epoch| Some(epoch.epoch.fix?.latitude_deg)));
        let unconverted = latitudes_deg
            .iter()
            .filter(|latitude_deg| **latitude_deg != latitudes_deg[7]);
        assert_eq!(
            unconverted.count(),
            skipped_count.min(1),
            "{skipped_count} sentences skipped"
        );
    }
}

/// Known issue: "A datum that is not yet declared".
#[test]
#[should_panic(expected = "a NAD27 position counted as WGS 84")]
fn positions_await_the_first_datum_of_a_receiver() {
    let mut decoder = NmeaDecoder::default();
    let mut latitudes_deg = Vec::new();
    for second in 0..30 {
        for body in (second == 20)
            .then_some(NAD27_DTM)
            .into_iter()
            .chain([GGA, RMC])
        {
            let line = append_checksum(retime_sentence(body, second * 1000).as_bytes());
            let fixes =
                (decoder.decode_line(&line).into_iter()).filter_map(|epoch| epoch.epoch.fix);
            latitudes_deg.extend(fixes.map(|fix| fix.latitude_deg));
        }
    }
    let expected_deg = latitudes_deg.pop().unwrap();
    assert_eq!(
        latitudes_deg[0], expected_deg,
        "a NAD27 position counted as WGS 84"
    );
}

/// Returns whether the last fix has a height. The lines are in the order of gpsd 3.22 behind another:
/// the second also parses the first one's sentences, and reports them under the first one's address.
fn decode_chained_gpsd(device: Option<&str>, bodies: &[[&str; 2]]) -> Option<bool> {
    let mut decoder = GpsdDecoder::new(device.map(Into::into));
    let mut epochs = Vec::new();
    for elapsed_ms in (0..8000).step_by(1000) {
        for (index, receiver_bodies) in bodies.iter().enumerate() {
            let move_north = |text: &str| match index {
                0 => text.to_owned(),
                _ => (text.replace("4404.1305", "4404.1380")).replace("44.068842", "44.068967"),
            };
            for body in if elapsed_ms < 4000 {
                &[GGA, RMC]
            } else {
                receiver_bodies
            } {
                let body = move_north(&retime_sentence(body, elapsed_ms));
                decoder.decode_line(&append_checksum(body.as_bytes()));
            }
            for name in ["gpsd://hub".to_owned(), format!("gpsd://hub#/dev/{index}")] {
                let report = (format_tpv(elapsed_ms).replace("/dev/a", &name))
                    .replace("44.0688,", "44.068842,")
                    .replace("-121.3142", r#"-121.314192,"speed":0"#);
                epochs.extend(decoder.decode_line(move_north(&report).as_bytes()));
            }
        }
    }
    let last_epoch = epochs.last().expect("no receiver is read").epoch;
    last_epoch.fix.map(|fix| fix.altitude_hae_m.is_some())
}

#[test]
fn sentences_count_for_a_receiver_behind_another_gpsd() {
    let (held, lost) = (GGA.replace(",11,", ",03,"), RMC.replace(",A,", ",V,"));
    let gsa_2d = "GPGSA,A,2,01,02,03,,,,,,,,,,5.0,1.0,1.7";
    let device = Some("gpsd://hub#/dev/0");
    for (bodies, expected, expected_of_other) in [
        ([GGA, RMC], Some(true), Some(true)),
        ([&held, RMC], Some(false), Some(true)),
        ([GGA, &lost], None, Some(true)),
        ([GGA, gsa_2d], Some(false), Some(false)),
    ] {
        assert_eq!(decode_chained_gpsd(device, &[bodies]), expected);
        assert_eq!(decode_chained_gpsd(None, &[bodies]), expected);
        assert_eq!(decode_chained_gpsd(device, &[bodies, [GGA, RMC]]), expected);
        let actual = decode_chained_gpsd(device, &[[GGA, RMC], bodies]);
        assert_eq!(actual, expected_of_other, "{bodies:?}");
    }
}
