//! A protocol moves bundles and records. The replica judges, stores and shows them.

mod key_changes;
mod record_handling;
mod record_store;
mod retired_key_reports;
mod runs;
mod summaries;
mod time_events;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use firemesh_clock::{BOOT_TIME_MARGIN, Clock, ClockBoot, Time, TimeRecord, TimeSource};
use firemesh_log::{Certificate, Identity, Incident, Proof, Record, Roster, ScheduledHopKey};
use firemesh_sync::RecordSpread;
use firemesh_sync::records::{RecordKind, RecordSet};
use firemesh_types::{KeyId, Monotonic, SigningState, UnixMs};
use rand::Rng;

pub use self::record_handling::RecordError;
use self::record_store::RecordStore;
use crate::directory::Directory;
use crate::history::History;
use crate::hop_keyring::HopKeyring;
use crate::ledger::Ledger;
use crate::own_log::OwnLog;
use crate::picture::Picture;
use crate::record_file::decode_records;
use crate::timing::Timing;
use crate::{Output, StateFile, StoredState};

/// Far enough from `i64::MAX` that a damaged file name cannot overflow a time in microseconds.
const MAX_HISTORY_MS: UnixMs = 1 << 48;

pub struct ReplicaBoot<'a> {
    pub identity: &'a Arc<Identity>,
    pub roster: &'a Roster,
    pub stored: &'a StoredState,
    pub now: Monotonic,
    pub wall_clock_ms: UnixMs,
}

pub struct Replica {
    pub identity: Arc<Identity>,
    /// Change it only through the replica, which applies its events to the picture.
    pub clock: Clock,
    pub own_log: OwnLog,
    pub directory: Directory,
    /// For each key id that the authority has certified twice, the certificate that is not in the directory.
    pub refused_certificates: BTreeMap<KeyId, Arc<Certificate>>,
    pub records: RecordSet,
    pub spread: RecordSpread,
    pub picture: Picture,
    pub ledger: Ledger,
    pub history: History,
    hop_keyring: HopKeyring,
    has_heads_store_failed: bool,
    is_own_certificate_new: bool,
    /// New keys whose first slot has not begun, or else the keys that they replaced.
    standby_identity: Option<Arc<Identity>>,
    /// The id of each revocation and rotation, by the newest key that it retires.
    retiring_ids: BTreeMap<KeyId, u64>,
    record_store: RecordStore,
    /// What happened in calls that have no output list.
    deferred_outputs: Vec<Output>,
}

