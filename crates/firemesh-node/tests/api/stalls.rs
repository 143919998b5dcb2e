//! A hung disk and a slow reader.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::Duration;
use std::{fs, thread};

use firemesh_types::{FeedEvent, UnitId, UnitKind, UnitProfile};
use rustix::fs::{CWD, Mode, mkfifoat};
use socket2::{Domain, Socket, Type};

use crate::Server;

const READ_TIMEOUT: Duration = Duration::from_secs(30);

fn send_get_request(mut stream: TcpStream, path: &str) -> BufReader<TcpStream> {
    stream.set_read_timeout(Some(READ_TIMEOUT)).unwrap();
    let request = format!("GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n");
    stream.write_all(request.as_bytes()).unwrap();
    BufReader::new(stream)
}

fn rename_own_unit(server: &Server, callsign: &str) {
    server.node.update_state(|state| {
        state.apply_event(&FeedEvent::Enrolled(UnitProfile {
            unit: UnitId(0),
            callsign: callsign.into(),
            kind: UnitKind::Crew,
        }));
    });
}

#[test]
fn blocked_tile_read_fails_alone() {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir_all(directory.path().join("1/0")).unwrap();
    // Opening a FIFO that has no writer blocks, as a read from a hung disk does.
    mkfifoat(CWD, directory.path().join("1/0/0.png"), Mode::RWXU).unwrap();
    let server = Server::start(20, &format!("basemap.directory = {:?}", directory.path())).unwrap();
    let status_lines = ["/v1/basemap/1/0/0", "/v1/alerts"]
        .map(|path| send_get_request(TcpStream::connect(server.address).unwrap(), path))
        .map(|reader| reader.lines().next().unwrap().unwrap());
    assert_eq!(
        status_lines,
        ["HTTP/1.1 503 Service Unavailable", "HTTP/1.1 200 OK"]
    );
}

#[test]
fn pictures_do_not_queue_for_a_reader_that_pauses() {
    let server = Server::start(10, "").unwrap();
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.set_recv_buffer_size(1).unwrap();
    socket.connect(&server.address.into()).unwrap();
    let reader = send_get_request(socket.into(), "/v1/events?interval_ms=250");
    // Eight intervals, and less than the server's send timeout.
    thread::sleep(Duration::from_secs(2));
    rename_own_unit(&server, "After the pause");
    // The send timeout may end the stream if this thread was delayed.
    let picture_count = (reader.lines().map_while(Result::ok))
        .take_while(|line| !line.contains("After the pause"))
        .filter(|line| line == "event: picture")
        .count();
    // The count includes the first new picture.
    assert!(picture_count <= 3, "picture_count is {picture_count}");
}

#[test]
fn event_stream_outlasts_idle_connections() {
    let server = Server::start(10, "").unwrap();
    let connect = |path| {
        let mut lines = send_get_request(TcpStream::connect(server.address).unwrap(), path).lines();
        assert_eq!(lines.next().unwrap().unwrap(), "HTTP/1.1 200 OK");
        lines
    };
    let events = connect("/v1/events?interval_ms=250");
    let _idle_connections = [(); 64].map(|()| connect("/v1/basemap"));
    rename_own_unit(&server, "After the others");
    assert!((events.map_while(Result::ok)).any(|line| line.contains("After the others")));
}
