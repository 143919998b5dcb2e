//! What the API declines to serve or to claim.

use std::thread;
use std::time::{Duration, Instant};

use firemesh_types::{FeedEvent, KeyId, Trust, UnitId};

use crate::Server;
use crate::incident::{NOT_HEARD_UNIT, UNTRUSTED_UNIT};

#[test]
fn wrong_method_gets_a_json_error() {
    let server = Server::start(20, "").unwrap();
    for (path, body) in [("/v1/status", "x"), ("/v1/alerts", "x"), ("/", "x")] {
        let mut response = server.send_request(path, &[], body.as_bytes());
        assert_eq!(response.status(), 405, "{path}");
        assert!(response.headers().contains_key("allow"), "{path}");
        let text = response.body_mut().read_to_string().unwrap();
        assert!(text.starts_with(r#"{"error":"#), "{path}: {text:?}");
    }
}

#[test]
fn static_files_are_refused_to_other_sites() {
    let server = Server::start(20, "").unwrap();
    for path in ["/", "/main.js", "/v1/openapi.json"] {
        let codes = [
            ("origin", &*format!("http://{}", server.address)),
            ("origin", "http://site.example"),
            ("host", "site.example"),
        ]
        .map(|header| server.get_status_code(path, &[header]));
        assert_eq!(codes, [200, 403, 403], "{path}");
    }
}

#[test]
fn metrics_count_no_burned_ground_alerts_without_a_perimeter() {
    let server = Server::start(20, "").unwrap();
    // A node that expects no peer has contact, and catches up within 10 s.
    server.node.update_state(|state| {
        state.units.truncate(1);
        state.perimeter = None;
    });
    let deadline = Instant::now() + Duration::from_secs(60);
    let metrics = loop {
        let metrics = server.get_text("/metrics");
        if metrics.contains("firemesh_alerts{kind=\"drone_conflict\"} 0") {
            break metrics;
        }
        assert!(Instant::now() < deadline, "{metrics}");
        thread::sleep(Duration::from_millis(200));
    };
    assert!(!metrics.contains("burned_ground"), "{metrics}");
    assert!(metrics.contains("firemesh_alerts_complete 0\n"));
}

#[test]
fn revocation_hides_neither_a_mark_nor_an_unchecked_unit() {
    let server = Server::start(20, "").unwrap();
    server.node.update_state(|state| {
        for unit in [NOT_HEARD_UNIT, UNTRUSTED_UNIT].map(UnitId) {
            state.apply_event(&FeedEvent::KeyRevoked(KeyId { unit, epoch: 0 }));
        }
        let marked_unit = state.units[usize::from(UNTRUSTED_UNIT)].as_mut().unwrap();
        marked_unit.entry.as_mut().unwrap().trust = Trust::Revoked;
    });
    let report = server.get_json("/v1/alerts");
    assert_eq!(report["never_heard_count"], 2);
    let mut alerts = report["alerts"].as_array().unwrap().iter();
    assert!(alerts.any(|alert| alert["kind"] == "untrusted" && alert["trust"] == "revoked"));
}
