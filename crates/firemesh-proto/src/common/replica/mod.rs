//! A node's verified state. A protocol moves bundles and records; the replica judges and shows them.

mod record_handling;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use firemesh_log::{Identity, Incident, Proof, Record, Scheme, VerifiedBundle};
use firemesh_types::{
    FeedEvent, KeyId, Monotonic, ProtocolStatus, SigningState, Slot, TimeBase, UnitId, UnixMs,
};
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

pub use self::record_handling::RecordError;
use super::chains::{Chains, MAX_TIP_BYTES};
use super::clock::{GnssClock, JUMP_LIMIT_MICROS, PeerTimeCheck};
use super::directory::Directory;
use super::drops::DropCounters;
use super::hop_schedule::HopSchedule;
use super::mesh_clock::{MeshClock, TimeSource};
use super::own_log::OwnLog;
use super::picture::Picture;
use super::records::{HeldRecord, RecordKind, RecordSet, compute_proof_id};
use crate::{Boot, Input, Output, StateFile};

/// Without GNSS time for this long after boot, the node receives by its neighbours' time.
const WALL_CLOCK_DELAY: Duration = Duration::from_millis(2000);
/// Far enough from `i64::MAX` that a damaged file name cannot overflow a time in microseconds.
const MAX_HISTORY_MS: UnixMs = 1 << 48;
/// How far the GNSS times of two boots may differ, through the delay of the position source.
const BOOT_TIME_MARGIN: Duration = Duration::from_millis(400);
const RECORD_STORE_INTERVAL: Duration = Duration::from_secs(1);
const TIP_TRIM_INTERVAL: Duration = Duration::from_secs(5);
const RECORD_FILE_VERSION: u8 = 1;

/// One instant on all of a node's time scales.
#[derive(Clone, Copy, Debug, Default)]
pub struct Time {
    pub now: Monotonic,
    pub unix_ms: UnixMs,
    pub slot: Slot,
    /// Milliseconds since the start of `slot`.
    pub slot_elapsed_ms: i64,
}

impl Time {
    pub fn to_monotonic(&self, unix_ms: UnixMs) -> Monotonic {
        self.now + Duration::from_millis((unix_ms - self.unix_ms).max(0) as u64)
    }
}

pub struct Replica {
    pub identity: Arc<Identity>,
    pub own_log: OwnLog,
    pub directory: Directory,
    pub chains: Chains,
    pub records: RecordSet,
    pub picture: Picture,
    pub hop_schedule: HopSchedule,
    pub drops: DropCounters,
    pub rng: ChaCha12Rng,
    /// Records and proofs that were added since the protocol last took them, to spread.
    pub new_records: Vec<HeldRecord>,
    /// The record ids of the proofs that this node has made, and that no neighbour has sent since.
    pub unshared_proof_ids: BTreeSet<u64>,
    pub peer_time_check: PeerTimeCheck,
    /// Set when time is corrected backwards. The protocol clears it and restarts its schedules.
    pub has_time_stepped_back: bool,
    clock: GnssClock,
    mesh_clock: MeshClock,
    started_at: Monotonic,
    is_own_certificate_new: bool,
    /// New keys whose first slot has not begun. The old ones sign until then.
    next_identity: Option<Arc<Identity>>,
    records_store_due: Option<Monotonic>,
    next_tip_trim_at: Monotonic,
    /// What happened during construction, for the first call that has an output list.
    boot_outputs: Vec<Output>,
}

impl Replica {
    pub fn new(boot: &Boot, scheme: Scheme) -> Self {
        // A wall clock that is behind the history is certainly wrong.
        let history_ms = (boot.stored.history_segments.iter().max())
            .map_or(0, |slot| boot.identity.incident.to_start_ms(*slot))
            .min(MAX_HISTORY_MS);
        let mut replica = Self {
            identity: boot.identity.clone(),
            own_log: OwnLog::new(boot.identity.clone(), &boot.stored.counter, scheme),
            directory: Directory::default(),
            chains: Chains::default(),
            records: RecordSet::default(),
            picture: Picture::default(),
            hop_schedule: HopSchedule::new(&boot.identity),
            drops: DropCounters::default(),
            rng: ChaCha12Rng::from_seed(boot.seed),
            new_records: Vec::new(),
            unshared_proof_ids: BTreeSet::new(),
            peer_time_check: PeerTimeCheck::default(),
            has_time_stepped_back: false,
            clock: GnssClock::default(),
            mesh_clock: MeshClock::new(boot.now, boot.wall_clock_ms.max(history_ms)),
            started_at: boot.now,
            is_own_certificate_new: false,
            next_identity: None,
            records_store_due: None,
            next_tip_trim_at: boot.now,
            boot_outputs: Vec::new(),
        };
        let mut outputs = vec![Output::LoadHopKey(boot.identity.hop_key)];
        for certificate in &boot.roster.certificates {
            replica.apply_record(&Record::Certificate(certificate.clone()), &mut outputs);
        }
        replica.is_own_certificate_new = replica
            .directory
            .get_certificate(replica.get_own_key())
            .is_none();
        // A damaged file is ignored: every record in it verifies itself and can be pulled again.
        if let Ok((RECORD_FILE_VERSION, mut stored)) =
            postcard::from_bytes::<(u8, Vec<HeldRecord>)>(&boot.stored.records)
        {
            stored.sort_by_key(|record| record.kind);
            for record in stored {
                let _ = replica.add_held_record(
                    boot.now,
                    record.kind == RecordKind::Proof,
                    &record.bytes,
                    &mut outputs,
                );
            }
        }
        replica.records_store_due = None;
        for record in &boot.roster.records {
            replica.insert_record(boot.now, record, &mut outputs);
        }
        replica.insert_identity_records(boot.now, &mut outputs);
        replica.new_records.clear();
        replica.boot_outputs = outputs;
        replica
    }

