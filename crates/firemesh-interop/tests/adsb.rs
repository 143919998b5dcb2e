use std::time::Duration;

use firemesh_interop::adsb::*;
use firemesh_interop::mavlink::{
    MavMessage, MavlinkReader, decode_adsb_vehicle, make_adsb_profile, make_adsb_vehicle,
    read_message,
};
use firemesh_types::{Fix, GnssFix, Monotonic, PerimeterVertex, ReportedTrack, UnitId};
use mavlink::dialects::common::{ADSB_VEHICLE_DATA, AdsbFlags};

const IDENTITY: &str =
    "MSG,1,1,1,A1B2C3,1,2027/01/10,10:00:00.000,2027/01/10,10:00:00.000,N<12>3  ,,,,,,,,,,,0\r\n";
const POSITION: &str = "MSG,3,1,1,A1B2C3,1,,,,,,5000,,,44.07,-121.3,,,0,,0,0\r\n";
const VELOCITY: &str = "MSG,4,1,1,A1B2C3,1,,,,,,,100,90,,,-1200H,,,,,0\r\n";
/// The host's clock differs from the receiver's by more than a time zone explains.
const CLOCK_OFFSET_MS: i64 = 400_000;

fn get_time(seconds: u64) -> Monotonic {
    Monotonic::default() + Duration::from_secs(seconds)
}

fn add_line(table: &mut AdsbTable, seconds: u64, line: &str) {
    table.add_report(
        get_time(seconds),
        parse_basestation_line(line.as_bytes()).unwrap(),
    );
}

#[test]
fn backlog_keeps_its_age_and_a_step_of_the_receivers_clock_hides_no_aircraft() {
    let mut reader = BaseStationReader::default();
    for (arrival_s, time, expected_age_s) in [
        (0, "10:00:00.000", 0),
        (20, "10:00:01.000", 19),
        (20, "10:00:15.000", 5),
        (20, "10:00:20.000", 0),
        // Summer time ends, and the clock then goes back by a minute under an empty sky.
        (21, "09:00:21.000", 0),
        (621, "09:09:21.000", 60),
        (623, "09:09:23.000", 0),
        (640, "", 0),
    ] {
        let line = POSITION.replacen(",,,,,,", &format!(",,,2027/01/10,{time},,"), 1);
        let report = reader.parse_line(get_time(arrival_s), CLOCK_OFFSET_MS, line.as_bytes());
        assert_eq!(
            report.unwrap().age.as_secs_f64().ceil(),
            f64::from(expected_age_s),
            "{time}"
        );
    }
}

#[test]
fn messages_join_into_a_track_whose_parts_expire_separately() {
    let mut table = AdsbTable::default();
    add_line(&mut table, 0, IDENTITY);
    add_line(&mut table, 0, VELOCITY);
    assert_eq!(table.list_tracks(get_time(0)), []);
    add_line(&mut table, 5, POSITION);
    let track = table.list_tracks(get_time(7)).remove(0);
    let position = track.fix.to_gnss_fix();
    assert_eq!((track.format_name().as_str(), track.age_ms), ("N123", 2000));
    assert_eq!(
        (position.latitude_deg, position.longitude_deg),
        (44.07, -121.3)
    );
    assert_eq!(
        (position.altitude_hae_m, track.height_error_m),
        (Some(1524.0), 400.0)
    );
    assert_eq!(
        (position.ground_velocity_mps, position.climb_mps),
        (Some([0.0, 51.5]), Some(-6.0))
    );
    assert_eq!(table.list_tracks(get_time(12))[0].fix.ground_velocity, None);
    assert_eq!(table.list_tracks(get_time(16)), []);

    add_line(&mut table, 20, &POSITION.replace("5000", "5000H"));
    assert_eq!(table.list_tracks(get_time(20))[0].height_error_m, 0.0);
    add_line(&mut table, 21, &POSITION.replace(",0\r", ",-1\r"));
    assert_eq!(table.list_tracks(get_time(21)), []);
}

