//! The ground truth of a run, indexed by node and time.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::ensure;
use firemesh_types::{GnssFix, KeyId, Slot, UnitId, UnixMs};
use fixedbitset::FixedBitSet;

use crate::interval::{FOREVER, IntervalSet, MILLISECOND, SECOND};
use crate::record::{
    AirFrame, DiskMode, FeedReader, HarnessMicros, Header, HopKeyDigest, TruthEvent, read_truth,
    verify_manifest,
};

/// A node is running from this long after its process starts or resumes.
pub const STARTUP_MICROS: i64 = 3 * SECOND;

pub struct World<'a> {
    output_directory: &'a Path,
    pub header: Header,
    pub start: HarnessMicros,
    pub end: HarnessMicros,
    pub nodes: Vec<NodeTruth>,
    /// Sorted, and never empty. A sample holds until the next one.
    pub position_samples: Vec<(HarnessMicros, Vec<[f32; 2]>)>,
    pub partitions: Vec<Partition>,
    /// The times at which any rogue floods.
    pub floods: IntervalSet,
    /// Sorted by the end of their airtime. The records of version 0.3 and earlier have none.
    pub frames: Vec<(HarnessMicros, AirFrame)>,
    /// Every event but the positions, frames and GNSS epochs, sorted by time.
    pub events: Vec<(HarnessMicros, TruthEvent)>,
    pub torn_file_names: Vec<String>,
    /// `None` if the record has no manifest.
    pub manifest_failures: Option<Vec<String>>,
}

#[derive(Clone, Default)]
pub struct NodeTruth {
    pub is_rogue: bool,
    pub is_revoked: bool,
    /// The nodes that terrain hides from it. It is empty without terrain.
    pub blocked: FixedBitSet,
    pub boots: Vec<Boot>,
    /// The times at which its process exists and is not paused.
    pub active: IntervalSet,
    /// The times at which it receives nothing.
    pub deaf: IntervalSet,
    pub backhaul_outages: IntervalSet,
    /// The fixes that it was handed, sorted by time.
    fixes: Vec<(UnixMs, GnssFix)>,
    pub hop_keys: Vec<(HarnessMicros, HopKeyDigest)>,
    /// The times at which it moved to a new key epoch.
    rotations: Vec<(HarnessMicros, u16)>,
}

/// The lifetime of one process.
#[derive(Clone, Copy)]
pub struct Boot {
    pub index: u32,
    pub start: HarnessMicros,
    pub end: HarnessMicros,
    pub disk: DiskMode,
}

pub struct Partition {
    pub start: HarnessMicros,
    pub end: HarnessMicros,
    pub sides: Vec<u8>,
}

impl<'a> World<'a> {
    pub fn read(output_directory: &'a Path) -> anyhow::Result<Self> {
        let header = Header::read(output_directory)?;
        let start = header.start_unix_ms * MILLISECOND;
        let mut world = Self {
            output_directory,
            start,
            end: start + (header.duration_s * 1e6) as i64,
            nodes: vec![NodeTruth::default(); header.nodes.len()],
            header,
            position_samples: Vec::new(),
            partitions: Vec::new(),
            floods: IntervalSet::default(),
            frames: Vec::new(),
            events: Vec::new(),
            torn_file_names: Vec::new(),
            manifest_failures: verify_manifest(output_directory)?,
        };
        world.torn_file_names =
            read_truth(output_directory, |time, event| world.add_event(time, event))?;
        ensure!(
            !world.position_samples.is_empty(),
            "the record in {} has no node positions",
            output_directory.display()
        );
        world.position_samples.sort_by_key(|&(time, _)| time);
        world.frames.sort_by_key(|&(time, _)| time);
        world.events.sort_by_key(|&(time, _)| time);
        for node in &mut world.nodes {
            node.fixes.sort_by_key(|&(time_ms, _)| time_ms);
        }
        world.index_nodes();
        world.index_faults();
        Ok(world)
    }

    pub fn open_feed(&self, node_index: usize, boot: &Boot) -> FeedReader {
        FeedReader::new(self.output_directory, UnitId(node_index as u16), boot.index)
    }

    pub fn list_honest_nodes(&self) -> Vec<usize> {
        (0..self.nodes.len())
            .filter(|&index| self.nodes[index].is_honest())
            .collect()
    }

    /// Converts scenario seconds to the harness's clock.
    pub fn to_time(&self, seconds: f64) -> HarnessMicros {
        self.start + (seconds.clamp(-1e9, 1e9) * 1e6).round() as i64
    }

    pub fn to_seconds(&self, time: HarnessMicros) -> f64 {
        (time - self.start) as f64 / 1e6
    }

    /// Returns the GNSS epoch at which `slot` starts.
    pub fn get_slot_time(&self, slot: Slot) -> HarnessMicros {
        slot.saturating_mul(self.get_slot_micros() as u64)
            .min(FOREVER as u64) as i64
    }

