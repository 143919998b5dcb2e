//! Selects and instructs rogues, carries their frames, and checks that each took effect.

use std::collections::BTreeSet;

use firemesh_channel::RadioSet;
use firemesh_check::record::TruthEvent;
use rand::Rng;

use super::NodeCommand;
use super::state::{Director, Payload, Phase, ProcessState, Reception, RogueState, to_unit};
use crate::rogue::{Audience, FromRogue, Label, Role, Situation, ToRogue};
use crate::scenario::{Action, BehaviorKind, Rogue, Selection};
use crate::seed::derive_rng;

/// Decoding an identity takes a rogue milliseconds.
const MAX_ACCOMPLICE_COUNT: usize = 7;

impl Director {
    /// Random rogues are selected before the run, so that no event takes one for an honest node.
    pub(super) fn select_random_rogues(&mut self) {
        for entry_index in 0..self.scenario.rogues.len() {
            if self.scenario.rogues[entry_index].select == Selection::Random {
                self.select_rogues(entry_index);
            }
        }
    }

    pub(super) fn start_rogues(&mut self, entry_index: usize) {
        let entry = self.scenario.rogues[entry_index].clone();
        if entry.select == Selection::Busiest {
            self.select_rogues(entry_index);
        }
        let nodes = self.set_phase(entry_index, Phase::Active);
        if nodes.len() < entry.count {
            let cause = format!(
                "only {} of {} nodes could be selected",
                nodes.len(),
                entry.count
            );
            self.report_unused_rogue(entry_index, &cause);
        }
        for node in nodes {
            self.record_truth(TruthEvent::RogueStarted {
                unit: to_unit(node),
                behavior: entry.behavior.to_string(),
            });
            self.send_role(node);
        }
    }

    pub(super) fn end_rogues(&mut self, entry_index: usize) {
        for node in self.set_phase(entry_index, Phase::Ended) {
            self.record_truth(TruthEvent::RogueEnded {
                unit: to_unit(node),
            });
            self.send_to_rogue(node, &ToRogue::Stop);
        }
    }

    /// Tells `node` its role, if it is an active rogue.
    pub(super) fn send_role(&mut self, node: usize) {
        let Some(entry) = self.find_active_entry(node) else {
            return;
        };
        let entry_index = self.rogues[&node].entry_index;
        let accomplices = (self.rogues.iter())
            .filter(|(other, rogue)| **other != node && rogue.entry_index == entry_index)
            .take(MAX_ACCOMPLICE_COUNT)
            .map(|(other, _)| self.fleet.members[*other].identity.clone());
        let role = Role {
            accomplices: accomplices.collect(),
            entry: entry.clone(),
            seed: derive_rng(self.scenario.seed, "rogue", node).random(),
            shared_seed: derive_rng(self.scenario.seed, "all rogues", 0).random(),
        };
        self.send_to_rogue(node, &ToRogue::Start(Box::new(role)));
        self.send_situation(node);
    }

    pub(super) fn send_situations(&mut self) {
        let nodes: Vec<usize> = self.rogues.keys().copied().collect();
        for node in nodes {
            if self.find_active_entry(node).is_some() {
                self.send_situation(node);
            }
        }
    }

    pub(super) fn send_to_rogue(&mut self, radio: usize, message: &ToRogue) {
        if self.is_switched_on(radio) {
            self.send_command(radio, NodeCommand::Harness(message.encode()));
        }
    }

    pub(super) fn handle_rogue_message(&mut self, radio: usize, message: &[u8]) {
        match FromRogue::decode(message) {
            Ok(FromRogue::Transmit {
                frame,
                frame_type,
                audience,
                labels,
            }) => {
                let audience = self.resolve_audience(radio, audience);
                self.enqueue_frame(
                    radio,
                    Some(audience),
                    Payload {
                        bytes: frame,
                        frame_type,
                        queued_time: self.now,
                        labels: Some(labels),
                    },
                );
            }
            Ok(FromRogue::Inject(frames)) => {
                let reception = Reception {
                    transmitter: radio,
                    frames: frames.into(),
                    dwell_index: self.find_reported_dwell(self.now),
                    labels: Some([].into()),
                };
                self.receive_frames(self.channel.find_neighbours(radio), reception);
            }
            Ok(FromRogue::Signed(update)) => self.record_truth(TruthEvent::Signed(update)),
            Ok(FromRogue::OrderShown { order, issuer }) => self.observe_order(radio, order, issuer),
            Ok(FromRogue::Failure(cause)) => {
                self.record_truth(TruthEvent::HarnessFailure(format!(
                    "rogue on radio {radio}: {cause}"
                )));
            }
            Err(error) => {
                self.record_truth(TruthEvent::HarnessFailure(format!(
                    "bad message from radio {radio}: {error}"
                )));
            }
        }
    }

