//! The scripted events: crashes, pauses, partitions, clock steps, GNSS loss, deafness and key changes.

use std::cmp::Reverse;
use std::time::Duration;

use anyhow::Context;
use firemesh_channel::RadioSet;
use firemesh_check::record::{self, TruthEvent};
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::state::{Director, Partition, ProcessState, Step, to_unit};
use super::{NodeCommand, SecondRadioSetup, StartCommand};
use crate::fleet::to_certified_net;
use crate::rogue::ToRogue;
use crate::scenario::{Action, DiskMode, Event, Selection};
use crate::seed::derive_rng;

/// The time from a revocation until its hop key takes effect.
const HOP_KEY_DELAY_MS: i64 = 12_000;

impl Director {
    pub(super) fn snapshot_disks(&mut self, event_index: usize) {
        for node in self.list_named_group(self.scenario.events[event_index].group.as_deref()) {
            if self.radios[node].process != ProcessState::NotStarted {
                self.send_command(node, NodeCommand::SnapshotDisk { event_index });
            }
        }
    }

    pub(super) fn start_event(&mut self, event_index: usize) {
        if let Err(error) = self.apply_event(event_index) {
            self.report_unused_event(event_index, &format!("{error:#}"));
        }
    }

    pub(super) fn end_event(&mut self, event_index: usize, nodes: Vec<usize>) {
        let event = self.scenario.events[event_index].clone();
        if self.partitions.remove(&event_index).is_some() {
            self.channel.remove_partition(event_index);
            self.record_truth(TruthEvent::PartitionEnded {
                partition_id: event_index as u32,
            });
        }
        for node in nodes {
            let unit = to_unit(node);
            match event.action {
                Action::Kill => self.start_node(node, event.disk.unwrap_or_default()),
                Action::Pause => self.resume_node(node),
                Action::ClockStep => self.step_clock(node, -event.offset_ms.unwrap_or(0)),
                Action::GnssLoss => {
                    self.radios[node].gnss_loss_count -= 1;
                    if self.radios[node].gnss_loss_count == 0 {
                        self.record_truth(TruthEvent::GnssRestored { unit });
                    }
                }
                Action::Deafen => {
                    self.radios[node].deafen_count -= 1;
                    if self.radios[node].deafen_count == 0 {
                        for radio in self.list_own_radios(node) {
                            self.channel.set_deaf(radio, false);
                        }
                        self.record_truth(TruthEvent::ReceptionRestored { unit });
                    }
                }
                Action::BackhaulOutage => {
                    self.radios[node].backhaul_outage_count -= 1;
                    if self.radios[node].backhaul_outage_count == 0 {
                        self.record_truth(TruthEvent::BackhaulRestored { unit });
                    }
                }
                Action::Partition
                | Action::RotateKey
                | Action::Revoke
                | Action::Emergency
                | Action::Order => {}
            }
        }
    }

    /// Reports the rogues and events that were still to start when the run ended.
    pub(super) fn report_unused_steps(&mut self) {
        const CAUSE: &str = "the run ended before it";
        for step in std::mem::take(&mut self.script).into_values().flatten() {
            match step {
                Step::StartEvent(event_index) => self.report_unused_event(event_index, CAUSE),
                Step::StartRogues(entry_index) => self.report_unused_rogue(entry_index, CAUSE),
                _ => {}
            }
        }
    }

    /// Returns the nodes of the group named `name`, in random order or busiest first.
    pub(super) fn rank_nodes(
        &self,
        name: Option<&str>,
        selection: Selection,
        mut rng: ChaCha8Rng,
    ) -> Vec<usize> {
        let mut nodes = self.list_named_group(name);
        nodes.shuffle(&mut rng);
        if selection == Selection::Busiest {
            let airtime = self.sum_recent_airtime();
            nodes.sort_by_key(|&node| Reverse(airtime[node]));
        }
        nodes
    }

    /// Returns each radio's side in a partition event. Groups that it does not name share one.
    pub(super) fn assign_sides(&self, event: &Event) -> Vec<usize> {
        let sides = event.sides.as_deref().unwrap_or_default();
        (self.radios.iter())
            .map(|radio| &self.scenario.groups[radio.group_index].name)
            .map(|name| {
                sides
                    .iter()
                    .position(|side| side.contains(name))
                    .unwrap_or(sides.len())
            })
            .collect()
    }

    /// Returns the radios that no partition separates from `radio`.
    pub(super) fn find_own_side(&self, radio: usize) -> RadioSet {
        self.collect_radios(
            (0..self.radios.len()).filter(|&other| !self.is_separated(radio, other)),
        )
    }

    pub(super) fn is_separated(&self, first: usize, second: usize) -> bool {
        self.partitions
            .values()
            .any(|partition| partition.sides[first] != partition.sides[second])
    }

