//! Dials hubs, and accepts a hub's connections.

use std::collections::HashMap;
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
use crate::probe::probe_address;
use crate::{HubAddress, Shared};

const MAX_CONNECTION_COUNT: usize = 1024;
/// Connections that are not authenticated yet. Admitted ones do not count.
const MAX_PENDING_COUNT: usize = 128;
/// Of one IPv4 address or IPv6 prefix. Forged addresses can take only `UNVALIDATED_PENDING_COUNT` of them.
const MAX_HOST_PENDING_COUNT: usize = 32;
/// With more pending ones, a client must first prove that its address is not forged.
const UNVALIDATED_PENDING_COUNT: usize = 16;
/// An attempt repeats its first packet after 1 s and 3 s.
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
/// An attempt sends about 7 kB. Without an answered probe, the interval doubles between these values.
const MIN_ATTEMPT_INTERVAL: Duration = Duration::from_secs(2);
const MAX_ATTEMPT_INTERVAL: Duration = Duration::from_secs(64);
/// After a connection that was shorter than `MAX_REFUSAL_DURATION`, so that a refusal causes no busy loop.
const RECONNECT_DELAY: Duration = Duration::from_secs(1);
const MAX_REFUSAL_DURATION: Duration = Duration::from_secs(4);
const MAX_ADDRESS_COUNT: usize = 8;

pub(crate) async fn accept_connections(shared: Arc<Shared>, endpoint: Endpoint) {
    let pending = Arc::new(Semaphore::new(MAX_PENDING_COUNT));
    let mut hosts = HashMap::<IpAddr, Arc<Semaphore>>::new();
    while let Some(incoming) = endpoint.accept().await {
        hosts.retain(|_, pending| Arc::strong_count(pending) > 1);
        let host_pending = (hosts.entry(to_host(incoming.remote_address().ip())))
            .or_insert_with(|| Arc::new(Semaphore::new(MAX_HOST_PENDING_COUNT)));
        let pending_count = MAX_PENDING_COUNT - pending.available_permits();
        if pending_count >= UNVALIDATED_PENDING_COUNT && !incoming.remote_address_validated() {
            // It fails only for an address that is validated.
            let _ = incoming.retry();
        } else if let Ok(permit) = pending.clone().try_acquire_owned()
            && let Ok(host_permit) = host_pending.clone().try_acquire_owned()
            && endpoint.open_connections() < MAX_CONNECTION_COUNT
        {
            let shared = shared.clone();
            tokio::spawn(async move {
                if let Ok(Ok(connection)) = timeout(CONNECT_TIMEOUT, incoming.into_future()).await {
                    run_connection(&shared, connection, || drop((permit, host_permit))).await;
                }
            });
        } else {
            incoming.refuse();
        }
    }
}

/// A host has all addresses of an IPv6 prefix of 64 bits.
fn to_host(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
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
        let opened_at = Instant::now();
        let problem =
            run_connection(&shared, connection, || shared.set_hub_problem(index, None)).await;
        shared.set_hub_problem(index, Some(problem));
        if opened_at.elapsed() < MAX_REFUSAL_DURATION {
            sleep(RECONNECT_DELAY).await;
        }
    }
}

/// Probes notice the end of an outage within a second. Each probe and attempt has a new socket,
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
    let (mut lookups, mut attempts, mut probes) = (JoinSet::new(), JoinSet::new(), JoinSet::new());
    let (mut next_attempt, mut interval) = (Instant::now(), MIN_ATTEMPT_INTERVAL);
    let mut next_probe = Instant::now() + MIN_ATTEMPT_INTERVAL;
    lookups.spawn(resolve_host(hub.clone()));
    loop {
        tokio::select! {
            biased;
            // A network may drop the probes.
            () = sleep_until(next_attempt) => {
                interval = MAX_ATTEMPT_INTERVAL.min(2 * interval);
                next_attempt = Instant::now() + interval;
                for address in addresses.iter() {
                    attempts.spawn(connect_to_address(*address, config.clone()));
                }
            }
            () = sleep_until(next_probe), if probes.is_empty() => {
                next_probe = Instant::now() + MIN_ATTEMPT_INTERVAL;
                for address in addresses.iter() {
                    probes.spawn(probe_address(*address));
                }
                if lookups.is_empty() {
                    lookups.spawn(resolve_host(hub.clone()));
                }
            }
            Some(Ok(result)) = probes.join_next() => if let Ok(address) = result {
                next_probe = Instant::now() + MIN_ATTEMPT_INTERVAL;
                next_attempt = next_attempt.max(Instant::now() + CONNECT_TIMEOUT);
                attempts.spawn(connect_to_address(address, config.clone()));
            },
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

pub(crate) fn get_local_address(remote: SocketAddr) -> SocketAddr {
    match remote {
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
        SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
    }
}

async fn connect_to_address(
    address: SocketAddr,
    config: ClientConfig,
) -> anyhow::Result<Connection> {
    let endpoint =
        Endpoint::client(get_local_address(address)).context("cannot open a UDP socket")?;
    let connecting = endpoint.connect_with(config, address, "firemesh")?;
    (timeout(CONNECT_TIMEOUT, connecting).await)
        .map_err(|_| anyhow!("no answer within {CONNECT_TIMEOUT:?}"))?
        .map_err(|error| anyhow!(describe_error(&error)))
}
