//! NMEA and gpsd decoding, against receivers' logs and gpsd's own reading of them.

mod samples;

use firemesh_interop::ReceiverEpoch;
use firemesh_interop::geoid::Geoid;
use firemesh_interop::gpsd::GpsdDecoder;
use firemesh_interop::nmea::NmeaDecoder;
use firemesh_interop::time::{WEEK_ROLLOVER_MS, format_time, parse_time};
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

/// Feeds five seconds of reports from each device, given as name, mode and latitude. Returns the
/// latitudes that were read, and the last warning.
fn decode_devices(
    decoder: &mut GpsdDecoder,
    devices: &[(&str, u8, u8)],
) -> (Vec<f64>, Option<String>) {
    let (mut latitudes_deg, mut warning) = (Vec::new(), None);
    for second in 0..5 {
        for (device, mode, latitude_deg) in devices {
            let report = serde_json::json!({
                "class": "TPV", "device": device, "mode": mode, "lat": latitude_deg, "lon": -121,
                "time": format!("2027-01-01T00:00:0{second}.000Z"), "altHAE": 80, "speed": 0,
            });
            let epochs = decoder.decode_line(report.to_string().as_bytes());
            latitudes_deg.extend(
                epochs
                    .iter()
                    .map(|epoch| epoch.epoch.fix.unwrap().latitude_deg),
            );
            warning = decoder.take_warning().or(warning);
        }
    }
    (latitudes_deg, warning)
}

#[test]
fn gpsd_devices_are_not_mixed() {
    let devices = [("/dev/cold", 1, 89), ("/dev/a", 3, 44), ("/dev/b", 3, 45)];
    let mut decoder = GpsdDecoder::default();
    decoder.decode_line(br#"{"class":"DEVICES","devices":[]}"#);
    assert!(decoder.take_warning().unwrap().contains("no receiver"));
    let (latitudes_deg, warning) = decode_devices(&mut decoder, &devices);
    assert_eq!(latitudes_deg, [44.0; 3]);
    assert!(
        warning
            .unwrap()
            .contains(r#""/dev/a" is read and "/dev/b" is ignored"#)
    );
    decoder.decode_line(br#"{"class":"DEVICE","path":"/dev/a","activated":0}"#);
    assert_eq!(
        decode_devices(&mut decoder, &devices[2..]),
        (vec![45.0; 3], None)
    );

    let decode_configured =
        |device: &str| decode_devices(&mut GpsdDecoder::new(Some(device.into())), &devices);
    assert_eq!(decode_configured("/dev/b").0, [45.0; 3]);
    let (latitudes_deg, warning) = decode_configured("/dev/misspelled");
    assert!(latitudes_deg.is_empty() && warning.unwrap().contains("none from device"));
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
