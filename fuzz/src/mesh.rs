//! Two honest nodes in range of each other and of the rogues. Besides a panic, a broken safety
//! promise fails the input.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use arbitrary::Arbitrary;
use firemesh_log::Scheme;
use firemesh_proto::aggregate::wire::item::{Item, Tip};
use firemesh_proto::{Input, ProtocolKind};
use firemesh_types::{
    FeedEvent, GnssEpoch, GnssFix, KeyId, Monotonic, Slot, UnitId, UnixMs, UpdateHash,
};

use crate::fleet::{FLEET, SLOT_MS, START_MS, get_unit};
use crate::node::{Disk, Node};
use crate::patch::{Patch, apply_patches, select_element};
pub use crate::rogue::RunPlan;
use crate::rogue::{Rogue, move_near, to_slot};

const TICK: Duration = Duration::from_millis(50);
/// Long enough for both nodes to sign and to show each other.
const WARMUP_TICK_COUNT: u32 = 50;
const MAX_TICK_COUNT: u32 = 500;

/// Each `u8` that names a node, a rogue or an earlier frame is an index modulo their number.
#[derive(Arbitrary, Debug)]
pub enum Action {
    Wait {
        tick_count: u8,
    },
    /// Delivers a frame as it is.
    Send(Content),
    /// Delivers a frame with a rogue's valid tag, token or signature.
    SendSealed {
        rogue: u8,
        content: Content,
    },
    /// Delivers an item in a rogue's stream.
    StreamItem {
        rogue: u8,
        item: ItemPlan,
        patches: Vec<Patch>,
    },
    /// Delivers updates that a rogue really signed, as an origin does.
    SendUpdates {
        rogue: u8,
        plan: RunPlan,
        flags: [bool; 3],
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

#[derive(Arbitrary, Debug)]
pub enum ItemPlan {
    Bytes(Vec<u8>),
    Bundle {
        hop_count: u8,
        plan: RunPlan,
    },
    Record(u8),
    Tips(Vec<(u8, u8)>),
    /// The rogue's signature over updates in an honest node's name.
    Forgery {
        node: u8,
        plan: RunPlan,
    },
}

pub struct Mesh {
    kind: ProtocolKind,
    tick_count: u32,
    nodes: [Node; 2],
    rogues: [Rogue; 4],
    loss_masks: [u8; 2],
    captured_frames: Vec<Vec<u8>>,
    honest_updates: HashSet<(KeyId, Slot, UpdateHash)>,
    /// For each node, what it has shown since it started.
    shown_slots: [HashMap<UnitId, Slot>; 2],
}

impl Mesh {
    /// Applies `actions` after a warm-up, and waits a second for their effects.
    pub fn run(kind: ProtocolKind, actions: &[Action]) -> Self {
        let boot_node = |identity| Node::boot(kind, identity, Monotonic::default(), Disk::new());
        let mut mesh = Self {
            kind,
            tick_count: 0,
            nodes: FLEET.honest.each_ref().map(boot_node),
            rogues: FLEET.rogues.each_ref().map(Rogue::new),
            loss_masks: [0; 2],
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

    /// Returns the frames that the rogues send.
    fn apply_action(&mut self, action: &Action) -> Option<Vec<Vec<u8>>> {
        let (now, now_ms) = (self.get_now(), self.get_unix_ms());
        match action {
            Action::Send(content) => return Some(vec![self.build_frame(content)?]),
            Action::SendSealed { rogue, content } => {
                let frame = self.build_frame(content)?;
                return self.get_rogue(*rogue).seal_frame(&frame, now_ms);
            }
            Action::StreamItem {
                rogue,
                item,
                patches,
            } => {
                let rogue = self.get_rogue(*rogue);
                let item = apply_patches(&item.encode(rogue, now_ms)?, patches);
                return Some(rogue.stream_item(item, now_ms));
            }
            Action::SendUpdates { rogue, plan, flags } => {
                let scheme = self.nodes[0].protocol.get_scheme();
                let rogue = self.get_rogue(*rogue);
                return Some(match scheme {
                    Scheme::Ed25519 => vec![rogue.sign_head_frame(plan, now_ms)?],
                    Scheme::Aggregate | Scheme::HalfAggregate => {
                        let bundle = rogue.sign_bundle(plan, now_ms)?;
                        rogue.encode_uplinks(bundle, *flags)
                    }
                });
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
                node.poll(now);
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
                node.handle_input(now, Input::Frame(&frame));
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

    fn build_frame(&self, content: &Content) -> Option<Vec<u8>> {
        Some(match content {
            Content::Bytes(bytes) => bytes.clone(),
            Content::Captured { index, patches } => {
                apply_patches(select_element(&self.captured_frames, *index)?, patches)
            }
        })
    }

    fn get_rogue(&mut self, index: u8) -> &mut Rogue {
        &mut self.rogues[usize::from(index) % FLEET.rogues.len()]
    }

    fn get_now(&self) -> Monotonic {
        Monotonic::default() + TICK * self.tick_count
    }

    fn get_unix_ms(&self) -> UnixMs {
        START_MS + (TICK * self.tick_count).as_millis() as UnixMs
    }
}

impl ItemPlan {
    fn encode(&self, rogue: &mut Rogue, now_ms: UnixMs) -> Option<Vec<u8>> {
        let slot = to_slot(now_ms);
        Some(match self {
            Self::Bytes(bytes) => bytes.clone(),
            Self::Bundle { hop_count, plan } => Item::Bundle {
                hop_count: *hop_count,
                bundle: rogue.sign_bundle(plan, now_ms)?,
            }
            .encode(slot),
            Self::Forgery { node, plan } => {
                let mut bundle = rogue.sign_bundle(plan, now_ms)?;
                bundle.members[0].0 = get_unit(select_element(&FLEET.honest, *node)?);
                Item::Bundle {
                    hop_count: 0,
                    bundle,
                }
                .encode(slot)
            }
            Self::Record(index) => {
                Item::Record(&select_element(&FLEET.records, *index)?.encode()).encode(slot)
            }
            Self::Tips(tips) => {
                let tips = tips.iter().map(|&(unit, age)| Tip {
                    unit: UnitId((unit % 8).into()),
                    slot: move_near(age.into(), slot),
                    checksum: 0,
                });
                let tips = tips.collect();
                Item::Tips { salt: 0, tips }.encode(slot)
            }
        })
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

/// A target that stops at admission still runs without failing, so these tests guard its depth.
#[cfg(test)]
mod tests {
    use arbitrary::Unstructured;

    use super::*;

    fn build_plan() -> RunPlan {
        // The first four bytes select the last variant, which is an unlinked start.
        Unstructured::new(&[0xff; 4]).arbitrary().unwrap()
    }

    fn is_rogue_shown(mesh: &Mesh) -> bool {
        let unit = get_unit(&FLEET.rogues[0]);
        mesh.shown_slots
            .iter()
            .any(|slots| slots.contains_key(&unit))
    }

    #[test]
    fn honest_nodes_show_each_other_and_a_rogue_origin() {
        let kinds = [
            ProtocolKind::Aggregate,
            ProtocolKind::DigestPull,
            ProtocolKind::Flood,
        ];
        for kind in kinds {
            let action = Action::SendUpdates {
                rogue: 0,
                plan: build_plan(),
                flags: [true, false, false],
            };
            let mesh = Mesh::run(kind, &[action]);
            assert!(
                mesh.shown_slots.iter().all(|slots| slots.len() >= 2),
                "{kind}"
            );
            assert!(is_rogue_shown(&mesh), "{kind}");
        }
    }

    #[test]
    fn bundle_in_a_rogue_stream_is_shown() {
        let action = Action::StreamItem {
            rogue: 0,
            item: ItemPlan::Bundle {
                hop_count: 0,
                plan: build_plan(),
            },
            patches: Vec::new(),
        };
        assert!(is_rogue_shown(&Mesh::run(
            ProtocolKind::Aggregate,
            &[action]
        )));
    }

    #[test]
    fn forgery_in_a_rogue_stream_is_verified_and_refused() {
        let action = Action::StreamItem {
            rogue: 0,
            item: ItemPlan::Forgery {
                node: 0,
                plan: build_plan(),
            },
            patches: Vec::new(),
        };
        let mesh = Mesh::run(ProtocolKind::Aggregate, &[action]);
        assert!(mesh.nodes.iter().any(|node| node.refused_bundle_count > 0));
    }

    #[test]
    fn sealed_copy_of_an_honest_announce_makes_a_rogue_a_relay() {
        let count_relays = |actions: &[Action]| -> usize {
            let mesh = Mesh::run(ProtocolKind::Aggregate, actions);
            let statuses = (mesh.nodes.iter()).map(|node| node.protocol.get_status(mesh.get_now()));
            statuses.map(|status| status.heard_relay_count).sum()
        };
        let seal_copy = |index| Action::SendSealed {
            rogue: 0,
            content: Content::Captured {
                index,
                patches: Vec::new(),
            },
        };
        let honest_count = count_relays(&[]);
        assert!((0..=u8::MAX).any(|index| count_relays(&[seal_copy(index)]) > honest_count));
    }
}
