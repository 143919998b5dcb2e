//! Moves the messages of one QUIC connection.
//!
//! Each end's first stream carries the ordered lane, with a 32-bit length before each message. Every
//! other message has a stream of its own.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use firemesh_types::{
    BackhaulEvent, BackhaulRequest, CloseReason, ConnectionId, MAX_ORDERED_MESSAGE_BYTES,
    MAX_SHORT_MESSAGE_BYTES, MessageLane,
};
use quinn::{Connection, ConnectionError, RecvStream, SendStream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{Notify, mpsc};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::Shared;

const BINDING_LABEL: &[u8] = b"EXPORTER-Channel-Binding";
/// From the end of the TLS handshake until the protocol admits the peer.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(8);
/// Above the number of records that an incident can have. A peer that reads none is closed.
const MAX_QUEUED_MESSAGE_COUNT: usize = 1 << 17;

/// The protocol's end of a connection.
pub(crate) struct ConnectionHandle {
    connection: Connection,
    admission: Arc<Notify>,
    /// Indexed by lane.
    lanes: [mpsc::Sender<Arc<[u8]>>; 3],
    /// Set when the protocol closes it.
    close_reason: Option<CloseReason>,
}

impl ConnectionHandle {
    pub fn apply_request(&mut self, request: BackhaulRequest) {
        match request {
            BackhaulRequest::Admit => self.admission.notify_one(),
            BackhaulRequest::Send(lane, message) => {
                if let Err(mpsc::error::TrySendError::Full(_)) =
                    self.lanes[lane as usize].try_send(message)
                {
                    self.apply_request(BackhaulRequest::Close(CloseReason::Timeout));
                }
            }
            BackhaulRequest::Close(reason) => {
                self.close_reason = Some(reason);
                self.connection.close((reason as u8).into(), b"");
            }
        }
    }
}

/// Returns why the connection has ended. It calls `handle_admission` once the peer is authenticated.
pub(crate) async fn run_connection(
    shared: &Arc<Shared>,
    connection: Connection,
    handle_admission: impl FnOnce(),
) -> String {
    let mut binding = [0; 32];
    (connection.export_keying_material(&mut binding, BINDING_LABEL, b""))
        .expect("TLS 1.3 exports 32 bytes");
    let [
        (urgent_sender, urgent),
        (ordered_sender, ordered),
        (bundle_sender, bundles),
    ] = std::array::from_fn(|_| mpsc::channel(MAX_QUEUED_MESSAGE_COUNT));
    let admission = Arc::new(Notify::new());
    let id = shared.add_connection(ConnectionHandle {
        connection: connection.clone(),
        admission: admission.clone(),
        lanes: [urgent_sender, ordered_sender, bundle_sender],
        close_reason: None,
    });
    let is_dialer = connection.side().is_client();
    (shared.send_event(id, BackhaulEvent::Opened { binding, is_dialer })).await;
    let send = async {
        let stream = open_stream(&connection, MessageLane::Ordered).await?;
        tokio::select! {
            result = send_ordered(stream, ordered) => result,
            result = send_unordered(&connection, MessageLane::Urgent, urgent) => result,
            result = send_unordered(&connection, MessageLane::Bundle, bundles) => result,
        }
    };
    let Err(error) = tokio::select! {
        result = send => result,
        result = receive_messages(shared, id, &connection, &admission, handle_admission) => result,
    };
    let own_reason = (shared.remove_connection(id)).and_then(|handle| handle.close_reason);
    let cause = match (own_reason, connection.close_reason()) {
        (Some(reason), _) => format!("this node has refused the peer: {reason}"),
        (None, Some(error)) => describe_error(&error),
        (None, None) => format!("{error:#}"),
    };
    connection.close(0_u8.into(), b"");
    shared.send_event(id, BackhaulEvent::Closed).await;
    cause
}

/// It quotes no text of the peer's.
pub(crate) fn describe_error(error: &ConnectionError) -> String {
    match error {
        ConnectionError::ApplicationClosed(close) => {
            let code = u8::try_from(close.error_code.into_inner()).ok();
            match code.and_then(CloseReason::from_repr) {
                Some(reason) => format!("the peer has refused this node: {reason}"),
                None => "the peer has closed the connection".to_owned(),
            }
        }
        ConnectionError::ConnectionClosed(close) => {
            format!(
                "the peer is full, or has another version: {}",
                close.error_code
            )
        }
        ConnectionError::TimedOut => "the peer has stopped answering".to_owned(),
        error => error.to_string(),
    }
}

async fn open_stream(connection: &Connection, lane: MessageLane) -> anyhow::Result<SendStream> {
    let stream = connection.open_uni().await?;
    stream.set_priority(-(lane as i32))?;
    Ok(stream)
}

async fn send_ordered(
    mut stream: SendStream,
    mut messages: mpsc::Receiver<Arc<[u8]>>,
) -> anyhow::Result<Infallible> {
    while let Some(message) = messages.recv().await {
        stream.write_u32(message.len().try_into()?).await?;
        stream.write_all(&message).await?;
    }
    bail!("the node has stopped")
}

async fn send_unordered(
    connection: &Connection,
    lane: MessageLane,
    mut messages: mpsc::Receiver<Arc<[u8]>>,
) -> anyhow::Result<Infallible> {
    while let Some(message) = messages.recv().await {
        let mut stream = open_stream(connection, lane).await?;
        stream.write_all(&message).await?;
        stream.finish()?;
    }
    bail!("the node has stopped")
}

async fn receive_messages(
    shared: &Arc<Shared>,
    id: ConnectionId,
    connection: &Connection,
    admission: &Notify,
    handle_admission: impl FnOnce(),
) -> anyhow::Result<Infallible> {
    let authenticate = async {
        let mut stream = connection.accept_uni().await?;
        let hello = read_ordered(&mut stream, MAX_SHORT_MESSAGE_BYTES).await?;
        shared.send_event(id, hello).await;
        tokio::select! {
            () = admission.notified() => anyhow::Ok(stream),
            error = connection.closed() => Err(error.into()),
        }
    };
    let mut stream = (timeout(ADMISSION_TIMEOUT, authenticate).await)
        .map_err(|_| anyhow!("the peer was not authenticated within {ADMISSION_TIMEOUT:?}"))??;
    handle_admission();
    let receive_ordered = async {
        loop {
            let event = read_ordered(&mut stream, MAX_ORDERED_MESSAGE_BYTES).await?;
            shared.send_event(id, event).await;
        }
    };
    tokio::select! {
        result = receive_ordered => result,
        result = receive_unordered(shared, id, connection) => result,
    }
}

async fn read_ordered(stream: &mut RecvStream, max_length: usize) -> anyhow::Result<BackhaulEvent> {
    let length = stream.read_u32().await? as usize;
    ensure!(
        length <= max_length,
        "a message has {length} bytes; the limit is {max_length}"
    );
    let mut message = vec![0; length];
    stream.read_exact(&mut message).await?;
    Ok(BackhaulEvent::Received(message.into()))
}

/// Reads the streams concurrently, so that a lost packet delays only its own message.
async fn receive_unordered(
    shared: &Arc<Shared>,
    id: ConnectionId,
    connection: &Connection,
) -> anyhow::Result<Infallible> {
    let mut readers = JoinSet::new();
    loop {
        tokio::select! {
            biased;
            Some(result) = readers.join_next() => {
                let read: Result<Vec<u8>, quinn::ReadToEndError> = result?;
                let message = read.context("cannot read a message")?;
                shared.send_event(id, BackhaulEvent::Received(message.into())).await;
            }
            stream = connection.accept_uni(), if readers.len() < crate::tls::MAX_STREAM_COUNT as usize => {
                let mut stream = stream?;
                readers.spawn(async move { stream.read_to_end(MAX_SHORT_MESSAGE_BYTES).await });
            }
        }
    }
}
