//! Dials hubs, and accepts a hub's connections.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use quinn::{ClientConfig, Connection, Endpoint};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::connection::{describe_error, run_connection};
use crate::{HubAddress, Shared};

const MAX_CONNECTION_COUNT: usize = 1024;
/// Connections that are not authenticated yet. Admitted ones do not count.
const MAX_PENDING_COUNT: usize = 128;
/// With more pending ones, a client must first prove that its address is not forged.
const UNVALIDATED_PENDING_COUNT: usize = 16;
/// An attempt repeats its first packet after 1 s and 3 s.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
const ATTEMPT_INTERVAL: Duration = Duration::from_secs(2);
/// The same while another hub is connected. It keeps a dead hub below 3 kbit/s on a metered link.
const STANDBY_INTERVAL: Duration = Duration::from_secs(10);
/// After a connection has ended, so that a refusal causes no busy loop.
const RECONNECT_DELAY: Duration = Duration::from_secs(1);
const MAX_ADDRESS_COUNT: usize = 8;

pub(crate) async fn accept_connections(shared: Arc<Shared>, endpoint: Endpoint) {
    let pending = Arc::new(Semaphore::new(MAX_PENDING_COUNT));
    while let Some(incoming) = endpoint.accept().await {
        let pending_count = MAX_PENDING_COUNT - pending.available_permits();
        if pending_count >= UNVALIDATED_PENDING_COUNT && !incoming.remote_address_validated() {
            // It fails only for an address that is validated.
            let _ = incoming.retry();
        } else if let Ok(permit) = pending.clone().try_acquire_owned()
            && endpoint.open_connections() < MAX_CONNECTION_COUNT
        {
            let shared = shared.clone();
            tokio::spawn(async move {
                if let Ok(Ok(connection)) = timeout(CONNECT_TIMEOUT, incoming.into_future()).await {
                    run_connection(&shared, connection, || drop(permit)).await;
                }
            });
        } else {
            incoming.refuse();
        }
    }
}

pub(crate) async fn dial_hub(
    shared: Arc<Shared>,
    index: usize,
    address: HubAddress,
    config: ClientConfig,
) {
    let mut addresses = Vec::new();
    loop {
        let connection = connect_to_hub(&shared, index, &address, &mut addresses, &config).await;
        let problem =
            run_connection(&shared, connection, || shared.set_hub_problem(index, None)).await;
        shared.set_hub_problem(index, Some(problem));
        sleep(RECONNECT_DELAY).await;
    }
}

/// Attempts overlap, so that the end of an outage is noticed within a second. Each has a new socket,
/// and the name is resolved again beside them, so either end may change its address. The last
/// `addresses` serve while no name server answers, and all are tried, because a network may carry only
/// one of the IP versions.
async fn connect_to_hub(
    shared: &Shared,
    index: usize,
    hub: &HubAddress,
    addresses: &mut Vec<SocketAddr>,
    config: &ClientConfig,
) -> Connection {
    let (mut lookups, mut attempts) = (JoinSet::new(), JoinSet::new());
    let (mut next_attempt, mut attempted_at) = (Instant::now(), None);
    loop {
        tokio::select! {
            () = sleep_until(next_attempt) => {
                next_attempt = Instant::now() + ATTEMPT_INTERVAL;
                let is_recent = attempted_at.is_some_and(|at: Instant| at.elapsed() < STANDBY_INTERVAL);
                if is_recent && shared.has_connected_hub() {
                    continue;
                }
                attempted_at = Some(Instant::now());
                for address in addresses.iter() {
                    attempts.spawn(connect_to_address(*address, config.clone()));
                }
                if lookups.is_empty() {
                    lookups.spawn(resolve_host(hub.clone()));
                }
            }
            Some(Ok(result)) = lookups.join_next() => match result {
                Ok(resolved) => {
                    for address in resolved.iter().filter(|address| !addresses.contains(address)) {
                        attempts.spawn(connect_to_address(*address, config.clone()));
                    }
                    *addresses = resolved;
                }
                Err(error) if addresses.is_empty() => {
                    shared.set_hub_problem(index, Some(format!("cannot resolve {}: {error}", hub.host)));
                }
                Err(_) => {}
            },
            Some(Ok(result)) = attempts.join_next() => match result {
                Ok(connection) => return connection,
                Err(error) => shared.set_hub_problem(index, Some(format!("{error:#}"))),
            },
        }
    }
}

async fn resolve_host(hub: HubAddress) -> io::Result<Vec<SocketAddr>> {
    let addresses = tokio::net::lookup_host((hub.host, hub.port)).await?;
    Ok(addresses.take(MAX_ADDRESS_COUNT).collect())
}

async fn connect_to_address(
    address: SocketAddr,
    config: ClientConfig,
) -> anyhow::Result<Connection> {
    let local_host = match address {
        SocketAddr::V4(_) => IpAddr::from(Ipv4Addr::UNSPECIFIED),
        SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    let endpoint = Endpoint::client((local_host, 0).into()).context("cannot open a UDP socket")?;
    let connecting = endpoint.connect_with(config, address, "firemesh")?;
    (timeout(CONNECT_TIMEOUT, connecting).await)
        .map_err(|_| anyhow!("no answer within {CONNECT_TIMEOUT:?}"))?
        .map_err(|error| anyhow!(describe_error(&error)))
}
