//! Decides what to ask each peer for, and answers the peers' requests.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use firemesh_log::{Incident, Roster};
use firemesh_types::{ConnectionId, KeyId, Slot, UnitId, UnixMs};

use super::FillStatus;
use super::pipe::{Pipe, ProtocolError};
use super::store::{Outcome, Store};
use super::wire::{Cursor, Digest, FillMessage, Request, Response, Window};
use crate::storage::Archive;
use crate::warning::ThrottledWarning;

const POLL_INTERVAL: Duration = Duration::from_secs(5);
/// While windows wait to be fetched.
const BUSY_POLL_INTERVAL: Duration = Duration::from_secs(20);
/// The second keeps the link busy while the first response is verified.
const MAX_REQUEST_COUNT: usize = 2;
/// A window is compared this long after its end, when its live bundles are on the disk.
const SETTLING_MS: UnixMs = 6000;
/// A peer may list windows this far ahead, because its time differs.
const MAX_LEAD_MS: UnixMs = 3_600_000;
/// A peer that asks for this much more than the node fills has a longer horizon, and not only another time.
const HORIZON_MARGIN_MS: UnixMs = 1_800_000;
/// With more waiting windows, no further changes are listed.
const MAX_PENDING_COUNT: usize = 16_384;
/// Bounds how long one peer keeps the thread.
const MAX_COMPARISON_COUNT: usize = 16;
/// Meanwhile no other peer is asked for the same window. A slow peer can hold it up no longer.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(20);
/// After a response with invalid data or an unknown key, and after a failure of the disk.
const RETRY_DELAY: Duration = Duration::from_secs(10);
/// An unknown key that is still unknown after this many responses is skipped.
const MAX_RETRY_COUNT: u32 = 6;

/// What the filler needs from the running node.
#[derive(Default)]
pub struct NodeView {
    /// `None` while the node has no time.
    pub time_ms: Option<UnixMs>,
    pub congested_peers: BTreeSet<UnitId>,
    /// Its peers reach each other's histories through it.
    pub is_hub: bool,
}

pub struct Filler {
    store: Store,
    incident: Incident,
    /// How far back to fill. With 0 it only answers.
    horizon_ms: UnixMs,
    connections: BTreeMap<ConnectionId, Connection>,
    /// They outlast the connections, so that an outage costs only its own changes.
    sources: BTreeMap<KeyId, Source>,
    status: FillStatus,
    warning: ThrottledWarning,
}

struct Connection {
    key: KeyId,
    pipe: Pipe,
    requests: VecDeque<Request>,
    responses: VecDeque<Response>,
    /// This node's requests that are under way, in the order of their responses.
    awaited: VecDeque<(Awaited, Instant)>,
    /// The last that the peer has learned is that this node is not filling.
    has_reported_idle: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Awaited {
    Changes,
    /// With the digest that the peer had listed.
    Bundles(Window, Digest),
}

/// What is known of one peer's history.
#[derive(Default)]
struct Source {
    cursor: Cursor,
    /// The windows that it has listed since this node last compared them.
    pending: BTreeMap<Window, Digest>,
    /// The pending windows that it has failed to read. They are asked for again after the others.
    failed_windows: BTreeSet<Window>,
    /// When it last listed its changes to their end.
    listed_at: Option<Instant>,
    has_more_changes: bool,
    is_filling: bool,
    paused_until: Option<Instant>,
    retry_count: u32,
}

impl Filler {
    pub fn new(archive: Arc<Archive>, roster: Arc<Roster>, hour_count: u16) -> io::Result<Self> {
        let mut filler = Self {
            incident: roster.incident.clone(),
            store: Store::new(archive, roster)?,
            horizon_ms: 0,
            connections: BTreeMap::new(),
            sources: BTreeMap::new(),
            status: FillStatus::default(),
            warning: ThrottledWarning::default(),
        };
        filler.set_hour_count(hour_count);
        Ok(filler)
    }

    /// A change of the node's role changes how far back it fills.
    pub fn set_hour_count(&mut self, hour_count: u16) {
        self.horizon_ms = UnixMs::from(hour_count) * 3_600_000;
    }

    pub fn add_connection(&mut self, id: ConnectionId, key: KeyId) {
        let connection = Connection {
            key,
            pipe: Pipe::default(),
            requests: VecDeque::new(),
            responses: VecDeque::new(),
            awaited: VecDeque::new(),
            has_reported_idle: false,
        };
        self.connections.insert(id, connection);
        let source = self.sources.entry(key).or_default();
        (source.listed_at, source.has_more_changes) = (None, true);
        // Until their next listing, the other peers would take their histories for complete.
        for other in self.connections.values_mut() {
            if std::mem::take(&mut other.has_reported_idle) {
                other.pipe.send_message(&FillMessage::Filling.encode());
            }
        }
    }

