//! The token, the guards, bad requests and slow clients.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use firemesh_node::api::{self, ApiConfig, MAX_RECORD_FILE_BYTES, RECORD_FILE_CONTENT_TYPE};

use crate::Server;
use crate::incident::{RECORD_FILE, create_node};

const TOKEN: &str = "0123456789abcdef";
const RECORD_HEADER: (&str, &str) = ("content-type", RECORD_FILE_CONTENT_TYPE);

fn get_start_error(api_table: &str) -> String {
    format!("{:#}", Server::start(20, api_table).err().unwrap())
}

#[test]
fn address_other_than_loopback_requires_a_token() {
    let config = ApiConfig {
        listen: "0.0.0.0:0".parse().unwrap(),
        ..ApiConfig::default()
    };
    let error = api::start_server(&config, create_node(20)).unwrap_err();
    assert!(error.to_string().contains("api.token_file is required"));
}

#[test]
fn server_starts_before_the_host_has_its_address() {
    let directory = tempfile::tempdir().unwrap();
    let token_file = directory.path().join("token");
    fs::write(&token_file, TOKEN).unwrap();
    let config = ApiConfig {
        // Reserved for documentation.
        listen: "203.0.113.1:0".parse().unwrap(),
        token_file: Some(token_file),
        ..ApiConfig::default()
    };
    api::start_server(&config, create_node(20)).unwrap();
}

#[test]
fn bad_configuration_is_refused_by_key() {
    let directory = tempfile::tempdir().unwrap();
    let token_file = directory.path().join("token");
    fs::write(&token_file, "short").unwrap();
    assert!(get_start_error(&format!("token_file = {token_file:?}")).contains("16 or more"));
    assert!(
        get_start_error("alerts.crew_overdue_s = -1").contains("api.alerts.crew_overdue_s is -1")
    );
}

#[test]
fn token_guards_every_documented_path() {
    let directory = tempfile::tempdir().unwrap();
    let token_file = directory.path().join("token");
    fs::write(&token_file, format!("\u{feff}{TOKEN}\r\n\r\n")).unwrap();
    let server = Server::start(20, &format!("token_file = {token_file:?}")).unwrap();
    for path in server.get_json("/v1/openapi.json")["paths"]
        .as_object()
        .unwrap()
        .keys()
    {
        let path = path.replace(['{', '}'], "");
        assert_eq!(server.get_status_code(&path, &[]), 401, "{path}");
    }
    let get_code = |token: &str| {
        let headers = [
            ("authorization", &*format!("Bearer {token}")),
            ("host", "engine-7.local"),
        ];
        server.get_status_code("/v1/picture", &headers)
    };
    assert_eq!(
        [TOKEN, &TOKEN[1..], "0123456789abcdeF", ""].map(get_code),
        [200, 401, 401, 401]
    );
    assert_eq!(server.get_status_code("/", &[]), 200);
}

#[test]
fn read_token_reads_and_posts_nothing() {
    const READ_TOKEN: &str = "fedcba9876543210";
    let directory = tempfile::tempdir().unwrap();
    let [token_file, read_token_file] = [TOKEN, READ_TOKEN].map(|token| {
        let path = directory.path().join(token);
        fs::write(&path, token).unwrap();
        path
    });
    let table = format!("token_file = {token_file:?}\nread_token_file = {read_token_file:?}");
    let server = Server::start(20, &table).unwrap();
    let send_request = |token, path: &str, body: &[u8]| {
        let headers = [("authorization", &*format!("Bearer {token}"))];
        server.send_request(path, &headers, body).status().as_u16()
    };
    assert_eq!(send_request(READ_TOKEN, "/v1/messages", b""), 200);
    let description = server.get_json("/v1/openapi.json");
    let paths = description["paths"].as_object().unwrap().iter();
    let post_paths = Vec::from_iter(paths.filter(|(_, item)| item.get("post").is_some()));
    assert!(post_paths.len() >= 8);
    for (path, _) in post_paths {
        let path = path.replace(['{', '}'], "");
        // The full token passes, and then lacks the content type.
        let codes = ["", READ_TOKEN, TOKEN].map(|token| send_request(token, &path, b"{}"));
        assert_eq!(codes, [401, 403, 415], "{path}");
    }
    let error = get_start_error(&format!("read_token_file = {read_token_file:?}"));
    assert!(error.contains("api.read_token_file needs api.token_file"));
}

#[test]
fn only_a_loopback_host_header_is_served_without_a_token() {
    let server = Server::start(20, "").unwrap();
    let get_code = |host| server.get_status_code("/v1/picture", &[("host", host)]);
    assert_eq!(
        ["LOCALHOST:7600", "127.0.0.1", "[::1]:7600"].map(get_code),
        [200; 3]
    );
    assert_eq!(
        [
            "site.example",
            "localhost.example:7600",
            "127.0.0.1.example"
        ]
        .map(get_code),
        [403; 3]
    );
}