    /// Returns the first slot that starts at or after `time`.
    pub fn find_next_slot(&self, time: HarnessMicros) -> Slot {
        (time.max(0) as u64).div_ceil(self.get_slot_micros() as u64)
    }

    /// Returns the index of the position sample that holds at `time`.
    pub fn find_sample_index(&self, time: HarnessMicros) -> usize {
        self.position_samples
            .partition_point(|&(sample_time, _)| sample_time <= time)
            .saturating_sub(1)
    }

    pub fn get_positions(&self, time: HarnessMicros) -> &[[f32; 2]] {
        &self.position_samples[self.find_sample_index(time)].1
    }

    /// Returns the limit on the error of the ages that the node shows. It grows by the width of
    /// the node's `source_delay_ms`, or of the widest if it takes its time from other nodes.
    pub fn compute_age_error_limit_ms(&self, node_index: usize) -> f64 {
        let nodes = &self.header.nodes[..];
        let time_sources = match nodes[node_index].kind.has_position_source() {
            true => &nodes[node_index..=node_index],
            false => nodes,
        };
        let width_ms = (time_sources.iter())
            .map(|node| node.source_delay_ms[1] - node.source_delay_ms[0])
            .fold(0.0, f64::max);
        2.0 * self.header.clock_skew_ms + 100.0 + width_ms
    }

    /// Returns whether anyone but an honest node holds `key` at `time`.
    pub fn is_key_exposed(&self, key: KeyId, time: HarnessMicros) -> bool {
        self.nodes.get(key.unit.to_index()).is_none_or(|node| {
            !node.is_honest()
                || node
                    .rotations
                    .iter()
                    .any(|&(rotation_time, epoch)| rotation_time <= time && key.epoch < epoch)
        })
    }

    fn get_slot_micros(&self) -> i64 {
        i64::from(self.header.slot_length_ms) * MILLISECOND
    }

    fn add_event(&mut self, time: HarnessMicros, event: TruthEvent) -> anyhow::Result<()> {
        validate_event(&event, self.nodes.len())?;
        match event {
            TruthEvent::Positions(positions) => self.position_samples.push((time, positions)),
            TruthEvent::Frame(frame) => self.frames.push((time, *frame)),
            TruthEvent::GnssEpoch { unit, epoch } => {
                self.nodes[unit.to_index()]
                    .fixes
                    .extend(epoch.fix.map(|fix| (epoch.time_ms, fix)));
            }
            TruthEvent::LinksBlocked { unit, others } => {
                for other in others {
                    (self.nodes[unit.to_index()].blocked).grow_and_insert(other.to_index());
                    (self.nodes[other.to_index()].blocked).grow_and_insert(unit.to_index());
                }
            }
            event => self.events.push((time, event)),
        }
        Ok(())
    }

    fn index_nodes(&mut self) {
        let mut active_spans = vec![Vec::<(i64, i64)>::new(); self.nodes.len()];
        for &(time, ref event) in &self.events {
            let mut set_active = |unit: UnitId, is_active: bool| {
                let spans = &mut active_spans[unit.to_index()];
                if let Some((_, end)) = spans.last_mut() {
                    // A process that restarts at once is still absent for an instant.
                    *end = (*end).min(time - i64::from(is_active));
                }
                if is_active {
                    spans.push((time, FOREVER));
                }
            };
            match *event {
                TruthEvent::Started {
                    unit,
                    boot_index,
                    disk,
                } => {
                    let node = &mut self.nodes[unit.to_index()];
                    node.end_boot(time);
                    node.boots.push(Boot {
                        index: boot_index,
                        start: time,
                        end: FOREVER,
                        disk,
                    });
                    set_active(unit, true);
                }
                TruthEvent::Killed { unit } => {
                    self.nodes[unit.to_index()].end_boot(time);
                    set_active(unit, false);
                }
                TruthEvent::Paused { unit } => set_active(unit, false),
                TruthEvent::Resumed { unit } => {
                    set_active(unit, self.nodes[unit.to_index()].find_boot(time).is_some());
                }
                TruthEvent::RogueStarted { unit, .. } => {
                    self.nodes[unit.to_index()].is_rogue = true
                }
                TruthEvent::Revoked { ref keys, .. } => {
                    for key in keys {
                        self.nodes[key.unit.to_index()].is_revoked = true;
                    }
                }
                TruthEvent::KeyRotated { new_key } => {
                    self.nodes[new_key.unit.to_index()]
                        .rotations
                        .push((time, new_key.epoch));
                }
                TruthEvent::RadioKeyed { unit, key } => {
                    // The radios of thieves have higher indexes than any node.
                    if let Some(node) = self.nodes.get_mut(unit.to_index()) {
                        node.hop_keys.push((time, key));
                    }
                }
                _ => {}
            }
        }
        for (node, spans) in self.nodes.iter_mut().zip(active_spans) {
            node.active = spans.into_iter().collect();
        }
    }

