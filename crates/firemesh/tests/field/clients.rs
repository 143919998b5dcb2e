//! A TAK client and an autopilot.

use std::io::{BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use firemesh_interop::mavlink::{MavMessage, MavlinkReader};
use firemesh_interop::time::parse_time;
use firemesh_node::clock::read_wall_clock_ms;
use firemesh_types::UnixMs;
use mavlink::dialects::common::ADSB_VEHICLE_DATA;

use crate::fleet::{COT_PORT, Node, STARTUP_TIMEOUT};

const EVENT_END: &[u8] = b"</event>";
const READ_TIMEOUT: Duration = Duration::from_secs(5);

pub struct CotClient(BufReader<TcpStream>);

/// Everything that the stream held after the previous closing tag, up to the next.
pub struct CotEvent(pub String);

impl CotClient {
    pub fn connect(node: &Node) -> Self {
        let stream = TcpStream::connect((node.host, COT_PORT)).unwrap();
        stream.set_read_timeout(Some(READ_TIMEOUT)).unwrap();
        Self(BufReader::new(stream))
    }

    pub fn send_text(&mut self, text: &str) {
        self.0.get_mut().write_all(text.as_bytes()).unwrap();
    }

    pub fn read_event(&mut self) -> CotEvent {
        let mut event = Vec::new();
        while !event.ends_with(EVENT_END) {
            event.push((&mut self.0).bytes().next().unwrap().unwrap());
        }
        CotEvent(String::from_utf8(event).unwrap())
    }

    pub fn read_event_of(&mut self, uid: &str) -> CotEvent {
        self.read_matching_event(uid, READ_TIMEOUT, |event| event.get_attribute("uid") == uid)
    }

    pub fn read_event_with(&mut self, text: &str) -> CotEvent {
        self.read_matching_event(text, STARTUP_TIMEOUT, |event| event.0.contains(text))
    }

    fn read_matching_event(
        &mut self,
        description: &str,
        timeout: Duration,
        is_match: impl Fn(&CotEvent) -> bool,
    ) -> CotEvent {
        let deadline = Instant::now() + timeout;
        loop {
            let event = self.read_event();
            if is_match(&event) {
                return event;
            }
            assert!(Instant::now() < deadline, "no event has {description}");
        }
    }
}

impl CotEvent {
    pub fn get_attribute(&self, name: &str) -> String {
        let document = roxmltree::Document::parse(&self.0).unwrap();
        let value = document.descendants().find_map(|node| node.attribute(name));
        value.unwrap().to_owned()
    }

    pub fn get_time_ms(&self, name: &str) -> UnixMs {
        parse_time(&self.get_attribute(name)).unwrap()
    }
}

/// Collects the traffic reports that a node sends, with their arrival times.
pub struct TrafficListener {
    pub config: String,
    pub reports: mpsc::Receiver<(UnixMs, ADSB_VEHICLE_DATA)>,
    pub warnings: mpsc::Receiver<String>,
}

impl TrafficListener {
    pub fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let config = format!(
            "output.mavlink.link = 'tcp:{}'",
            listener.local_addr().unwrap()
        );
        let (sender, reports) = mpsc::channel();
        let (warning_sender, warnings) = mpsc::channel();
        thread::spawn(move || {
            let mut reader = MavlinkReader::new(listener.accept().unwrap().0);
            while let Ok((_, message)) = reader.read_any_message() {
                if let MavMessage::ADSB_VEHICLE(report) = message {
                    let _ = sender.send((read_wall_clock_ms(), report));
                } else if let MavMessage::STATUSTEXT(status) = message {
                    let _ = warning_sender.send(status.text.to_str().unwrap().to_owned());
                }
            }
        });
        Self {
            config,
            reports,
            warnings,
        }
    }
}
