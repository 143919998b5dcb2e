//! Cursor-on-Target over TCP and UDP, and to a TAK Server.

mod alert_list;
mod alerts;
mod beacons;
mod chat;
mod drawings;
mod ended_alerts;
mod input;
mod perimeter;
mod replies;
mod source;
mod tak_server;
#[cfg(test)]
mod tests;
mod zones;

use std::collections::VecDeque;
use std::io::{self, Write};
use std::net::{IpAddr, Shutdown, SocketAddr, SocketAddrV4, TcpListener, TcpStream, UdpSocket};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use firemesh_interop::adsb::AdsbTrack;
use firemesh_interop::cot::CotStyle;
use firemesh_types::{Fix, UnitProfile};
use rustix::io::Errno;
use serde::Deserialize;
use socket2::{SockRef, TcpKeepalive};

use self::alert_list::AlertListBuilder;
use self::alerts::AlertStream;
use self::beacons::Beacons;
use self::chat::ChatStream;
use self::ended_alerts::EarlierAlerts;
use self::input::{ClientInput, Peer};
use self::perimeter::PerimeterStream;
use self::replies::ReplyQueue;
use self::source::EventSource;
pub use self::tak_server::{CertificateFile, TakServerConfig};
use self::zones::ZoneStream;
use super::{copy_tracks, read_output_time_ms};
use crate::adsb::list_shown_tracks;
use crate::alerts::{AlertEvaluator, AlertKind, find_stand_down};
use crate::api::to_variant_name;
use crate::clock::read_monotonic_clock;
use crate::essential_thread::spawn_essential_thread;
use crate::handle::NodeHandle;
use crate::link::{LinkHealth, check_route_avoids_radio};
use crate::messages::MessageBoard;
use crate::setting::{SettingError, ensure_setting};
use crate::tcp_listener::bind_tcp_listener;
use crate::udp_socket::{create_udp_socket, is_interface_missing};
use crate::warning::{ThrottledWarning, print_warning};

const MAX_CLIENT_COUNT: usize = 16;
/// An interval's events go out in at least this many batches, so that they do not arrive as one
/// burst. Alerts and the perimeter are looked up once in the time of this many.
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
    pub tak_server: Option<TakServerConfig>,
    /// Each unit is sent once in this interval.
    pub interval_ms: u32,
    pub alert_kinds: Vec<AlertKind>,
    pub send_perimeter: bool,
    /// The TCP clients whose emergencies, chat and hazards the node signs. `None` stands for this
    /// host and `safety_zones_from`.
    pub input_from: Option<Vec<IpAddr>>,
    /// The TCP clients that may also draw safety zones and escape routes, which crews rely on.
    pub safety_zones_from: Vec<IpAddr>,
    pub style: CotStyle,
}

impl Default for CotConfig {
    fn default() -> Self {
        Self {
            tcp_listen: None,
            udp_destination: None,
            udp_interface: None,
            tak_server: None,
            interval_ms: 1000,
            alert_kinds: AlertKind::ALL.into(),
            send_perimeter: true,
            input_from: None,
            safety_zones_from: Vec::new(),
            style: CotStyle::default(),
        }
    }
}

impl CotConfig {
    pub(crate) fn validate(&self) -> Result<(), SettingError> {
        ensure_setting!(
            "output.cot",
            self.tcp_listen.is_some()
                || self.udp_destination.is_some()
                || self.tak_server.is_some(),
            "expected tcp_listen or udp_destination, or the table tak_server"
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
        (self.tak_server.iter()).try_for_each(TakServerConfig::validate)
    }
}

pub(super) fn start_output(
    config: &CotConfig,
    handle: &NodeHandle,
    alerts: &AlertEvaluator,
    radio_interface: Option<&str>,
) -> anyhow::Result<()> {
    config.validate()?;
    let events = start_event_source(config, handle, alerts)?;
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
        let events = events.clone();
        let shapes = PerimeterStream::resume_from_file(&events);
        spawn_essential_thread("cot-udp", move || {
            send_datagrams(
                socket,
                interface.as_deref(),
                avoided_interface.as_deref(),
                destination,
                &events,
                shapes,
            )
            .expect("only the thread of the alert list can fail, which ends the process")
        })?;
    }
    if let Some(server) = &config.tak_server {
        tak_server::start_client(server, events.clone(), radio_interface)?;
    }
    if let Some(address) = config.tcp_listen {
        let listener =
            bind_tcp_listener(address).with_context(|| format!("cannot listen on {address}"))?;
        if config.input_from.is_none() && !address.ip().to_canonical().is_loopback() {
            let name = format!("cot tcp:{address}");
            let problem = "output.cot.input_from is not set, so the node takes no emergency, chat or \
                zone from other hosts; list the tablets' addresses, or set it to []";
            print_warning(format_args!("{name}: {problem}"));
            let output = (name, LinkHealth::from_lasting_problem(problem.to_owned()));
            handle.update_state(|state| state.outputs.push(output));
        }
        spawn_essential_thread("cot-accept", move || {
            accept_clients(&listener, &Arc::new(events))
        })?;
    }
    Ok(())
}

