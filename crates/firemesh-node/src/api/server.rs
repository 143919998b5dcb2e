//! The API's one thread. It sets no timer while no client is connected, so it never wakes.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use axum::Router;
use futures_util::future::select;
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

use super::connections::{Connection, ConnectionTable};
use super::context::Context;
use super::local_account::{Endpoints, describe_restriction};
use super::routes::build_router;
use super::send_queue::SendQueue;
use crate::essential_thread::spawn_essential_thread;
use crate::tcp_listener::bind_tcp_listener;
use crate::warning::print_message;

/// Also ends an idle keep-alive connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(10);
/// The kernel ends a connection whose client takes no data for this long.
const SEND_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds the memory of a connection.
const BUFFER_BYTES: usize = 64 * 1024;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct Server {
    listener: TcpListener,
    address: SocketAddr,
    context: Arc<Context>,
    runtime: Runtime,
}

impl Server {
    pub(super) fn bind(address: SocketAddr, context: Arc<Context>) -> anyhow::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let listener = bind_tcp_listener(address)
            .with_context(|| format!("cannot listen on api.listen = \"{address}\""))?;
        listener.set_nonblocking(true)?;
        let listener = runtime.block_on(async { TcpListener::from_std(listener) })?;
        Ok(Self {
            address: listener.local_addr()?,
            listener,
            context,
            runtime,
        })
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    pub fn start(self) -> anyhow::Result<()> {
        if let Some(restriction) = describe_restriction(&self.context) {
            print_message(restriction);
        }
        let router = build_router(self.context);
        let serve = move || (self.runtime).block_on(accept_connections(self.listener, router));
        spawn_essential_thread("api", serve)?;
        Ok(())
    }
}

async fn accept_connections(listener: TcpListener, router: Router) {
    let connections = ConnectionTable::default();
    loop {
        let Ok((stream, client)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let router = router.clone();
        let (connection, close_receiver) = connections.insert_connection();
        tokio::spawn(async move {
            // A failed connection concerns only its client.
            let serve = pin!(serve_connection(stream, client, router, connection));
            select(close_receiver, serve).await;
        });
        // Waiting requests are read first, so that a burst of connections cannot displace theirs.
        tokio::task::yield_now().await;
    }
}

async fn serve_connection(
    stream: TcpStream,
    client: SocketAddr,
    router: Router,
    connection: Connection,
) -> anyhow::Result<()> {
    let router = TowerToHyperService::new(router);
    let send_queue = SendQueue::new(&stream)?;
    let endpoints = Endpoints {
        client,
        server: stream.local_addr()?,
    };
    let service = service_fn(|mut request: Request<Incoming>| {
        request.extensions_mut().insert(endpoints);
        request.extensions_mut().insert(connection.clone());
        request.extensions_mut().insert(send_queue.clone());
        router.call(request)
    });
    stream.set_nodelay(true)?;
    let socket = SockRef::from(&stream);
    socket.set_tcp_user_timeout(Some(SEND_TIMEOUT))?;
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), service)
        .await?;
    Ok(())
}
