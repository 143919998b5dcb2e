//! What each path returns.

use std::fs;
use std::io::{BufRead, BufReader};
use std::sync::mpsc;
use std::time::Duration;

use firemesh_interop::time::parse_time;
use firemesh_node::alerts::{AlertChange, AlertEvaluator, AlertKind};
use firemesh_node::api::{Condition, Picture};
use firemesh_node::tracks::MAX_TRACK_POINT_COUNT;
use firemesh_types::{FeedEvent, PictureEntry, Trust, UnitId};
use serde_json::{Value, json};

use crate::Server;
use crate::incident::*;

/// A slow test machine must not make live units stale.
const API_TABLE: &str = "stale_after_ms = 15000";

fn get_picture(server: &Server) -> Picture {
    serde_json::from_value(server.get_json("/v1/picture")).unwrap()
}

pub fn assert_matches_openapi(server: &Server) {
    let description = server.get_json("/v1/openapi.json");
    let mut checked_count = 0;
    for (path, item) in description["paths"].as_object().unwrap() {
        let Some(operation) = item.get("get") else {
            continue;
        };
        let path = path
            .replace("{id}", &UNTRUSTED_UNIT.to_string())
            .replace("usng", "usng?latitude_deg=39.9&longitude_deg=-121.2")
            .replace("{zoom}/{x}/{y}", "1/0/0");
        let mut response = server.send_request(&path, &[], &[]);
        let content_type = response.headers()["content-type"]
            .to_str()
            .unwrap()
            .split(';')
            .next()
            .unwrap();
        let documented = match response.status().as_u16() {
            200 => &operation["responses"]["200"],
            _ => &description["components"]["responses"]["Error"],
        };
        let content = documented["content"].get(content_type);
        let Some(schema) = content
            .unwrap_or_else(|| panic!("{path} returned {content_type}"))
            .get("schema")
        else {
            continue;
        };
        let schema = json!({ "$ref": schema["$ref"], "components": description["components"] });
        let validator = jsonschema::options()
            .should_validate_formats(true)
            .build(&schema)
            .unwrap();
        let body: Value = serde_json::from_reader(response.body_mut().as_reader()).unwrap();
        assert!(
            !body["error"]
                .as_str()
                .is_some_and(|error| error.starts_with("unknown path")),
            "{path}"
        );
        if let Err(error) = validator.validate(&body) {
            panic!("{path}: {error}");
        }
        checked_count += 1;
    }
    assert!(checked_count >= 8);
}

#[test]
fn responses_match_the_openapi_description_with_and_without_time() {
    let server = Server::start(600, API_TABLE).unwrap();
    assert_matches_openapi(&server);
    server
        .node
        .update_state(|state| (state.time_base, state.perimeter) = (None, None));
    assert_matches_openapi(&server);
}

#[test]
fn picture_lists_every_unit_once_with_its_condition() {
    let picture = get_picture(&Server::start(20, API_TABLE).unwrap());
    let find_unit = |id| {
        picture
            .units
            .iter()
            .find(|unit| unit.id == UnitId(id))
            .unwrap()
    };
    let conditions = [
        0,
        STALE_UNIT,
        NO_FIX_UNIT,
        SUSPECT_UNIT,
        UNTRUSTED_UNIT,
        REVOKED_UNIT,
    ]
    .map(|id| find_unit(id).condition);
    use Condition::*;
    assert_eq!(
        conditions,
        [Live, Stale, NoFix, Suspect, Untrusted, Revoked]
    );
    let without_position: Vec<_> = (picture.units_without_position.iter())
        .map(|unit| (unit.id.0, unit.condition))
        .collect();
    assert_eq!(
        without_position,
        [(NOT_HEARD_UNIT, NotHeard), (NO_POSITION_UNIT, NoFix)]
    );
    assert_eq!(picture.units.len(), 18);
    assert_eq!(find_unit(MARKUP_UNIT).callsign, MARKUP_CALLSIGN);

    let no_fix_unit = find_unit(NO_FIX_UNIT);
    assert_eq!(
        no_fix_unit.fix_time.as_deref(),
        Some("2027-08-11T15:59:40.000Z")
    );
    let now_ms = parse_time(picture.time.as_ref().unwrap()).unwrap();
    assert_eq!(
        no_fix_unit.age_ms,
        Some((now_ms - START_TIME_MS + 20_000) as u64)
    );
    assert!(no_fix_unit.age_ms.unwrap() > no_fix_unit.last_heard_ms.unwrap() + 18_000);
}

