//! Patched copies of an authentic datagram, sent to a UDP radio on loopback.
#![no_main]

use std::cell::RefCell;
use std::net::{SocketAddr, UdpSocket};

use firemesh_fuzz::patch::{Patch, apply_patches};
use firemesh_node::radio::udp::{UdpConfig, UdpRadio};
use firemesh_node::radio::{Radio, RadioEvent};
use firemesh_types::{FrameType, HopKey, Monotonic};

const FRAME: &[u8] = b"a frame";

struct Link {
    receiver: UdpRadio,
    /// Connected to `receiver`.
    socket: UdpSocket,
    authentic_datagram: Vec<u8>,
}

thread_local! {
    static LINK: RefCell<Link> = RefCell::new(Link::open());
}

libfuzzer_sys::fuzz_target!(|patches: Vec<Patch>| {
    LINK.with_borrow_mut(|link| {
        let datagram = apply_patches(&link.authentic_datagram, &patches);
        link.socket.send(&datagram).unwrap();
        let mut frame_count = 0;
        let mut count_frame = |event: RadioEvent<'_>| {
            assert!(matches!(event, RadioEvent::Frame(FRAME)));
            frame_count += 1;
        };
        link.receiver.receive(&mut count_frame).unwrap();
        assert_eq!(
            frame_count,
            usize::from(datagram == link.authentic_datagram)
        );
    });
});

impl Link {
    fn open() -> Self {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let mut buffer = [0; 100];
        let mut open_radio = || {
            let SocketAddr::V4(destination) = socket.local_addr().unwrap() else {
                unreachable!("the socket is bound to an IPv4 address");
            };
            let config = UdpConfig {
                destinations: vec![destination],
                listen: "127.0.0.1:0".parse().ok(),
                ..UdpConfig::default()
            };
            let mut radio = UdpRadio::open(&config).unwrap();
            radio.load_hop_key(HopKey([1; 32]));
            radio.transmit(FRAME.to_vec(), FrameType::Uplink);
            radio.flush(Monotonic::default()).unwrap();
            let (length, address) = socket.recv_from(&mut buffer).unwrap();
            (radio, address, buffer[..length].to_vec())
        };
        let (_, _, authentic_datagram) = open_radio();
        let (receiver, receiver_address, _) = open_radio();
        socket.connect(receiver_address).unwrap();
        Self {
            receiver,
            socket,
            authentic_datagram,
        }
    }
}
