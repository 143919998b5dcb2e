//! MAVLink in and out, and Cursor-on-Target out.

use firemesh_interop::cot::CotStyle;
use firemesh_interop::mavlink::{MavMessage, MavlinkDecoder, make_adsb_vehicle};
use firemesh_types::{
    Fix, GnssEpoch, KeyId, Monotonic, Perimeter, PerimeterVertex, PictureEntry, Report, Suspicion,
    Trust, UnitId, UnitKind, UnitProfile, UnixMs,
};
use mavlink::MavHeader;
use mavlink::dialects::common::{
    GLOBAL_POSITION_INT_DATA, GPS_RAW_INT_DATA, GpsFixType, HEARTBEAT_DATA, MavAutopilot,
    SYSTEM_TIME_DATA,
};

const BOOT_TIME_MS: UnixMs = 1_800_000_000_000;
const FIX: Fix = Fix {
    time_ms: BOOT_TIME_MS,
    latitude: 1,
    longitude: -12_131_419,
    altitude_hae_m: Some(1108),
    ground_velocity: Some([0, -10]),
    climb: Some(5),
};

struct Autopilot {
    decoder: MavlinkDecoder,
    system_id: u32,
    uptime_ms: u32,
}

impl Autopilot {
    fn start_with_fix() -> Self {
        let mut autopilot = Self {
            decoder: MavlinkDecoder::new(7),
            system_id: 7,
            uptime_ms: 60_000,
        };
        autopilot.send_gnss_status(GpsFixType::GPS_FIX_TYPE_3D_FIX);
        assert_eq!(autopilot.send_position(), None, "the time is not known yet");
        autopilot.send_message(MavMessage::SYSTEM_TIME(SYSTEM_TIME_DATA {
            time_unix_usec: (BOOT_TIME_MS as u64 + 60_000) * 1000,
            time_boot_ms: 60_000,
        }));
        autopilot
    }

    fn send_message(&mut self, message: MavMessage) -> Option<GnssEpoch> {
        let header = MavHeader {
            system_id: self.system_id,
            component_id: 1,
            sequence: 0,
        };
        let now = Monotonic::from_micros(u64::from(self.uptime_ms) * 1000);
        let epochs = self.decoder.decode_message(now, header, &message);
        epochs.last().map(|epoch| epoch.epoch)
    }

    fn send_gnss_status(&mut self, fix_type: GpsFixType) {
        self.send_message(MavMessage::GPS_RAW_INT(GPS_RAW_INT_DATA {
            time_usec: u64::from(self.uptime_ms) * 1000,
            fix_type,
            alt: 100_000,
            alt_ellipsoid: 80_000,
            ..GPS_RAW_INT_DATA::default()
        }));
    }

    fn send_position(&mut self) -> Option<GnssEpoch> {
        self.uptime_ms += 200;
        self.send_message(MavMessage::GLOBAL_POSITION_INT(GLOBAL_POSITION_INT_DATA {
            time_boot_ms: self.uptime_ms,
            lat: 440_000_000,
            lon: -1_210_000_000,
            alt: 150_000,
            vy: 500,
            vz: -250,
            ..GLOBAL_POSITION_INT_DATA::default()
        }))
    }
}

#[test]
fn autopilot_position_is_dated_and_converted() {
    let epoch = Autopilot::start_with_fix().send_position().unwrap();
    assert_eq!(epoch.time_ms, BOOT_TIME_MS + 60_400);
    let fix = epoch.fix.unwrap();
    assert_eq!(fix.altitude_hae_m, Some(130.0));
    assert_eq!(fix.ground_velocity_mps, Some([0.0, 5.0]));
    assert_eq!(fix.climb_mps, Some(2.5));
}

#[test]
fn receiver_time_overrides_the_clock_of_the_autopilot() {
    for clock_error_ms in [-5000, -1200, 1200, 5000] {
        let mut autopilot = Autopilot::start_with_fix();
        for receiver_delay_ms in [40, 180, 90] {
            let true_ms = BOOT_TIME_MS + i64::from(autopilot.uptime_ms);
            autopilot.send_message(MavMessage::GPS_RAW_INT(GPS_RAW_INT_DATA {
                time_usec: (true_ms - receiver_delay_ms) as u64 * 1000,
                fix_type: GpsFixType::GPS_FIX_TYPE_3D_FIX,
                ..GPS_RAW_INT_DATA::default()
            }));
            autopilot.send_message(MavMessage::SYSTEM_TIME(SYSTEM_TIME_DATA {
                time_unix_usec: (true_ms + clock_error_ms) as u64 * 1000,
                time_boot_ms: autopilot.uptime_ms,
            }));
            let epoch = autopilot.send_position().unwrap();
            assert_eq!(epoch.time_ms, true_ms + 200 - 40);
        }
    }
}

