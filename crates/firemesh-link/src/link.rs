//! The state of one link, and its requests to the radio.

use firemesh_clock::Time;
use firemesh_log::Identity;
use firemesh_replica::Replica;
use firemesh_replica::directory::Directory;
use firemesh_types::{
    FrameType, HopKey, KeyId, Monotonic, Ms, NEVER, RadioProfile, UnitId, UnixMs,
};

use crate::drops::DropCounters;
use crate::hop_schedule::HopSchedule;
use crate::pair_keys::PairKeyCache;
use crate::parameters::BLAME_MS;
use crate::radio::{Radio, Ticket};
use crate::window_lead::WindowLead;

/// The variants mean the same as those of the node's output.
#[derive(Debug)]
pub enum Output {
    Transmit {
        frame: Vec<u8>,
        frame_type: FrameType,
    },
    LoadHopKey(HopKey),
    LoadFallbackHopKey(HopKey),
    ScheduleHopKeys(Vec<(Monotonic, HopKey)>),
    HopKeyAdopted {
        epoch: u32,
    },
}

pub struct Link {
    pub radio: Radio,
    pub hop_schedule: HopSchedule,
    pub window_lead: WindowLead,
    pub drops: DropCounters,
    pair_keys: PairKeyCache,
    /// By unit: until when its frames are dropped, and under which key. A replacement is not to blame.
    ignored_until_ms: Vec<(Ms, Option<KeyId>)>,
    outputs: Vec<Output>,
}

impl Link {
    pub fn new(profile: RadioProfile, identity: &Identity) -> Self {
        Self {
            radio: Radio::new(profile),
            hop_schedule: HopSchedule::new(identity),
            window_lead: WindowLead::default(),
            drops: DropCounters::default(),
            pair_keys: PairKeyCache::default(),
            ignored_until_ms: Vec::new(),
            outputs: vec![Output::LoadHopKey(identity.hop_key)],
        }
    }

    pub fn drain_outputs(&mut self) -> impl Iterator<Item = Output> {
        self.outputs.drain(..)
    }

    /// Hands `frame` to the radio. Its outcome is reported under `ticket`.
    pub fn transmit(&mut self, now_ms: Ms, frame: Vec<u8>, frame_type: FrameType, ticket: Ticket) {
        self.radio.push_frame(now_ms, ticket);
        self.outputs.push(Output::Transmit { frame, frame_type });
    }

    /// Call it once in each slot.
    pub fn align_windows(&mut self, now_ms: Ms, time_ms: UnixMs) {
        let hold_ms = self.radio.batches.get_interval_ms() / 2;
        let lead_ms = self.window_lead.compute_lead_ms(now_ms, time_ms, hold_ms);
        self.hop_schedule.set_window_lead_ms(lead_ms);
    }

    /// Loads the hop key for `time`, and returns when that may change.
    pub fn poll_hop_keys(&mut self, time: Time) -> UnixMs {
        let deadline_ms = self.hop_schedule.poll(time.unix_ms, &mut self.outputs);
        if let Some(loads) = self.hop_schedule.take_schedule() {
            let to_monotonic = |(time_ms, key)| (time.to_monotonic(time_ms), key);
            (self.outputs).push(Output::ScheduleHopKeys(
                loads.into_iter().map(to_monotonic).collect(),
            ));
        }
        deadline_ms
    }

    /// Returns whether the authority's records prove that the mesh uses a key that this node lacks.
    pub fn has_missed_hop_key(&self, replica: &Replica) -> bool {
        !(self.hop_schedule).has_key(replica.records.get_active_hop_epoch())
    }

    /// Returns false while the node's hop key may be one that a revoked device holds: for up to 3.2 s
    /// after it learns the time, and while it has missed a key. The protocol then asks for the key in
    /// the fallback window, and signs nothing. The fallback key's windows do not affect it.
    pub fn may_send_positions(&self, replica: &Replica) -> bool {
        !self.hop_schedule.is_key_unchecked() && !self.has_missed_hop_key(replica)
    }

    /// Returns `None` for a unit that is unknown or revoked.
    pub fn get_send_key(&mut self, replica: &Replica, unit: UnitId) -> Option<[u8; 16]> {
        Some(self.pair_keys.get(replica, unit)?.send)
    }

    /// Returns `None` for a unit that is unknown or revoked.
    pub fn get_receive_key(&mut self, replica: &Replica, unit: UnitId) -> Option<[u8; 16]> {
        Some(self.pair_keys.get(replica, unit)?.receive)
    }

    /// Drops the frames of `unit` for `BLAME_MS`, or until its key is replaced.
    pub fn ignore_sender(&mut self, now_ms: Ms, directory: &Directory, unit: UnitId) {
        tracing::debug!(%unit, "sender ignored");
        if self.ignored_until_ms.len() <= unit.to_index() {
            (self.ignored_until_ms).resize(unit.to_index() + 1, (NEVER, None));
        }
        let key = (directory.get_link_certificate(unit)).map(|certificate| certificate.key);
        self.ignored_until_ms[unit.to_index()] = (now_ms + BLAME_MS, key);
    }

    pub fn is_ignored(&self, now_ms: Ms, directory: &Directory, unit: UnitId) -> bool {
        (self.ignored_until_ms.get(unit.to_index())).is_some_and(|(until_ms, key)| {
            now_ms < *until_ms && key.is_some_and(|key| directory.is_current(key))
        })
    }

    pub fn clear_ignored_senders(&mut self) {
        self.ignored_until_ms.clear();
    }
}