#[test]
fn nothing_looks_fresh_or_clear_while_the_time_is_unknown() {
    let server = Server::start(20, API_TABLE).unwrap();
    server.node.update_state(|state| state.time_base = None);
    let picture = get_picture(&server);
    assert_eq!(picture.units.len(), 18);
    assert!(
        (picture.units.iter())
            .all(|unit| unit.age_ms.is_none() && unit.condition != Condition::Live)
    );
    let report = server.get_json("/v1/alerts");
    assert_eq!(report["incomplete_reasons"], json!(["no_time"]));
    assert_eq!(report["alerts"][0]["kind"], "inside_burned_ground");
    assert_eq!(report["alerts"][0]["position_age_ms"], Value::Null);
    let metrics = server.get_text("/metrics");
    assert!(metrics.contains("firemesh_time_known 0\n"));
    assert!(metrics.contains("firemesh_alerts_complete 0\n"));
    assert!(!metrics.contains("_age_") && !metrics.contains("kind=\"overdue\""));

    // The first six units have no alert that needs no time.
    let server = Server::start(6, API_TABLE).unwrap();
    (server.node).update_state(|state| (state.time_base, state.perimeter) = (None, None));
    assert_eq!(server.get_json("/v1/alerts")["alerts"], Value::Null);
    assert!(!server.get_text("/metrics").contains("firemesh_alerts{"));
}

#[test]
fn alerts_name_their_units_and_come_most_urgent_first() {
    let report = Server::start(20, API_TABLE).unwrap().get_json("/v1/alerts");
    let alerts = report["alerts"].as_array().unwrap();
    let expected_alerts = [
        ("inside_burned_ground", json!([BURNED_GROUND_UNIT])),
        ("drone_conflict", json!(CONFLICT_UNITS)),
        ("untrusted", json!([UNTRUSTED_UNIT])),
        ("overdue", json!([STALE_UNIT])),
    ];
    let indexes = expected_alerts.map(|(kind, ids)| {
        let index = alerts
            .iter()
            .position(|alert| alert["kind"] == kind && alert["unit_ids"] == ids);
        index.unwrap_or_else(|| panic!("no {kind} in {report}"))
    });
    assert!(indexes.is_sorted());
    assert_eq!(report["never_heard_count"], 2);
    assert_eq!(report["heard_without_position_count"], 1);
}

#[test]
fn perimeter_is_a_closed_counterclockwise_ring_with_version_and_age() {
    let feature = &Server::start(20, API_TABLE)
        .unwrap()
        .get_json("/v1/perimeter")["features"][0];
    assert_eq!(feature["properties"]["version"], 3);
    assert!(feature["properties"]["mapped_age_ms"].as_u64().unwrap() >= 7_200_000);
    let ring: Vec<[f64; 2]> =
        serde_json::from_value(feature["geometry"]["coordinates"][0].clone()).unwrap();
    assert_eq!(ring.first(), ring.last());
    let [east, north] = [ring[0], ring[ring.len() / 4]];
    assert!(east[0] > -121.15 && north[1] > 39.94, "{east:?} {north:?}");
}

#[test]
fn unreadable_newer_perimeter_is_reported_and_replaces_the_old_one() {
    let server = Server::start(20, API_TABLE).unwrap();
    assert_eq!(server.get_json("/v1/status")["perimeter"]["version"], 3);
    server.node.update_state(|state| {
        state.apply_event(&FeedEvent::PerimeterSet {
            version: 4,
            payload: vec![99],
        })
    });
    let status = server.get_json("/v1/status");
    assert!(status["perimeter"].is_null());
    assert!(
        status["perimeter_error"]
            .as_str()
            .unwrap()
            .contains("version 4")
    );
    let report = server.get_json("/v1/alerts");
    assert_eq!(report["has_perimeter"], false);
    assert!(
        report["incomplete_reasons"]
            .to_string()
            .contains("unreadable_perimeter")
    );
}