impl Replica {
    /// `rng` must be secret. It weights the checks of the stored proofs.
    pub fn new(boot: &ReplicaBoot, rng: &mut impl Rng) -> Self {
        let (incident, stored) = (&boot.identity.incident, boot.stored);
        let history_ms = (stored.history_segments.iter().max())
            .map_or(0, |slot| incident.to_start_ms(*slot))
            .min(MAX_HISTORY_MS);
        let time_record = TimeRecord::split_file(&stored.heads).0;
        let moved_entries = (time_record.iter()).flat_map(|record| &record.moved_entries);
        let moved_slots =
            BTreeMap::from_iter(moved_entries.map(|&(unit, hash, slot)| ((unit, hash), slot)));
        let mut replica = Self {
            identity: boot.identity.clone(),
            clock: Clock::new(ClockBoot {
                own_unit: boot.identity.certificate.key.unit,
                slot_ms: incident.slot_ms,
                now: boot.now,
                wall_clock_ms: boot.wall_clock_ms,
                history_ms,
                time_record,
            }),
            own_log: OwnLog::new(boot.identity.clone(), &stored.counter),
            directory: Directory::default(),
            refused_certificates: BTreeMap::new(),
            records: RecordSet::default(),
            spread: RecordSpread::default(),
            picture: Picture::default(),
            ledger: Ledger::default(),
            history: History::new(Timing::new(incident), &stored.history_segments),
            hop_keyring: HopKeyring::default(),
            has_heads_store_failed: false,
            is_own_certificate_new: false,
            standby_identity: None,
            retiring_ids: BTreeMap::new(),
            record_store: RecordStore::default(),
            deferred_outputs: Vec::new(),
        };
        let mut outputs = Vec::new();
        replica.hop_keyring.add_identity(boot.identity);
        replica.insert_roster_certificates(boot.now, boot.roster, &mut outputs);
        replica.is_own_certificate_new = replica
            .directory
            .get_certificate(replica.get_own_key())
            .is_none();
        for record in decode_records(&stored.records) {
            let is_proof = record.kind == RecordKind::Proof;
            let _ = replica.add_held_record(boot.now, is_proof, &record.bytes, rng, &mut outputs);
        }
        replica.record_store.cancel_store();
        // A roster has the perimeter that was signed last, which the operator may have discarded.
        let is_perimeter = |record: &&Record| matches!(record, Record::Perimeter(_));
        for record in (boot.roster.records.iter()).filter(|record| !is_perimeter(record)) {
            replica.insert_record(boot.now, record, &mut outputs);
        }
        replica.insert_identity_records(boot.now, &mut outputs);
        replica.show_boot_flags(&mut outputs);
        for entry in &stored.picture {
            let trust = replica.directory.get_known_trust(entry.key);
            let slot = moved_slots.get(&(entry.key.unit, entry.hash));
            let shift = slot.map_or(0, |slot| entry.sequence.saturating_sub(*slot));
            let slot_ms = incident.slot_ms;
            (replica.picture).restore_stored_entry(*entry, trust, shift, slot_ms, &mut outputs);
        }
        replica.spread.new_records.clear();
        replica.deferred_outputs = outputs;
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

    /// Call it before each input and poll.
    pub fn flush_outputs(&mut self, outputs: &mut Vec<Output>) {
        outputs.append(&mut self.deferred_outputs);
    }

    /// Returns all hop keys if the node may have a new one since the last call, and otherwise none.
    pub fn take_changed_hop_keys(&mut self) -> impl Iterator<Item = ScheduledHopKey> {
        self.hop_keyring.take_changed_keys()
    }

    /// Takes the answer to an [`Output::Store`].
    pub fn handle_store_result(&mut self, now: Monotonic, file: StateFile, is_durable: bool) {
        match file {
            StateFile::Counter => self.own_log.confirm_reservation(is_durable),
            StateFile::Records => self.record_store.handle_reply(now, is_durable),
            StateFile::Heads => self.has_heads_store_failed = !is_durable,
            _ => {}
        }
    }

    /// Returns whether the last store of the silent heads has failed, once.
    pub fn take_heads_store_failure(&mut self) -> bool {
        std::mem::take(&mut self.has_heads_store_failed)
    }

    /// Makes scheduled keys effective, saves the records and drops the expired ones.
    pub fn poll_records(&mut self, now: Monotonic, outputs: &mut Vec<Output>) {
        self.apply_key_changes(now, outputs);
        self.store_records(now, outputs);
        if self.clock.get_time_source() != TimeSource::WallClock
            && let Some(time) = self.clock.get_time(now)
        {
            self.records.remove_expired_hop_keys(time.unix_ms);
        }
    }

    /// Returns `deadline`, or when `poll_records` is due if that is earlier.
    pub fn limit_deadline(&self, deadline: Monotonic) -> Monotonic {
        self.record_store.limit_deadline(deadline)
    }

    /// Makes the node's own update. Without `may_send_positions` it is not signed. Returns when to call it again.
    pub fn poll_own_log(
        &mut self,
        time: Time,
        is_hop_key_unchecked: bool,
        may_send_positions: bool,
        outputs: &mut Vec<Output>,
    ) -> UnixMs {
        self.resume_stored_time(time.now, is_hop_key_unchecked, outputs);
        self.clock.refresh_age_base(time.now);
        self.apply_clock_events(outputs);
        self.own_log.is_withheld = !may_send_positions || self.clock.is_outvoted(time.now);
        if !self.clock.has_gnss_time() {
            return UnixMs::MAX;
        }
        let is_time_doubted = self.clock.is_time_doubted(time.now, is_hop_key_unchecked);
        self.advance_own_log(time, is_time_doubted, outputs)
    }

    pub fn get_signing_state(&self, now: Monotonic, is_hop_key_unchecked: bool) -> SigningState {
        let signing = match self.clock.get_gnss_time_base() {
            _ if !self.directory.is_current(self.get_own_key()) => SigningState::KeyRetired,
            Some(time_base) => self
                .own_log
                .get_signing_state(self.get_incident().to_slot(time_base.to_unix_ms(now))),
            None => SigningState::WaitingForTime,
        };
        match signing {
            SigningState::KeyRetired | SigningState::StorageFailed => signing,
            _ if self.clock.is_outvoted(now) => SigningState::WaitingForTime,
            _ if self.clock.is_time_doubted(now, is_hop_key_unchecked) => {
                SigningState::WaitingForHopKey
            }
            SigningState::Signing if self.own_log.is_withheld => SigningState::WaitingForHopKey,
            _ => signing,
        }
    }

    pub fn export_proof(&self, key: KeyId) -> Option<Vec<u8>> {
        self.directory.get_proof(key).map(Proof::export)
    }

    /// Returns when to call it again.
    fn advance_own_log(
        &mut self,
        time: Time,
        is_time_doubted: bool,
        outputs: &mut Vec<Output>,
    ) -> UnixMs {
        let (key, next_slot_ms) = (
            self.get_own_key(),
            self.get_incident().to_start_ms(time.slot + 1),
        );
        // A later boot would take the reserved slots for signed, and an update retires the stored old key.
        if !self.directory.is_current(key) || is_time_doubted {
            return next_slot_ms;
        }
        self.own_log.reserve_slots(time.now, time.unix_ms, outputs);
        // An earlier boot may have signed any slot that began before this one, and its disk may be lost.
        let slot_elapsed = Duration::from_millis(time.slot_elapsed_ms as u64);
        if self.clock.get_uptime(time.now) < slot_elapsed + BOOT_TIME_MARGIN {
            return next_slot_ms;
        }
        let due_ms = self.own_log.get_due_time_ms(time.slot);
        if time.unix_ms < due_ms {
            return due_ms;
        }
        if let Some(update) = self.own_log.make_update(time.slot, outputs) {
            let trust = self.get_shown_trust(key);
            if self.clock.has_unconfirmed_step() {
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
