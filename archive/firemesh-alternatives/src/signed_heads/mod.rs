//! What the two comparison protocols share: each unit's newest update travels under its own
//! Ed25519 signature. They differ only in when a node transmits which heads.
//!
//! A head carries the few fixes before it, at about one byte each. A node that skips heads thus
//! still sees the whole chain, and with it any link that contradicts an update that it holds.

pub(crate) mod wire;

use std::collections::VecDeque;
use std::time::Duration;

use firemesh_log::{Bundle, Scheme, VerifyJob, is_conflict};
use firemesh_types::{FrameType, Monotonic, ProtocolStatus, Slot, UnitId, UnitKind};
use rand::Rng;

use crate::replica::{LinkedLogs, Replica};
use firemesh_proto::common::drops::DropReason;
use firemesh_proto::common::records::{HeldRecord, RecordKind};
use firemesh_proto::common::replica::Time;
use firemesh_proto::{Boot, Input, Output};
pub use wire::encode_head_frame;
use wire::{WireHead, kind};

/// Covers the delivery deadline at 2 updates a second.
pub const RUN_LENGTH: usize = 6;
/// Heads from before the boot are shown after this long.
const HOLD_BACK: Duration = Duration::from_secs(9);
const MAX_PENDING_BUNDLES: usize = 1024;
const MAX_PENDING_RECORDS: usize = 128;
/// Frames are built when the radio has room, so that they carry the newest heads.
const MAX_QUEUED_FRAMES: usize = 2;

/// Returns the number of units in the roster, by which both protocols choose their tuning.
pub(crate) fn count_units(boot: &Boot) -> u32 {
    boot.roster
        .certificates
        .last()
        .map_or(1, |certificate| u32::from(certificate.key.unit.0) + 1)
}

/// Something that happened to the newest head of a unit.
#[derive(Clone, Copy, Debug)]
pub(crate) enum HeadEvent {
    /// The node signed its own.
    Signed,
    /// A newer one was verified.
    Advanced(UnitId),
    /// Another node transmitted the one that this node holds.
    Overheard(UnitId),
}

pub(crate) struct HeadStore {
    pub replica: Replica,
    pub may_relay: bool,
    pub max_frame_bytes: usize,
    /// The protocol drains this in each poll.
    pub events: Vec<HeadEvent>,
    /// How long the last frame waited for the channel.
    queue_delay: Duration,
    slots_per_signature: u64,
    unverified: Vec<Bundle>,
    is_verifying: bool,
    pending_records: VecDeque<HeldRecord>,
    queued_at: VecDeque<Monotonic>,
}

impl HeadStore {
    pub fn new(boot: &Boot, slots_per_signature: u64) -> Self {
        Self {
            replica: Replica::new(boot, Scheme::Ed25519),
            may_relay: boot.may_relay,
            max_frame_bytes: boot.radio.max_frame_bytes.into(),
            events: Vec::new(),
            queue_delay: Duration::ZERO,
            slots_per_signature,
            unverified: Vec::new(),
            is_verifying: false,
            pending_records: VecDeque::new(),
            queued_at: VecDeque::new(),
        }
    }

    pub fn get_own_unit(&self) -> UnitId {
        self.replica.get_own_key().unit
    }

    pub fn is_drone(&self) -> bool {
        self.replica.identity.certificate.kind == UnitKind::Drone
    }

    /// Returns 0 for a unit without a head.
    pub fn get_head_slot(&self, unit: UnitId) -> Slot {
        self.replica
            .chains
            .get_head(unit)
            .map_or(0, |head| head.slot)
    }

    /// Lengthens a timer with the wait for the channel, so that a busy channel gets fewer frames.
    pub fn add_queue_delay(&self, base: Duration, queue_delay_factor: u32) -> Duration {
        base + self.queue_delay * queue_delay_factor
    }

    /// Draws a delay from `min` to `max`.
    pub fn draw_delay(&mut self, min: Duration, max: Duration) -> Duration {
        self.replica.rng.random_range(min..=max)
    }

