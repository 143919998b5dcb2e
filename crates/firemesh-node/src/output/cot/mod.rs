//! Cursor-on-Target over TCP and UDP.

mod alert_list;
mod alerts;
mod perimeter;
mod source;

use std::collections::VecDeque;
use std::io::{self, Write};
use std::net::{SocketAddr, SocketAddrV4, TcpListener, TcpStream, UdpSocket};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use firemesh_interop::cot::{CotStyle, PingCounter, encode_pong};
use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};
use serde::Deserialize;
use socket2::{SockRef, TcpKeepalive};

use self::alert_list::AlertListBuilder;
use self::alerts::AlertStream;
use self::perimeter::PerimeterStream;
use self::source::EventSource;
use super::copy_tracks;
use crate::alerts::{AlertEvaluator, AlertKind};
use crate::clock::read_wall_clock_ms;
use crate::handle::NodeHandle;
use crate::link::{LinkHealth, check_route_avoids_radio};
use crate::setting::{SettingError, ensure_setting};
use crate::tcp_listener::bind_tcp_listener;
use crate::udp_socket::{create_udp_socket, is_interface_missing};
use crate::warning::ThrottledWarning;

const MAX_CLIENT_COUNT: usize = 16;
/// An interval's events go out in at least this many batches, so that they do not arrive as one
/// burst. Alerts and the perimeter are looked up once in this many batches.
const MIN_BATCH_COUNT: u32 = 20;
/// Keeps a long `interval_ms` from delaying alerts by more than a second.
const MAX_BATCH_INTERVAL_MS: u32 = 50;
/// A batch takes alerts, and then shapes of the perimeter, until each have passed this size.
const BATCH_EXTRA_BYTES: usize = 16 * 1024;
/// With `STALL_TIMEOUT`, this bounds how old an event can be when it leaves the node.
const SEND_BUFFER_BYTES: usize = 32 * 1024;
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// Only a write shows that a client has gone, so an idle connection is probed this often.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// The `[output.cot]` table.
#[derive(Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CotConfig {
    pub tcp_listen: Option<SocketAddr>,
    pub udp_destination: Option<SocketAddrV4>,
    /// Required for multicast, because the default route may lead to the radio.
    pub udp_interface: Option<String>,
    /// Each unit is sent once in this interval.
    pub interval_ms: u32,
    pub alert_kinds: Vec<AlertKind>,
    pub send_perimeter: bool,
    pub style: CotStyle,
}

impl Default for CotConfig {
    fn default() -> Self {
        Self {
            tcp_listen: None,
            udp_destination: None,
            udp_interface: None,
            interval_ms: 1000,
            alert_kinds: AlertKind::ALL.into(),
            send_perimeter: true,
            style: CotStyle::default(),
        }
    }
}

impl CotConfig {
    pub(crate) fn validate(&self) -> Result<(), SettingError> {
        ensure_setting!(
            "output.cot",
            self.tcp_listen.is_some() || self.udp_destination.is_some(),
            "expected tcp_listen or udp_destination"
        );
        let max_interval_ms = u32::from(self.style.stale_after_s) * 500;
        ensure_setting!(
            "output.cot.interval_ms",
            (200..=max_interval_ms).contains(&self.interval_ms),
            "interval_ms is {}; expected at least 200 and at most half of style.stale_after_s",
            self.interval_ms
        );
        if let Some(destination) = self.udp_destination {
            let is_unicast = !destination.ip().is_multicast() && !destination.ip().is_broadcast();
            ensure_setting!(
                "output.cot.udp_destination",
                is_unicast || self.udp_interface.is_some(),
                "udp_destination {destination} needs udp_interface, to keep CoT off the radio"
            );
        }
        Ok(())
    }
}