    pub fn get_incident(&self) -> &Incident {
        &self.identity.incident
    }

    pub fn get_own_key(&self) -> KeyId {
        self.identity.certificate.key
    }

    /// Returns whether the node's certificate was issued after the roster, so that others may lack it.
    pub fn is_own_certificate_new(&self) -> bool {
        self.is_own_certificate_new
    }

    /// Returns whether the authority's records prove that the mesh uses a key that this node lacks.
    pub fn has_missed_hop_key(&self) -> bool {
        !self
            .hop_schedule
            .has_key(self.records.get_active_hop_epoch())
    }

    pub fn get_uptime(&self, now: Monotonic) -> Duration {
        now - self.started_at
    }

    pub fn has_gnss_time(&self) -> bool {
        self.clock.get_time_base().is_some()
    }

    pub fn get_time_source(&self) -> TimeSource {
        match self.mesh_clock.get_voted_time_base() {
            _ if self.has_gnss_time() => TimeSource::Gnss,
            Some(_) => TimeSource::Neighbours,
            None => TimeSource::WallClock,
        }
    }

    /// Takes the time in a frame that `unit` has signed, which a node without GNSS time follows.
    pub fn observe_peer_time(
        &mut self,
        now: Monotonic,
        unit: UnitId,
        time_ms: UnixMs,
        source: TimeSource,
    ) {
        if !self.has_gnss_time() {
            let previous_base = self.get_time_base(now);
            self.mesh_clock.add_vote(now, unit, time_ms, source);
            if self.get_time_source() == TimeSource::Neighbours {
                self.apply_time_change(now, previous_base);
            }
        }
    }

    /// Returns `None` for a moment after boot. A node without GNSS time then falls back to its
    /// neighbours' time, which lets it receive, but neither sign nor state an age.
    pub fn get_time(&self, now: Monotonic) -> Option<Time> {
        let unix_ms = self.get_time_base(now)?.to_unix_ms(now).max(0);
        let slot = self.get_incident().to_slot(unix_ms);
        Some(Time {
            now,
            unix_ms,
            slot,
            slot_elapsed_ms: unix_ms - self.get_incident().to_start_ms(slot),
        })
    }

    /// Handles the inputs that mean the same to every protocol. Call it for every input.
    pub fn handle_input(&mut self, now: Monotonic, input: &Input<'_>, outputs: &mut Vec<Output>) {
        outputs.append(&mut self.boot_outputs);
        match input {
            Input::Frame(_) => self.hop_schedule.count_frame(),
            Input::Gnss { epoch, queue_delay } => {
                let (time_base, previous_base) =
                    (self.clock.get_time_base(), self.get_time_base(now));
                if let Some(voted_base) = self.mesh_clock.get_voted_time_base() {
                    self.clock.add_independent_time(now, voted_base);
                }
                // A clock that counted the wait for this thread would understate every age.
                let delay_micros = queue_delay.as_micros() as u64;
                let read_at = Monotonic::from_micros(now.micros.saturating_sub(delay_micros));
                if self.clock.observe_epoch(read_at, epoch.time_ms) {
                    self.own_log.observe_epoch(epoch);
                }
                if let Some(new_base) = self
                    .clock
                    .get_time_base()
                    .filter(|new_base| Some(*new_base) != time_base)
                {
                    outputs.push(Output::Feed(FeedEvent::TimeSet(new_base)));
                    if self.apply_time_change(now, previous_base) && time_base.is_some() {
                        self.abandon_own_future();
                    }
                }
            }
            Input::Stored {
                file: StateFile::Counter,
                is_durable,
            } => self.own_log.confirm_reservation(*is_durable),
            Input::Stored {
                file: StateFile::Records,
                is_durable: false,
            } => {
                self.records_store_due = Some(now + RECORD_STORE_INTERVAL);
            }
            Input::Record(bytes) => {
                // The driver has verified the file and told the operator of any fault.
                let _ = self.add_held_record(now, false, bytes, outputs);
            }
            Input::Identity(identity) if identity.certificate.key > self.get_own_key() => {
                self.next_identity = Some(identity.clone());
                self.adopt_next_identity(now, outputs);
            }
            _ => {}
        }
    }