    /// Returns a frame of a kind that is the protocol's own to handle.
    pub fn handle_input<'a>(
        &mut self,
        now: Monotonic,
        input: Input<'a>,
        outputs: &mut Vec<Output>,
    ) -> Option<(Time, &'a [u8])> {
        self.replica.handle_input(now, &input, outputs);
        match input {
            Input::Frame(frame) => {
                let time = self.replica.get_time(now)?;
                match frame {
                    [kind::HEADS, body @ ..] => self.receive_heads(time, body),
                    [frame_kind @ (kind::RECORD | kind::PROOF), bytes @ ..] => {
                        self.pending_records
                            .retain(|record| *record.bytes != *bytes);
                        let is_proof = *frame_kind == kind::PROOF;
                        if self
                            .replica
                            .add_held_record(now, is_proof, bytes, outputs)
                            .is_err()
                        {
                            self.replica.drops.count(DropReason::BadSignature);
                        }
                    }
                    _ => return Some((time, frame)),
                }
            }
            Input::FramesSent(count) => {
                if let Some(queued_at) = self
                    .queued_at
                    .drain(..count.min(self.queued_at.len()))
                    .next_back()
                {
                    self.queue_delay = now - queued_at;
                }
            }
            Input::Verified { verdicts, .. } => {
                self.is_verifying = false;
                let time = self.replica.get_time(now)?;
                for verdict in verdicts {
                    let Ok(bundle) = verdict else {
                        self.replica.drops.count(DropReason::BadSignature);
                        continue;
                    };
                    let unit = bundle.runs()[0].certificate.key.unit;
                    let previous_slot = self.get_head_slot(unit);
                    self.replica.accept_bundle(time, &bundle, outputs);
                    if self.get_head_slot(unit) > previous_slot {
                        self.events.push(HeadEvent::Advanced(unit));
                    }
                }
            }
            _ => {}
        }
        None
    }

    /// Signs the node's own head, starts verification and sends records. Returns the next deadline.
    pub fn poll(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> Monotonic {
        let deadline = self.replica.poll(now, outputs);
        if let Some(time) = self.replica.get_time(now) {
            if self.replica.get_uptime(now) >= HOLD_BACK {
                for unit in Vec::from_iter(self.replica.picture.iter_held_back()) {
                    self.replica.release_head(time, unit, outputs);
                }
            }
            self.sign_own_head(time, outputs);
        }
        if !self.is_verifying && !self.unverified.is_empty() {
            self.is_verifying = true;
            let job = VerifyJob {
                bundles: std::mem::take(&mut self.unverified),
                weight_seed: self.replica.rng.random(),
            };
            outputs.push(Output::Verify {
                job_id: 0,
                job,
                is_urgent: true,
            });
        }
        while self.can_transmit()
            && let Some(record) = self.pending_records.pop_front()
        {
            let frame_kind = if record.kind == RecordKind::Proof {
                kind::PROOF
            } else {
                kind::RECORD
            };
            self.transmit(
                now,
                [&[frame_kind], &record.bytes[..]].concat(),
                FrameType::Record,
                outputs,
            );
        }
        deadline
    }

    pub fn get_status(&self, now: Monotonic) -> ProtocolStatus {
        ProtocolStatus {
            fixes_per_signature: self.slots_per_signature as u8,
            ..self.replica.get_status(now)
        }
    }

    /// A record that does not fit in one frame, such as a large perimeter, is not spread.
    pub fn queue_record(&mut self, record: HeldRecord) {
        if record.bytes.len() < self.max_frame_bytes
            && self.pending_records.len() < MAX_PENDING_RECORDS
            && !self.pending_records.contains(&record)
        {
            self.pending_records.push_back(record);
        }
    }

    pub fn can_transmit(&self) -> bool {
        self.queued_at.len() < MAX_QUEUED_FRAMES
    }

    pub fn transmit(
        &mut self,
        now: Monotonic,
        frame: Vec<u8>,
        frame_type: FrameType,
        outputs: &mut Vec<Output>,
    ) {
        self.queued_at.push_back(now);
        outputs.push(Output::Transmit { frame, frame_type });
    }

    /// Sends one frame with the newest heads of the first `units`. Returns how many it covered.
    pub fn transmit_heads(
        &mut self,
        now: Monotonic,
        units: &[UnitId],
        outputs: &mut Vec<Output>,
    ) -> usize {
        let mut frame = Vec::new();
        let mut frame_type = FrameType::Uplink;
        let mut unit_count = 0;
        for &unit in units {
            if let Some(held) = self.replica.chains.get_newest(unit) {
                let head_frame = encode_head_frame(held.get_run(), held.bundle.seal());
                // A head that fits in no frame is skipped.
                if !wire::append_head(&mut frame, &head_frame, self.max_frame_bytes)
                    && !frame.is_empty()
                {
                    break;
                }
                if unit != self.get_own_unit() {
                    frame_type = FrameType::Relay;
                }
            }
            unit_count += 1;
        }
        if !frame.is_empty() {
            self.transmit(now, frame, frame_type, outputs);
        }
        unit_count
    }

    fn sign_own_head(&mut self, time: Time, outputs: &mut Vec<Output>) {
        let unit = self.get_own_unit();
        let Some(head) = self.replica.own_log.get_segment().last() else {
            return;
        };
        // Units take turns, so that every slot carries the same load.
        let is_turn = (head.slot() + u64::from(unit.0)).is_multiple_of(self.slots_per_signature);
        if (is_turn || head.update().previous.is_none())
            && (self.get_head_slot(unit) + 1..=time.slot).contains(&head.slot())
            && self.replica.directory.is_current(head.key())
            && let Some(bundle) = self.replica.own_log.sign_head(RUN_LENGTH).cloned()
        {
            self.replica.accept_bundle(time, &bundle, outputs);
            self.events.push(HeadEvent::Signed);
        }
    }

    fn receive_heads(&mut self, time: Time, mut body: &[u8]) {
        while !body.is_empty() {
            let Some(head) = wire::decode_head(&mut body, time.slot) else {
                return self.replica.drops.count(DropReason::Malformed);
            };
            match self.admit_head(time, head) {
                Ok(bundle) => self.unverified.push(bundle),
                Err(reason) => self.replica.drops.count(reason),
            }
        }
    }

    /// Admits a head that is newer than the held one, or that contradicts a held update.
    fn admit_head(&mut self, time: Time, head: WireHead) -> Result<Bundle, DropReason> {
        let chains = &self.replica.chains;
        if chains
            .get_newest(head.unit)
            .is_some_and(|held| *held.bundle.seal() == head.seal)
        {
            self.events.push(HeadEvent::Overheard(head.unit));
            return Err(DropReason::Duplicate);
        }
        if self.unverified.len() >= MAX_PENDING_BUNDLES {
            return Err(DropReason::OverBudget);
        }
        let certificate = self
            .replica
            .directory
            .get_current(head.unit)
            .filter(|certificate| {
                head.run
                    .start
                    .as_ref()
                    .is_some_and(|start| start.key_epoch == certificate.key.epoch)
            })
            .ok_or(DropReason::UnknownSender)?;
        let run = head
            .run
            .resolve(head.slot, certificate, None)
            .ok_or(DropReason::Malformed)?;
        let is_newer = (self.get_head_slot(head.unit) + 1..=time.slot + 1).contains(&head.slot);
        let has_conflict = || {
            chains.iter_recent(head.unit).any(|held| {
                run.updates
                    .iter()
                    .any(|update| is_conflict(held.get_update(), update))
            })
        };
        if !is_newer && !has_conflict() {
            return Err(DropReason::Stale);
        }
        Bundle::new(head.slot, vec![run], head.seal).map_err(|_| DropReason::Malformed)
    }
}