    pub(super) fn count_misbehavior(&mut self, radio: usize, frames: &[Vec<u8>]) {
        if let Some(rogue) = self.rogues.get_mut(&radio) {
            rogue.unrecorded_frame_count += frames.len() as u64;
            rogue.unrecorded_byte_count +=
                frames.iter().map(|frame| frame.len() as u64).sum::<u64>();
        }
    }

    pub(super) fn record_misbehavior_receipt(
        &mut self,
        radio: usize,
        receivers: &RadioSet,
        labels: &[Label],
    ) {
        let recipients: Vec<_> = receivers
            .ones()
            .filter(|&other| self.is_honest(other))
            .map(to_unit)
            .collect();
        let Some(rogue) = self.rogues.get_mut(&radio) else {
            return;
        };
        if recipients.is_empty() {
            return;
        }
        rogue.has_reached_honest_node = true;
        if rogue.delivered_updates.len() < 2 {
            rogue
                .delivered_updates
                .extend(labels.iter().map(|label| label.hash));
        }
        for label in labels {
            // The audience also holds nodes that only overhear the frame and do not act on it.
            let recipients: Vec<_> = (recipients.iter().copied())
                .filter(|&unit| label.actors.contains(unit))
                .collect();
            if !recipients.is_empty() {
                let Label {
                    key,
                    sequence,
                    hash,
                    ..
                } = *label;
                self.record_truth(TruthEvent::Delivered {
                    key,
                    sequence,
                    hash,
                    recipients,
                });
            }
        }
    }

    /// Passes a frame that any rogue heard to the other rogues that can use it. A frame from
    /// beyond a partition goes to a rogue's behaviour only, and not to its honest protocol.
    pub(super) fn share_with_rogues(
        &mut self,
        transmitter: usize,
        receivers: &mut RadioSet,
        frame: &[u8],
    ) {
        let is_heard = |node: usize| receivers.contains(node) && self.has_turned_rogue(node);
        if !self.rogues.keys().any(|&node| is_heard(node)) {
            return;
        }
        let listeners: Vec<usize> = (self.rogues.keys().copied())
            .filter(|&node| match self.find_active_entry(node) {
                Some(_) if receivers.contains(node) => self.is_separated(transmitter, node),
                Some(entry) => node != transmitter && entry.behavior == BehaviorKind::Replay,
                None => false,
            })
            .collect();
        for node in listeners {
            receivers.remove(node);
            self.send_to_rogue(node, &ToRogue::Overheard(frame.to_vec()));
        }
    }

    pub(super) fn is_bridge(&self, radio: usize) -> bool {
        self.find_active_entry(radio)
            .is_some_and(|entry| entry.across_partition == Some(true))
    }

    pub(super) fn has_turned_rogue(&self, radio: usize) -> bool {
        self.rogues
            .get(&radio)
            .is_some_and(|rogue| rogue.phase != Phase::Waiting)
    }

    pub(super) fn record_rogue_counts(&mut self) {
        for (&node, rogue) in &mut self.rogues {
            let frame_count = std::mem::take(&mut rogue.unrecorded_frame_count);
            let byte_count = std::mem::take(&mut rogue.unrecorded_byte_count);
            if frame_count > 0 {
                self.truth.push((
                    self.now,
                    TruthEvent::RogueSent {
                        unit: to_unit(node),
                        frame_count,
                        byte_count,
                    },
                ));
            }
        }
    }