    pub fn remove_connection(&mut self, id: ConnectionId) {
        self.connections.remove(&id);
    }

    /// A peer that breaks the protocol gets no more on this connection. Its live traffic goes on.
    pub fn receive_frame(&mut self, id: ConnectionId, arrival: Instant, frame: &[u8]) {
        let Some(connection) = self.connections.get_mut(&id) else {
            return;
        };
        let source = self.sources.entry(connection.key).or_default();
        if connection.receive_frame(source, arrival, frame).is_err() {
            let unit = connection.key.unit;
            (self.warning).print(format_args!("unit {unit} has sent malformed history"));
            self.remove_connection(id);
        }
    }

    /// Calls `send_frame` for what is due. Returns when to poll again, unless a frame comes first.
    pub fn poll(
        &mut self,
        view: &NodeView,
        mut send_frame: impl FnMut(ConnectionId, Vec<u8>),
    ) -> Option<Instant> {
        let mut deadlines = Vec::new();
        for id in Vec::from_iter(self.connections.keys().copied()) {
            let mut connection = self.connections.remove(&id).expect("the id is listed");
            let is_congested = view.congested_peers.contains(&connection.key.unit);
            let mut flush = |pipe: &mut Pipe| {
                for frame in pipe.take_frames(Instant::now(), is_congested) {
                    send_frame(id, frame);
                }
            };
            // Before the disk's work too, which would otherwise look like a queue to the peer.
            flush(&mut connection.pipe);
            self.answer_request(&mut connection, view);
            if let Some(time_ms) = view.time_ms.filter(|_| self.horizon_ms > 0) {
                let mut source = self.sources.remove(&connection.key).unwrap_or_default();
                match self.fill_from(&mut connection, &mut source, time_ms) {
                    Ok(has_more_work) => deadlines.extend(has_more_work.then(Instant::now)),
                    Err(error) => {
                        (self.warning).print(format_args!("cannot fill the history: {error}"));
                        source.paused_until = Some(Instant::now() + RETRY_DELAY);
                    }
                }
                self.sources.insert(connection.key, source);
            }
            flush(&mut connection.pipe);
            let has_request = !connection.requests.is_empty() && connection.pipe.is_idle();
            deadlines.extend(has_request.then(Instant::now));
            let send_time = connection.pipe.get_send_time(Instant::now());
            deadlines.extend(send_time.filter(|_| !is_congested));
            self.connections.insert(id, connection);
        }
        deadlines.into_iter().min()
    }

    /// Returns `None` on a node that does not fill.
    pub fn get_status(&self, view: &NodeView) -> Option<FillStatus> {
        let sources = (self.connections.values()).filter_map(|peer| self.sources.get(&peer.key));
        let end = view
            .time_ms
            .map_or(Window::MAX, |time_ms| self.find_unsettled_window(time_ms));
        let windows = (sources.clone()).flat_map(|source| source.pending.range(..end));
        let pending_count = BTreeSet::from_iter(windows.map(|(window, _)| window)).len();
        let is_listed = |source: &Source| {
            source.listed_at.is_some() && !source.has_more_changes && !source.is_filling
        };
        let retained_from_ms = Some(self.incident.to_start_ms(self.store.get_retained_slot()))
            .filter(|from_ms| {
                view.time_ms
                    .is_some_and(|time_ms| *from_ms > time_ms - self.horizon_ms)
            });
        // The operator has chosen the limit, and not a full disk.
        let lacks_room = retained_from_ms.is_some() && self.store.has_lacked_room();
        (self.horizon_ms > 0).then(|| FillStatus {
            is_complete: pending_count == 0
                && !lacks_room
                && sources.map(is_listed).min() == Some(true),
            pending_window_count: pending_count as u64,
            retained_from_ms,
            ..self.status
        })
    }