fn start_event_source(
    config: &CotConfig,
    handle: &NodeHandle,
    alerts: &AlertEvaluator,
) -> io::Result<EventSource> {
    let batch_count = MIN_BATCH_COUNT.max(config.interval_ms.div_ceil(MAX_BATCH_INTERVAL_MS));
    // No selection of alerts leaves out a call for help.
    let emergency = (!config.alert_kinds.is_empty()).then_some(AlertKind::Emergency);
    let alert_kinds = Vec::from_iter(config.alert_kinds.iter().copied().chain(emergency));
    // Earlier releases have not recorded whether they sent a gap.
    let has_gaps = !alert_kinds.is_empty()
        && (config.udp_destination.is_some()
            || config.tak_server.is_some()
            || handle.zone_ledger.update_sent_output(|_| {}).has_gap_alert);
    let builder = AlertListBuilder {
        handle: handle.clone(),
        alerts: alerts.clone(),
        alert_kinds,
    };
    Ok(EventSource {
        alert_list: builder.start(EarlierAlerts::read_log(alerts, has_gaps)?)?,
        handle: handle.clone(),
        alerts: alerts.clone(),
        beacons: Beacons::start(handle.clone())?,
        signed_chats: Default::default(),
        unsaved_drawings: Default::default(),
        input_from: config.input_from.clone(),
        safety_zones_from: config.safety_zones_from.clone(),
        send_perimeter: config.send_perimeter,
        style: config.style.clone(),
        batch_interval: Duration::from_millis(config.interval_ms.into()) / batch_count,
        batch_count: batch_count as usize,
    })
}

/// Adds the unit's assigned name and its duty state to the callsign.
fn label_profile(
    profile: &UnitProfile,
    fix: Option<Fix>,
    has_flown: bool,
    board: &MessageBoard,
) -> UnitProfile {
    let mut callsign = match board.get_name(profile.unit) {
        Some(name) => format!("{name} ({})", profile.callsign),
        None => profile.callsign.clone(),
    };
    if find_stand_down(board, profile.unit)
        .is_some_and(|state| !has_flown && state.is_in_effect(profile.kind, fix))
    {
        let state = to_variant_name(&board.get_duty_state(profile.unit));
        callsign += &format!(" [{}]", state.replace('_', " ").to_uppercase());
    }
    UnitProfile {
        callsign,
        ..*profile
    }
}

impl EventSource {
    /// Each track belongs to one batch of the interval.
    fn encode_adsb_tracks(&self, batch_index: usize) -> Vec<String> {
        let (tracks, now_ms) = self.handle.read_state(|state| {
            let mut tracks = list_shown_tracks(state, read_monotonic_clock());
            tracks.retain(|track| track.address.0 as usize % self.batch_count == batch_index);
            let name_reporter = |track: AdsbTrack| {
                let reporter = track.reporter.unwrap_or(state.own_unit);
                (track, state.get_callsign(reporter).to_owned())
            };
            (
                Vec::from_iter(tracks.into_iter().map(name_reporter)),
                read_output_time_ms(state),
            )
        });
        let competitors = tracks.chunk_by(|left, right| left.0.address == right.0.address);
        (competitors.flat_map(|tracks| tracks.iter().enumerate()))
            .map(|(rank, (track, reporter))| {
                self.style.encode_adsb_track(track, rank, reporter, now_ms)
            })
            .collect()
    }

