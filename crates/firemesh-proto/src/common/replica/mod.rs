//! A node's verified state. A protocol moves bundles and records; the replica judges and shows them.

mod announced_perimeter;
mod chain_store;
mod key_changes;
mod live_majority;
mod record_handling;
mod record_store;
mod retirement_gate;
mod runs;
mod stored_time;
mod time_changes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use firemesh_log::{Certificate, Identity, Incident, Proof, Record, Scheme};
use firemesh_types::{KeyId, Monotonic, ProtocolStatus, SigningState, Slot, TimeBase, UnixMs};
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

pub use self::chain_store::ChainStore;
pub use self::record_handling::RecordError;
use self::record_store::RecordStore;
pub use self::stored_time::StoredShift;
use self::stored_time::StoredTime;
use self::time_changes::AbandonedTime;
pub use self::time_changes::TimeCorrection;
use super::clock::JUMP_LIMIT_MICROS;
use super::directory::Directory;
use super::drops::DropCounters;
use super::hop_schedule::HopSchedule;
use super::mesh_clock::{MeshClock, TimeSource, compute_offset_micros};
use super::node_clock::NodeClock;
use super::own_log::OwnLog;
use super::peer_time::PeerTimeCheck;
use super::picture::Picture;
use super::record_file::decode_records;
use super::records::{HeldRecord, RecordKind, RecordSet};
use super::time_record::{HostClock, TimeRecord};
use crate::{Boot, Input, Output, StateFile};

/// Without GNSS time for this long after boot, and with no neighbour's, the node uses its wall clock.
const WALL_CLOCK_DELAY: Duration = Duration::from_millis(2000);
/// Far enough from `i64::MAX` that a damaged file name cannot overflow a time in microseconds.
const MAX_HISTORY_MS: UnixMs = 1 << 48;
/// How far the GNSS times of two boots may differ, through the delay of the position source and
/// the part of it that the earlier boot had corrected.
const BOOT_TIME_MARGIN: Duration = Duration::from_micros(400_000 + JUMP_LIMIT_MICROS as u64);
/// A peer's signed time, or the end of its update's slot, that is this close confirms the node's time.
pub const PEER_AGREEMENT_MS: u64 = 500;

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

pub struct Replica<Chains = ()> {
    pub identity: Arc<Identity>,
    pub own_log: OwnLog,
    pub directory: Directory,
    /// Empty unless the protocol keeps linked logs.
    pub chains: Chains,
    pub records: RecordSet,
    pub announced_perimeter: announced_perimeter::AnnouncedPerimeter,
    pub picture: Picture,
    pub hop_schedule: HopSchedule,
    pub drops: DropCounters,
    pub rng: ChaCha12Rng,
    /// Records and proofs that were added since the protocol last took them, to spread.
    pub new_records: Vec<HeldRecord>,
    /// The record ids of the proofs that this node has made, and that no neighbour has sent since.
    pub unshared_proof_ids: BTreeSet<u64>,
    /// The records that an operator has submitted since a neighbour last had the same set.
    pub submitted_ids: BTreeSet<u64>,
    /// How often the node has offered its records without a digest, since the last submission.
    pub blind_offer_count: u32,
    /// How many records of a large submission it has offered in turn since then.
    pub bulk_offer_count: usize,
    pub retirement_gate: retirement_gate::RetirementGate,
    /// For each key id that the authority has certified twice, the certificate that is not in the directory.
    pub refused_certificates: BTreeMap<KeyId, Arc<Certificate>>,
    pub peer_time_check: PeerTimeCheck,
    /// Set when time is corrected backwards. The protocol clears it and restarts its schedules.
    pub has_time_stepped_back: bool,
    /// Set when a store of the silent heads fails. The protocol clears it and repeats the store.
    pub has_heads_store_failed: bool,
    /// The protocol takes them, and applies them to what it holds.
    pub time_corrections: Vec<TimeCorrection>,
    pub stored_time: StoredTime,
    clock: NodeClock,
    /// The time of the last `FeedEvent::TimeSet`.
    age_base: Option<TimeBase>,
    /// The first slot of which an update may have been accepted since time last jumped.
    time_start_slot: Slot,
    abandoned_time: Option<AbandonedTime>,
    mesh_clock: MeshClock,
    started_at: Monotonic,
    is_own_certificate_new: bool,
    /// New keys whose first slot has not begun, or else the keys that they replaced.
    standby_identity: Option<Arc<Identity>>,
    /// The id of each revocation and rotation, by the newest key that it retires.
    retiring_ids: BTreeMap<KeyId, u64>,
    record_store: RecordStore,
    /// What happened during construction, for the first call that has an output list.
    boot_outputs: Vec<Output>,
}