    /// It waits while the pipe has a backlog, so that a peer can queue only one response.
    fn answer_request(&mut self, connection: &mut Connection, view: &NodeView) {
        if let Some(request) = (connection.requests).pop_front_if(|_| connection.pipe.is_idle()) {
            let is_filling =
                self.is_filling(view) || self.omits_history(connection, &request, view);
            // The peer waits for an answer, and can ask another node for what this one cannot read.
            let response = self
                .store
                .answer_request(request, is_filling)
                .unwrap_or_else(|error| {
                    (self.warning).print(format_args!("cannot read the history: {error}"));
                    Response::Failure
                });
            if let Response::Changes { .. } = response {
                connection.has_reported_idle = !is_filling;
            }
            (connection.pipe).send_message(&FillMessage::Response(response).encode());
        }
    }

    /// A peer's own `is_filling` does not count, or two hubs and a post would keep each other's set.
    fn is_filling(&self, view: &NodeView) -> bool {
        let mut sources =
            (self.connections.values()).filter_map(|peer| self.sources.get(&peer.key));
        self.get_status(view).is_some_and(|status| {
            status.pending_window_count > 0 || sources.any(|source| source.has_more_changes)
        })
    }

    /// Returns whether this is a hub that does not fill from its other peers all that `request` is for.
    fn omits_history(&self, connection: &Connection, request: &Request, view: &NodeView) -> bool {
        let (Request::Changes { first_slot, .. }, Some(time_ms)) = (request, view.time_ms) else {
            return false;
        };
        view.is_hub
            && (self.connections.values()).any(|other| other.key.unit != connection.key.unit)
            && (self.horizon_ms == 0
                || *first_slot
                    < self
                        .incident
                        .to_slot(time_ms - self.horizon_ms - HORIZON_MARGIN_MS))
    }

    /// Returns the first window that may still have changed by itself at the index's last update.
    fn find_unsettled_window(&self, time_ms: UnixMs) -> Window {
        let age = self.store.updated_at.map(|time| time.elapsed());
        let age_ms = age.unwrap_or_default().as_millis() as UnixMs;
        let slot = self.incident.to_slot(time_ms - age_ms - SETTLING_MS);
        self.store.index.find_window(slot)
    }

    /// Returns whether there is more to do at once.
    fn fill_from(
        &mut self,
        connection: &mut Connection,
        source: &mut Source,
        time_ms: UnixMs,
    ) -> io::Result<bool> {
        let now = Instant::now();
        let is_waiting = connection.responses.is_empty()
            && (connection.awaited.len() >= MAX_REQUEST_COUNT
                || source.paused_until.is_some_and(|time| now < time));
        if is_waiting {
            return Ok(false);
        }
        let horizon_slot = self.incident.to_slot(time_ms - self.horizon_ms);
        if !self.store.update_index(horizon_slot)? {
            return Ok(true);
        }
        let first_slot = horizon_slot.max(self.store.get_retained_slot());
        if let Some(response) = connection.responses.pop_front()
            && let Some((awaited, _)) = connection.awaited.pop_front()
        {
            let slots = first_slot..self.incident.to_slot(time_ms + MAX_LEAD_MS);
            self.handle_response(source, awaited, response, slots)?;
            return Ok(true);
        }
        // Two hubs that dial each other have two connections.
        let mut others = self.connections.values();
        if others.any(|other| other.key == connection.key && !other.awaited.is_empty()) {
            return Ok(false);
        }
        source.pending = source.pending.split_off(&first_slot);
        let end = self.find_unsettled_window(time_ms);
        let poll_interval = match source.pending.range(..end).next() {
            Some(_) => BUSY_POLL_INTERVAL,
            None => POLL_INTERVAL,
        };
        let is_poll_due = (source.has_more_changes
            || source
                .listed_at
                .is_none_or(|time| now - time >= poll_interval))
            && source.pending.len() < MAX_PENDING_COUNT
            && (connection.awaited.iter()).all(|(awaited, _)| *awaited != Awaited::Changes);
        let (awaited, request) = if is_poll_due {
            let cursor = source.cursor;
            (Awaited::Changes, Request::Changes { cursor, first_slot })
        } else {
            match self.find_differing_window(connection, source, end)? {
                Ok(window) => {
                    let held = self.store.index.read_coverage(window)?;
                    let digest = source.pending[&window];
                    (
                        Awaited::Bundles(window, digest),
                        Request::Bundles { window, held },
                    )
                }
                Err(has_more) => return Ok(has_more),
            }
        };
        (connection.pipe).send_message(&FillMessage::Request(request).encode());
        connection.awaited.push_back((awaited, now));
        Ok(true)
    }

