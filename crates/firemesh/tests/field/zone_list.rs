//! The size of `GET /v1/zones`.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use serde_json::json;

use crate::emergencies::post_json;
use crate::fleet::{API_PORT, Fleet};
use crate::receiver::Receiver;
use crate::zones::wait_for_zones;

#[test]
fn large_zone_list_is_streamed_and_whole() {
    let fleet = Fleet::enroll_units("callsign,kind,role\nBase,crew,command\n");
    let receiver = Receiver::start_stationary(4.0);
    let base = fleet.start_node("units/0000-base", &receiver);
    base.wait_until_live("Base");
    let names = Vec::from_iter((0..48).map(|index| format!("Line {index}")));
    let zones = Vec::from_iter((1..).zip(&names).map(|(index, name)| {
        let vertices = (0..120).map(|step| {
            let latitude_deg = 44.1 + 0.01 * f64::from(index) + 0.00111 * f64::from(step % 2);
            [-121.3 + 0.00111 * f64::from(step), latitude_deg]
        });
        let geometry = json!({"type": "LineString", "coordinates": Vec::from_iter(vertices)});
        json!({"kind": "escape_route", "name": name, "geometry": geometry})
    }));
    post_json(&base, "/v1/zones", &json!({"zones": zones}));
    wait_for_zones(&base, &Vec::from_iter(names.iter().map(String::as_str)));

    let mut stream = TcpStream::connect((base.host, API_PORT)).unwrap();
    write!(stream, "GET /v1/zones HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n").unwrap();
    let lines = BufReader::new(stream).lines().map(Result::unwrap);
    let headers = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    assert!(
        headers
            .iter()
            .any(|line| line == "transfer-encoding: chunked"),
        "{headers:?}"
    );
}
