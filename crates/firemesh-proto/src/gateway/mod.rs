//! The node's side of the backhaul, without I/O. Gateways, hubs and viewers all run it.
//!
//! It passes each record, and each bundle with a new run, to every peer but its source. A peer
//! verifies all of it again, and passes on only what is new there, which ends every loop.

mod handshake;
mod import_budget;
mod importer;
mod radio_import;
mod record_comparison;
mod refusals;
mod session;
mod time_filter;
mod window;
pub mod wire;

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use firemesh_clock::TimeAnswer;
use firemesh_dissemination::define_context;
use firemesh_log::{Proof, Verdict, VerifiedBundle, encode_bundle};
use firemesh_replica::RecordError;
use firemesh_replica::item::{ItemId, encode_bundle_item, split_bundle_item};
use firemesh_sync::records::{compute_proof_id, compute_record_id};
use firemesh_types::{
    BackhaulEvent, BackhaulRequest, BackhaulStatus, CloseReason, ConnectionId, KeyId,
    MAX_UNIT_COUNT, MessageLane, Monotonic, Ms, NEVER, Slot, UnitId,
};

use self::handshake::{Greeting, Handshake, is_trusted};
use self::importer::{Arrival, Importer, Outcome};
use self::radio_import::RadioImport;
use self::refusals::{Refusals, encode_own_alarms, import_alarms};
use self::session::{Session, encode_record, sort_records};
use self::window::MAX_UNPROCESSED_BYTES;
use self::wire::{BackhaulMessage, PeerStatus};
use crate::Output;
use crate::composition::{add_record, update_time};
use crate::parameters::FRAME_AGE_MS;
use crate::tasks::acceptance::{Acceptance, Source};
use crate::tasks::no_time_notices::NoTimeNotices;

define_context! {
    read: [Activity, Peers, RepairClock],
    write: [Convergence, Link, Load, Outbox, Outputs, Random, Replica, Selector, Store, Timer],
}

/// Differs from the ids of the live path's jobs.
pub const GATEWAY_JOB_ID: u64 = 0x100;
/// No unit has this id.
const OTHER_RADIO: UnitId = UnitId(MAX_UNIT_COUNT as u16);
const STATUS_INTERVAL_MS: Ms = 250;
/// New records are exported at least this often.
const RECORD_SCAN_INTERVAL_MS: Ms = 10;
/// Longer than the transport's own timeout, which names the cause better.
const STATUS_TIMEOUT_MS: Ms = 10_000;
/// Two hubs that dial each other have two, and a restart leaves those behind for a while.
const MAX_CONNECTIONS_PER_KEY: usize = 4;
/// A key that has sent invalid data is refused for this long.
const BLAME_MS: Ms = 30_000;
/// Besides two round trips, for a packet that is lost.
const CLOSING_DELAY_MS: Ms = 1000;

pub struct Gateway {
    /// `None` on a node without a radio.
    radio_import: Option<RadioImport>,
    /// Events wait here for the next poll, which has a time.
    pub events: Vec<(ConnectionId, BackhaulEvent)>,
    pub outputs: Vec<Output>,
    handshakes: BTreeMap<ConnectionId, Handshake>,
    sessions: BTreeMap<ConnectionId, Session>,
    refusals: Refusals,
    /// The connections to retired hubs that close once the retirement has had the time to arrive.
    closing_ms: BTreeMap<ConnectionId, Ms>,
    /// The notices that peers have sent since the last `take_notices`.
    notices: Vec<Arc<[u8]>>,
    notices_scanned_ms: Ms,
    blamed_until_ms: BTreeMap<KeyId, Ms>,
    importer: Importer,
    /// The heads with an age offset and the reports under retired keys that were last offered to the peers. They bypass `Acceptance`.
    exported_wrapped_ids: BTreeSet<ItemId>,
    /// The records that peers have sent since the last export.
    record_sources: BTreeMap<u64, ConnectionId>,
    records_scanned_ms: Ms,
    heads_scanned_ms: Ms,
    exported_own_slot: Slot,
    /// The node's time less its monotonic time, at the last poll.
    offset_ms: Ms,
}

