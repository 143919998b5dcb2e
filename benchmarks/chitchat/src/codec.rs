//! chitchat's wire format. The crate exposes it only through its UDP socket, so a message is
//! encoded or decoded by sending it between two sockets of this process on loopback.

use std::cell::RefCell;
use std::net::Ipv4Addr;

use chitchat::ChitchatEnvelope;
use chitchat::transport::{Socket, UdpSocket};
use tokio::runtime::{Builder, Runtime};

struct Codec {
    chitchat_socket: UdpSocket,
    raw_socket: std::net::UdpSocket,
    buffer: Vec<u8>,
    runtime: Runtime,
}

thread_local! {
    static CODEC: RefCell<Codec> = RefCell::new(Codec::open().expect("loopback is available"));
}

pub fn encode_envelope(envelope: ChitchatEnvelope) -> anyhow::Result<Vec<u8>> {
    CODEC.with_borrow_mut(|codec| {
        codec.runtime.block_on(
            codec
                .chitchat_socket
                .send(codec.raw_socket.local_addr()?, envelope),
        )?;
        let length = codec.raw_socket.recv(&mut codec.buffer)?;
        Ok(codec.buffer[..length].to_vec())
    })
}

pub fn decode_envelope(bytes: &[u8]) -> anyhow::Result<ChitchatEnvelope> {
    CODEC.with_borrow_mut(|codec| {
        codec.raw_socket.send(bytes)?;
        Ok(codec
            .runtime
            .block_on(codec.chitchat_socket.recv())?
            .envelope)
    })
}

impl Codec {
    fn open() -> anyhow::Result<Self> {
        let runtime = Builder::new_current_thread().enable_io().build()?;
        let chitchat_socket = runtime.block_on(UdpSocket::open((Ipv4Addr::LOCALHOST, 0).into()))?;
        let raw_socket = std::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        raw_socket.connect(chitchat_socket.local_addr()?)?;
        Ok(Self {
            chitchat_socket,
            raw_socket,
            buffer: vec![0; 1 << 16],
            runtime,
        })
    }
}