#[test]
fn track_is_thinned_bounded_and_continued_by_a_new_key() {
    let server = Server::start(20, API_TABLE).unwrap();
    let count_points = || {
        server.get_json("/v1/units/0/track")["points"]
            .as_array()
            .unwrap()
            .len()
    };
    let advance = |steps: std::ops::RangeInclusive<i64>| {
        server.node.update_state(|state| {
            steps.for_each(|step| move_units(state, START_TIME_MS + step * 500))
        });
    };
    assert_eq!(count_points(), 25);
    advance(1..=20);
    assert_eq!(count_points(), 27);
    advance(21..=2000);
    assert_eq!(count_points(), MAX_TRACK_POINT_COUNT);
    server.node.update_state(|state| {
        let mut entry = state.units[0].as_ref().unwrap().entry.unwrap();
        entry.key.epoch += 1;
        // The replaced key has claimed three points since this time.
        entry.report.fix.as_mut().unwrap().time_ms -= 12_000;
        state.apply_event(&FeedEvent::Shown(entry));
    });
    let points = server.get_json("/v1/units/0/track")["points"].take();
    let epochs = points
        .as_array()
        .unwrap()
        .iter()
        .map(|point| &point["key_epoch"]);
    let expected = [vec![0; MAX_TRACK_POINT_COUNT - 3], vec![1]].concat();
    assert_eq!(Vec::from_iter(epochs.cloned()), expected);
}

#[test]
fn proof_is_returned_unchanged_and_described_only_if_it_verifies() {
    let server = Server::start(20, API_TABLE).unwrap();
    server
        .node
        .update_state(|state| state.authority_public_key = Some([1; 32]));
    assert_eq!(
        server
            .get_text(&format!("/v1/units/{UNTRUSTED_UNIT}/proof"))
            .as_bytes(),
        PROOF_FILE
    );
    assert_eq!(
        server.get_status_code(&format!("/v1/units/{UNTRUSTED_UNIT}/proof.json"), &[]),
        500
    );
}

#[test]
fn metrics_count_dropped_frames_by_reason_and_units_by_condition() {
    let metrics = Server::start(20, API_TABLE).unwrap().get_text("/metrics");
    for line in [
        "firemesh_dropped_frames_total{reason=\"bad_tag\"} 17",
        "firemesh_dropped_frames_total{reason=\"duplicate\"} 4210",
        "firemesh_units{condition=\"no_fix\"} 2",
        "firemesh_alerts{kind=\"inside_burned_ground\"} 1",
        "firemesh_frame_loss_ratio 0.38",
    ] {
        assert!(
            metrics.lines().any(|other| other == line),
            "no {line} in {metrics}"
        );
    }
}

#[test]
fn event_stream_repeats_picture_alerts_and_status() {
    let server = Server::start(20, API_TABLE).unwrap();
    let body = server
        .send_request("/v1/events?interval_ms=250", &[], &[])
        .into_body();
    let lines: Vec<_> = BufReader::new(body.into_reader())
        .lines()
        .take(11)
        .map(Result::unwrap)
        .collect();
    let names: Vec<_> = lines
        .iter()
        .filter_map(|line| line.strip_prefix("event: "))
        .collect();
    assert_eq!(names, ["picture", "alerts", "status", "picture"]);
    let [first, second] = [1, 10]
        .map(|index| serde_json::from_str::<Picture>(&lines[index]["data: ".len()..]).unwrap());
    assert!(second.time > first.time);
}