#[test]
fn damaged_line_gives_no_position() {
    for line in [
        &POSITION[..40],
        &POSITION.replace("A1B2C3", "+1B2C3"),
        &POSITION.replace("44.07", "NaN"),
        &POSITION.replace("44.07", "94.07"),
    ] {
        let mut table = AdsbTable::default();
        if let Some(report) = parse_basestation_line(line.as_bytes()) {
            table.add_report(get_time(0), report);
        }
        assert_eq!(table.list_tracks(get_time(0)), [], "{line}");
    }
}

#[test]
fn full_table_drops_the_highest_aircraft_and_an_ignored_one_is_never_listed() {
    let mut table = AdsbTable::default();
    table.ignored_addresses.push(AdsbAddress(7));
    for index in 0..1000 {
        if index == 500 {
            add_line(&mut table, 0, POSITION);
        }
        let line = POSITION.replace("A1B2C3", &format!("{index:06X}"));
        add_line(
            &mut table,
            0,
            &line.replace("5000", if index == 7 { "0" } else { "35000" }),
        );
    }
    let addresses = Vec::from_iter(
        table
            .list_tracks(get_time(0))
            .iter()
            .map(|track| track.address.0),
    );
    assert_eq!(addresses.len(), MAX_TRACK_COUNT);
    assert!(addresses.contains(&0xA1B2C3) && !addresses.contains(&7));
}

#[test]
fn autopilots_report_keeps_its_age_and_the_nodes_own_is_not_read_back() {
    let vehicle = ADSB_VEHICLE_DATA {
        ICAO_address: 0xA1B2C3,
        lat: 440_700_000,
        lon: -1_213_000_000,
        altitude: 1_500_000,
        tslc: 3,
        flags: AdsbFlags::ADSB_FLAGS_VALID_COORDS,
        ..Default::default()
    };
    let mut table = AdsbTable::default();
    table.add_report(
        get_time(0),
        decode_adsb_vehicle(&MavMessage::ADSB_VEHICLE(vehicle)).unwrap(),
    );
    let track = table.list_tracks(get_time(1)).remove(0);
    assert_eq!((track.age_ms, track.is_known_to_autopilot), (4000, true));
    assert_eq!(
        (track.fix.altitude_hae_m, track.fix.ground_velocity),
        (None, None)
    );
    let echo = make_adsb_vehicle(&make_adsb_profile(&track), &track.fix, &track.fix, 0.0, 0);
    assert_eq!(decode_adsb_vehicle(&echo), None);
}

#[test]
fn report_hides_only_a_track_that_it_agrees_with() {
    let mut reports = TrafficReports::default();
    // Unit 1 is honest. Each other report is younger.
    for (unit, time_ms, latitude, height_m) in
        [(1, 0, 0, 900), (2, 500, 5000, 900), (3, 600, 0, 2000)]
    {
        let track = ReportedTrack {
            address: 7,
            callsign: String::new(),
            fix: Fix {
                altitude_hae_m: Some(height_m),
                ..PerimeterVertex {
                    latitude,
                    longitude: 0,
                }
                .into()
            },
            height_error_m: 0,
            age_ms: 0,
        };
        reports.set_report(UnitId(unit), time_ms, vec![track]);
    }
    let list_reporters = |tracks| {
        let merged = merge_tracks(tracks, AdsbTrack::covers);
        Vec::from_iter(merged.iter().map(|track| track.reporter.map(|unit| unit.0)))
    };
    let mut tracks = reports.list_tracks(1000);
    assert_eq!(list_reporters(tracks.clone()), [Some(3), Some(2), Some(1)]);
    tracks.push(AdsbTrack {
        reporter: None,
        age_ms: 1500,
        ..tracks[0].clone()
    });
    assert_eq!(list_reporters(tracks), [None, Some(3), Some(2)]);
    assert_eq!(list_reporters(reports.list_tracks(10_550)), [Some(3)]);
}

