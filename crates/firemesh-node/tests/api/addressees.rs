//! Which units an order or a stand-down selects after key changes.

use std::sync::mpsc::{Receiver, channel};

use firemesh_node::handle::Command;
use firemesh_node::shared::NodeState;
use firemesh_types::*;
use serde_json::json;

use super::*;

const CREW: UnitId = UnitId(1);

/// Units 1 and 2 are crews of division A that have a position. Unit 0 is the node's own.
fn start_server(events: &[FeedEvent]) -> (Server, Receiver<Vec<MessageBody>>) {
    let mut state = NodeState::new(UnitId(0), incident::SLOT_MS);
    for unit in (0..3).map(UnitId) {
        let (callsign, kind) = (format!("Crew {unit}"), UnitKind::Crew);
        state.apply_event(&FeedEvent::Enrolled(UnitProfile {
            unit,
            callsign,
            kind,
        }));
        let division = (unit.0 > 0).then(|| "A".to_owned());
        state.apply_event(&FeedEvent::Certified {
            unit,
            role: None,
            division,
        });
    }
    incident::move_units(&mut state, incident::START_TIME_MS);
    events.iter().for_each(|event| state.apply_event(event));
    let (sender, receiver) = channel();
    let node = NodeHandle::new(state, move |command| {
        if let Command::SendMessages { bodies, reply } = command {
            sender.send(bodies).unwrap();
            reply.send(Ok(Vec::new())).unwrap();
        }
    });
    let config: ApiConfig = toml::from_str("listen = '127.0.0.1:0'").unwrap();
    let address = api::start_server(&config, node.clone()).unwrap();
    (Server { node, address }, receiver)
}

/// Returns the ids of the units that the signed messages address.
fn post_request(
    (server, receiver): &(Server, Receiver<Vec<MessageBody>>),
    path: &str,
    request: Value,
) -> Vec<u16> {
    let headers = [("content-type", "application/json")];
    let response = server.send_request(path, &headers, request.to_string().as_bytes());
    assert_eq!(response.status(), 200, "{request}");
    let units = (receiver.recv().unwrap().into_iter()).flat_map(|body| match body {
        MessageBody::Order { addressees, .. } => Vec::from_iter(addressees.iter()),
        body => Vec::from_iter(body.get_subject()),
    });
    units.map(|unit| unit.0).collect()
}

#[test]
fn order_includes_a_readmitted_crew_whose_last_position_is_under_its_revoked_key() {
    let fixture = start_server(&[FeedEvent::KeyRevoked(KeyId {
        unit: CREW,
        epoch: 0,
    })]);
    fixture.0.node.update_state(|state| {
        let crew = state.units[CREW.to_index()].as_mut().unwrap();
        crew.entry.as_mut().unwrap().trust = Trust::Revoked;
    });
    let request = json!({"text": "Evacuate", "everyone": true});
    assert_eq!(post_request(&fixture, "/v1/orders", request.clone()), [2]);
    let event = FeedEvent::KeyReplaced(KeyId {
        unit: CREW,
        epoch: 1,
    });
    fixture
        .0
        .node
        .update_state(|state| state.apply_event(&event));
    assert_eq!(post_request(&fixture, "/v1/orders", request), [1, 2]);
}

#[test]
fn crew_that_a_revoked_key_has_moved_gets_the_orders_of_both_divisions_and_no_stand_down() {
    let division = "B".to_owned();
    let message = Message {
        id: MessageId::MIN,
        key: KeyId {
            unit: UnitId(0),
            epoch: 0,
        },
        time_ms: None,
        serial: 1,
        body: MessageBody::Division {
            unit: CREW,
            division,
        },
    };
    let trust = Trust::Revoked;
    let fixture = start_server(&[FeedEvent::MessageShown(Box::new(ShownMessage {
        message,
        trust,
    }))]);
    for (path, request, expected) in [
        (
            "/v1/orders",
            json!({"text": "Go", "divisions": ["A"]}),
            vec![1, 2],
        ),
        (
            "/v1/orders",
            json!({"text": "Go", "divisions": ["B"]}),
            vec![1],
        ),
        (
            "/v1/duty",
            json!({"state": "on_duty", "divisions": ["B"]}),
            vec![1],
        ),
        (
            "/v1/duty",
            json!({"state": "off_shift", "divisions": ["A"]}),
            vec![2],
        ),
    ] {
        assert_eq!(
            post_request(&fixture, path, request.clone()),
            expected,
            "{request}"
        );
    }
}
