//! Every update that was signed, with what the ground truth says of it.

use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering};

use firemesh_types::{Fix, GnssFix, KeyId, Slot};
use rayon::prelude::*;

use crate::interval::FOREVER;
use crate::record::{
    HarnessMicros, ShownContent, ShownEntry, SignedUpdate, TruthEvent, compute_fingerprint,
};
use crate::summary::NodeSummary;
use crate::world::{NodeTruth, World};

const MAX_POSITION_ERROR_M: f64 = 1.0;
const MAX_VELOCITY_ERROR_MPS: f64 = 1.0;
/// Not imported, so that the accuracy check shares no geometry with the code that it checks.
const EARTH_RADIUS_M: f64 = 6_371_008.8;

/// The updates under all keys of one unit, sorted by sequence number.
pub struct UnitLog {
    pub updates: Vec<Update>,
    /// Those of `updates`, packed so that a search stays in the cache.
    pub sequences: Vec<Slot>,
}

/// Every observer's replay reads each one, so what it rarely needs is boxed.
pub struct Update {
    pub signed: Box<SignedUpdate>,
    key: KeyId,
    hash_prefix: u8,
    fingerprint: u32,
    /// The unit's own node made it. A thief's update was not.
    pub is_made: bool,
    /// How a node that is not a rogue departed from the fix that it was handed.
    pub fix_error: Option<FixError>,
    /// It conflicts with another update of a rogue's key.
    pub is_contested: bool,
    /// The first time at which another honest node showed it.
    first_shown_time: AtomicI64,
}

#[derive(Clone, Copy, Debug)]
pub enum FixError {
    Time,
    Position,
    Altitude,
    Velocity,
}

impl UnitLog {
    /// Takes the `made` updates out of `summaries`.
    pub fn build_all(world: &World, summaries: &mut [NodeSummary]) -> Vec<Self> {
        let mut labelled = vec![Vec::new(); world.nodes.len()];
        for (_, event) in &world.events {
            if let TruthEvent::Signed(update) = event
                && let Some(updates) = labelled.get_mut(update.key.unit.to_index())
            {
                updates.push(*update);
            }
        }
        let inputs = summaries.par_iter_mut().zip(labelled).enumerate();
        inputs
            .map(|(index, (summary, labelled))| {
                let mut made = std::mem::take(&mut summary.made);
                made.retain(|update| update.key.unit.to_index() == index);
                Self::build(&world.nodes[index], made, labelled)
            })
            .collect()
    }

    /// Returns the indexes of the updates with `sequence`. It is fastest just after index `hint`.
    pub fn find_range(&self, sequence: Slot, hint: usize) -> Range<usize> {
        let sequences = &self.sequences;
        let is_start = |index: usize| {
            sequences.get(index) == Some(&sequence)
                && (index == 0 || sequences[index - 1] < sequence)
        };
        let guess = (sequences.get(hint)).map_or(0, |other| {
            hint.wrapping_add(sequence.wrapping_sub(*other) as usize)
        });
        let start = if is_start(guess) {
            guess
        } else {
            sequences.partition_point(|other| *other < sequence)
        };
        let length = sequences[start..]
            .iter()
            .take_while(|other| **other == sequence)
            .count();
        start..start + length
    }

    /// Returns the index of the signed update that `entry` equals.
    pub fn find_shown(&self, entry: &ShownEntry, hint: usize) -> Option<usize> {
        self.find_range(entry.sequence, hint).find(|&index| {
            let update = &self.updates[index];
            update.key == entry.key
                && match &entry.content {
                    ShownContent::Fingerprint(fingerprint) => *fingerprint == update.fingerprint,
                    ShownContent::Explicit(content) => {
                        let (hash, report) = **content;
                        let signed = update.signed.report;
                        // An update without any position leaves the unit's previous one in place.
                        let is_position_kept = || {
                            signed.fix.is_none()
                                && self.updates[..index]
                                    .iter()
                                    .rev()
                                    .any(|earlier| earlier.signed.report.fix == report.fix)
                        };
                        hash == update.signed.hash
                            && report.has_fix == signed.has_fix
                            && (report.fix == signed.fix || is_position_kept())
                    }
                }
        })
    }

    /// Returns the index of the update that was received, unless `hash_prefix` fits several.
    pub fn find_received(
        &self,
        key: KeyId,
        sequence: Slot,
        hash_prefix: u8,
        hint: usize,
    ) -> Option<usize> {
        let mut candidates = self.find_range(sequence, hint).filter(|&index| {
            let update = &self.updates[index];
            update.key == key && update.hash_prefix == hash_prefix
        });
        candidates.next().filter(|_| candidates.next().is_none())
    }

    pub fn has_made(&self, sequence: Slot) -> bool {
        self.updates[self.find_range(sequence, 0)]
            .iter()
            .any(|update| update.is_made)
    }

