//! What a rogue's behaviour can see and do.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use firemesh_check::record::SignedUpdate;
use firemesh_log::{Certificate, HashedUpdate, Link, LinkReport};
use firemesh_proto::{Boot, Output};
use firemesh_types::{
    FrameType, Monotonic, RADIO_QUEUE_CAPACITY, Report, Slot, TimeBase, UnitId, UnixMs,
};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::{Audience, FromRogue, Label, Situation};

/// What [`Behavior::poll`] returns if the behaviour has no timer.
pub const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How far a false position is from the true one, in steps of latitude: about 550 m.
pub const DISPLACEMENT_STEPS: i32 = 500;
/// The frames that a behaviour may keep queued. The rest of the queue is the honest protocol's.
const MAX_QUEUED_ROGUE_FRAMES: usize = RADIO_QUEUE_CAPACITY / 2;

/// A misbehaviour. The honest protocol goes on running beneath it.
pub trait Behavior: Send {
    /// Sees a frame that this node or an accomplice heard.
    fn observe_frame(&mut self, _context: &mut Context, _frame: &[u8]) {}

    /// Returns what is left of an output of the honest protocol.
    fn filter_output(&mut self, _context: &mut Context, output: Output) -> Option<Output> {
        Some(output)
    }

    /// Does the work that is due, and returns the longest wait until the next call.
    fn poll(&mut self, context: &mut Context) -> Duration;

    /// True keeps the honest protocol in the relay role.
    fn is_relay(&self) -> bool {
        false
    }

    /// The honest protocol is not polled during this slot, so its log has no update in it.
    fn get_skipped_slot(&self) -> Option<Slot> {
        None
    }
}

pub struct Context {
    pub now: Monotonic,
    /// The node's current identity, its roster and its radio. The stored state is empty.
    pub boot: Boot,
    /// GNSS time once the honest protocol knows it, and the wall clock before.
    pub time_base: TimeBase,
    pub situation: Situation,
    pub rng: ChaCha8Rng,
    /// The latitude and longitude, in degrees, that the honest protocol gets instead of the fix's.
    pub false_position: Option<[f64; 2]>,
    /// The wrapper takes it, and has the honest protocol report it from then on.
    pub false_link_report: Option<LinkReport>,
    /// Those that are newer than the first roster.
    learned_certificates: BTreeMap<UnitId, Arc<Certificate>>,
    pub(super) messages: Vec<FromRogue>,
    /// Who waits for each frame in the radio's queue.
    pub(super) queued_frames: VecDeque<FrameOwner>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FrameOwner {
    Protocol,
    Behavior,
}

impl Context {
    pub fn new(boot: Boot) -> Self {
        Self {
            now: boot.now,
            time_base: TimeBase {
                offset_micros: boot.wall_clock_ms * 1000 - boot.now.micros as i64,
            },
            situation: Situation::default(),
            rng: ChaCha8Rng::from_seed(boot.seed),
            false_position: None,
            false_link_report: None,
            learned_certificates: BTreeMap::new(),
            messages: Vec::new(),
            queued_frames: VecDeque::new(),
            boot,
        }
    }

    pub fn get_unit(&self) -> UnitId {
        self.boot.identity.certificate.key.unit
    }

    pub fn get_unix_ms(&self) -> UnixMs {
        self.time_base.to_unix_ms(self.now)
    }

    pub fn get_slot(&self) -> Slot {
        self.boot.identity.incident.to_slot(self.get_unix_ms())
    }

    pub fn is_honest_neighbour(&self, unit: UnitId) -> bool {
        self.situation
            .honest_neighbours
            .binary_search(&unit)
            .is_ok()
    }

    /// Splits the honest neighbours at random. The second part has `second_count` of them, or half.
    /// Returns `None` if there are fewer than two.
    pub fn split_neighbours(&mut self, second_count: Option<usize>) -> Option<[Vec<UnitId>; 2]> {
        let mut first =
            Some(self.situation.honest_neighbours.clone()).filter(|units| units.len() >= 2)?;
        first.shuffle(&mut self.rng);
        let second_count = second_count.unwrap_or(first.len() / 2).min(first.len() - 1);
        let second = first.split_off(first.len() - second_count);
        Some([first, second])
    }