impl Gateway {
    pub fn new(has_radio: bool, acceptance: &mut Acceptance) -> Self {
        acceptance.new_bundles = Some(Vec::new());
        acceptance.has_no_radio = !has_radio;
        Self {
            radio_import: has_radio.then(RadioImport::default),
            events: Vec::new(),
            outputs: Vec::new(),
            handshakes: BTreeMap::new(),
            sessions: BTreeMap::new(),
            refusals: Refusals::default(),
            closing_ms: BTreeMap::new(),
            notices: Vec::new(),
            notices_scanned_ms: NEVER,
            blamed_until_ms: BTreeMap::new(),
            importer: Importer::default(),
            exported_wrapped_ids: BTreeSet::new(),
            record_sources: BTreeMap::new(),
            records_scanned_ms: NEVER,
            heads_scanned_ms: NEVER,
            exported_own_slot: 0,
            offset_ms: 0,
        }
    }

    pub fn has_radio(&self) -> bool {
        self.radio_import.is_some()
    }

    /// Returns the newest slot of the node's own that a peer holds, or 0.
    pub fn find_held_slot(&self) -> Slot {
        let slots = self.iter_remote_sessions().map(|session| session.held_slot);
        (slots.filter(|slot| *slot <= self.exported_own_slot).max()).unwrap_or(0)
    }

    pub fn take_notices(&mut self) -> Vec<Arc<[u8]>> {
        std::mem::take(&mut self.notices)
    }

    pub fn export_notices(&mut self, context: &Context, notices: &NoTimeNotices) {
        if context.now_ms - self.notices_scanned_ms < STATUS_INTERVAL_MS {
            return;
        }
        self.notices_scanned_ms = context.now_ms;
        for (author, slot, item) in notices.list_items(context) {
            for session in self.sessions.values_mut() {
                session.offer_notice(author, slot, item, &mut self.outputs);
            }
        }
    }

    fn iter_remote_sessions(&self) -> impl Iterator<Item = &Session> {
        (self.sessions.range(..ConnectionId::FIRST_INTERNAL)).map(|(_, session)| session)
    }

    /// Returns whether a peer has messages that the node may lack, and that can change its alerts.
    pub fn has_missing_messages(
        &self,
        now: Monotonic,
        replica: &firemesh_replica::Replica,
    ) -> bool {
        (self.iter_remote_sessions()).any(|session| session.comparison.is_lagging(now, replica))
    }

    pub fn get_status(&self, now_ms: Ms) -> BackhaulStatus {
        let import = self.radio_import.as_ref();
        BackhaulStatus {
            peers: Vec::from_iter(
                self.iter_remote_sessions()
                    .map(|session| session.describe_peer(now_ms)),
            ),
            hubs: Vec::new(),
            sent_import_count: import.map_or(0, |import| import.sent_count),
            skipped_import_count: import.map_or(0, |import| import.skipped_count),
        }
    }

    /// Returns whether a peer has brought a record.
    pub fn poll(&mut self, context: &mut Context, acceptance: &mut Acceptance) -> bool {
        let record_count = context.replica.spread.new_records.len();
        for (id, event) in std::mem::take(&mut self.events) {
            if let Err(reason) = self.handle_event(context, acceptance, id, event) {
                self.close_connection(context, id, reason);
            }
        }
        self.close_unusable_sessions(context);
        self.export_bundles(context, acceptance, None);
        self.export_own_run(context);
        if context.now_ms - self.records_scanned_ms >= RECORD_SCAN_INTERVAL_MS
            || !context.replica.spread.new_records.is_empty()
        {
            self.records_scanned_ms = context.now_ms;
            self.export_records(context);
        }
        if context.now_ms - self.heads_scanned_ms >= STATUS_INTERVAL_MS {
            self.heads_scanned_ms = context.now_ms;
            self.export_wrapped_heads(context);
        }
        if let Some(job) = self.importer.start_job(context) {
            self.outputs.push(Output::Verify {
                job_id: GATEWAY_JOB_ID,
                job,
                is_urgent: true,
            });
        }
        self.apply_outcomes(context);
        // A jump of the time can remove heads.
        let offset_ms = context.time.unix_ms - context.now_ms;
        let has_jumped = std::mem::replace(&mut self.offset_ms, offset_ms).abs_diff(offset_ms)
            > FRAME_AGE_MS as u64;
        for session in self.sessions.values_mut() {
            session.has_gap |= has_jumped;
            session.poll(context, &mut self.outputs);
        }
        if let Some(import) = &mut self.radio_import {
            import.poll(context);
        }
        context.replica.spread.new_records.len() > record_count
    }