    pub(super) fn report_ineffective_rogues(&mut self) {
        let failures: Vec<_> = (self.rogues.iter())
            .filter(|(_, rogue)| rogue.phase != Phase::Waiting)
            .filter_map(|(node, rogue)| {
                let behavior = self.scenario.rogues[rogue.entry_index].behavior;
                let is_conflict = matches!(behavior, BehaviorKind::Equivocate | BehaviorKind::Fork);
                let cause = if !rogue.has_reached_honest_node {
                    format!("no honest node received a misbehaving frame of node {node}")
                } else if is_conflict && rogue.delivered_updates.len() < 2 {
                    format!("honest nodes did not receive both conflicting updates of node {node}")
                } else {
                    return None;
                };
                Some((rogue.entry_index, cause))
            })
            .collect();
        for (entry_index, cause) in failures {
            self.report_unused_rogue(entry_index, &cause);
        }
    }

    pub(super) fn report_unused_rogue(&mut self, entry_index: usize, cause: &str) {
        let entry = &self.scenario.rogues[entry_index];
        self.record_truth(TruthEvent::HarnessFailure(format!(
            "rogue {} ({} at {} s) never took effect: {cause}",
            entry_index + 1,
            entry.behavior,
            entry.start_s
        )));
    }

    fn select_rogues(&mut self, entry_index: usize) {
        let entry = &self.scenario.rogues[entry_index];
        let rng = derive_rng(self.scenario.seed, "rogue selection", entry_index);
        let mut nodes = self.rank_nodes(Some(&entry.group), entry.select, rng);
        nodes.retain(|&node| {
            self.is_honest(node)
                && !self.radios[node].has_taken_revocation
                && matches!(
                    self.radios[node].process,
                    ProcessState::NotStarted | ProcessState::Running
                )
        });
        if entry.across_partition == Some(true) {
            nodes.sort_by_cached_key(|&node| !self.reaches_across_partition(node));
        }
        for node in nodes.into_iter().take(entry.count) {
            let state = RogueState {
                entry_index,
                phase: Phase::Waiting,
                unrecorded_frame_count: 0,
                unrecorded_byte_count: 0,
                has_reached_honest_node: false,
                delivered_updates: BTreeSet::new(),
            };
            self.rogues.insert(node, state);
        }
    }

    /// True if `node` is now in range of a node that a scripted partition separates from it.
    fn reaches_across_partition(&self, node: usize) -> bool {
        (self
            .scenario
            .events
            .iter()
            .filter(|event| event.action == Action::Partition))
        .any(|event| {
            let sides = self.assign_sides(event);
            self.channel
                .get_coverage(node)
                .ones()
                .any(|other| sides[other] != sides[node])
        })
    }

    /// Returns the nodes of the entry.
    fn set_phase(&mut self, entry_index: usize, phase: Phase) -> Vec<usize> {
        let is_bridge = phase == Phase::Active
            && self.scenario.rogues[entry_index].across_partition == Some(true);
        let mut nodes = Vec::new();
        for (&node, rogue) in &mut self.rogues {
            if rogue.entry_index == entry_index {
                rogue.phase = phase;
                self.channel.set_bridge(node, is_bridge);
                nodes.push(node);
            }
        }
        nodes
    }

    fn find_active_entry(&self, radio: usize) -> Option<&Rogue> {
        let rogue = self
            .rogues
            .get(&radio)
            .filter(|rogue| rogue.phase == Phase::Active)?;
        Some(&self.scenario.rogues[rogue.entry_index])
    }

    fn send_situation(&mut self, node: usize) {
        let neighbours = self.channel.find_neighbours(node);
        let (across, near): (Vec<usize>, Vec<usize>) = (neighbours.ones())
            .filter(|&other| {
                self.is_honest(other) && self.radios[other].process == ProcessState::Running
            })
            .partition(|&other| self.is_separated(node, other));
        let situation = Situation {
            honest_neighbours: near.into_iter().map(to_unit).collect(),
            honest_neighbours_across_partition: across.into_iter().map(to_unit).collect(),
            time_to_heal: self
                .partitions
                .values()
                .map(|partition| partition.end - self.now)
                .min(),
        };
        self.send_to_rogue(node, &ToRogue::Situation(situation));
    }

    fn resolve_audience(&self, radio: usize, audience: Audience) -> RadioSet {
        match audience {
            Audience::Only(units) => self.collect_radios(units.iter().map(|unit| unit.to_index())),
            Audience::Except(units) => {
                let mut radios = self.find_own_side(radio);
                radios.difference_with(
                    &self.collect_radios(units.iter().map(|unit| unit.to_index())),
                );
                radios
            }
        }
    }
}