/// Returns the age in seconds of a line that the receiver wrote `sent_s` after 10:00.
fn measure_age_s(
    reader: &mut BaseStationReader,
    arrival_s: u64,
    sent_s: u64,
    system_time_ms: i64,
) -> f64 {
    let times = format!(
        ",,,2027/01/10,10:{:02}:{:02}.000,,",
        sent_s / 60,
        sent_s % 60
    );
    let line = POSITION.replacen(",,,,,,", &times, 1);
    let report = reader.parse_line(get_time(arrival_s), system_time_ms, line.as_bytes());
    report.unwrap().age.as_secs_f64().round()
}

#[test]
fn gradual_and_lasting_delays_count_until_the_receivers_time_is_the_hosts() {
    let mut reader = BaseStationReader::default();
    for arrival_s in 0..100 {
        // The delay grows by half of the time, up to 25 s.
        let delay_s = arrival_s.min(50) / 2;
        let age_s = measure_age_s(&mut reader, arrival_s, arrival_s - delay_s, CLOCK_OFFSET_MS);
        assert!(
            delay_s < 2 || age_s == delay_s as f64,
            "{age_s} s at {arrival_s} s"
        );
    }
    assert_eq!(measure_age_s(&mut reader, 100, 75, 75_000), 0.0);
    assert_eq!(measure_age_s(&mut reader, 101, 76, CLOCK_OFFSET_MS), 0.0);
}

#[test]
fn full_table_keeps_a_near_helicopter_beside_a_far_airport() {
    for (airport_type, airport_flag) in [("MSG,2", ",-1\r"), ("MSG,3", ",0\r")] {
        let mut table = AdsbTable::default();
        table.fleet_position = Some(GnssFix {
            latitude_deg: 44.07,
            longitude_deg: -121.3,
            altitude_hae_m: Some(1000.0),
            ground_velocity_mps: None,
            climb_mps: None,
        });
        add_line(&mut table, 0, POSITION);
        let far_line = (POSITION
            .replace("MSG,3", airport_type)
            .replace(",0\r", airport_flag))
        .replace("5000,,,44.07", "500,,,44.6");
        for index in 0..300 {
            add_line(
                &mut table,
                1,
                &far_line.replace("A1B2C3", &format!("{index:06X}")),
            );
        }
        let tracks = table.list_tracks(get_time(1));
        assert!(
            tracks.iter().any(|track| track.address.0 == 0xA1B2C3),
            "{airport_type}"
        );
    }
}

#[test]
fn airborne_position_ends_the_ground_state_and_an_altitude_of_zero_is_unknown() {
    let mut table = AdsbTable::default();
    add_line(
        &mut table,
        0,
        "MSG,2,1,1,A1B2C3,1,,,,,,,0,,44.07,-121.3,,,,,,-1",
    );
    assert_eq!(table.list_tracks(get_time(0)), []);
    add_line(
        &mut table,
        1,
        "MSG,3,1,1,A1B2C3,1,,,,,,0,,,44.07,-121.3,,,,,,",
    );
    assert_eq!(table.list_tracks(get_time(1))[0].fix.altitude_hae_m, None);
}

#[test]
fn repeated_report_of_a_moving_aircraft_ages_from_its_first_copy() {
    for (hor_velocity, expected_age_ms) in [(7000, 4000), (0, 0)] {
        let vehicle = MavMessage::ADSB_VEHICLE(ADSB_VEHICLE_DATA {
            ICAO_address: 0xA1B2C3,
            hor_velocity,
            flags: AdsbFlags::ADSB_FLAGS_VALID_COORDS
                | AdsbFlags::ADSB_FLAGS_VALID_VELOCITY
                | AdsbFlags::ADSB_FLAGS_VALID_HEADING,
            ..Default::default()
        });
        let mut table = AdsbTable::default();
        for seconds in 0..=4 {
            table.add_report(get_time(seconds), decode_adsb_vehicle(&vehicle).unwrap());
        }
        assert_eq!(table.list_tracks(get_time(4))[0].age_ms, expected_age_ms);
    }
}

