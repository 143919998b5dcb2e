//! What another account of the host may post to a node without a token.

use std::io::ErrorKind;
use std::os::unix::process::CommandExt;
use std::process;

use firemesh_node::handle::Command;
use firemesh_node::shared::NodeState;
use firemesh_types::{FeedEvent, UnitId, UnitKind, UnitProfile, UnitRole};

use super::*;

const OTHER_UID: u32 = 65534;

fn start_server(role: Option<UnitRole>) -> Server {
    let (unit, kind, callsign) = (UnitId(0), UnitKind::Crew, "Base".to_owned());
    let mut state = NodeState::new(unit, incident::SLOT_MS);
    state.apply_event(&FeedEvent::Enrolled(UnitProfile {
        unit,
        callsign,
        kind,
    }));
    let division = None;
    state.apply_event(&FeedEvent::Certified {
        unit,
        role,
        division,
    });
    let node = NodeHandle::new(state, |command| {
        if let Command::SendMessages { reply, .. } = command {
            reply.send(Ok(Vec::new())).unwrap();
        }
    });
    let config: ApiConfig = toml::from_str("listen = '127.0.0.1:0'").unwrap();
    let address = api::start_server(&config, node.clone()).unwrap();
    Server { node, address }
}

/// Returns the status code, or `None` if this process may not start one as `OTHER_UID`.
fn post_as_other_account(server: &Server, path: &str) -> Option<String> {
    let request = format!(
        "POST {path} HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/json\r\ncontent-length: 2\r\n\r\n{{}}"
    );
    let script = r#"exec 3<>"/dev/tcp/127.0.0.1/$0"; printf %s "$1" >&3; read -r _ code _ <&3; printf %s "$code""#;
    let port = server.address.port().to_string();
    let mut command = process::Command::new("/bin/bash");
    command
        .args(["-c", script, &port, &request])
        .current_dir("/");
    match command.uid(OTHER_UID).output() {
        Err(error)
            if matches!(
                error.kind(),
                ErrorKind::PermissionDenied | ErrorKind::InvalidInput
            ) =>
        {
            None
        }
        output => Some(String::from_utf8(output.unwrap().stdout).unwrap()),
    }
}

#[test]
fn other_account_of_a_command_node_can_only_raise_an_emergency() {
    let (command, crew) = (start_server(Some(UnitRole::Command)), start_server(None));
    let headers = [("content-type", "application/json")];
    assert_eq!(
        command.send_request("/v1/orders", &headers, b"{}").status(),
        200
    );
    assert!(command.get_json("/v1/status")["api_restriction"].is_string());
    assert!(crew.get_json("/v1/status")["api_restriction"].is_null());
    for (server, path, expected) in [
        (&command, "/v1/emergencies", "200"),
        (&command, "/v1/orders", "403"),
        (&command, "/v1/duty", "403"),
        (&command, "/v1/zones", "403"),
        (&crew, "/v1/texts", "200"),
    ] {
        let Some(status) = post_as_other_account(server, path) else {
            return eprintln!("skipped the requests of uid {OTHER_UID}, which need root");
        };
        assert_eq!(status, expected, "{path}");
    }
}