    pub fn handle_verdicts(
        &mut self,
        context: &mut Context,
        acceptance: &mut Acceptance,
        verdicts: Vec<Verdict>,
    ) {
        self.export_bundles(context, acceptance, None);
        let mut importer = std::mem::take(&mut self.importer);
        importer.handle_verdicts(
            context,
            acceptance,
            verdicts,
            |context, acceptance, source| {
                self.export_bundles(context, acceptance, Some(source));
            },
        );
        self.importer = importer;
        self.apply_outcomes(context);
    }

    fn handle_event(
        &mut self,
        context: &mut Context,
        acceptance: &mut Acceptance,
        id: ConnectionId,
        event: BackhaulEvent,
    ) -> Result<(), CloseReason> {
        match event {
            BackhaulEvent::Opened { binding, is_dialer } => {
                let handshake = Handshake {
                    binding,
                    is_dialer,
                    is_internal: id.is_internal(),
                };
                if is_dialer {
                    self.send_ordered(id, handshake.encode_hello(context, false));
                }
                self.handshakes.insert(id, handshake);
            }
            BackhaulEvent::Received(bytes) => match self.handshakes.remove(&id) {
                Some(handshake) => self.open_session(context, id, &handshake, &bytes)?,
                None => self.handle_message(context, acceptance, id, &bytes)?,
            },
            // Its bundles that wait for verification stay.
            BackhaulEvent::Closed => {
                self.handshakes.remove(&id);
                self.sessions.remove(&id);
                self.refusals.remove_dialer(id);
            }
        }
        Ok(())
    }

    fn send_ordered(&mut self, id: ConnectionId, message: Arc<[u8]>) {
        let request = BackhaulRequest::Send(MessageLane::Ordered, message);
        self.outputs.push(Output::Backhaul(id, request));
    }

    fn open_session(
        &mut self,
        context: &mut Context,
        id: ConnectionId,
        handshake: &Handshake,
        hello: &[u8],
    ) -> Result<(), CloseReason> {
        let certificate = match handshake.verify_hello(context, hello)? {
            Greeting::Trusted(certificate) => certificate,
            Greeting::Untrusted(key) if handshake.is_dialer => {
                self.send_retirement(context, id, key, CLOSING_DELAY_MS);
                return Ok(());
            }
            Greeting::Untrusted(key) => {
                self.refusals.add_dialer(context.now_ms, id, key)?;
                (self.outputs).push(Output::Backhaul(id, BackhaulRequest::Admit));
                self.send_ordered(id, handshake.encode_hello(context, true));
                return Ok(());
            }
            Greeting::Refusal => {
                self.send_ordered(id, encode_own_alarms(context));
                return Ok(());
            }
        };
        (self.blamed_until_ms).retain(|_, until_ms| context.now_ms < *until_ms);
        if self.blamed_until_ms.contains_key(&certificate.key) {
            return Err(CloseReason::InvalidMessage);
        }
        let sessions = self.sessions.values();
        if sessions
            .filter(|other| other.certificate.key == certificate.key)
            .count()
            >= MAX_CONNECTIONS_PER_KEY
        {
            return Err(CloseReason::TooManyConnections);
        }
        self.outputs
            .push(Output::Backhaul(id, BackhaulRequest::Admit));
        if !handshake.is_dialer {
            self.send_ordered(id, handshake.encode_hello(context, false));
        }
        (self.outputs).push(Output::BackhaulPeer(id, certificate.key));
        (self.sessions).insert(
            id,
            Session::new(id, certificate, handshake.is_dialer, context.now_ms),
        );
        Ok(())
    }