#[test]
fn records_are_submitted_unless_the_post_is_cross_site_or_bad() {
    let server = Server::start(20, "").unwrap();
    let post = |headers: &[(&str, &str)], body: &[u8]| {
        let mut response = server.send_request("/v1/records", headers, body);
        (
            response.status().as_u16(),
            response.body_mut().read_to_string().unwrap(),
        )
    };
    let own_origin = format!("http://{}", server.address);
    assert_eq!(
        post(&[RECORD_HEADER, ("origin", &own_origin)], RECORD_FILE),
        (200, r#"{"record_count":2,"new_record_count":1}"#.into())
    );
    assert_eq!(
        post(&[RECORD_HEADER], b"other"),
        (422, r#"{"error":"not a record file"}"#.into())
    );
    for origin in ["http://site.example", "http://127.0.0.1:1", "null"] {
        assert_eq!(
            post(&[RECORD_HEADER, ("origin", origin)], RECORD_FILE).0,
            403
        );
    }
    assert_eq!(post(&[("content-type", "text/plain")], RECORD_FILE).0, 415);
    assert_eq!(
        post(&[RECORD_HEADER], &vec![0; MAX_RECORD_FILE_BYTES + 1]).0,
        413
    );
}

#[test]
fn bad_parameters_get_a_json_error() {
    let server = Server::start(20, "").unwrap();
    for (path, expected_code) in [
        ("/v1/units/99999/track", 400),
        ("/v1/units/500/track", 404),
        ("/v1/units/0/proof", 404),
        ("/v1/units/6/proof?key_epoch=1", 404),
        ("/v1/units/6/proof?epoch=1", 400),
        ("/v1/events?interval_ms=0", 400),
        ("/v1/basemap/1/%2e%2e/0", 400),
        ("/v2/picture", 404),
    ] {
        assert_eq!(server.get_status_code(path, &[]), expected_code, "{path}");
        assert!(server.get_json(path)["error"].is_string(), "{path}");
    }
}

#[test]
fn stalled_event_client_is_disconnected_without_a_backlog_while_another_reads() {
    let server = Server::start(600, "").unwrap();
    let mut stalled = TcpStream::connect(server.address).unwrap();
    stalled
        .write_all(b"GET /v1/events?interval_ms=250 HTTP/1.1\r\nHost: localhost\r\n\r\n")
        .unwrap();

    // 40 pictures take 10 s, twice the send timeout.
    let body = server
        .send_request("/v1/events?interval_ms=250", &[], &[])
        .into_body();
    let lines = BufReader::new(body.into_reader())
        .lines()
        .map(Result::unwrap);
    assert_eq!(
        lines
            .filter(|line| line == "event: picture")
            .take(40)
            .count(),
        40
    );

    stalled
        .set_read_timeout(Some(Duration::from_secs(10)))
        .unwrap();
    let mut backlog = Vec::new();
    let result = stalled.take(2_000_000).read_to_end(&mut backlog);
    assert_eq!(
        result.unwrap_err().kind(),
        std::io::ErrorKind::ConnectionReset
    );
}

/// Sends a request on an open connection. Returns the status line, or `None` if it was closed.
fn send_head_request(stream: &mut TcpStream, token: &str) -> Option<String> {
    let request = format!(
        "HEAD /v1/alerts HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\r\n"
    );
    // Shorter than the timeout after which the server closes an idle connection anyway.
    stream
        .set_read_timeout(Some(Duration::from_secs(5)))
        .unwrap();
    stream.write_all(request.as_bytes()).ok()?;
    let lines = BufReader::new(stream).lines().map_while(Result::ok);
    Vec::from_iter(lines.take_while(|line| !line.is_empty()))
        .into_iter()
        .next()
}

#[test]
fn open_connections_keep_out_no_holder_of_the_token() {
    let directory = tempfile::tempdir().unwrap();
    let token_file = directory.path().join("token");
    fs::write(&token_file, TOKEN).unwrap();
    let server = Server::start(20, &format!("token_file = {token_file:?}")).unwrap();
    let connect = |token: &str, expected_code: &str| {
        let mut stream = TcpStream::connect(server.address).unwrap();
        let status_line = send_head_request(&mut stream, token).expect("the server answers");
        assert!(status_line.contains(expected_code), "{status_line}");
        stream
    };
    let mut holder = connect(TOKEN, "200");
    let mut strangers = Vec::from_iter((0..200).map(|_| connect("wrong", "401")));
    assert!(send_head_request(&mut holder, TOKEN).is_some());
    assert_eq!(send_head_request(&mut strangers[0], "wrong"), None);

    // Holders displace only the holder whose latest request is the oldest.
    let mut holders = Vec::from_iter((0..64).map(|_| connect(TOKEN, "200")));
    assert_eq!(send_head_request(&mut holder, TOKEN), None);
    assert!(send_head_request(&mut holders[0], TOKEN).is_some());
}
