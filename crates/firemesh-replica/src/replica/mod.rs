//! A protocol moves bundles and records. The replica judges, stores and shows them.

mod alarms;
mod key_changes;
mod message_handling;
mod record_handling;
mod record_store;
mod retired_key_reports;
mod run_extensions;
mod runs;
mod stored_heads;
mod summaries;
mod time_events;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use firemesh_clock::{AgeOffset, BOOT_TIME_MARGIN, Clock, ClockBoot, Time, TimeRecord, TimeSource};
use firemesh_log::{Certificate, Identity, Incident, Proof, Record, Roster, ScheduledHopKey};
use firemesh_sync::RecordSpread;
use firemesh_sync::records::RecordSet;
use firemesh_types::{KeyId, Monotonic, SigningState, Slot, TimeBase, TimeBound, UnixMs};
use rand::Rng;

use self::message_handling::Messages;
pub use self::record_handling::RecordError;
use self::record_store::RecordStore;
pub use self::run_extensions::report_health;
use self::stored_heads::StoredHeads;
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
    /// `update_time` applies what it has observed.
    pub clock: Clock,
    published_interval: Option<(TimeBase, TimeBound)>,
    /// The jumps that have changed the age offsets. One that was read before a jump is wrong after it.
    pub jump_count: u64,
    /// As in [`TimeRecord`].
    steps_back: Vec<(Slot, AgeOffset)>,
    /// The slots through which this boot has run between its jumps. The last range is still open.
    passed_slots: Vec<Range<Slot>>,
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
    stored_heads: StoredHeads,
    is_own_certificate_new: bool,
    /// New keys whose first slot has not begun, or else the keys that they replaced.
    standby_identity: Option<Arc<Identity>>,
    /// The id of each revocation and rotation, by the newest key that it retires.
    retiring_ids: BTreeMap<KeyId, u64>,
    record_store: RecordStore,
    messages: Messages,
    /// What happened in calls that have no output list.
    deferred_outputs: Vec<Output>,
}

impl Replica {
    /// Call it when the stride has changed, which tells when a unit is silent.
    pub fn set_timing(&mut self, timing: Timing) {
        self.history.timing = timing;
    }

    /// `rng` must be secret. It weights the checks of the stored proofs.
    pub fn new(boot: &ReplicaBoot, rng: &mut (impl Rng + Clone)) -> Self {
        let (incident, stored) = (&boot.identity.incident, boot.stored);
        let history_ms = (stored.history_segments.iter().max())
            .map_or(0, |slot| incident.to_start_ms(*slot))
            .min(MAX_HISTORY_MS);
        let (time_record, heads) =
            TimeRecord::split_file(&stored.heads, &stored.picture, incident.slot_ms);
        let mut replica = Self {
            identity: boot.identity.clone(),
            clock: Clock::new(ClockBoot {
                own_unit: boot.identity.certificate.key.unit,
                slot_ms: incident.slot_ms,
                now: boot.now,
                wall_clock_ms: boot.wall_clock_ms,
                history_ms,
                time_record: time_record.clone(),
            }),
            own_log: OwnLog::new(boot.identity.clone(), &stored.counter),
            directory: Directory::new(boot.identity.certificate.net.clone()),
            refused_certificates: BTreeMap::new(),
            records: RecordSet::default(),
            spread: RecordSpread::default(),
            picture: Picture::default(),
            ledger: Ledger::default(),
            history: History::new(
                Timing::new(incident),
                boot.roster.certificates.len(),
                &stored.history_segments,
            ),
            hop_keyring: HopKeyring::default(),
            stored_heads: StoredHeads::default(),
            published_interval: None,
            jump_count: 0,
            steps_back: Vec::new(),
            passed_slots: Vec::new(),
            is_own_certificate_new: false,
            standby_identity: None,
            retiring_ids: BTreeMap::new(),
            record_store: RecordStore::default(),
            messages: Messages::new(rng.clone().random()),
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
            let is_proof = record.is_proof();
            let _ =
                replica.add_held_record(boot.now, None, is_proof, record.bytes, rng, &mut outputs);
        }
        replica.record_store.cancel_store();
        // A roster has the perimeter that was signed last, which the operator may have discarded.
        let is_perimeter = |record: &&Record| matches!(record, Record::Perimeter(_));
        for record in (boot.roster.records.iter()).filter(|record| !is_perimeter(record)) {
            replica.insert_record(boot.now, record, &mut outputs);
        }
        replica.insert_identity_records(boot.now, &mut outputs);
        replica.show_boot_flags(&mut outputs);
        replica.load_messages(boot.now, &stored.messages, &mut outputs);
        replica.load_stored_heads(time_record, heads);
        for entry in &stored.picture {
            let trust = replica.directory.get_known_trust(entry.key);
            replica.picture.restore_entry(*entry, trust, &mut outputs);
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
        outputs.extend(std::mem::take(&mut self.deferred_outputs));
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
            StateFile::Messages => self.messages.handle_store_result(now, is_durable),
            StateFile::Heads => self.stored_heads.has_store_failed = !is_durable,
            _ => {}
        }
    }