#[test]
fn aircraft_of_an_undefined_emitter_type_is_read() {
    let vehicle = MavMessage::ADSB_VEHICLE(ADSB_VEHICLE_DATA {
        ICAO_address: 0xA1B2C3,
        tslc: 1,
        ..Default::default()
    });
    let mut frame = Vec::new();
    mavlink::write_v2_msg(&mut frame, Default::default(), &vehicle).unwrap();
    for emitter_type in 0..=u8::MAX {
        // The payload follows 10 bytes of header, and 184 is this message's CRC_EXTRA.
        frame[10 + 36] = emitter_type;
        let checksum = mavlink::calculate_crc(&frame[1..48], 184);
        frame[48..].copy_from_slice(&checksum.to_le_bytes());
        let (_, message) = read_message(&mut MavlinkReader::new(&frame[..])).unwrap();
        assert_eq!(decode_adsb_vehicle(&message).unwrap().address.0, 0xA1B2C3);
    }
}

/// Known issue: "Late or missing ADS-B tracks".
#[test]
#[should_panic(expected = "the delay counted as a step")]
fn lasting_delay_that_begins_under_an_empty_sky_counts() {
    let mut reader = BaseStationReader::default();
    let ages_s = [(0, 0), (66, 60), (69, 63)]
        .map(|(arrival_s, sent_s)| measure_age_s(&mut reader, arrival_s, sent_s, CLOCK_OFFSET_MS));
    assert_eq!(ages_s, [0.0, 6.0, 6.0], "the delay counted as a step");
}

#[test]
fn lines_with_random_digits_and_times_leave_only_recent_tracks() {
    let template = "MSG,3,1,1,A1B2C3,1,,,2027/01/10,10:00:00.000,,5000,100,90,44.07,-121.3,0,,,,,";
    let (mut reader, mut table) = (BaseStationReader::default(), AdsbTable::default());
    for index in 0..20_000 {
        let (mut line, now) = (template.as_bytes().to_vec(), get_time(index / 1000));
        for random in (0..6).map(|draw| firemesh_types::mix_pair(index, draw) as usize) {
            let byte = &mut line[random % template.len()];
            if byte.is_ascii_hexdigit() {
                *byte = b"0123456789-e"[(random >> 16) % 12];
            }
        }
        if let Some(report) = reader.parse_line(now, CLOCK_OFFSET_MS, &line) {
            table.add_report(now, report);
        }
    }
    let tracks = table.list_tracks(get_time(20));
    assert!((1..=MAX_TRACK_COUNT).contains(&tracks.len()));
    assert!(tracks.iter().all(|track| track.age_ms <= 10_000));
}

#[test]
fn corrected_receiver_clock_may_be_slightly_ahead_of_the_hosts() {
    let mut reader = BaseStationReader::default();
    // The clock is 15 s ahead, and is corrected during a gap of 17 s.
    assert_eq!(measure_age_s(&mut reader, 0, 15, 0), 0.0);
    assert_eq!(measure_age_s(&mut reader, 17, 17, 16_950), 0.0);
}

#[test]
fn constant_time_gives_no_delay() {
    let mut reader = BaseStationReader::default();
    for arrival_s in 0..20 {
        let age_s = measure_age_s(&mut reader, arrival_s, 0, CLOCK_OFFSET_MS);
        assert_eq!(age_s, 0.0, "at {arrival_s} s");
    }
}

/// Known issue: "A receiver's clock that falls behind".
#[test]
#[should_panic(expected = "the slew counted as a delay")]
fn slewed_receiver_clock_gives_no_delay() {
    let mut reader = BaseStationReader::default();
    for arrival_s in 0..150 {
        let sent_s = 60 + arrival_s - arrival_s / 12;
        let age_s = measure_age_s(&mut reader, arrival_s, sent_s, arrival_s as i64 * 1000);
        assert!(age_s <= 10.0, "the slew counted as a delay");
    }
}