impl<Chains: ChainStore> Replica<Chains> {
    pub fn new(boot: &Boot, scheme: Scheme) -> Self {
        // A wall clock that is behind the history is certainly wrong.
        let history_ms = (boot.stored.history_segments.iter().max())
            .map_or(0, |slot| boot.identity.incident.to_start_ms(*slot))
            .min(MAX_HISTORY_MS);
        let time_record = TimeRecord::split_file(&boot.stored.heads).0;
        let moved_entries = (time_record.iter()).flat_map(|record| &record.moved_entries);
        let moved_slots =
            BTreeMap::from_iter(moved_entries.map(|&(unit, hash, slot)| ((unit, hash), slot)));
        let mut replica = Self {
            identity: boot.identity.clone(),
            own_log: OwnLog::new(boot.identity.clone(), &boot.stored.counter, scheme),
            directory: Directory::default(),
            chains: Chains::new(boot.now),
            records: RecordSet::default(),
            announced_perimeter: Default::default(),
            picture: Picture::default(),
            hop_schedule: HopSchedule::new(&boot.identity),
            drops: DropCounters::default(),
            rng: ChaCha12Rng::from_seed(boot.seed),
            new_records: Vec::new(),
            unshared_proof_ids: BTreeSet::new(),
            submitted_ids: BTreeSet::new(),
            blind_offer_count: 0,
            bulk_offer_count: 0,
            retirement_gate: Default::default(),
            retiring_ids: BTreeMap::new(),
            refused_certificates: BTreeMap::new(),
            peer_time_check: PeerTimeCheck::default(),
            has_time_stepped_back: false,
            has_heads_store_failed: false,
            time_corrections: Vec::new(),
            stored_time: StoredTime::new(time_record),
            clock: NodeClock::new(boot.now, boot.wall_clock_ms),
            age_base: None,
            time_start_slot: Slot::MAX,
            abandoned_time: None,
            mesh_clock: MeshClock::new(boot.now, boot.wall_clock_ms.max(history_ms)),
            started_at: boot.now,
            is_own_certificate_new: false,
            standby_identity: None,
            record_store: RecordStore::default(),
            boot_outputs: Vec::new(),
        };
        let mut outputs = vec![Output::LoadHopKey(boot.identity.hop_key)];
        replica.insert_roster_certificates(boot.now, &boot.roster, &mut outputs);
        replica.is_own_certificate_new = replica
            .directory
            .get_certificate(replica.get_own_key())
            .is_none();
        for record in decode_records(&boot.stored.records) {
            let is_proof = record.kind == RecordKind::Proof;
            let _ = replica.add_held_record(boot.now, is_proof, &record.bytes, &mut outputs);
        }
        replica.record_store.cancel_store();
        // A roster has the perimeter that was signed last, which the operator may have discarded.
        let is_perimeter = |record: &&Record| matches!(record, Record::Perimeter(_));
        for record in (boot.roster.records.iter()).filter(|record| !is_perimeter(record)) {
            replica.insert_record(boot.now, record, &mut outputs);
        }
        replica.insert_identity_records(boot.now, &mut outputs);
        replica.show_boot_flags(&mut outputs);
        for entry in &boot.stored.picture {
            let trust = replica.directory.get_known_trust(entry.key);
            let slot = moved_slots.get(&(entry.key.unit, entry.hash));
            let shift = slot.map_or(0, |slot| entry.sequence.saturating_sub(*slot));
            let slot_ms = replica.get_incident().slot_ms;
            (replica.picture).restore_stored_entry(*entry, trust, shift, slot_ms, &mut outputs);
        }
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

    /// Returns false while the node's hop key may be one that a revoked device holds: for up to 3.2 s
    /// after it learns the time, and while it has missed a key. The protocol then asks for the key in
    /// the fallback window, and `OwnLog` signs nothing. The fallback key's windows do not affect it.
    pub fn may_send_positions(&self) -> bool {
        !self.hop_schedule.is_key_unchecked() && !self.has_missed_hop_key()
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
                // A clock that counted the wait for this thread would understate every age.
                self.observe_epoch(now, now.saturating_sub(*queue_delay), epoch, outputs);
                self.resume_stored_time(now, outputs);
            }
            &Input::HostClock {
                monotonic_id,
                wall_clock_ms,
            } => {
                self.own_log.set_monotonic_clock(monotonic_id, now);
                let offset_micros = compute_offset_micros(now, wall_clock_ms);
                self.stored_time.host_clock = Some(HostClock {
                    monotonic_id,
                    wall_base: TimeBase { offset_micros },
                });
            }
            Input::Stored {
                file: StateFile::Counter,
                is_durable,
            } => self.own_log.confirm_reservation(*is_durable),
            Input::Stored {
                file: StateFile::Records,
                is_durable,
            } => self.record_store.handle_reply(now, *is_durable),
            Input::Stored {
                file: StateFile::Heads,
                is_durable,
            } => self.has_heads_store_failed = !is_durable,
            Input::Record(bytes) => {
                if let Ok(record) = Record::decode(bytes, self.get_incident()) {
                    self.add_submitted_record(now, &record, outputs);
                }
            }
            Input::VerifiedRecord(record) => self.add_submitted_record(now, record, outputs),
            Input::Identity(identity) if identity.certificate.key > self.get_own_key() => {
                self.add_identity(now, identity, outputs);
            }
            _ => {}
        }
    }

    /// Makes the node's own update, switches hop keys and saves records. Returns the next deadline.
    pub fn poll(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> Monotonic {
        outputs.append(&mut self.boot_outputs);
        self.apply_key_changes(now, outputs);
        self.chains.poll(now);
        self.store_records(now, outputs);
        let Some(time) = self.get_time(now) else {
            return (self.record_store).limit_deadline(self.started_at + WALL_CLOCK_DELAY);
        };
        if self.get_time_source() != TimeSource::WallClock {
            self.records.remove_expired_hop_keys(time.unix_ms);
        }
        let mut deadline_ms = self.hop_schedule.poll(time.unix_ms, outputs);
        self.resume_stored_time(now, outputs);
        // Without epochs, nothing else ends the lead of a neighbour that has been outvoted.
        if self.age_base != self.clock.get_time_base() {
            outputs.extend(self.update_age_base(now));
        }
        self.own_log.is_withheld = !self.may_send_positions() || self.is_outvoted(now);
        if let Some(loads) = self.hop_schedule.take_schedule() {
            let to_monotonic = |(time_ms, key)| (time.to_monotonic(time_ms), key);
            outputs.push(Output::ScheduleHopKeys(
                loads.into_iter().map(to_monotonic).collect(),
            ));
        }
        if self.clock.get_time_base().is_some() {
            deadline_ms = deadline_ms.min(self.advance_own_log(time, outputs));
        }
        (self.record_store).limit_deadline(time.to_monotonic(deadline_ms))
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
        let has_peer_time_conflict =
            self.is_outvoted(now) || self.peer_time_check.has_conflict(now);
        let pending_hop_key = self.hop_schedule.get_pending_change();
        // A key that was just submitted takes effect at the next poll.
        let has_due_hop_key =
            (pending_hop_key.zip(self.get_time_base(now))).is_some_and(|(change, time_base)| {
                change.epoch > self.records.get_active_hop_epoch()
                    && change.activation_ms <= time_base.to_unix_ms(now)
            });
        ProtocolStatus {
            signing: match signing {
                SigningState::KeyRetired | SigningState::StorageFailed => signing,
                _ if self.is_outvoted(now) => SigningState::WaitingForTime,
                _ if self.is_time_doubted(now) => SigningState::WaitingForHopKey,
                SigningState::Signing if self.own_log.is_withheld => SigningState::WaitingForHopKey,
                _ => signing,
            },
            fixes_per_signature: 1,
            has_time_conflict: self.clock.has_conflict(now) || has_peer_time_conflict,
            has_peer_time_conflict,
            has_missed_hop_key: self.has_missed_hop_key() && !has_due_hop_key,
            hop_key_epoch: self.hop_schedule.get_epoch(),
            pending_hop_key,
            announced_perimeter_version: self.announced_perimeter.get_version(now),
            dropped_frames: self.drops.to_map(),
            ..ProtocolStatus::default()
        }
    }

    pub fn export_proof(&self, key: KeyId) -> Option<Vec<u8>> {
        self.directory.get_proof(key).map(Proof::export)
    }

    fn get_time_base(&self, now: Monotonic) -> Option<TimeBase> {
        let mesh_base = (self.clock.get_time_base()).or(self.mesh_clock.get_voted_time_base());
        mesh_base.or_else(|| {
            (self.get_uptime(now) >= WALL_CLOCK_DELAY).then(|| self.mesh_clock.get_time_base())
        })
    }

    /// Returns when to call it again.
    fn advance_own_log(&mut self, time: Time, outputs: &mut Vec<Output>) -> UnixMs {
        let (key, next_slot_ms) = (
            self.get_own_key(),
            self.get_incident().to_start_ms(time.slot + 1),
        );
        // A later boot would take the reserved slots for signed, and an update retires the stored old key.
        if !self.directory.is_current(key) || self.is_time_doubted(time.now) {
            return next_slot_ms;
        }
        self.own_log.reserve_slots(time.now, time.unix_ms, outputs);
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
            let trust = self.get_shown_trust(key);
            if self.has_unconfirmed_step() {
                self.picture.show_unconfirmed(key, &update, trust, outputs);
            } else {
                (self.picture).show(key, &update, trust, time.unix_ms, outputs);
            }
            // Each unsigned run starts a segment, which is no restart.
            if self.own_log.is_withheld {
                self.picture.clear_restart_count(key.unit);
            }
        }
        next_slot_ms
    }
}
