//! The only path by which an honest node signs its log.
//!
//! Slots are reserved on disk ahead of time, so the write is off the critical path. A boot signs
//! only slots that it has durably reserved and that no earlier boot reserved. No link spans an
//! earlier boot's slots either, because that would deny the updates in them.

use std::ops::RangeInclusive;
use std::sync::Arc;

use firemesh_types::{Slot, UnixMs};

use crate::format::FileFormat;
use crate::slot_extension::SlotExtension;
use crate::slot_ranges::SlotRanges;
use crate::{
    Bundle, BundleError, HashedUpdate, Identity, Preamble, Run, Scheme, VerifiedBundle, is_conflict,
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignError {
    #[error("slot {0} is not durably reserved, may have been signed before, or is too old")]
    SlotUnavailable(Slot),
    #[error("the link of the update in slot {0} contradicts an update that may have been signed")]
    UnsafeLink(Slot),
    #[error(transparent)]
    Run(#[from] BundleError),
}

#[derive(Debug)]
pub struct Signer {
    identity: Arc<Identity>,
    scheme: Scheme,
    /// Reserved by earlier boots, or by this one before its clock jumped.
    retired: SlotRanges,
    /// Durably reserved by this boot. It may overlap `retired`, which takes precedence.
    reserved: Option<RangeInclusive<Slot>>,
    in_flight: Option<RangeInclusive<Slot>>,
    last_request_slot: Option<Slot>,
    /// The slots that began during the last write of the counter.
    write_slot_count: u64,
    /// Whether the last reservation was lengthened for a slow disk.
    is_extended: bool,
    /// No update, and no link, may use a lower slot.
    min_slot: Slot,
    last_signed: Option<HashedUpdate>,
    /// The highest slot of `reserved` that was signed, under any key.
    max_signed_slot: Option<Slot>,
    /// The earlier boot's, until it is added to `retired`.
    inherited_extension: Option<SlotExtension>,
    /// Of the last durable counter, and of the one in flight. `reserved` grows as far as both allow.
    extension: Option<SlotExtension>,
    in_flight_extension: Option<SlotExtension>,
    /// Without them no reservation is extended. The times are monotonic and GNSS, in milliseconds.
    monotonic_id: Option<[u8; 16]>,
    times_ms: Option<(i64, UnixMs)>,
}

impl Signer {
    /// A missing or corrupt `stored_counter` counts as empty. GNSS time then protects the past.
    pub fn new(identity: Arc<Identity>, stored_counter: &[u8], scheme: Scheme) -> Self {
        let (retired, inherited_extension) = match EXTENDED_COUNTER_FORMAT.decode(stored_counter) {
            Ok((retired, extension)) => (retired, Some(extension)),
            Err(_) => (
                COUNTER_FORMAT.decode(stored_counter).unwrap_or_default(),
                None,
            ),
        };
        Self {
            identity,
            scheme,
            retired,
            inherited_extension,
            extension: None,
            in_flight_extension: None,
            monotonic_id: None,
            times_ms: None,
            reserved: None,
            in_flight: None,
            last_request_slot: None,
            write_slot_count: 0,
            is_extended: false,
            min_slot: 0,
            last_signed: None,
            max_signed_slot: None,
        }
    }

    pub fn get_scheme(&self) -> Scheme {
        self.scheme
    }

    /// Changes keys. The next update starts a segment, because links never cross keys.
    pub fn set_identity(&mut self, identity: Arc<Identity>) {
        if let Some(last_signed) = self.last_signed.take() {
            self.min_slot = self.min_slot.max(last_signed.slot().saturating_add(1));
        }
        self.identity = identity;
    }

    /// Names the host's monotonic clock, which reads `monotonic_ms`. The earlier boot has ended, so
    /// under the same clock it has signed no slot that was reached later.
    pub fn set_monotonic_clock(&mut self, monotonic_id: [u8; 16], monotonic_ms: i64) {
        self.monotonic_id = Some(monotonic_id);
        if let Some(extension) = &mut self.inherited_extension
            && extension.monotonic_id == monotonic_id
        {
            extension.last_slot = extension.find_last_slot(&self.identity.incident, monotonic_ms);
        }
    }

    /// Takes one instant on both clocks. Call it in each slot, before `request_reservation`.
    pub fn observe_time(&mut self, monotonic_ms: i64, time_ms: UnixMs) {
        self.times_ms = Some((monotonic_ms, time_ms));
        self.extend_reservation();
    }

    /// Returns a counter to store durably, when the reservation is about to run out. The caller
    /// reports the result to `confirm_reservation`. A failed write is retried in the next slot.
    pub fn request_reservation(&mut self, current_slot: Slot) -> Option<Vec<u8>> {
        if let Some(extension) = self.inherited_extension.take()
            && extension.first_slot <= extension.last_slot
        {
            (self.retired).insert(extension.first_slot..=extension.last_slot, current_slot);
        }
        if self.in_flight.is_some() {
            self.write_slot_count = current_slot.saturating_sub(self.last_request_slot?);
            return None;
        }
        if self.last_request_slot == Some(current_slot) {
            return None;
        }
        let slot_ms = u64::from(self.identity.incident.slot_ms);
        let add_ms = |slot: Slot, duration_ms: u64| slot.saturating_add(duration_ms / slot_ms);
        let has_clock_jumped = |range: &mut RangeInclusive<Slot>| {
            current_slot < *range.start() || current_slot > add_ms(*range.end(), MAX_GAP_MS)
        };
        let mut is_second_jump =
            self.last_request_slot.is_none() && self.retired.count_future_ranges(current_slot) > 1;
        if let Some(range) = self.reserved.take_if(has_clock_jumped) {
            is_second_jump = self.get_max_used_slot(*range.start()).is_some();
            // A bound from the abandoned time would block every slot up to it.
            let skipped_slot = self.min_slot.checked_sub(1);
            if current_slot < *range.start() {
                self.min_slot = 0;
            }
            // Slots that were reserved and not signed stay free for when their time comes.
            let signed_slot = (self.max_signed_slot.take())
                .map(|slot| add_ms(slot, RESERVATION_MS).min(*range.end()));
            if let Some(last_slot) = signed_slot
                .max(skipped_slot)
                .filter(|slot| slot >= range.start())
            {
                self.retired
                    .insert(*range.start()..=last_slot, current_slot);
            }
            self.last_signed = None;
        }
        // The runs of this time must follow those of an earlier jump back, whose slots may be higher.
        if is_second_jump && let Some(slot) = self.get_max_used_slot(current_slot) {
            (self.retired).insert(slot..=slot.saturating_add(1), current_slot);
        }
        // At least one slot ahead, however long slots are.
        let mut duration_ms = RESERVATION_MS.max(slot_ms);
        // On a slow disk, a reservation must outlast its own write and the next.
        let write_ms = self.write_slot_count.saturating_mul(slot_ms);
        let is_slow = write_ms > RENEWAL_MS.max(slot_ms);
        if is_slow {
            duration_ms += 2 * write_ms.min(MAX_WRITE_MS);
        }
        let last_slot = add_ms(current_slot, duration_ms);
        let first_slot = match &mut self.reserved {
            // The disk is fast again, and a restart would wait for the surplus. Signing gives it
            // up before the disk does.
            Some(range)
                if self.is_extended
                    && !is_slow
                    && last_slot < *range.end()
                    && self.max_signed_slot <= Some(last_slot) =>
            {
                *range = *range.start()..=last_slot;
                *range.start()
            }
            Some(range) if add_ms(*range.end(), RENEWAL_MS.max(slot_ms)) > last_slot => {
                return None;
            }
            Some(range) => *range.start(),
            None => current_slot,
        };
        let mut counter = self.retired.clone();
        counter.insert(first_slot..=last_slot, current_slot);
        self.in_flight = Some(first_slot..=last_slot);
        (self.last_request_slot, self.write_slot_count) = (Some(current_slot), 0);
        self.is_extended = is_slow;
        let clock = self.monotonic_id.zip(self.times_ms);
        self.in_flight_extension =
            clock.map(|(monotonic_id, (monotonic_ms, time_ms))| SlotExtension {
                monotonic_id,
                offset_ms: time_ms - monotonic_ms + EXTENSION_LEAD_MS,
                first_slot: last_slot.saturating_add(1),
                last_slot: add_ms(last_slot, EXTENSION_MS),
            });
        Some(match self.in_flight_extension {
            Some(extension) => EXTENDED_COUNTER_FORMAT.encode(&(counter, extension)),
            None => COUNTER_FORMAT.encode(&counter),
        })
    }

    /// Returns the slot to pass to `request_reservation` at `time_ms`. That reserves at least the next
    /// slot, so a long one is requested only `RESERVATION_MS` before it, and a restart until then keeps it.
    pub fn compute_request_slot(&self, time_ms: UnixMs) -> Slot {
        let incident = &self.identity.incident;
        let delay_ms = u64::from(incident.slot_ms).saturating_sub(RESERVATION_MS);
        incident.to_slot((time_ms - delay_ms as i64).max(0))
    }

    pub fn confirm_reservation(&mut self, is_durable: bool) {
        let Some(range) = self.in_flight.take() else {
            return;
        };
        // After a failed write, either counter may be on the disk.
        self.extension = self.in_flight_extension.take().filter(|_| is_durable);
        if is_durable {
            self.reserved = Some(range);
            self.extend_reservation();
        }
    }

    /// Returns the [`Preamble::max_used_slot`] of a run that begins in `slot`.
    pub fn get_max_used_slot(&self, slot: Slot) -> Option<Slot> {
        self.retired.find_future_end(slot)
    }

    /// Returns whether the log may have an update in `slot`, signed directly or by a later link.
    pub fn can_sign(&self, slot: Slot) -> bool {
        self.is_span_available(slot, slot) && self.is_unsigned(slot)
    }

    /// Returns whether an update in `slot` may link to the log's newest, in `previous_slot`.
    /// If not, the update must start a segment.
    pub fn can_link(&self, previous_slot: Slot, slot: Slot) -> bool {
        previous_slot < slot && self.is_span_available(previous_slot, slot)
    }

    /// Signs the last of `run_updates`. They should include every update not yet signed.
    pub fn sign(&mut self, run_updates: &[HashedUpdate]) -> Result<VerifiedBundle, SignError> {
        self.sign_run(run_updates, None)
    }

    /// As `sign`, for a run whose first update was hashed with `preamble`.
    pub fn sign_run(
        &mut self,
        run_updates: &[HashedUpdate],
        preamble: Option<Box<Preamble>>,
    ) -> Result<VerifiedBundle, SignError> {
        let run = Run {
            certificate: self.identity.certificate.clone(),
            updates: run_updates.into(),
            preamble,
        };
        let slot = run_updates.last().map_or(0, HashedUpdate::slot);
        run.validate(slot)?;
        if !self.can_sign(slot) {
            return Err(SignError::SlotUnavailable(slot));
        }
        for update in run_updates {
            let link = update.update().previous;
            let span_start = link.map_or(update.slot(), |link| link.slot);
            let is_unavailable = self.is_unsigned(update.slot())
                && !self.is_span_available(span_start, update.slot());
            let is_fork = self
                .last_signed
                .is_some_and(|last_signed| is_conflict(&last_signed, update));
            if is_unavailable || is_fork {
                return Err(SignError::UnsafeLink(update.slot()));
            }
        }
        let head = *run.head();
        (self.last_signed, self.max_signed_slot) =
            (Some(head), self.max_signed_slot.max(Some(slot)));
        let seal = self.identity.sign_update(self.scheme, &head);
        let bundle = Bundle::new(slot, vec![run], seal)?;
        Ok(VerifiedBundle::from_authentic(bundle))
    }

    /// Gives up every slot through `slot`, in which peers hold a verified update of this unit.
    /// Hearing what this boot has signed changes nothing.
    pub fn skip_through(&mut self, slot: Slot) {
        if self.is_unsigned(slot) {
            self.min_slot = self.min_slot.max(slot.saturating_add(1));
        }
    }

    fn extend_reservation(&mut self) {
        if let (Some(range), Some(extension), Some((monotonic_ms, _))) =
            (&mut self.reserved, self.extension, self.times_ms)
        {
            let find_last_slot = |extension: SlotExtension| {
                extension.find_last_slot(&self.identity.incident, monotonic_ms)
            };
            let max_slot = self.in_flight_extension.map_or(Slot::MAX, find_last_slot);
            *range = *range.start()..=find_last_slot(extension).min(max_slot).max(*range.end());
        }
    }

    fn is_unsigned(&self, slot: Slot) -> bool {
        self.last_signed.is_none_or(|last| last.slot() < slot)
    }

    fn is_span_available(&self, first: Slot, last: Slot) -> bool {
        let is_reserved =
            |range: &RangeInclusive<Slot>| range.contains(&first) && range.contains(&last);
        first >= self.min_slot.max(self.identity.certificate.first_slot)
            && self.reserved.as_ref().is_some_and(is_reserved)
            && !self.retired.overlaps(first, last)
    }
}

/// How far ahead slots are reserved, which is also the longest silence after a restart on a fast disk.
const RESERVATION_MS: u64 = 2500;
const RENEWAL_MS: u64 = 1000;
/// A stalled write may take this much longer. A reboot of the host rarely ends within it.
const EXTENSION_MS: u64 = 5000;
/// It covers the small corrections of the node's time between two writes.
const EXTENSION_LEAD_MS: i64 = 250;
/// The slowest write that lengthens a reservation further.
const MAX_WRITE_MS: u64 = 10_000;
/// A longer gap starts a new range, so that a clock which was wrong blocks few correct slots.
const MAX_GAP_MS: u64 = 10_000;

const COUNTER_FORMAT: FileFormat = FileFormat {
    name: "slot counter",
    magic: *b"FMCT",
    version: 1,
};
/// The ranges and a `SlotExtension`.
const EXTENDED_COUNTER_FORMAT: FileFormat = FileFormat {
    version: 2,
    ..COUNTER_FORMAT
};
