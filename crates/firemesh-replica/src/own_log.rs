//! The node's own chain: one update in every slot.

use std::sync::Arc;

use firemesh_clock::{JITTER_MICROS, JUMP_LIMIT_MICROS};
use firemesh_log::{
    HashedUpdate, Identity, LinkReport, MAX_RUN_LENGTH, RunReceipt, Scheme, Signer, Update,
    VerifiedBundle,
};
use firemesh_types::{
    FeedEvent, Fix, GnssEpoch, GnssFix, Monotonic, Report, SigningState, Slot, TimeBase,
    UnitHealth, UnitKind, UnixMs,
};

use crate::checkpoints::CheckpointChain;
use crate::{Output, StateFile};

/// A position that arrived this long ago is reported as "no fix". It spans a 1 Hz receiver's interval.
const FIX_TIMEOUT_MS: i64 = 1500;
/// The same for a receiver that reports every 2 s. Peers must see its silence within 3 s too.
const SLOW_FIX_TIMEOUT_MS: i64 = 2100;

pub struct OwnLog {
    identity: Arc<Identity>,
    signer: Signer,
    report: Report,
    /// Serves while the fix of `report` lies after the slot.
    previous_report: Report,
    /// A repeater's configured position. It replaces the receiver's in every update.
    fixed_position: Option<GnssFix>,
    /// The last that the receiver gave, also before the clock was set or in an ignored epoch, and
    /// when it was read.
    last_read_fix: Option<(Fix, Monotonic)>,
    /// How late the last epoch arrived, up to `JUMP_LIMIT_MICROS`.
    delay_ms: i64,
    last_epoch_ms: UnixMs,
    epoch_interval_ms: i64,
    fix_timeout_ms: i64,
    /// The updates of the newest run. Their slots are consecutive.
    segment: Vec<HashedUpdate>,
    signed: Option<VerifiedBundle>,
    has_storage_failed: bool,
    checkpoints: CheckpointChain,
    /// While true, updates are made and not signed, so no protocol can send them.
    pub(super) is_withheld: bool,
}

impl OwnLog {
    pub fn new(identity: Arc<Identity>, stored_counter: &[u8]) -> Self {
        Self {
            signer: Signer::new(identity.clone(), stored_counter, Scheme::Aggregate),
            identity,
            report: Report::default(),
            previous_report: Report::default(),
            fixed_position: None,
            last_read_fix: None,
            delay_ms: 0,
            last_epoch_ms: 0,
            // Until an interval is measured, the receiver may be a slow one.
            epoch_interval_ms: SLOW_FIX_TIMEOUT_MS,
            fix_timeout_ms: FIX_TIMEOUT_MS,
            segment: Vec::new(),
            signed: None,
            has_storage_failed: false,
            checkpoints: CheckpointChain::default(),
            is_withheld: true,
        }
    }

    /// Every checkpoint carries the link report. With `is_urgent`, so does the next run.
    pub fn set_link_report(&mut self, link_report: LinkReport, is_urgent: bool) {
        self.checkpoints.set_link_report(link_report, is_urgent);
    }

    /// A checkpoint carries `health`, at most once in `interval_slot_count` slots.
    pub fn set_health(&mut self, health: UnitHealth, interval_slot_count: u64) {
        self.checkpoints.set_health(health, interval_slot_count);
    }

    pub fn set_fixed_position(&mut self, position: GnssFix) {
        self.fixed_position = Some(position);
    }

    /// Returns `None` once a rotation has changed the kind.
    pub(super) fn get_fixed_position(&self) -> Option<GnssFix> {
        (self.fixed_position).filter(|_| self.identity.certificate.kind == UnitKind::Repeater)
    }

    /// The updates of the newest run, oldest first, in consecutive slots.
    pub fn get_segment(&self) -> &[HashedUpdate] {
        &self.segment
    }

    /// Returns the last slot that the node has used, if it is after `slot`, and otherwise 0.
    pub(super) fn get_max_used_slot(&self, slot: Slot) -> Slot {
        self.signer.get_max_used_slot(slot).unwrap_or(0)
    }

    pub fn get_fix(&self) -> Option<&Fix> {
        self.report.fix.as_ref()
    }