#[test]
fn event_stream_adds_the_messages_on_request() {
    let server = Server::start(20, API_TABLE).unwrap();
    let response = server.send_request("/v1/events?messages=true", &[], &[]);
    let lines = BufReader::new(response.into_body().into_reader()).lines();
    let lines = Vec::from_iter(lines.skip(9).take(2).map(Result::unwrap));
    let expected = format!("data: {}", server.get_text("/v1/messages"));
    assert_eq!(lines, ["event: messages", &expected]);
}

#[test]
fn basemap_serves_the_tiles_of_its_directory() {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir_all(directory.path().join("12/668")).unwrap();
    fs::write(directory.path().join("12/668/1552.jpg"), "tile").unwrap();
    let api_table = format!(
        "basemap = {{ directory = {:?}, attribution = 'USGS' }}",
        directory.path()
    );
    let server = Server::start(20, &api_table).unwrap();
    assert_eq!(
        server.get_json("/v1/basemap"),
        json!({ "zoom_levels": [12], "attribution": "USGS" })
    );
    assert_eq!(server.get_text("/v1/basemap/12/668/1552"), "tile");
    assert_eq!(server.get_status_code("/v1/basemap/12/668/1553", &[]), 404);
}

#[test]
fn basemap_that_is_mounted_after_the_start_is_served() {
    for name in ["", "missing"] {
        let mount_point = tempfile::tempdir().unwrap();
        let directory = mount_point.path().join(name);
        let server = Server::start(20, &format!("basemap.directory = {directory:?}")).unwrap();
        assert_eq!(server.get_json("/v1/basemap"), json!(null));
        fs::create_dir_all(directory.join("12/668")).unwrap();
        fs::write(directory.join("12/668/1552.jpg"), "tile").unwrap();
        assert_eq!(server.get_json("/v1/basemap")["zoom_levels"], json!([12]));
        assert_eq!(server.get_text("/v1/basemap/12/668/1552"), "tile");
    }
}

#[test]
fn subscriber_gets_each_transition_without_any_request() {
    let node = create_node(20);
    let evaluator = AlertEvaluator::new(Default::default(), node.clone()).unwrap();
    let (sender, receiver) = mpsc::channel();
    evaluator.subscribe(move |transition| {
        if transition.alert.kind == AlertKind::Untrusted {
            let _ = sender.send((transition.change, transition.alert.callsigns.clone()));
        }
    });
    evaluator.start_passes().unwrap();
    let receive_transition = || receiver.recv_timeout(Duration::from_secs(15)).unwrap();
    let callsigns = vec![format!("Crew {UNTRUSTED_UNIT}")];
    assert_eq!(
        receive_transition(),
        (AlertChange::Raised, callsigns.clone())
    );
    node.update_state(|state| {
        let mut entry = state.units[usize::from(UNTRUSTED_UNIT)]
            .as_ref()
            .unwrap()
            .entry
            .unwrap();
        (entry.key.epoch, entry.trust) = (1, Trust::Trusted);
        state.apply_event(&FeedEvent::Shown(entry));
    });
    assert_eq!(receive_transition(), (AlertChange::Cleared, callsigns));
}

#[test]
fn picture_has_no_lower_sequence_after_a_correction_or_a_restart() {
    let server = Server::start(2, "").unwrap();
    let entry = (server.node).read_state(|state| state.units[1].as_ref().unwrap().entry.unwrap());
    let (sequence, profile) = (
        entry.sequence,
        (server.node).read_state(|state| (*state.units[1].as_ref().unwrap().profile).clone()),
    );
    for is_restarted in [false, true] {
        for (sequence, expected) in [(sequence - 1, None), (sequence, Some(sequence))] {
            server.node.update_state(|state| {
                if is_restarted {
                    state.units[1] = None;
                    (state.stored_max_sequences).insert(UnitId(1), entry.sequence);
                    state.apply_event(&FeedEvent::Enrolled(profile.clone()));
                }
                state.apply_event(&FeedEvent::Shown(PictureEntry { sequence, ..entry }));
            });
            let unit = &server.get_json("/v1/picture")["units"][1];
            assert_eq!(
                (unit["id"].as_u64(), unit["sequence"].as_u64()),
                (Some(1), expected)
            );
        }
    }
}