    /// Keeps the newer certificates among the bundles that the honest protocol verifies.
    pub(super) fn learn_certificates(&mut self, output: &Output) {
        let Output::Verify { job, .. } = output else {
            return;
        };
        for run in job.bundles.iter().flat_map(|bundle| bundle.runs()) {
            let key = run.certificate.key;
            if self
                .find_certificate(key.unit)
                .is_none_or(|known| known.key < key)
            {
                self.learned_certificates
                    .insert(key.unit, run.certificate.clone());
            }
        }
    }

    /// Returns the unit's newest known certificate.
    pub fn find_certificate(&self, unit: UnitId) -> Option<&Arc<Certificate>> {
        if unit == self.get_unit() {
            return Some(&self.boot.identity.certificate);
        }
        if let Some(certificate) = self.learned_certificates.get(&unit) {
            return Some(certificate);
        }
        let certificates = &self.boot.roster.certificates;
        let index = certificates.binary_search_by_key(&unit, |certificate| certificate.key.unit);
        Some(&certificates[index.ok()?])
    }

    pub fn can_transmit(&self) -> bool {
        let own_frames = self
            .queued_frames
            .iter()
            .filter(|&&owner| owner == FrameOwner::Behavior);
        self.queued_frames.len() < RADIO_QUEUE_CAPACITY
            && own_frames.count() < MAX_QUEUED_ROGUE_FRAMES
    }

    /// Queues a frame for every radio in range.
    pub fn broadcast_frame(&mut self, frame: Vec<u8>, frame_type: FrameType) {
        self.aim_frame(frame, frame_type, Audience::ALL, Vec::new());
    }

    pub fn aim_frame(
        &mut self,
        frame: Vec<u8>,
        frame_type: FrameType,
        audience: Audience,
        labels: Vec<Label>,
    ) {
        self.queued_frames.push_back(FrameOwner::Behavior);
        self.messages.push(FromRogue::Transmit {
            frame,
            frame_type,
            audience,
            labels,
        });
    }

    /// Hands `frames` to every radio in range, without loss or airtime.
    pub fn inject_frames(&mut self, frames: Vec<Vec<u8>>) {
        self.messages.push(FromRogue::Inject(frames));
    }

    /// Tells the checker of an update that this node signed outside its honest log.
    pub fn report_update(&mut self, update: &HashedUpdate) {
        self.report_linked_update(update, update.update().previous);
    }

    /// As `report_update`, for an update that commits to `previous` by other means than its link.
    pub fn report_linked_update(&mut self, update: &HashedUpdate, previous: Option<Link>) {
        self.messages.push(FromRogue::Signed(SignedUpdate {
            key: update.key(),
            sequence: update.slot(),
            hash: *update.hash(),
            report: update.update().report,
            previous: previous.map(|link| (link.slot, link.hash)),
        }));
    }
}

/// Returns `report` with a false position, or `None` if it has no position.
pub fn displace_report(mut report: Report) -> Option<Report> {
    report.fix.as_mut()?.latitude += DISPLACEMENT_STEPS;
    Some(report)
}

/// Turns a rate into a count of actions that are due.
pub struct Pacer {
    rate_hz: f64,
    last_time: Monotonic,
    credit: f64,
}

impl Pacer {
    pub fn new(rate_hz: f64, now: Monotonic) -> Self {
        Self {
            rate_hz,
            last_time: now,
            credit: 0.0,
        }
    }

    /// Returns how many actions became due since the last call, counting one second at most.
    pub fn take_due_count(&mut self, now: Monotonic) -> usize {
        self.credit += self.rate_hz * (now - self.last_time).as_secs_f64().min(1.0);
        self.last_time = now;
        let count = self.credit as usize;
        self.credit -= count as f64;
        count
    }
}