    pub fn get_signing_state(&self, slot: Slot) -> SigningState {
        if self
            .segment
            .last()
            .is_some_and(|head| head.slot() + 1 >= slot)
        {
            SigningState::Signing
        } else if self.has_storage_failed {
            SigningState::StorageFailed
        } else {
            SigningState::WaitingForCounter
        }
    }

    pub fn get_last_signed(&self) -> Option<&VerifiedBundle> {
        self.signed.as_ref()
    }

    /// Signs the newest update, or returns its cached signature.
    pub fn sign_head(&mut self) -> Option<&VerifiedBundle> {
        let head_slot = self.segment.last().filter(|_| !self.is_withheld)?.slot();
        if self
            .signed
            .as_ref()
            .is_none_or(|bundle| bundle.slot() != head_slot)
        {
            let preamble = self.checkpoints.clone_preamble();
            self.signed = self.signer.sign_run(&self.segment, preamble).ok();
        }
        self.signed.as_ref()
    }

    pub(super) fn set_identity(&mut self, identity: Arc<Identity>) {
        self.signer.set_identity(identity.clone());
        self.identity = identity;
        self.end_segment();
    }

    pub(super) fn end_segment(&mut self) {
        self.segment.clear();
        self.signed = None;
    }

    pub(super) fn confirm_reservation(&mut self, is_durable: bool) {
        self.has_storage_failed = !is_durable;
        self.signer.confirm_reservation(is_durable);
    }

    pub fn skip_through(&mut self, slot: Slot) {
        self.signer.skip_through(slot);
    }

    /// Forgets the segment and the fix, whose times were ahead.
    pub(super) fn abandon_future(&mut self) {
        self.end_segment();
        (self.report, self.previous_report) = Default::default();
        self.last_epoch_ms = 0;
    }

    /// Takes every epoch, even one that arrives before the clock is set.
    pub(super) fn store_fix(&mut self, read_at: Monotonic, epoch: &GnssEpoch) {
        let fix = epoch.fix.and_then(|fix| Fix::quantize(epoch.time_ms, &fix));
        self.last_read_fix = fix.map(|fix| (fix, read_at)).or(self.last_read_fix);
    }

    /// Returns the last read fix. One that is dated after its arrival gets the time of that.
    fn compute_last_fix(&self, base: TimeBase) -> Option<Fix> {
        let (mut fix, read_at) = self.last_read_fix?;
        let read_ms = base.to_unix_ms(read_at);
        if fix.time_ms > read_ms {
            fix.time_ms = read_ms - self.delay_ms;
        }
        Some(fix)
    }

    /// Takes an epoch that arrived at `read_at`. One from the future would understate ages, and is
    /// ignored. One that is very late counts only if it is the newest.
    pub(super) fn observe_epoch(&mut self, base: TimeBase, read_at: Monotonic, epoch: &GnssEpoch) {
        let (delay_ms, max_delay_ms) = (
            base.to_unix_ms(read_at).saturating_sub(epoch.time_ms),
            JUMP_LIMIT_MICROS / 1000,
        );
        if delay_ms < -JITTER_MICROS / 1000
            || delay_ms > max_delay_ms && epoch.time_ms <= self.last_epoch_ms
        {
            return;
        }
        (self.previous_report, self.delay_ms) = (self.report, delay_ms.clamp(0, max_delay_ms));
        let interval_ms = epoch.time_ms - self.last_epoch_ms;
        // One long interval is a lost epoch.
        self.fix_timeout_ms = match interval_ms.min(self.epoch_interval_ms) > FIX_TIMEOUT_MS {
            true => SLOW_FIX_TIMEOUT_MS,
            false => FIX_TIMEOUT_MS,
        };
        self.epoch_interval_ms = interval_ms;
        self.last_epoch_ms = epoch.time_ms;
        let fix = epoch.fix.and_then(|fix| Fix::quantize(epoch.time_ms, &fix));
        self.report = Report {
            fix: (fix.or(self.report.fix)).or_else(|| self.compute_last_fix(base)),
            has_fix: fix.is_some(),
        };
    }

    pub(super) fn set_monotonic_clock(&mut self, monotonic_id: [u8; 16], now: Monotonic) {
        (self.signer).set_monotonic_clock(monotonic_id, (now.micros / 1000) as i64);
    }

