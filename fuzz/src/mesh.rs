//! Two honest nodes in range of each other and of the rogues. Besides a panic, a broken safety
//! promise fails the input.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use arbitrary::Arbitrary;
use firemesh_log::Identity;
use firemesh_proto::{Input, ProtocolKind};
use firemesh_types::{
    FeedEvent, GnssEpoch, GnssFix, KeyId, LinkId, Monotonic, Slot, UnitId, UnixMs, UpdateHash,
};

use crate::fleet::{FLEET, SLOT_MS, START_MS};
use crate::node::{Disk, Node};
use crate::patch::{Patch, apply_patches, select_element};

const TICK: Duration = Duration::from_millis(50);
/// Long enough for both nodes to sign and to show each other.
const WARMUP_TICK_COUNT: u32 = 50;
const MAX_TICK_COUNT: u32 = 500;

/// Each `u8` that names a node, a rogue or an earlier frame is an index modulo their number.
#[derive(Arbitrary, Debug)]
pub enum Action<RogueAction> {
    Wait {
        tick_count: u8,
    },
    /// Delivers a frame as it is.
    Send(Content),
    /// Delivers what a rogue makes with its valid keys.
    SendAs {
        rogue: u8,
        action: RogueAction,
    },
    /// Hands one of the authority's records to a node, as an operator does.
    Submit {
        node: u8,
        record: u8,
        patches: Vec<Patch>,
    },
    /// Restarts a node after patching one of its state files.
    Restart {
        node: u8,
        file: u8,
        patches: Vec<Patch>,
    },
    /// Stops a node's polls, so that its timers are all overdue afterwards.
    Pause {
        node: u8,
        tick_count: u8,
    },
    HoldRelayRole {
        node: u8,
    },
    /// Each node loses one of every 8 frames for each set bit.
    SetLoss {
        masks: [u8; 2],
    },
}

#[derive(Arbitrary, Debug)]
pub enum Content {
    Bytes(Vec<u8>),
    Captured { index: u8, patches: Vec<Patch> },
}

/// An enrolled unit that knows one wire format.
pub trait Rogue {
    type Action;

    fn new(identity: &Arc<Identity>) -> Self;

    fn build_frames(&mut self, action: &Self::Action, scene: &Scene) -> Option<Vec<Vec<u8>>>;
}

/// What a rogue knows.
pub struct Scene<'a> {
    pub now_ms: UnixMs,
    pub captured_frames: &'a [Vec<u8>],
}

pub struct Mesh<R> {
    kind: ProtocolKind,
    tick_count: u32,
    pub(crate) nodes: [Node; 2],
    rogues: [R; 4],
    loss_masks: [u8; 2],
    /// For each node, the tick until which it is not polled.
    resume_ticks: [u32; 2],
    captured_frames: Vec<Vec<u8>>,
    honest_updates: HashSet<(KeyId, Slot, UpdateHash)>,
    /// For each node, what it has shown since it started.
    pub(crate) shown_slots: [HashMap<UnitId, Slot>; 2],
}

impl Content {
    pub fn build_frame(&self, captured_frames: &[Vec<u8>]) -> Option<Vec<u8>> {
        Some(match self {
            Self::Bytes(bytes) => bytes.clone(),
            Self::Captured { index, patches } => {
                apply_patches(select_element(captured_frames, *index)?, patches)
            }
        })
    }
}

impl<R: Rogue> Mesh<R> {
    /// Applies `actions` after a warm-up, and waits a second for their effects.
    pub fn run(kind: ProtocolKind, actions: &[Action<R::Action>]) -> Self {
        let boot_node = |identity| Node::boot(kind, identity, Monotonic::default(), Disk::new());
        let mut mesh = Self {
            kind,
            tick_count: 0,
            nodes: FLEET.honest.each_ref().map(boot_node),
            rogues: FLEET.rogues.each_ref().map(R::new),
            loss_masks: [0; 2],
            resume_ticks: [0; 2],
            captured_frames: Vec::new(),
            honest_updates: HashSet::new(),
            shown_slots: Default::default(),
        };
        mesh.advance(WARMUP_TICK_COUNT);
        for action in actions {
            for frame in mesh.apply_action(action).unwrap_or_default() {
                mesh.broadcast_frame(None, frame);
            }
        }
        mesh.advance(20);
        for node in &mesh.nodes {
            node.protocol.get_status(mesh.get_now());
        }
        mesh
    }

    /// Returns whether an honest node shows the first rogue.
    #[cfg(test)]
    pub(crate) fn is_rogue_shown(&self) -> bool {
        let unit = crate::fleet::get_unit(&FLEET.rogues[0]);
        (self.shown_slots.iter()).any(|slots| slots.contains_key(&unit))
    }