    /// Calls `send_batch` until it fails. A slow call delays the next batch, and no position queues.
    fn send_batches(
        &self,
        mut alert_stream: AlertStream,
        mut perimeter_stream: PerimeterStream,
        mut send_batch: impl FnMut(Vec<String>) -> io::Result<()>,
    ) -> io::Result<()> {
        // Zones that are not loaded yet would be deleted.
        self.handle.wait_for_protocol();
        let mut deadline = Instant::now();
        // By the clock, because a batch can take seconds on a slow link.
        let lookup_interval = self.batch_interval * MIN_BATCH_COUNT - self.batch_interval / 2;
        let [mut next_alert_lookup, mut next_lookup] = [deadline; 2];
        let restart_if_due = |time: &mut Instant| {
            let is_due = Instant::now() >= *time;
            if is_due {
                *time = Instant::now() + lookup_interval;
            }
            is_due
        };
        let (mut chat_stream, mut zone_stream) = (ChatStream::default(), ZoneStream::default());
        let mut shape_events = VecDeque::new();
        for batch_index in (0..self.batch_count).cycle() {
            if restart_if_due(&mut next_alert_lookup) {
                alert_stream.look_up_alerts(self)?;
            }
            if restart_if_due(&mut next_lookup) {
                chat_stream.look_up_chats(&self.handle);
                zone_stream.look_up_zones(self);
                if shape_events.is_empty() && self.send_perimeter {
                    shape_events = perimeter_stream.encode_due_events(self).into();
                }
            }
            let tracks = self.handle.read_state(|state| {
                copy_tracks(
                    state,
                    (batch_index..state.units.len()).step_by(self.batch_count),
                )
            });
            let board = self.handle.get_message_board();
            let flown_units = self.alerts.list_flown_units();
            let events = tracks.iter().filter_map(|track| {
                let has_flown = flown_units.contains(&track.profile.unit);
                let profile =
                    label_profile(&track.profile, track.entry.report.fix, has_flown, &board);
                (self.style).encode_event(&profile, &track.entry, track.age_ms, track.now_ms)
            });
            let events = events.chain(self.encode_adsb_tracks(batch_index));
            let alert_events = take_batch_share(|| alert_stream.encode_next_event(self));
            let extra_events = [
                take_batch_share(|| chat_stream.encode_next_event(self)),
                take_batch_share(|| zone_stream.encode_next_event(self)),
                take_batch_share(|| shape_events.pop_front()),
            ];
            let mut events = (alert_events.into_iter().chain(events))
                .chain(extra_events.into_iter().flatten())
                .peekable();
            // In parts, so that a slow client does not hold a large fleet's batch in memory.
            send_batch(take_batch_share(|| events.next()))?;
            while events.peek().is_some() {
                if restart_if_due(&mut next_alert_lookup) {
                    alert_stream.look_up_alerts(self)?;
                }
                send_batch(take_batch_share(|| {
                    alert_stream
                        .encode_next_emergency(self)
                        .or_else(|| events.next())
                }))?;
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
    perimeter_stream: PerimeterStream,
) -> io::Result<()> {
    let health = LinkHealth::default();
    let output = (format!("cot udp:{destination}"), health.clone());
    events
        .handle
        .update_state(|state| state.outputs.push(output));
    events.send_batches(AlertStream::for_datagrams(), perimeter_stream, |batch| {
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
    loop {
        // A connection that was reset has no address afterwards, and may still hold an emergency.
        let connection = listener.accept();
        // Each client's thread holds one reference, and this thread holds one.
        if Arc::strong_count(events) > MAX_CLIENT_COUNT {
            warning.print(format_args!(
                "refused a CoT client over the limit of {MAX_CLIENT_COUNT}"
            ));
            continue;
        }
        let events = Arc::clone(events);
        #[expect(clippy::disallowed_methods, reason = "a panic ends only this client")]
        let result = connection.and_then(|(stream, peer)| {
            thread::Builder::new()
                .name("cot-client".into())
                .spawn(move || serve_client(stream, peer.ip(), &events))
        });
        if let Err(error) = result {
            warning.print(format_args!("cannot accept a CoT client: {error}"));
            thread::sleep(Duration::from_millis(100));
        }
    }
}

fn serve_client(stream: TcpStream, address: IpAddr, events: &EventSource) -> io::Result<()> {
    stream.set_nodelay(true)?;
    stream.set_write_timeout(Some(STALL_TIMEOUT))?;
    let socket = SockRef::from(&stream);
    socket.set_send_buffer_size(SEND_BUFFER_BYTES)?;
    socket.set_tcp_user_timeout(Some(STALL_TIMEOUT))?;
    // Closing then discards the unsent events, instead of delivering them late.
    socket.set_linger(Some(Duration::ZERO))?;
    let keepalive = TcpKeepalive::new().with_time(PROBE_INTERVAL);
    socket.set_tcp_keepalive(&keepalive.with_interval(PROBE_INTERVAL))?;
    let (stream, replies) = (&stream, ReplyQueue::default());
    let mut input = ClientInput::new(
        events,
        Peer::Client(address.to_canonical()),
        replies.clone(),
    );
    thread::scope(|scope| {
        // Input has its own thread, so that an emergency waits for no write and outlasts a failed one.
        // The failed read has taken the socket's error, so the writer needs another.
        let read_input =
            move || (input.read_events(stream)).or_else(|_| stream.shutdown(Shutdown::Both));
        let reader =
            (thread::Builder::new().name("cot-input".into())).spawn_scoped(scope, read_input)?;
        let result = write_events(stream, events, &replies, || reader.is_finished());
        let _ = stream.shutdown(Shutdown::Read);
        result
    })
}

fn write_events(
    mut stream: &TcpStream,
    events: &EventSource,
    replies: &ReplyQueue,
    has_input_ended: impl Fn() -> bool,
) -> io::Result<()> {
    let mut written_at = Instant::now();
    events.send_batches(
        AlertStream::default(),
        PerimeterStream::for_stream(events),
        |mut batch| {
            // A client may close its sending side and keep reading. One that has closed both
            // acknowledges keepalives for a minute, but answers data with a reset.
            if batch.is_empty() && written_at.elapsed() >= PROBE_INTERVAL && has_input_ended() {
                replies.add_pong();
            }
            batch.extend(replies.take_events(events));
            if !batch.is_empty() {
                written_at = Instant::now();
            }
            stream.write_all(batch.concat().as_bytes())?;
            stream.take_error()?.map_or(Ok(()), Err)
        },
    )
}
