//! An unmodified chitchat server, on a runtime of its own whose clock the simulator advances.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Mutex, mpsc};
use std::time::Duration;

use anyhow::Context;
use async_trait::async_trait;
use chitchat::transport::{RecvOutcome, SendOutcome, Socket, Transport};
use chitchat::{
    ChitchatConfig, ChitchatEnvelope, ChitchatHandle, ChitchatId, ProtocolVersion, spawn_chitchat,
};
use firemesh_types::UnitId;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::Instant;

/// The shortest key and cluster name, to spare airtime.
const KEY: &str = "";
/// A seed makes a server gossip before it knows any peer. No unit has this number.
const SEED: UnitId = UnitId(u16::MAX);

pub struct Server {
    handle: ChitchatHandle,
    inbox: UnboundedSender<RecvOutcome>,
    /// Each message that the server sent, with its addressee.
    pub outbox: mpsc::Receiver<(UnitId, ChitchatEnvelope)>,
    /// Each new value, with the unit that set it.
    pub changes: mpsc::Receiver<(UnitId, String)>,
    start: Instant,
    runtime: Runtime,
}

/// Hands its one socket to the server.
struct RadioTransport(Mutex<Option<RadioSocket>>);

struct RadioSocket {
    address: SocketAddr,
    inbox: UnboundedReceiver<RecvOutcome>,
    outbox: mpsc::Sender<(UnitId, ChitchatEnvelope)>,
}

impl Server {
    /// The gossip timer starts `phase` into its interval, so that nodes do not gossip in step.
    pub fn start(unit: UnitId, gossip_interval: Duration, phase: Duration) -> anyhow::Result<Self> {
        let runtime = Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .build()?;
        let (inbox, inbox_receiver) = unbounded_channel();
        let (outbox_sender, outbox) = mpsc::channel();
        let (change_sender, changes) = mpsc::channel();
        let address = to_address(unit);
        let socket = RadioSocket {
            address,
            inbox: inbox_receiver,
            outbox: outbox_sender,
        };
        let config = ChitchatConfig {
            chitchat_id: ChitchatId::new("", 0, address),
            cluster_id: KEY.into(),
            gossip_interval,
            listen_addr: address,
            seed_nodes: vec![to_address(SEED).to_string()],
            failure_detector_config: Default::default(),
            marked_for_deletion_grace_period: Duration::from_secs(3600),
            catchup_callback: None,
            extra_liveness_predicate: None,
            protocol_version: ProtocolVersion::V1,
        };
        let (handle, start) = runtime.block_on(async {
            let handle = spawn_chitchat(
                config,
                Vec::new(),
                &RadioTransport(Mutex::new(Some(socket))),
            )
            .await?;
            let listener = handle
                .chitchat()
                .lock()
                .await
                .subscribe_event(KEY, move |event| {
                    let _ = change_sender.send((
                        UnitId(event.node.gossip_advertise_addr.port()),
                        event.value.to_owned(),
                    ));
                });
            listener.forever();
            tokio::time::sleep(phase).await;
            anyhow::Ok((handle, Instant::now()))
        })?;
        outbox.try_iter().for_each(drop);
        Ok(Self {
            handle,
            inbox,
            outbox,
            changes,
            start,
            runtime,
        })
    }

    pub fn set_value(&self, value: &str) {
        self.runtime.block_on(
            self.handle
                .with_chitchat(|chitchat| chitchat.self_node_state().set(KEY, value)),
        );
    }

    pub fn push_message(&self, sender: UnitId, envelope: ChitchatEnvelope) {
        let outcome = RecvOutcome {
            from_addr: to_address(sender),
            envelope,
            num_bytes_received: 0,
        };
        self.inbox.send(outcome).expect("the server is running");
    }

    /// Lets the server handle its timers up to `elapsed` after the start, and its messages.
    pub fn run_until(&self, elapsed: Duration) {
        self.runtime.block_on(async {
            tokio::time::sleep_until(self.start + elapsed).await;
            tokio::task::yield_now().await;
        });
    }
}

#[async_trait]
impl Transport for RadioTransport {
    async fn open(&self, _: SocketAddr) -> anyhow::Result<Box<dyn Socket>> {
        let socket = self.0.lock().expect("no thread panicked").take();
        Ok(Box::new(socket.context("the socket is already open")?))
    }
}

#[async_trait]
impl Socket for RadioSocket {
    fn local_addr(&self) -> anyhow::Result<SocketAddr> {
        Ok(self.address)
    }

    async fn send(
        &mut self,
        to: SocketAddr,
        envelope: ChitchatEnvelope,
    ) -> anyhow::Result<SendOutcome> {
        self.outbox.send((UnitId(to.port()), envelope))?;
        Ok(SendOutcome { num_bytes_sent: 0 })
    }

    async fn recv(&mut self) -> anyhow::Result<RecvOutcome> {
        self.inbox.recv().await.context("the node has stopped")
    }
}

/// The address is only a name. Nothing is sent to it.
fn to_address(unit: UnitId) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, unit.0).into()
}