    /// Ignores indexes that no radio has.
    pub(super) fn collect_radios(&self, radios: impl IntoIterator<Item = usize>) -> RadioSet {
        let mut set = RadioSet::with_capacity(self.radios.len());
        set.extend(
            radios
                .into_iter()
                .filter(|&radio| radio < self.radios.len()),
        );
        set
    }

    fn apply_event(&mut self, event_index: usize) -> anyhow::Result<()> {
        let event = self.scenario.events[event_index].clone();
        let end = event
            .duration_s
            .map(|duration_s| self.now + Duration::from_secs_f64(duration_s));
        let nodes = self.select_nodes(event_index);
        if event.action == Action::Partition {
            self.start_partition(
                event_index,
                self.assign_sides(&event),
                end.unwrap_or(Duration::MAX),
            );
        } else {
            anyhow::ensure!(!nodes.is_empty(), "its group has no running node to select");
        }
        if event.action == Action::Revoke {
            return self.revoke_nodes(&nodes);
        }
        for &node in &nodes {
            let unit = to_unit(node);
            match event.action {
                Action::Kill => {
                    self.radios[node].process = ProcessState::Killed;
                    self.switch_off_radio(node);
                    let disk = event.disk.unwrap_or_default();
                    self.send_command(node, NodeCommand::Kill { disk, event_index });
                    self.record_truth(TruthEvent::Killed { unit });
                }
                Action::Pause => {
                    self.radios[node].process = ProcessState::Paused;
                    self.send_command(node, NodeCommand::Pause);
                    self.record_truth(TruthEvent::Paused { unit });
                }
                Action::ClockStep => self.step_clock(node, event.offset_ms.unwrap_or(0)),
                Action::GnssLoss => {
                    self.radios[node].gnss_loss_count += 1;
                    if self.radios[node].gnss_loss_count == 1 {
                        self.record_truth(TruthEvent::GnssLost { unit });
                    }
                }
                Action::Deafen => {
                    self.radios[node].deafen_count += 1;
                    if self.radios[node].deafen_count == 1 {
                        for radio in self.list_own_radios(node) {
                            self.channel.set_deaf(radio, true);
                            self.receive_queue.clear_radio(radio);
                        }
                        self.record_truth(TruthEvent::ReceptionLost { unit });
                    }
                }
                Action::Emergency => self.raise_emergency(node),
                Action::Order => self.send_order(node, event.to.as_deref().unwrap_or_default()),
                Action::BackhaulOutage => {
                    self.radios[node].backhaul_outage_count += 1;
                    if self.radios[node].backhaul_outage_count == 1 {
                        self.record_truth(TruthEvent::BackhaulLost { unit });
                    }
                }
                Action::RotateKey => self.rotate_key(node)?,
                Action::Partition | Action::Revoke => {}
            }
        }
        if let Some(end) = end {
            // Ends go first, so that an event which starts at that instant can select these nodes.
            self.script
                .entry(end)
                .or_default()
                .insert(0, Step::EndEvent { event_index, nodes });
        }
        Ok(())
    }

    fn select_nodes(&self, event_index: usize) -> Vec<usize> {
        let event = &self.scenario.events[event_index];
        let rng = derive_rng(self.scenario.seed, "event selection", event_index);
        let mut nodes = self.rank_nodes(
            event.group.as_deref(),
            event.select.unwrap_or_default(),
            rng,
        );
        let is_running = |node: usize| self.radios[node].process == ProcessState::Running;
        if event.action == Action::Revoke {
            nodes.retain(|&node| !self.radios[node].is_revoked);
            nodes.sort_by_key(|&node| {
                (
                    !self.has_turned_rogue(node),
                    !self.is_rogue(node),
                    !is_running(node),
                )
            });
        } else {
            nodes.retain(|&node| self.is_honest(node) && is_running(node));
        }
        nodes.truncate(event.count.unwrap_or(usize::MAX));
        nodes
    }

    pub(super) fn start_node(&mut self, node: usize, disk: DiskMode) {
        if let Some(outage) = &mut self.radios[node].outage {
            outage.pending_start = Some(disk);
            return;
        }
        let boot_index = self.start_process(node, self.fleet.members[node].identity.clone());
        let disk = match disk {
            DiskMode::Intact => record::DiskMode::Intact,
            DiskMode::PowerLoss => record::DiskMode::PowerLoss,
            DiskMode::Old => record::DiskMode::Old,
            DiskMode::Empty => record::DiskMode::Empty,
        };
        self.record_truth(TruthEvent::Started {
            unit: to_unit(node),
            boot_index,
            disk,
        });
        self.send_role(node);
    }