    pub(super) fn reserve_slots(
        &mut self,
        now: Monotonic,
        now_ms: UnixMs,
        outputs: &mut Vec<Output>,
    ) {
        self.signer.observe_time((now.micros / 1000) as i64, now_ms);
        let slot = self.signer.compute_request_slot(now_ms);
        if let Some(bytes) = self.signer.request_reservation(slot) {
            outputs.push(Output::Store {
                file: StateFile::Counter,
                bytes,
            });
        }
    }

    /// Returns when the update of `slot` is due: at once, unless the slot's epoch is still expected.
    pub(super) fn get_due_time_ms(&self, slot: Slot) -> UnixMs {
        let incident = &self.identity.incident;
        let (start_ms, slot_ms) = (incident.to_start_ms(slot), i64::from(incident.slot_ms));
        // An epoch that is less late than this still arrives in the slot of its time.
        let delay_ms = Some(self.delay_ms).filter(|delay_ms| *delay_ms >= slot_ms * 9 / 10);
        let last_epoch_ms = self.last_epoch_ms + delay_ms.unwrap_or(0);
        let next_epoch_ms = last_epoch_ms + self.epoch_interval_ms.min(FIX_TIMEOUT_MS);
        let is_epoch_expected =
            last_epoch_ms < start_ms && (start_ms..start_ms + slot_ms).contains(&next_epoch_ms);
        if is_epoch_expected {
            start_ms + slot_ms * 9 / 10
        } else {
            start_ms
        }
    }

    /// Appends the update of `slot`, unless it exists or the slot is not durably reserved.
    /// It calls `take_receipts` if the update begins a run that may be signed.
    pub(super) fn make_update(
        &mut self,
        slot: Slot,
        take_receipts: impl FnOnce() -> Vec<RunReceipt>,
        outputs: &mut Vec<Output>,
    ) -> Option<HashedUpdate> {
        let head = self.segment.last();
        if head.is_some_and(|head| head.slot() >= slot) || !self.signer.can_sign(slot) {
            return None;
        }
        // A skipped slot starts a segment, so that runs on air need no slot numbers.
        let mut previous = head
            .filter(|head| head.slot() + 1 == slot && self.signer.can_link(head.slot(), slot))
            .map(HashedUpdate::to_link);
        let is_head_signed = (self.signed.as_ref()).is_some_and(|bundle| bundle.slot() + 1 == slot);
        if previous.is_none() || is_head_signed || self.segment.len() == MAX_RUN_LENGTH {
            let signed_head = previous.take().filter(|_| is_head_signed);
            self.checkpoints.open_run(
                self.identity.certificate.key.unit,
                slot,
                signed_head.map(|head| head.hash),
                self.signer.get_max_used_slot(slot),
                (!self.is_withheld).then(take_receipts).unwrap_or_default(),
            );
        }
        if previous.is_none() {
            self.segment.clear();
        }
        let incident = &self.identity.incident;
        if let Some(position) = self.get_fixed_position() {
            let fix = Fix::quantize(incident.to_start_ms(slot), &position);
            self.report = Report { fix, has_fix: true };
        }
        // After time was corrected backwards, the last fix is in the future and must not be sent.
        let is_past = |report: &Report| {
            (report.fix).is_none_or(|fix| fix.time_ms < incident.to_start_ms(slot + 1))
        };
        let reports = [self.report, self.previous_report];
        let mut report = reports.into_iter().find(is_past).unwrap_or_default();
        report.has_fix &= report.fix.is_some_and(|fix| {
            incident.to_start_ms(slot) - fix.time_ms < self.fix_timeout_ms + self.delay_ms
        });
        let certificate = &self.identity.certificate;
        let update = match previous {
            None => {
                HashedUpdate::open_run(certificate, slot, report, self.checkpoints.get_preamble())
            }
            _ => HashedUpdate::new(
                certificate,
                Update {
                    slot,
                    report,
                    previous,
                },
            ),
        };
        self.segment.push(update);
        outputs.push(Output::Feed(FeedEvent::Made {
            key: certificate.key,
            sequence: slot,
            hash: *update.hash(),
            report,
            previous: previous.map(|link| (link.slot, link.hash)),
        }));
        Some(update)
    }
}