    fn handle_message(
        &mut self,
        context: &mut Context,
        acceptance: &mut Acceptance,
        connection: ConnectionId,
        bytes: &[u8],
    ) -> Result<(), CloseReason> {
        if let Some(key) = self.refusals.remove_dialer(connection) {
            import_alarms(context, key, bytes);
            return Err(CloseReason::KeyNotTrusted);
        }
        // The node has closed it, and the transport had more messages.
        let Some(session) = self.sessions.get_mut(&connection) else {
            return Ok(());
        };
        session.received_ms = context.now_ms;
        let cost = 1.0 + (bytes.len() / 1024) as f64;
        let message = (session.message_budget.try_spend(context.time.now, cost))
            .then(|| BackhaulMessage::decode(bytes));
        match message.flatten().ok_or(CloseReason::InvalidMessage)? {
            BackhaulMessage::Hello { .. }
            | BackhaulMessage::Refusal { .. }
            | BackhaulMessage::Alarms(_) => return Err(CloseReason::InvalidMessage),
            BackhaulMessage::Inventory {
                record_ids,
                enrolled_units,
            } => session.set_inventory(record_ids, enrolled_units),
            BackhaulMessage::Record { is_proof, bytes } => {
                match import_record(context, is_proof, bytes) {
                    Ok(()) => {
                        _ = self
                            .record_sources
                            .insert(compute_record_id(bytes), connection)
                    }
                    Err(RecordError::UnknownKey(_)) => session.has_gap = true,
                    Err(RecordError::Invalid) if session.try_defer_blame(context.now_ms) => {}
                    Err(RecordError::Invalid) => return Err(CloseReason::InvalidMessage),
                }
            }
            BackhaulMessage::Bundle(item) => {
                let length = bytes.len();
                session.unprocessed_bytes += length;
                if session.unprocessed_bytes > MAX_UNPROCESSED_BYTES {
                    return Err(CloseReason::InvalidMessage);
                }
                self.importer.add_item(
                    context,
                    Arrival {
                        connection,
                        unit: session.certificate.key.unit,
                        length,
                    },
                    item,
                );
            }
            BackhaulMessage::Notice(item) => self.notices.push(item.into()),
            BackhaulMessage::History(frame) => {
                (self.outputs).push(Output::HistoryFrame(connection, frame.to_vec()))
            }
            BackhaulMessage::Summary {
                inventory_count,
                summary,
            } => (session.handle_summary(context, inventory_count, summary))
                .ok_or(CloseReason::InvalidMessage)?,
            BackhaulMessage::Status(status) => {
                observe_status(context, acceptance, session, &status)
            }
        }
        Ok(())
    }

    fn apply_outcomes(&mut self, context: &Context) {
        for (arrival, outcome) in std::mem::take(&mut self.importer.outcomes) {
            if let Some(session) = self.sessions.get_mut(&arrival.connection) {
                session.processed_count += 1;
                session.unprocessed_bytes -= arrival.length;
                session.has_gap |= outcome == Outcome::Early;
                if outcome == Outcome::Invalid && !session.try_defer_blame(context.now_ms) {
                    self.close_connection(context, arrival.connection, CloseReason::InvalidMessage);
                }
            }
        }
    }