    /// Makes scheduled keys effective, saves the records and drops the expired ones.
    pub fn poll_records(&mut self, now: Monotonic, outputs: &mut Vec<Output>) {
        self.apply_key_changes(now, outputs);
        self.store_records(now, outputs);
        self.poll_messages(now, outputs);
        if self.clock.get_time_source() != TimeSource::WallClock
            && let Some(time) = self.clock.get_time(now)
        {
            self.records.remove_expired_hop_keys(time.unix_ms);
        }
    }

    /// Returns `deadline`, or when `poll_records` is due if that is earlier.
    pub fn limit_deadline(&self, deadline: Monotonic) -> Monotonic {
        (self.messages).limit_deadline(self.record_store.limit_deadline(deadline))
    }

    /// Makes the node's own update. Without `may_send_positions` it is not signed. Returns when to call it again.
    pub fn poll_own_log(
        &mut self,
        time: Time,
        is_hop_key_unchecked: bool,
        may_send_positions: bool,
        outputs: &mut Vec<Output>,
    ) -> UnixMs {
        self.own_log.is_withheld = !may_send_positions || self.clock.is_outvoted();
        let Some((_, boot_margin)) = self.get_signing_time(time.now) else {
            return UnixMs::MAX;
        };
        let is_time_doubted = self.clock.is_time_doubted(is_hop_key_unchecked);
        self.advance_own_log(time, is_time_doubted, boot_margin, outputs)
    }

    pub fn get_signing_state(&self, now: Monotonic, is_hop_key_unchecked: bool) -> SigningState {
        let signing = match self.get_signing_time(now) {
            _ if !self.directory.is_current(self.get_own_key()) => SigningState::KeyRetired,
            _ if !self.identity.certificate.kind.is_origin() => return SigningState::Viewer,
            Some((time_base, _)) => self
                .own_log
                .get_signing_state(self.get_incident().to_slot(time_base.to_unix_ms(now))),
            None => SigningState::WaitingForTime,
        };
        match signing {
            SigningState::KeyRetired | SigningState::StorageFailed => signing,
            _ if self.clock.is_outvoted() => SigningState::WaitingForTime,
            _ if self.clock.is_time_doubted(is_hop_key_unchecked) => SigningState::WaitingForHopKey,
            SigningState::Signing if self.own_log.is_withheld => SigningState::WaitingForHopKey,
            _ => signing,
        }
    }

    pub fn export_proof(&self, key: KeyId) -> Option<Vec<u8>> {
        self.directory.get_proof(key).map(Proof::export)
    }

    /// Returns the time by which the node signs, and how long after the boot a slot must begin.
    ///
    /// Only a repeater with a fixed position signs without a receiver, by its neighbours' answers. An
    /// earlier boot may have had any time up to their upper bound.
    fn get_signing_time(&self, now: Monotonic) -> Option<(TimeBase, Duration)> {
        let (base, bound) = self.clock.get_interval(now)?;
        if self.clock.has_gnss_time() {
            (self.identity.certificate.kind.is_origin()).then_some((base, BOOT_TIME_MARGIN))
        } else {
            let uncertainty = Duration::from_millis(bound.compute_uncertainty_ms(base));
            (self.own_log.get_fixed_position()).map(|_| (base, BOOT_TIME_MARGIN + uncertainty))
        }
    }

    /// Returns when to call it again.
    fn advance_own_log(
        &mut self,
        time: Time,
        is_time_doubted: bool,
        boot_margin: Duration,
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
        if self.clock.get_uptime(time.now) < slot_elapsed + boot_margin
            || !self.clock.has_listened(time.now)
        {
            return next_slot_ms;
        }
        let due_ms = self.own_log.get_due_time_ms(time.slot);
        if time.unix_ms < due_ms {
            return due_ms;
        }
        let take_receipts = || self.messages.take_run_receipts(time.now);
        if let Some(update) = self.own_log.make_update(time.slot, take_receipts, outputs) {
            let trust = self.get_shown_trust(key);
            let max_used_slot = self.own_log.get_max_used_slot(time.slot);
            let max_slot = self.get_max_entry_slot(time, true);
            (self.picture).supersede_entry(key, time.slot, max_used_slot, max_slot);
            (self.picture).show(key, &update, trust, time.unix_ms, outputs);
            // Each unsigned run starts a segment, which is no restart.
            if self.own_log.is_withheld {
                self.picture.clear_restart_count(key.unit);
            }
        }
        next_slot_ms
    }
}