    /// Makes the node's own update, switches hop keys and saves records. Returns the next deadline.
    pub fn poll(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> Monotonic {
        outputs.append(&mut self.boot_outputs);
        self.adopt_next_identity(now, outputs);
        if now >= self.next_tip_trim_at {
            self.next_tip_trim_at = now + TIP_TRIM_INTERVAL;
            self.chains.trim_tips(MAX_TIP_BYTES);
        }
        if self.records_store_due.take_if(|due| *due <= now).is_some() {
            let records: Vec<_> = self.records.iter().collect();
            let bytes = postcard::to_stdvec(&(RECORD_FILE_VERSION, records))
                .expect("records serialize to a Vec");
            outputs.push(Output::Store {
                file: StateFile::Records,
                bytes,
            });
        }
        let Some(time) = self.get_time(now) else {
            return self.started_at + WALL_CLOCK_DELAY;
        };
        if self.get_time_source() != TimeSource::WallClock {
            self.records.remove_expired_hop_keys(time.unix_ms);
        }
        let mut deadline_ms = self.hop_schedule.poll(time.unix_ms, outputs);
        if let Some(loads) = self.hop_schedule.take_schedule() {
            let to_monotonic = |(time_ms, key)| (time.to_monotonic(time_ms), key);
            outputs.push(Output::ScheduleHopKeys(
                loads.into_iter().map(to_monotonic).collect(),
            ));
        }
        if self.clock.get_time_base().is_some() {
            deadline_ms = deadline_ms.min(self.advance_own_log(time, outputs));
        }
        let deadline = time.to_monotonic(deadline_ms);
        self.records_store_due
            .map_or(deadline, |due| due.min(deadline))
    }

    /// Stores and shows a bundle's updates, and turns conflicts into proofs.
    /// Returns how many of its updates are new.
    pub fn accept_bundle(
        &mut self,
        time: Time,
        bundle: &VerifiedBundle,
        outputs: &mut Vec<Output>,
    ) -> usize {
        // One update from the far future would freeze its unit's entry.
        if bundle.slot() > time.slot + 1 {
            return 0;
        }
        for run in bundle.runs() {
            self.chains.prefetch_unit(run.certificate.key.unit);
            self.picture.prefetch_unit(run.certificate.key.unit);
        }
        let mut new_count = 0;
        for (run_index, run) in bundle.runs().iter().enumerate() {
            let key = run.certificate.key;
            let is_current = self.directory.is_current(key);
            if key == self.get_own_key() && self.own_log.get_segment().is_empty() {
                self.own_log.skip_through(bundle.slot());
            }
            for (update_index, update) in run.updates.iter().enumerate() {
                let insertion =
                    self.chains
                        .insert(time.now, bundle, (run_index, update_index), is_current);
                if let Some(rival) = insertion
                    .rival
                    .filter(|_| self.directory.get_proof(key).is_none())
                    && let Some(proof) = Proof::new(key, &rival, bundle)
                {
                    self.insert_proof(time.now, proof, outputs);
                    self.unshared_proof_ids.insert(compute_proof_id(key));
                }
                new_count += usize::from(insertion.is_new);
                if insertion.is_new && key != self.get_own_key() {
                    self.peer_time_check.note_peer_update();
                }
                if insertion.is_new
                    && is_current
                    && !self.picture.show(
                        key,
                        update,
                        self.directory.get_trust(key),
                        time.unix_ms,
                        outputs,
                    )
                {
                    outputs.push(Output::Feed(FeedEvent::Received {
                        key,
                        sequence: update.slot(),
                        hash: *update.hash(),
                    }));
                }
            }
        }
        new_count
    }

    /// Shows the heads of a bundle that the caller passes to `accept_bundle` later.
    pub fn show_heads(&mut self, time: Time, bundle: &VerifiedBundle, outputs: &mut Vec<Output>) {
        for run in bundle.runs() {
            let key = run.certificate.key;
            if bundle.slot() <= time.slot + 1 && self.directory.is_current(key) {
                let trust = self.directory.get_trust(key);
                (self.picture).show(key, run.head(), trust, time.unix_ms, outputs);
            }
        }
    }

    /// Shows the unit's head although it is from before the boot. Call it once no connected node
    /// can hold a newer one.
    pub fn release_head(&mut self, time: Time, unit: UnitId, outputs: &mut Vec<Output>) {
        self.picture.remove_held_back(unit);
        if let Some(held) = self.chains.get_newest(unit)
            && let key = held.get_key()
            && self.directory.is_current(key)
        {
            let trust = self.directory.get_trust(key);
            self.picture
                .set_entry(key, held.get_update(), trust, time.unix_ms, outputs);
        }
    }

    /// Returns the status fields that do not depend on the protocol.
    pub fn get_status(&self, now: Monotonic) -> ProtocolStatus {
        let signing = match self.clock.get_time_base() {
            _ if !self.directory.is_current(self.get_own_key()) => SigningState::KeyRetired,
            Some(time_base) => self
                .own_log
                .get_signing_state(self.get_incident().to_slot(time_base.to_unix_ms(now))),
            None => SigningState::WaitingForTime,
        };
        ProtocolStatus {
            signing,
            fixes_per_signature: 1,
            has_time_conflict: self.clock.has_conflict() || self.peer_time_check.has_conflict(now),
            hop_key_epoch: self.hop_schedule.get_epoch(),
            dropped_frames: self.drops.to_map(),
            ..ProtocolStatus::default()
        }
    }

    pub fn export_proof(&self, key: KeyId) -> Option<Vec<u8>> {
        self.directory.get_proof(key).map(Proof::export)
    }

    fn get_time_base(&self, now: Monotonic) -> Option<TimeBase> {
        self.clock.get_time_base().or_else(|| {
            (self.get_uptime(now) >= WALL_CLOCK_DELAY).then(|| self.mesh_clock.get_time_base())
        })
    }

    /// Call it after GNSS or a neighbour has given the time. Returns whether time stepped back.
    fn apply_time_change(&mut self, now: Monotonic, previous_base: Option<TimeBase>) -> bool {
        let Some(base) = self.get_time_base(now) else {
            return false;
        };
        // The earlier boot accepted updates one slot ahead of its time.
        let boot_ms = base.to_unix_ms(self.started_at).max(0);
        self.picture
            .set_first_safe_slot(self.get_incident().to_slot(boot_ms) + 2);
        let has_stepped_back = previous_base.is_some_and(|previous| {
            previous.offset_micros.saturating_sub(base.offset_micros) > JUMP_LIMIT_MICROS
        });
        self.has_time_stepped_back |= has_stepped_back;
        has_stepped_back
    }

    /// Returns when to call it again.
    fn advance_own_log(&mut self, time: Time, outputs: &mut Vec<Output>) -> UnixMs {
        let (key, next_slot_ms) = (
            self.get_own_key(),
            self.get_incident().to_start_ms(time.slot + 1),
        );
        if !self.directory.is_current(key) {
            return next_slot_ms;
        }
        self.own_log.reserve_slots(time.slot, outputs);
        // An earlier boot may have signed any slot that began before this one, and its disk may be lost.
        let slot_elapsed = Duration::from_millis(time.slot_elapsed_ms as u64);
        if self.get_uptime(time.now) < slot_elapsed + BOOT_TIME_MARGIN {
            return next_slot_ms;
        }
        let due_ms = self.own_log.get_due_time_ms(time.slot);
        if time.unix_ms < due_ms {
            return due_ms;
        }
        if let Some(update) = self.own_log.make_update(time.slot, outputs) {
            self.picture.show(
                key,
                &update,
                self.directory.get_trust(key),
                time.unix_ms,
                outputs,
            );
        }
        next_slot_ms
    }

    /// Forgets the updates made under a time that was ahead, which peers with the right time
    /// refused. The signer still never reuses their slots. Other units' entries stay, or a spoofed
    /// receiver would let replays move them backwards.
    fn abandon_own_future(&mut self) {
        let unit = self.get_own_key().unit;
        self.own_log.end_segment();
        self.chains.remove_unit(unit);
        self.picture.remove_unit(unit);
    }

    fn adopt_next_identity(&mut self, now: Monotonic, outputs: &mut Vec<Output>) {
        let slot = self.get_time(now).map_or(Slot::MAX, |time| time.slot);
        let may_sign = self.directory.is_current(self.get_own_key());
        if let Some(identity) = (self.next_identity)
            .take_if(|identity| identity.certificate.first_slot <= slot || !may_sign)
        {
            self.identity = identity.clone();
            self.own_log.set_identity(identity.clone());
            self.hop_schedule.add_identity(&identity);
            // A key for the new identity may have arrived before its first slot.
            self.schedule_hop_keys();
            self.insert_identity_records(now, outputs);
        }
    }
}