    fn close_unusable_sessions(&mut self, context: &Context) {
        let closed = self.sessions.iter().filter_map(|(id, session)| {
            if !is_trusted(context, &session.certificate) {
                Some((*id, CloseReason::KeyNotTrusted))
            } else {
                (session.has_timed_out(context.now_ms)).then_some((*id, CloseReason::Timeout))
            }
        });
        let expired = self.refusals.take_expired(context.now_ms).into_iter();
        let informed = (self.closing_ms).extract_if(.., |_, due_ms| context.now_ms >= *due_ms);
        let expired = expired.chain(informed.map(|(id, _)| id));
        let expired = expired.map(|id| (id, CloseReason::KeyNotTrusted));
        for (id, reason) in Vec::from_iter(closed.chain(expired)) {
            // A hub that has sent a record in this poll may have sent the retirement itself.
            let uninformed_hub = self.sessions.get(&id).filter(|session| {
                reason == CloseReason::KeyNotTrusted
                    && (session.is_dialer || id.is_internal())
                    && !self.record_sources.values().any(|source| *source == id)
            });
            match uninformed_hub.map(|hub| (hub.certificate.key, hub.get_round_trip_ms())) {
                Some((key, round_trip_ms)) => {
                    self.send_retirement(context, id, key, round_trip_ms.unwrap_or(0))
                }
                None => self.close_connection(context, id, reason),
            }
        }
    }

    /// Ends the session with a hub or the other radio, whose `key` is retired. It may be the only path
    /// to others, so it gets the retirement and the hop key, which it cannot unwrap, and nothing else.
    fn send_retirement(
        &mut self,
        context: &Context,
        id: ConnectionId,
        key: KeyId,
        round_trip_ms: Ms,
    ) {
        self.sessions.remove(&id);
        for record in context.replica.iter_retirement(key) {
            self.send_ordered(id, encode_record(record).1);
        }
        if id.is_internal() {
            return self.close_connection(context, id, CloseReason::KeyNotTrusted);
        }
        let delay_ms = STATUS_TIMEOUT_MS.min(CLOSING_DELAY_MS + 2 * round_trip_ms);
        self.closing_ms.insert(id, context.now_ms + delay_ms);
    }

    fn close_connection(&mut self, context: &Context, id: ConnectionId, reason: CloseReason) {
        if let Some(session) = self.sessions.remove(&id)
            && reason == CloseReason::InvalidMessage
        {
            (self.blamed_until_ms).insert(session.certificate.key, context.now_ms + BLAME_MS);
            self.importer.remove_connection(id);
        }
        self.outputs
            .push(Output::Backhaul(id, BackhaulRequest::Close(reason)));
    }

    /// `connection` is the source of the accepted bundles, if they came over the backhaul.
    fn export_bundles(
        &mut self,
        context: &Context,
        acceptance: &mut Acceptance,
        connection: Option<ConnectionId>,
    ) {
        for (bundle, item, source) in acceptance.new_bundles.iter_mut().flat_map(std::mem::take) {
            self.offer_bundle(context, &bundle, &item.bytes, connection);
            match (&mut self.radio_import, source) {
                (Some(import), Source::Backhaul) => import.add_candidate(item, &bundle),
                (Some(import), _) => import.observe_carried(context, &item, &bundle),
                (None, _) => {}
            }
        }
    }

    /// A node without radio neighbours has no collector, so its own runs cross alone.
    fn export_own_run(&mut self, context: &Context) {
        if let Some(bundle) = context.replica.own_log.get_last_signed()
            && std::mem::replace(&mut self.exported_own_slot, bundle.slot()) != bundle.slot()
        {
            self.offer_bundle(
                context,
                bundle,
                &encode_bundle_item(&encode_bundle(bundle)),
                None,
            );
        }
    }

    fn offer_bundle(
        &mut self,
        context: &Context,
        bundle: &VerifiedBundle,
        item: &[u8],
        source: Option<ConnectionId>,
    ) {
        let message = BackhaulMessage::Bundle(item).encode();
        let source_key = source.and_then(|id| Some(self.sessions.get(&id)?.certificate.key));
        for session in self.sessions.values_mut() {
            if Some(session.certificate.key) != source_key {
                let units = bundle.runs().iter().map(|run| run.certificate.key.unit);
                session.offer_bundle(context.now_ms, &message, units, &mut self.outputs);
            }
        }
    }