pub(super) fn start_output(
    config: &CotConfig,
    handle: &NodeHandle,
    alerts: &AlertEvaluator,
    radio_interface: Option<&str>,
) -> anyhow::Result<()> {
    config.validate()?;
    let batch_count = MIN_BATCH_COUNT.max(config.interval_ms.div_ceil(MAX_BATCH_INTERVAL_MS));
    let builder = AlertListBuilder {
        handle: handle.clone(),
        alerts: alerts.clone(),
        alert_kinds: config.alert_kinds.clone(),
    };
    let events = EventSource {
        alert_list: builder.start()?,
        handle: handle.clone(),
        alerts: alerts.clone(),
        alert_kinds: config.alert_kinds.clone(),
        send_perimeter: config.send_perimeter,
        style: config.style.clone(),
        batch_interval: Duration::from_millis(config.interval_ms.into()) / batch_count,
        batch_count: batch_count as usize,
    };
    if let Some(destination) = config.udp_destination {
        let interface = config.udp_interface.clone();
        let avoided_interface = radio_interface
            .filter(|_| interface.is_none())
            .map(str::to_owned);
        let socket = match create_udp_socket(interface.as_deref()) {
            // A tablet can be plugged in after the node has started.
            Err(error) if is_interface_missing(&error) => None,
            result => Some(result?.into()),
        };
        let (events, alerts) = (events.clone(), AlertStream::resume_from_log(&events)?);
        let shapes = PerimeterStream::resume_from_file(&events);
        thread::Builder::new()
            .name("cot-udp".into())
            .spawn(move || {
                send_datagrams(
                    socket,
                    interface.as_deref(),
                    avoided_interface.as_deref(),
                    destination,
                    &events,
                    alerts,
                    shapes,
                )
            })?;
    }
    if let Some(address) = config.tcp_listen {
        let listener =
            bind_tcp_listener(address).with_context(|| format!("cannot listen on {address}"))?;
        thread::Builder::new()
            .name("cot-accept".into())
            .spawn(move || accept_clients(&listener, &Arc::new(events)))?;
    }
    Ok(())
}

impl EventSource {
    /// Calls `send_batch` until it fails. A slow call delays the next batch, and no position queues.
    fn send_batches(
        &self,
        mut alert_stream: AlertStream,
        mut perimeter_stream: PerimeterStream,
        mut send_batch: impl FnMut(Vec<String>) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut deadline = Instant::now();
        let mut shape_events = VecDeque::new();
        for batch_index in (0..self.batch_count).cycle() {
            let is_lookup_due = batch_index.is_multiple_of(MIN_BATCH_COUNT as usize);
            if is_lookup_due {
                alert_stream.look_up_alerts(self)?;
            }
            if is_lookup_due && shape_events.is_empty() && self.send_perimeter {
                shape_events = perimeter_stream.encode_due_events(self).into();
            }
            let tracks = self.handle.read_state(|state| {
                copy_tracks(
                    state,
                    (batch_index..state.units.len()).step_by(self.batch_count),
                )
            });
            let events = tracks.iter().filter_map(|track| {
                (self.style).encode_event(&track.profile, &track.entry, track.age_ms, track.now_ms)
            });
            let extra_events = [
                take_batch_share(|| alert_stream.encode_next_event(self)),
                take_batch_share(|| shape_events.pop_front()),
            ];
            let mut events = events.chain(extra_events.into_iter().flatten()).peekable();
            // In parts, so that a slow client does not hold a large fleet's batch in memory.
            send_batch(take_batch_share(|| events.next()))?;
            while events.peek().is_some() {
                send_batch(take_batch_share(|| events.next()))?;
            }
            deadline = (deadline + self.batch_interval).max(Instant::now());
            thread::sleep(deadline - Instant::now());
        }
        Ok(())
    }
}

fn take_batch_share(mut take_next: impl FnMut() -> Option<String>) -> Vec<String> {
    let mut byte_count = 0;
    let take_event = || {
        let event = (byte_count < BATCH_EXTRA_BYTES).then(&mut take_next)??;
        byte_count += event.len();
        Some(event)
    };
    std::iter::from_fn(take_event).collect()
}