    /// Returns whether no later update of the unit had reached another honest node by `time`.
    pub fn is_head(&self, sequence: Slot, time: HarnessMicros) -> bool {
        let later_updates = &self.updates[self.find_range(sequence, 0).end..];
        !later_updates
            .iter()
            .any(|update| update.first_shown_time.load(Ordering::Relaxed) <= time)
    }

    fn build(node: &NodeTruth, made: Vec<SignedUpdate>, labelled: Vec<SignedUpdate>) -> Self {
        let sources = made
            .into_iter()
            .map(|signed| (signed, true))
            .chain(labelled.into_iter().map(|signed| (signed, false)));
        let mut updates: Vec<Update> = sources
            .map(|(signed, is_made)| Update {
                signed: Box::new(signed),
                key: signed.key,
                hash_prefix: signed.hash[0],
                fingerprint: compute_fingerprint(&signed.hash, &signed.report),
                is_made,
                fix_error: signed
                    .report
                    .fix
                    .filter(|_| is_made && !node.is_rogue)
                    .and_then(|fix| find_fix_error(&fix, node.find_fix(fix.time_ms))),
                is_contested: false,
                first_shown_time: AtomicI64::new(FOREVER),
            })
            .collect();
        let get_identity = |update: &Update| {
            (
                update.signed.sequence,
                update.signed.key,
                update.signed.hash,
                update.fingerprint,
            )
        };
        updates.sort_by_key(get_identity);
        updates.dedup_by_key(|update| get_identity(update));
        if node.is_rogue {
            for index in 0..updates.len() {
                let signed = *updates[index].signed;
                let first_sequence = signed.get_first_covered_sequence();
                let start =
                    updates.partition_point(|update| update.signed.sequence < first_sequence);
                for other in start..index {
                    if signed.conflicts_with(&updates[other].signed) {
                        updates[index].is_contested = true;
                        updates[other].is_contested = true;
                    }
                }
            }
        }
        let sequences = updates
            .iter()
            .map(|update| update.signed.sequence)
            .collect();
        Self { updates, sequences }
    }
}

impl Update {
    pub fn note_shown(&self, time: HarnessMicros) {
        // The load keeps the cache line shared in the usual case.
        if time < self.first_shown_time.load(Ordering::Relaxed) {
            self.first_shown_time.fetch_min(time, Ordering::Relaxed);
        }
    }
}

impl SignedUpdate {
    /// Returns the lowest sequence number that this update or its link makes a claim about.
    pub(crate) fn get_first_covered_sequence(&self) -> Slot {
        self.previous
            .map_or(self.sequence, |(slot, _)| slot.min(self.sequence))
    }

    pub(crate) fn conflicts_with(&self, other: &Self) -> bool {
        let link_contradicts = |linked: &Self, earlier: &Self| {
            linked.previous.is_some_and(|(slot, hash)| {
                earlier.sequence < linked.sequence
                    && (slot < earlier.sequence || slot == earlier.sequence && hash != earlier.hash)
            })
        };
        self.key == other.key
            && (self.sequence == other.sequence && self.hash != other.hash
                || link_contradicts(self, other)
                || link_contradicts(other, self))
    }
}

fn find_fix_error(signed: &Fix, handed: Option<&GnssFix>) -> Option<FixError> {
    let Some(handed) = handed else {
        return Some(FixError::Time);
    };
    let signed = signed.to_gnss_fix();
    // A value that only one side has is infinitely wrong.
    let subtract = |first: Option<f64>, second: Option<f64>| match (first, second) {
        (Some(first), Some(second)) => first - second,
        (None, None) => 0.0,
        _ => f64::INFINITY,
    };
    let east_deg = (signed.longitude_deg - handed.longitude_deg + 180.0).rem_euclid(360.0) - 180.0;
    let distance_deg = (signed.latitude_deg - handed.latitude_deg)
        .hypot(east_deg * handed.latitude_deg.to_radians().cos());
    let [north_mps, east_mps] = [0, 1].map(|axis| {
        let get_axis = |fix: &GnssFix| fix.ground_velocity_mps.map(|velocity| velocity[axis]);
        subtract(get_axis(&signed), get_axis(handed))
    });
    if distance_deg.to_radians() * EARTH_RADIUS_M > MAX_POSITION_ERROR_M {
        Some(FixError::Position)
    } else if subtract(signed.altitude_hae_m, handed.altitude_hae_m).abs() > MAX_POSITION_ERROR_M {
        Some(FixError::Altitude)
    } else if north_mps
        .hypot(east_mps)
        .hypot(subtract(signed.climb_mps, handed.climb_mps))
        > MAX_VELOCITY_ERROR_MPS
    {
        Some(FixError::Velocity)
    } else {
        None
    }
}