    fn export_records(&mut self, context: &mut Context) {
        let sources = std::mem::take(&mut self.record_sources);
        let ids = context.replica.records.take_added_ids();
        let new_records = ids.iter().filter_map(|id| context.replica.records.get(*id));
        for record in sort_records(new_records) {
            let encoded = encode_record(record);
            for (id, session) in &self.sessions {
                if sources.get(&record.id) != Some(id) {
                    session.offer_record(encoded.clone(), &mut self.outputs);
                }
            }
        }
    }

    fn export_wrapped_heads(&mut self, context: &Context) {
        let exported_ids = std::mem::take(&mut self.exported_wrapped_ids);
        let cutoff = context.timing.get_silence_cutoff(context.time.slot);
        for head in context
            .replica
            .ledger
            .iter_silent_heads(cutoff, &context.replica.directory)
        {
            let item = &head.item;
            if !split_bundle_item(&item.bytes).0.is_empty()
                && self.exported_wrapped_ids.insert(item.id)
                && !exported_ids.contains(&item.id)
            {
                let message: Arc<[u8]> = BackhaulMessage::Bundle(&item.bytes).encode();
                for session in self.sessions.values_mut() {
                    let units = [head.key.unit].into_iter();
                    session.offer_bundle(context.now_ms, &message, units, &mut self.outputs);
                }
            }
        }
    }
}

/// A new record counts as the node's own until a radio neighbour has it, which a second hub's copy does not show.
fn import_record(context: &mut Context, is_proof: bool, bytes: &[u8]) -> Result<(), RecordError> {
    let id = match is_proof {
        true => compute_proof_id(Proof::peek_key(bytes).ok_or(RecordError::Invalid)?),
        false => compute_record_id(bytes),
    };
    if context.replica.records.get(id).is_none() {
        add_record(context, is_proof, bytes)?;
        let replica = &mut context.replica;
        (replica.spread.unconfirmed_ids).extend(
            replica
                .records
                .get(id)
                .map(|record| (id, record.collection)),
        );
    }
    Ok(())
}

fn observe_status(
    context: &mut Context,
    acceptance: &mut Acceptance,
    session: &mut Session,
    status: &PeerStatus,
) {
    let Some(round_trip_ms) = session.handle_status(context.now_ms, status) else {
        return;
    };
    let (unit, now) = (session.certificate.key.unit, context.time.now);
    let lead_ms = (status.time).map(|(time_ms, ..)| time_ms.saturating_sub(context.time.unix_ms));
    (session.comparison).observe_time_lead(lead_ms, round_trip_ms);
    let has_receiver = context.replica.clock.has_working_receiver();
    // The second radio has its time from this node's receiver.
    if let Some((time_ms, uncertainty_ms, hop_count)) = status.time
        && !(has_receiver && unit == context.get_own_unit())
    {
        let (delay_ms, error) =
            (session.time_filter).measure_delay(context.now_ms, status.sent_ms, round_trip_ms);
        let answer = TimeAnswer {
            time_ms: time_ms.saturating_add(delay_ms),
            uncertainty_ms,
            hop_count,
            hop_key_epoch: context.link.hop_schedule.get_epoch(),
        };
        // The clock takes no answer in the node's own name.
        let source = if unit == context.get_own_unit() {
            OTHER_RADIO
        } else {
            unit
        };
        if session.time_filter.is_settled(error) {
            (context.replica.clock).observe_remote_answer(now, source, answer, error);
            // Each epoch applies the answers at a node with a receiver.
            if !has_receiver {
                update_time(context, now);
                context.time = context.replica.clock.get_time(now).unwrap_or(context.time);
            }
        }
    }
    // The second radio starts without heads, so its agreement says nothing.
    if unit == context.get_own_unit() {
        return;
    }
    // Heads from before the boot are shown as current only once no peer may have newer ones.
    let ordering = match status.has_sent_heads && !session.has_gap {
        true => Ordering::Equal,
        false => Ordering::Greater,
    };
    (acceptance.catch_up).observe_digest(context.now_ms, unit, ordering);
}
