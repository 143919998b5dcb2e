//! The transport on loopback sockets.

use std::time::Duration;

use quinn::{Connection, ConnectionError, Endpoint};
use tokio::time::{sleep, timeout};

use super::*;

const LOOPBACK: &str = "127.0.0.1:0";
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

fn create_shared() -> (Arc<Shared>, mpsc::Receiver<(ConnectionId, BackhaulEvent)>) {
    let (events, receiver) = mpsc::channel(EVENT_QUEUE_CAPACITY);
    let hub = HubStatus {
        address: String::new(),
        problem: Some(String::new()),
    };
    let shared = Shared {
        connections: Mutex::default(),
        next_id: AtomicU64::new(0),
        hubs: Mutex::new(vec![hub]),
        events,
        wake_receiver: Box::new(|| {}),
    };
    (Arc::new(shared), receiver)
}

async fn connect_client(
    local_address: &str,
    hub: SocketAddr,
) -> Result<Connection, ConnectionError> {
    let endpoint = Endpoint::client(local_address.parse().unwrap()).unwrap();
    let config = tls::create_client_config().unwrap();
    endpoint
        .connect_with(config, hub, "firemesh")
        .unwrap()
        .await
}

/// Two hubs must fit a link of 9.6 kbit/s, whose queue otherwise never drains.
#[tokio::test(start_paused = true)]
async fn dialling_a_silent_hub_takes_little_bandwidth() {
    const DURATION_S: usize = 120;
    const HEADER_BYTES: usize = 28;
    let socket = UdpSocket::bind(LOOPBACK).unwrap();
    socket.set_nonblocking(true).unwrap();
    let address = socket.local_addr().unwrap().to_string().try_into().unwrap();
    let (shared, _events) = create_shared();
    let config = tls::create_client_config().unwrap();
    tokio::spawn(endpoints::dial_hub(shared, 0, address, config));
    let (mut byte_count, mut buffer) = (0, [0; 2048]);
    for second in 0..DURATION_S {
        sleep(Duration::from_secs(1)).await;
        let previous_count = byte_count;
        while let Ok(length) = socket.recv(&mut buffer) {
            byte_count += length + HEADER_BYTES;
        }
        assert!(
            second < 2 || byte_count > previous_count,
            "no packet in second {second}"
        );
    }
    let bitrate_bps = 8 * byte_count / DURATION_S;
    assert!(bitrate_bps < 4000, "{bitrate_bps} bit/s");
}

#[tokio::test]
async fn a_hub_answers_a_probe() {
    let endpoint = create_endpoint(UdpSocket::bind(LOOPBACK).unwrap(), b"secret").unwrap();
    let address = endpoint.local_addr().unwrap();
    assert_eq!(probe::probe_address(address).await.unwrap(), address);
}

#[tokio::test]
async fn a_restarted_hub_resets_its_connections() {
    let socket = UdpSocket::bind(LOOPBACK).unwrap();
    let (address, first_socket) = (socket.local_addr().unwrap(), socket.try_clone().unwrap());
    let (stop_sender, stop_receiver) = tokio::sync::oneshot::channel();
    // The first hub's runtime stops without closing anything, as a killed process does.
    let first_hub = std::thread::spawn(move || {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_all().build().unwrap();
        runtime.block_on(async {
            let endpoint = create_endpoint(first_socket, b"secret").unwrap();
            let connection = endpoint.accept().await.unwrap().await.unwrap();
            connection.open_uni().await.unwrap().finish().unwrap();
            stop_receiver.await.unwrap();
            std::mem::forget((endpoint, connection));
        });
        std::mem::forget(runtime);
    });
    let connection = connect_client(LOOPBACK, address).await.unwrap();
    connection.accept_uni().await.unwrap();
    stop_sender.send(()).unwrap();
    first_hub.join().unwrap();
    let _second_hub = create_endpoint(socket, b"secret").unwrap();
    let mut stream = connection.open_uni().await.unwrap();
    stream.write_all(&[0; 100]).await.unwrap();
    let error = timeout(TEST_TIMEOUT, connection.closed()).await.unwrap();
    assert_eq!(error, ConnectionError::Reset);
}

#[tokio::test]
async fn one_host_cannot_hold_every_unauthenticated_connection() {
    let endpoint = create_endpoint(UdpSocket::bind(LOOPBACK).unwrap(), b"secret").unwrap();
    let (address, (shared, _events)) = (endpoint.local_addr().unwrap(), create_shared());
    tokio::spawn(endpoints::accept_connections(shared, endpoint));
    let mut silent_connections = Vec::new();
    for _ in 0..140 {
        silent_connections.extend(connect_client("127.0.0.2:0", address).await);
    }
    connect_client(LOOPBACK, address).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_probe_accepts_any_round_trip_that_a_handshake_accepts() {
    let socket = UdpSocket::bind(LOOPBACK).unwrap();
    socket.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
    let address = socket.local_addr().unwrap();
    let probe = tokio::spawn(probe::probe_address(address));
    sleep(Duration::from_millis(3200)).await;
    let (_, client_address) = socket.recv_from(&mut [0; 64]).unwrap();
    socket.send_to(&[0; 21], client_address).unwrap();
    assert_eq!(probe.await.unwrap().unwrap(), address);
}