fn send_datagrams(
    mut socket: Option<UdpSocket>,
    interface: Option<&str>,
    avoided_interface: Option<&str>,
    destination: SocketAddrV4,
    events: &EventSource,
    alert_stream: AlertStream,
    perimeter_stream: PerimeterStream,
) -> io::Result<()> {
    let health = LinkHealth::default();
    let output = (format!("cot udp:{destination}"), health.clone());
    events
        .handle
        .update_state(|state| state.outputs.push(output));
    events.send_batches(alert_stream, perimeter_stream, |batch| {
        if batch.is_empty() {
            return Ok(());
        }
        let send_event = |event: &String| {
            let socket = socket.as_ref().ok_or(Errno::NODEV)?;
            socket.send_to(event.as_bytes(), destination).map(drop)
        };
        // The route to a tablet goes when it is unplugged.
        let route = check_route_avoids_radio((*destination.ip()).into(), avoided_interface);
        if let Err(error) = route.and_then(|()| batch.iter().try_for_each(send_event)) {
            health.record_problem(format!("cannot send CoT to {destination}: {error}"));
            // An interface that is plugged in again has a new index.
            if let Ok(reopened) = create_udp_socket(interface) {
                socket = Some(reopened.into());
            }
        }
        Ok(())
    })
}

fn accept_clients(listener: &TcpListener, events: &Arc<EventSource>) {
    let mut warning = ThrottledWarning::default();
    for stream in listener.incoming() {
        // Each client's thread holds one reference, and this thread holds one.
        if Arc::strong_count(events) > MAX_CLIENT_COUNT {
            warning.print(format_args!(
                "refused a CoT client over the limit of {MAX_CLIENT_COUNT}"
            ));
            continue;
        }
        let events = Arc::clone(events);
        let result = stream.and_then(|stream| {
            thread::Builder::new()
                .name("cot-client".into())
                .spawn(move || serve_client(stream, &events))
        });
        if let Err(error) = result {
            warning.print(format_args!("cannot accept a CoT client: {error}"));
            thread::sleep(Duration::from_millis(100));
        }
    }
}

fn serve_client(mut stream: TcpStream, events: &EventSource) -> io::Result<()> {
    stream.set_nodelay(true)?;
    stream.set_write_timeout(Some(STALL_TIMEOUT))?;
    let socket = SockRef::from(&stream);
    socket.set_send_buffer_size(SEND_BUFFER_BYTES)?;
    socket.set_tcp_user_timeout(Some(STALL_TIMEOUT))?;
    // Closing then discards the unsent events, instead of delivering them late.
    socket.set_linger(Some(Duration::ZERO))?;
    let keepalive = TcpKeepalive::new().with_time(PROBE_INTERVAL);
    socket.set_tcp_keepalive(&keepalive.with_interval(PROBE_INTERVAL))?;
    let mut request = [0; 4096];
    let (mut ping_counter, mut written_at) = (PingCounter::default(), Instant::now());
    events.send_batches(
        AlertStream::default(),
        PerimeterStream::for_stream(),
        |mut batch| {
            let pong_count = match recv(&stream, &mut request, RecvFlags::DONTWAIT) {
                // A client may close its sending side and keep reading. One that has closed both
                // acknowledges keepalives for a minute, but answers data with a reset.
                Ok((0, _)) => {
                    usize::from(batch.is_empty() && written_at.elapsed() >= PROBE_INTERVAL)
                }
                Ok((length, _)) => ping_counter.count_pings(&request[..length]),
                Err(Errno::AGAIN | Errno::INTR) => 0,
                Err(error) => return Err(error.into()),
            };
            batch.extend((0..pong_count).map(|_| encode_pong(read_wall_clock_ms())));
            if !batch.is_empty() {
                written_at = Instant::now();
            }
            stream.write_all(batch.concat().as_bytes())?;
            stream.take_error()?.map_or(Ok(()), Err)
        },
    )
}
