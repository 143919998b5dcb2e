//! The backhaul's transport: QUIC connections that carry the protocol's messages.
//!
//! It dials the hubs for ever, and accepts connections if it listens. It knows no key of the incident
//! and reads no message: the protocol authenticates each peer and verifies all that it sends.

mod address;
mod connection;
mod endpoints;
mod fixed_window;
mod probe;
#[cfg(test)]
mod tests;
mod tls;

use std::collections::HashMap;
use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use anyhow::Context;
use firemesh_types::{BackhaulEvent, BackhaulRequest, ConnectionId, HubStatus};
use serde::Deserialize;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

pub use self::address::HubAddress;
use self::connection::ConnectionHandle;

/// A full queue stops the reading of all streams, so that the peers wait.
const EVENT_QUEUE_CAPACITY: usize = 512;

/// The `[backhaul]` table of the configuration.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BackhaulConfig {
    /// The UDP address on which a hub accepts connections.
    pub listen: Option<SocketAddr>,
    /// The node keeps a connection to each.
    #[serde(default)]
    pub hubs: Vec<HubAddress>,
}

/// The protocol thread's end of the transport. No method waits.
pub struct Backhaul {
    shared: Arc<Shared>,
    events: mpsc::Receiver<(ConnectionId, BackhaulEvent)>,
}

/// Lets another thread send on the admitted connections.
pub struct BackhaulSender(Arc<Shared>);

impl BackhaulSender {
    /// As [`Backhaul::apply_request`].
    pub fn apply_request(&self, id: ConnectionId, request: BackhaulRequest) {
        self.0.apply_request(id, request);
    }
}

struct Shared {
    connections: Mutex<HashMap<ConnectionId, ConnectionHandle>>,
    next_id: AtomicU64,
    hubs: Mutex<Vec<HubStatus>>,
    events: mpsc::Sender<(ConnectionId, BackhaulEvent)>,
    wake_receiver: Box<dyn Fn() + Send + Sync>,
}

impl Backhaul {
    /// Also returns the transport's work, for a thread of its own. That calls `wake_receiver` after
    /// each event, and ends when the `Backhaul` is dropped. With the same `reset_secret` after a restart,
    /// a hub ends its clients' old connections at once.
    pub fn open(
        config: &BackhaulConfig,
        reset_secret: &[u8],
        wake_receiver: impl Fn() + Send + Sync + 'static,
    ) -> anyhow::Result<(Self, impl FnOnce() + Send + 'static)> {
        let (sender, events) = mpsc::channel(EVENT_QUEUE_CAPACITY);
        let hubs = config.hubs.iter().map(|address| HubStatus {
            address: address.to_string(),
            problem: Some("connecting".to_owned()),
        });
        let shared = Arc::new(Shared {
            connections: Mutex::default(),
            next_id: AtomicU64::new(0),
            hubs: Mutex::new(hubs.collect()),
            events: sender,
            wake_receiver: Box::new(wake_receiver),
        });
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let mut tasks = JoinSet::new();
        let guard = runtime.enter();
        if let Some(address) = config.listen {
            let socket = UdpSocket::bind(address)
                .with_context(|| format!("cannot listen on backhaul.listen = \"{address}\""))?;
            let endpoint = create_endpoint(socket, reset_secret)?;
            tasks.spawn(endpoints::accept_connections(shared.clone(), endpoint));
        }
        for (index, address) in config.hubs.iter().cloned().enumerate() {
            let client_config = tls::create_client_config()?;
            tasks.spawn(endpoints::dial_hub(
                shared.clone(),
                index,
                address,
                client_config,
            ));
        }
        drop(guard);
        let events_sender = shared.events.clone();
        let run = move || {
            runtime.block_on(async {
                tokio::select! {
                    () = events_sender.closed() => {}
                    result = tasks.join_next() => panic!("a backhaul task has ended: {result:?}"),
                }
            });
        };
        Ok((Self { shared, events }, run))
    }

    /// Returns a bounded number of the waiting events. `wake_receiver` is called for any later one.
    pub fn take_events(&mut self) -> impl Iterator<Item = (ConnectionId, BackhaulEvent)> {
        std::iter::from_fn(|| self.events.try_recv().ok()).take(EVENT_QUEUE_CAPACITY)
    }

    /// A request for a connection that has closed has no effect.
    pub fn apply_request(&self, id: ConnectionId, request: BackhaulRequest) {
        self.shared.apply_request(id, request);
    }

    pub fn create_sender(&self) -> BackhaulSender {
        BackhaulSender(Arc::clone(&self.shared))
    }

    pub fn list_hubs(&self) -> Vec<HubStatus> {
        lock_mutex(&self.shared.hubs).clone()
    }
}

impl Shared {
    fn apply_request(&self, id: ConnectionId, request: BackhaulRequest) {
        if let Some(handle) = lock_mutex(&self.connections).get_mut(&id) {
            handle.apply_request(request);
        }
    }

    fn add_connection(&self, handle: ConnectionHandle) -> ConnectionId {
        let id = ConnectionId(self.next_id.fetch_add(1, Ordering::Relaxed));
        lock_mutex(&self.connections).insert(id, handle);
        id
    }

    fn remove_connection(&self, id: ConnectionId) -> Option<ConnectionHandle> {
        lock_mutex(&self.connections).remove(&id)
    }

    fn set_hub_problem(&self, index: usize, problem: Option<String>) {
        lock_mutex(&self.hubs)[index].problem = problem;
    }

    async fn send_event(&self, id: ConnectionId, event: BackhaulEvent) {
        if self.events.send((id, event)).await.is_ok() {
            (self.wake_receiver)();
        }
    }
}

fn create_endpoint(socket: UdpSocket, reset_secret: &[u8]) -> anyhow::Result<quinn::Endpoint> {
    Ok(quinn::Endpoint::new(
        probe::create_endpoint_config(reset_secret),
        Some(tls::create_server_config()?),
        socket,
        Arc::new(quinn::TokioRuntime),
    )?)
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