    /// Returns the newest pending window before `end` that differs, or else whether more are to be compared.
    fn find_differing_window(
        &mut self,
        connection: &Connection,
        source: &mut Source,
        end: Window,
    ) -> io::Result<Result<Window, bool>> {
        let is_reserved = |window: Window| {
            let others = self.connections.values().flat_map(|other| &other.awaited);
            let others = others.filter(|(_, time)| time.elapsed() < RESERVATION_TIMEOUT);
            (others.chain(&connection.awaited)).any(
                |(awaited, _)| matches!(*awaited, Awaited::Bundles(other, _) if other == window),
            )
        };
        let windows = source
            .pending
            .range(..end)
            .rev()
            .map(|(&window, &digest)| (window, digest));
        let windows = windows
            .filter(|(window, _)| !is_reserved(*window) && !source.failed_windows.contains(window));
        let windows = Vec::from_iter(windows.take(MAX_COMPARISON_COUNT));
        if windows.is_empty() {
            return Ok(Err(!std::mem::take(&mut source.failed_windows).is_empty()));
        }
        for &(window, digest) in &windows {
            if self.store.index.read_digest(window)? != digest {
                return Ok(Ok(window));
            }
            source.pending.remove(&window);
        }
        Ok(Err(true))
    }

    fn handle_response(
        &mut self,
        source: &mut Source,
        awaited: Awaited,
        response: Response,
        slots: std::ops::Range<Slot>,
    ) -> io::Result<()> {
        match (awaited, response) {
            (
                Awaited::Changes,
                Response::Changes {
                    cursor,
                    mut windows,
                    messages,
                    has_more,
                    is_filling,
                },
            ) => {
                let outcome = self.store.add_messages(&messages, slots.start)?;
                self.status.message_count += outcome.stored_count;
                let index = &self.store.index;
                windows
                    .retain(|(slot, _)| slots.contains(slot) && index.find_window(*slot) == *slot);
                source.pending.extend(windows);
                source.is_filling = is_filling;
                if !self.needs_retry(source, &outcome) {
                    (source.cursor, source.has_more_changes) = (cursor, has_more);
                    source.listed_at = Some(Instant::now());
                }
            }
            (Awaited::Bundles(window, digest), Response::Bundles { bundles, has_more }) => {
                let outcome = self.store.add_bundles(window, &bundles)?;
                self.status.bundle_count += outcome.stored_count;
                if !(self.needs_retry(source, &outcome) || has_more && outcome.stored_count > 0) {
                    source.finish_window(window, digest);
                }
            }
            (awaited, _) => {
                self.status.invalid_count += 1;
                source.paused_until = Some(Instant::now() + RETRY_DELAY);
                // One unreadable file must not keep back the earlier windows.
                if let Awaited::Bundles(window, _) = awaited {
                    source.failed_windows.insert(window);
                }
            }
        }
        Ok(())
    }

    /// Invalid data may come from a damaged disk, so it only pauses the peer.
    fn needs_retry(&mut self, source: &mut Source, outcome: &Outcome) -> bool {
        let needs_retry = outcome.has_unknown_key && source.retry_count < MAX_RETRY_COUNT;
        let is_skipped = outcome.has_unknown_key && !needs_retry;
        self.status.invalid_count += outcome.invalid_count + u64::from(is_skipped);
        source.retry_count = if needs_retry {
            source.retry_count + 1
        } else {
            0
        };
        if needs_retry || outcome.invalid_count > 0 {
            source.paused_until = Some(Instant::now() + RETRY_DELAY);
        }
        needs_retry
    }
}

impl Source {
    /// A window that the peer has listed again meanwhile stays.
    fn finish_window(&mut self, window: Window, digest: Digest) {
        if self.pending.get(&window) == Some(&digest) {
            self.pending.remove(&window);
        }
    }
}

impl Connection {
    fn receive_frame(
        &mut self,
        source: &mut Source,
        arrival: Instant,
        frame: &[u8],
    ) -> Result<(), ProtocolError> {
        for message in self.pipe.receive_frame(arrival, frame)? {
            match FillMessage::decode(&message) {
                Some(FillMessage::Request(request)) if self.requests.len() < MAX_REQUEST_COUNT => {
                    self.requests.push_back(request);
                }
                Some(FillMessage::Response(response))
                    if self.responses.len() < self.awaited.len() =>
                {
                    self.responses.push_back(response);
                }
                Some(FillMessage::Filling) => {
                    source.is_filling = true;
                    // The listings that wait here are older.
                    for response in &mut self.responses {
                        if let Response::Changes { is_filling, .. } = response {
                            *is_filling = true;
                        }
                    }
                }
                _ => return Err(ProtocolError),
            }
        }
        Ok(())
    }
}