    /// Returns the frames that the rogues send.
    fn apply_action(&mut self, action: &Action<R::Action>) -> Option<Vec<Vec<u8>>> {
        let (now, now_ms) = (self.get_now(), self.get_unix_ms());
        match action {
            Action::Send(content) => {
                return Some(vec![content.build_frame(&self.captured_frames)?]);
            }
            Action::SendAs { rogue, action } => {
                let scene = Scene {
                    now_ms,
                    captured_frames: &self.captured_frames,
                };
                let index = usize::from(*rogue) % self.rogues.len();
                return self.rogues[index].build_frames(action, &scene);
            }
            Action::Wait { tick_count } => {
                let remaining_count = MAX_TICK_COUNT.saturating_sub(self.tick_count);
                self.advance(remaining_count.min((*tick_count).into()));
            }
            Action::Submit {
                node,
                record,
                patches,
            } => {
                let record = select_element(&FLEET.records, *record)?.encode();
                let input = Input::Record(&apply_patches(&record, patches));
                self.nodes[usize::from(node % 2)].handle_input(now, input);
            }
            Action::Restart {
                node,
                file,
                patches,
            } => {
                self.check_feeds();
                let index = usize::from(node % 2);
                let mut disk = std::mem::take(&mut self.nodes[index].disk);
                let file_index = usize::from(*file) % disk.len().max(1);
                if let Some(bytes) = disk.values_mut().nth(file_index) {
                    *bytes = apply_patches(bytes, patches);
                }
                self.nodes[index] = Node::boot(self.kind, &FLEET.honest[index], now, disk);
                self.shown_slots[index].clear();
            }
            Action::Pause { node, tick_count } => {
                self.resume_ticks[usize::from(node % 2)] = self.tick_count + u32::from(*tick_count);
            }
            Action::HoldRelayRole { node } => {
                self.nodes[usize::from(node % 2)].protocol.hold_relay_role();
            }
            Action::SetLoss { masks } => self.loss_masks = *masks,
        }
        None
    }

    fn advance(&mut self, tick_count: u32) {
        for _ in 0..tick_count {
            self.tick_count += 1;
            let (now, time_ms) = (self.get_now(), self.get_unix_ms());
            for index in 0..self.nodes.len() {
                let node = &mut self.nodes[index];
                if time_ms % UnixMs::from(SLOT_MS) == 0 {
                    let (epoch, queue_delay) = (build_epoch(time_ms), std::time::Duration::ZERO);
                    node.handle_input(now, Input::Gnss { epoch, queue_delay });
                }
                if self.tick_count >= self.resume_ticks[index] {
                    node.poll(now);
                }
                for frame in std::mem::take(&mut node.sent_frames) {
                    self.broadcast_frame(Some(index), frame);
                }
            }
            self.check_feeds();
        }
    }

    fn broadcast_frame(&mut self, sender_index: Option<usize>, frame: Vec<u8>) {
        let now = self.get_now();
        for (index, node) in self.nodes.iter_mut().enumerate() {
            let is_lost = self.loss_masks[index] >> (self.captured_frames.len() % 8) & 1 == 1;
            if Some(index) != sender_index && !is_lost {
                node.handle_input(now, Input::Frame(LinkId::PRIMARY, &frame));
            }
        }
        self.captured_frames.push(frame);
    }

    fn check_feeds(&mut self) {
        let feeds = (self.nodes.each_mut()).map(|node| std::mem::take(&mut node.feed));
        for event in feeds.iter().flatten() {
            if let FeedEvent::Made {
                key,
                sequence,
                hash,
                ..
            } = event
            {
                self.honest_updates.insert((*key, *sequence, *hash));
            }
        }
        let is_honest = |key| FLEET.honest.iter().any(|unit| unit.certificate.key == key);
        for (feed, shown_slots) in feeds.into_iter().zip(&mut self.shown_slots) {
            for event in feed {
                match event {
                    FeedEvent::KeyMarked(key) => assert!(!is_honest(key), "{key:?} is marked"),
                    FeedEvent::Shown(entry) => {
                        let update = (entry.key, entry.sequence, entry.hash);
                        let is_authentic =
                            !is_honest(entry.key) || self.honest_updates.contains(&update);
                        assert!(is_authentic, "{entry:?} was never made");
                        let previous = shown_slots.insert(entry.key.unit, entry.sequence);
                        assert!(
                            previous <= Some(entry.sequence),
                            "{entry:?} follows {previous:?}"
                        );
                    }
                    _ => {}
                }
            }
        }
    }

    pub(crate) fn get_now(&self) -> Monotonic {
        Monotonic::default() + TICK * self.tick_count
    }

    fn get_unix_ms(&self) -> UnixMs {
        START_MS + (TICK * self.tick_count).as_millis() as UnixMs
    }
}

/// Every honest node is at the coordinates that a fuzzed zero gives a rogue.
fn build_epoch(time_ms: UnixMs) -> GnssEpoch {
    let fix = GnssFix {
        latitude_deg: 0.0,
        longitude_deg: 0.0,
        altitude_hae_m: Some(100.0),
        ground_velocity_mps: Some([0.0; 2]),
        climb_mps: Some(0.0),
    };
    GnssEpoch {
        time_ms,
        fix: Some(fix),
    }
}