    /// Returns the boot index of the new process.
    fn start_process(&mut self, radio: usize, identity: Vec<u8>) -> u32 {
        let state = &mut self.radios[radio];
        let (boot_index, wall_clock_offset_ms) = (state.boot_count, state.wall_clock_offset_ms);
        state.boot_count += 1;
        state.running_since = self.now;
        state.process = ProcessState::Running;
        for radio in self.list_own_radios(radio) {
            self.channel.switch_on(radio);
        }
        let state = &self.radios[radio];
        let second_radio = state.second_radio.map(|radio| SecondRadioSetup {
            radio,
            net: (self.scenario.find_second_net_index(state.group_index))
                .and_then(to_certified_net),
        });
        self.send_command(
            radio,
            NodeCommand::Start(StartCommand {
                boot_index,
                identity,
                wall_clock_offset_ms,
                has_radio: self
                    .scenario
                    .find_net_index(self.radios[radio].group_index)
                    .is_some(),
                second_radio,
                backhaul: self.datagrams.describe_backhaul(radio),
            }),
        );
        boot_index
    }

    fn start_partition(&mut self, event_index: usize, sides: Vec<usize>, end: Duration) {
        let side_count = sides.iter().max().map_or(0, |side| side + 1);
        let members = (0..side_count)
            .map(|side| self.collect_radios((0..sides.len()).filter(|&radio| sides[radio] == side)))
            .collect();
        self.channel.add_partition(event_index, members);
        self.record_truth(TruthEvent::PartitionStarted {
            partition_id: event_index as u32,
            sides: sides[..self.get_node_count()]
                .iter()
                .map(|&side| side as u8)
                .collect(),
        });
        self.partitions
            .insert(event_index, Partition { sides, end });
    }

    fn step_clock(&mut self, node: usize, step_ms: i64) {
        self.radios[node].wall_clock_offset_ms += step_ms;
        let offset_ms = self.radios[node].wall_clock_offset_ms;
        if self.is_switched_on(node) {
            self.send_command(node, NodeCommand::SetWallClockOffset { offset_ms });
        }
        self.record_truth(TruthEvent::ClockStepped {
            unit: to_unit(node),
            offset_ms: step_ms,
        });
    }

    fn rotate_key(&mut self, node: usize) -> anyhow::Result<()> {
        let group_index = self.radios[node].group_index;
        let thief = (self.get_node_count()..self.radios.len())
            .find(|&radio| {
                let state = &self.radios[radio];
                state.group_index == group_index && state.victim.or(state.host).is_none()
            })
            .context("no radio is left for a thief")?;
        let old_identity = self.fleet.members[node].identity.clone();
        let first_slot = self.get_unix_ms() as u64 / u64::from(self.scenario.get_slot_ms()) + 1;
        let new_key = self.fleet.rotate_key(to_unit(node), first_slot)?;
        self.send_command(
            node,
            NodeCommand::Identity(self.fleet.members[node].identity.clone()),
        );
        self.record_truth(TruthEvent::KeyRotated { new_key });
        self.radios[thief].victim = Some(node);
        self.start_process(thief, old_identity);
        self.send_to_rogue(thief, &ToRogue::StartThief);
        Ok(())
    }

    fn revoke_nodes(&mut self, nodes: &[usize]) -> anyhow::Result<()> {
        // Nodes are numbered group by group, so this is in the first group if it can be.
        let via = (0..self.get_node_count())
            .filter(|node| !nodes.contains(node))
            .find(|&node| {
                self.is_honest(node) && self.radios[node].process == ProcessState::Running
            })
            .context("no honest node is running to take the revocation")?;
        let units: Vec<_> = nodes.iter().copied().map(to_unit).collect();
        let revocation = self
            .fleet
            .revoke_units(&units, self.get_unix_ms() + HOP_KEY_DELAY_MS)?;
        for &node in nodes {
            self.radios[node].is_revoked = true;
        }
        self.radios[via].has_taken_revocation = true;
        for record in revocation.records {
            self.send_command(via, NodeCommand::Record(record));
        }
        self.record_truth(TruthEvent::Revoked {
            keys: revocation.keys,
            via: to_unit(via),
            hop_key_epoch: revocation.hop_key_epoch,
        });
        Ok(())
    }

    fn list_group(&self, group_index: usize) -> Vec<usize> {
        (0..self.get_node_count())
            .filter(|&node| self.radios[node].group_index == group_index)
            .collect()
    }

    fn list_named_group(&self, name: Option<&str>) -> Vec<usize> {
        let group_index = name.and_then(|name| self.scenario.find_group_index(name));
        group_index.map_or_else(Vec::new, |group_index| self.list_group(group_index))
    }

    fn report_unused_event(&mut self, event_index: usize, cause: &str) {
        let event = &self.scenario.events[event_index];
        self.record_truth(TruthEvent::HarnessFailure(format!(
            "event {} ({} at {} s) never took effect: {cause}",
            event_index + 1,
            event.action,
            event.at_s
        )));
    }
}