    /// `classify_event` returns the node of an event, and whether it starts a span or ends one.
    fn collect_spans(
        &self,
        classify_event: impl Fn(&TruthEvent) -> Option<(UnitId, bool)>,
    ) -> Vec<IntervalSet> {
        let mut spans = vec![Vec::new(); self.nodes.len()];
        for &(time, ref event) in &self.events {
            match classify_event(event) {
                Some((unit, true)) => spans[unit.to_index()].push((time, FOREVER)),
                Some((unit, false)) => {
                    if let Some((_, end)) = spans[unit.to_index()].last_mut() {
                        *end = time;
                    }
                }
                None => {}
            }
        }
        spans.into_iter().map(IntervalSet::from_iter).collect()
    }

    fn index_faults(&mut self) {
        let mut partitions = BTreeMap::new();
        let mut floods = BTreeMap::new();
        for &(time, ref event) in &self.events {
            match event {
                TruthEvent::PartitionStarted {
                    partition_id,
                    sides,
                } => {
                    partitions.insert(
                        partition_id,
                        Partition {
                            start: time,
                            end: FOREVER,
                            sides: sides.clone(),
                        },
                    );
                }
                TruthEvent::PartitionEnded { partition_id } => {
                    partitions
                        .entry(partition_id)
                        .and_modify(|partition| partition.end = time);
                }
                TruthEvent::RogueStarted { unit, behavior } if behavior.starts_with("flood") => {
                    floods.insert(unit, (time, FOREVER));
                }
                TruthEvent::RogueEnded { unit } => {
                    floods.entry(unit).and_modify(|(_, end)| *end = time);
                }
                _ => {}
            }
        }
        let deaf_spans = self.collect_spans(|event| match *event {
            TruthEvent::ReceptionLost { unit } => Some((unit, true)),
            TruthEvent::ReceptionRestored { unit } => Some((unit, false)),
            _ => None,
        });
        let outages = self.collect_spans(|event| match *event {
            TruthEvent::BackhaulLost { unit } => Some((unit, true)),
            TruthEvent::BackhaulRestored { unit } => Some((unit, false)),
            _ => None,
        });
        for (node, spans) in self
            .nodes
            .iter_mut()
            .zip(deaf_spans.into_iter().zip(outages))
        {
            (node.deaf, node.backhaul_outages) = spans;
        }
        self.partitions = partitions.into_values().collect();
        self.floods = floods.into_values().collect();
    }
}

impl NodeTruth {
    pub fn is_honest(&self) -> bool {
        !self.is_rogue && !self.is_revoked
    }

    /// Returns the fix that the node was handed for the epoch at `time_ms`.
    pub fn find_fix(&self, time_ms: UnixMs) -> Option<&GnssFix> {
        let index = self
            .fixes
            .binary_search_by_key(&time_ms, |&(time_ms, _)| time_ms)
            .ok()?;
        Some(&self.fixes[index].1)
    }

    pub fn find_boot(&self, time: HarnessMicros) -> Option<&Boot> {
        self.boots
            .iter()
            .find(|boot| (boot.start..boot.end).contains(&time))
    }

    fn end_boot(&mut self, time: HarnessMicros) {
        if let Some(boot) = self.boots.last_mut() {
            boot.end = boot.end.min(time);
        }
    }
}

/// Checks every value that the checker uses as a node index.
fn validate_event(event: &TruthEvent, node_count: usize) -> anyhow::Result<()> {
    let validate_unit = |unit: UnitId| {
        ensure!(
            unit.to_index() < node_count,
            "unit {unit} is not among the {node_count} nodes"
        );
        Ok(())
    };
    let validate_length = |length: usize| {
        ensure!(
            length >= node_count,
            "an event describes {length} nodes, expected {node_count}"
        );
        Ok(())
    };
    match event {
        TruthEvent::Positions(positions) => validate_length(positions.len()),
        TruthEvent::PartitionStarted { sides, .. } => validate_length(sides.len()),
        TruthEvent::GnssEpoch { unit, .. }
        | TruthEvent::Started { unit, .. }
        | TruthEvent::Killed { unit }
        | TruthEvent::Paused { unit }
        | TruthEvent::Resumed { unit }
        | TruthEvent::BackhaulLost { unit }
        | TruthEvent::BackhaulRestored { unit }
        | TruthEvent::ReceptionLost { unit }
        | TruthEvent::ReceptionRestored { unit }
        | TruthEvent::RogueStarted { unit, .. }
        | TruthEvent::MessageRequested { unit, .. }
        | TruthEvent::Resources { unit, .. } => validate_unit(*unit),
        TruthEvent::LinksBlocked { unit, others } => {
            (others.iter().chain([unit]).copied()).try_for_each(validate_unit)
        }
        TruthEvent::KeyRotated { new_key } => validate_unit(new_key.unit),
        TruthEvent::Revoked { keys, via, .. } => keys
            .iter()
            .map(|key| key.unit)
            .chain([*via])
            .try_for_each(validate_unit),
        _ => Ok(()),
    }
}