#[test]
fn autopilot_position_needs_a_recent_gnss_fix() {
    let mut autopilot = Autopilot::start_with_fix();
    autopilot.send_position();
    autopilot.uptime_ms += 3000;
    assert_eq!(autopilot.send_position().unwrap().fix, None);
    autopilot.send_gnss_status(GpsFixType::GPS_FIX_TYPE_NO_FIX);
    assert_eq!(autopilot.send_position().unwrap().fix, None);
    autopilot.send_gnss_status(GpsFixType::GPS_FIX_TYPE_2D_FIX);
    let fix = autopilot.send_position().unwrap().fix.unwrap();
    assert_eq!(fix.altitude_hae_m, None);
}

#[test]
fn fix_type_8_is_a_fix_unless_the_autopilot_is_px4() {
    for (kind, expected_has_fix) in [
        (MavAutopilot::MAV_AUTOPILOT_ARDUPILOTMEGA, true),
        (MavAutopilot::MAV_AUTOPILOT_PX4, false),
    ] {
        let mut autopilot = Autopilot::start_with_fix();
        autopilot.send_position();
        autopilot.send_message(MavMessage::HEARTBEAT(HEARTBEAT_DATA {
            autopilot: kind,
            ..HEARTBEAT_DATA::default()
        }));
        autopilot.send_gnss_status(GpsFixType::GPS_FIX_TYPE_PPP);
        assert_eq!(
            autopilot.send_position().unwrap().fix.is_some(),
            expected_has_fix
        );
    }
}

#[test]
fn other_vehicles_and_a_rebooted_autopilot_give_no_epoch() {
    let mut autopilot = Autopilot::start_with_fix();
    autopilot.system_id = 8;
    assert_eq!(autopilot.send_position(), None);
    autopilot.system_id = 7;
    autopilot.uptime_ms = 0;
    assert_eq!(autopilot.send_position(), None);
}

fn make_profile() -> UnitProfile {
    UnitProfile {
        unit: UnitId(5),
        callsign: "<Recon> & \"drone\"\u{1}-17".into(),
        kind: UnitKind::Drone,
    }
}

#[test]
fn adsb_vehicle_has_sea_level_altitude_and_its_age_rounded_up() {
    let make_report = |fix: &Fix| match make_adsb_vehicle(&make_profile(), fix, &FIX, -19.6, 1001) {
        MavMessage::ADSB_VEHICLE(report) => report,
        other => panic!("unexpected message {other:?}"),
    };
    let report = make_report(&FIX);
    assert_eq!((report.altitude, report.tslc), (1_127_600, 2));
    assert_eq!((report.heading, report.hor_velocity), (27_000, 500));
    assert_eq!((report.ver_velocity, report.flags.bits()), (250, 159));
    assert_eq!(report.callsign.to_str(), Ok("NDRONE17"));
    let unknown = make_report(&Fix {
        altitude_hae_m: None,
        ground_velocity: None,
        climb: None,
        ..FIX
    });
    assert_eq!((unknown.altitude, unknown.hor_velocity), (1_127_600, 0));
    assert_eq!(unknown.flags.bits(), 19);
}

