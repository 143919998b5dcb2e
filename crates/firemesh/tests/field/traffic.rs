//! What an autopilot is told while its own node signs no new position.

use std::io::Write;
use std::net::TcpListener;
use std::sync::mpsc;
use std::thread;

use firemesh_interop::mavlink::{MavMessage, MavlinkReader};
use mavlink::MavHeader;
use mavlink::dialects::common::GLOBAL_POSITION_INT_DATA;

use crate::fleet::{Fleet, STARTUP_TIMEOUT, wait_until};
use crate::receiver::Receiver;

#[test]
fn warning_follows_the_estimate_of_a_drone_that_has_lost_its_fix() {
    let fleet = Fleet::enroll();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    // Bravo's last fix is 3.7 km south of Alpha.
    let receivers = [6.0, 4.0].map(Receiver::start_stationary);
    let config = format!(
        "{}\noutput.mavlink.link = 'tcp:{}'",
        receivers[1].format_config(),
        listener.local_addr().unwrap()
    );
    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let bravo = fleet.start_configured_node("units/0001-bravo", &config);
    bravo.wait_until_live("Alpha");
    bravo.wait_until_live("Bravo");
    receivers[1].set_script(|_| String::new());
    drop(alpha);

    let mut stream = listener.accept().unwrap().0;
    let mut reader = MavlinkReader::new(stream.try_clone().unwrap());
    let (sender, messages) = mpsc::channel();
    thread::spawn(move || {
        while let Ok((_, message)) = reader.read_any_message() {
            let _ = sender.send(message);
        }
    });
    let header = MavHeader {
        system_id: 1,
        component_id: 1,
        sequence: 0,
    };
    let estimate = MavMessage::GLOBAL_POSITION_INT(GLOBAL_POSITION_INT_DATA {
        lat: 441_010_000,
        lon: -1_213_000_000,
        ..GLOBAL_POSITION_INT_DATA::default()
    });
    let mut frame = Vec::new();
    mavlink::write_v2_msg(&mut frame, header, &estimate).unwrap();
    let text = wait_until("the pilot is warned", 2 * STARTUP_TIMEOUT, || {
        stream.write_all(&frame).unwrap();
        messages.try_iter().find_map(|message| match message {
            MavMessage::STATUSTEXT(status) => Some(status.text.to_str().unwrap().to_owned()),
            _ => None,
        })
    });
    assert!(
        text.starts_with("Drone ALPHA lost ") && text.ends_with("s, 111m S"),
        "{text}"
    );
}