#[test]
fn cot_event_looks_current_only_for_a_fresh_trusted_fix() {
    let fresh = PictureEntry {
        key: KeyId {
            unit: UnitId(5),
            epoch: 1,
        },
        sequence: 0,
        hash: [0; 16],
        report: Report {
            fix: Some(FIX),
            has_fix: true,
        },
        trust: Trust::Trusted,
        suspicion: None,
        is_from_before_restart: false,
        age_offset_ms: 0,
    };
    let [mut no_fix, mut untrusted, mut revoked, mut suspect] = [fresh; 4];
    no_fix.report.has_fix = false;
    untrusted.trust = Trust::Untrusted;
    revoked.trust = Trust::Revoked;
    suspect.suspicion = Some(Suspicion::ImpossibleJump);
    for (entry, age_ms, expected_suffix) in [
        (fresh, 2000, ""),
        (fresh, 30_000, " [STALE 30s]"),
        (no_fix, 2000, " [NO FIX 2s]"),
        (untrusted, 2000, " [UNTRUSTED 2s]"),
        (revoked, 2000, " [REVOKED 2s]"),
        (suspect, 2000, " [SUSPECT 2s]"),
    ] {
        let text = CotStyle::default().encode_event(
            &make_profile(),
            &entry,
            Some(age_ms as u64),
            FIX.time_ms + age_ms,
        );
        let document = roxmltree::Document::parse(text.as_ref().unwrap()).unwrap();
        let get_attribute =
            |name: &str| document.descendants().find_map(|node| node.attribute(name));
        let expected_label = format!("<Recon> & \"drone\" -17{expected_suffix}");
        assert_eq!(get_attribute("callsign"), Some(expected_label.as_str()));
        assert_eq!(get_attribute("time"), Some("2027-01-15T08:00:00.000Z"));
        assert_eq!(get_attribute("lat"), Some("0.00001"));
        if expected_suffix.is_empty() {
            assert_eq!(get_attribute("stale"), Some("2027-01-15T08:00:10.000Z"));
            assert_eq!(get_attribute("course"), Some("270.00"));
            assert_eq!(get_attribute("eSpeed"), None);
        } else {
            assert_eq!(get_attribute("stale"), get_attribute("start"));
            let track = ["speed", "eSpeed"].map(get_attribute);
            assert_eq!(track, [Some("0.00"), Some("9999999.0")]);
        }
    }
}

#[test]
fn cot_event_of_unknown_age_keeps_its_fix_time_and_any_untrusted_type_its_doubt() {
    let entry = PictureEntry {
        key: KeyId {
            unit: make_profile().unit,
            epoch: 0,
        },
        sequence: 0,
        hash: [0; 16],
        report: Report {
            fix: Some(FIX),
            has_fix: true,
        },
        trust: Trust::Untrusted,
        suspicion: None,
        is_from_before_restart: true,
        age_offset_ms: 0,
    };
    let style = CotStyle {
        drone_type: "a-n-A-C".into(),
        ..CotStyle::default()
    };
    let text = (style.encode_event(&make_profile(), &entry, None, FIX.time_ms + 35_000)).unwrap();
    let document = roxmltree::Document::parse(&text).unwrap();
    let [time, event_type] =
        ["time", "type"].map(|name| document.root_element().attribute(name).unwrap());
    assert_eq!(
        firemesh_interop::time::parse_time(time).unwrap(),
        FIX.time_ms
    );
    assert_eq!(event_type, "a-u-A-C");
}

#[test]
fn perimeter_shapes_fit_their_limit_and_join_into_the_outline() {
    for (vertex_count, max_event_bytes, expected_is_filled) in [
        (12, 1400, true),
        (1400, 1400, false),
        (1400, 61_440, true),
        (5, 10, false),
    ] {
        let polygon = Vec::from_iter((0..vertex_count).map(|index| PerimeterVertex {
            latitude: 3_420_000 + index,
            longitude: -11_810_000 - index % 2,
        }));
        let perimeter = Perimeter {
            name: "Oak & Elm".into(),
            mapped_time_ms: Some(BOOT_TIME_MS),
            signed_time_ms: BOOT_TIME_MS,
            polygons: vec![polygon.clone()],
        };
        let events =
            CotStyle::default().encode_perimeter(&perimeter, 7, max_event_bytes, BOOT_TIME_MS);
        let mut edges = Vec::new();
        for event in &events {
            let document = roxmltree::Document::parse(event).unwrap();
            let points = Vec::from_iter(
                document
                    .descendants()
                    .filter_map(|node| node.attribute("point")),
            );
            assert!(
                event.len() <= max_event_bytes || points.len() == 2,
                "{event}"
            );
            assert_eq!(
                !event.contains("<fillColor value=\"0\""),
                expected_is_filled
            );
            edges.extend(points.windows(2).map(|edge| edge.join(" ")));
        }
        let points = Vec::from_iter(polygon.iter().chain(&polygon[..1]).map(|vertex| {
            let [longitude_deg, latitude_deg] = vertex.to_degrees();
            format!("{latitude_deg:.5},{longitude_deg:.5}")
        }));
        assert_eq!(
            edges,
            Vec::from_iter(points.windows(2).map(|edge| edge.join(" ")))
        );
    }
}
