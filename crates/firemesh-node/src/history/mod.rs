//! The incident's history in a state directory. Reading takes no lock, so the node may be running.

mod alert_log;
mod authenticate;
mod segment;

use std::ops::RangeInclusive;
use std::path::Path;
use std::{fs, io};

use firemesh_log::{Incident, MAX_RUN_LENGTH, Roster, Run};
use firemesh_proto::StateFile;
use firemesh_proto::common::directory::Directory;
use firemesh_proto::common::record_file::load_directory;
use firemesh_types::{Fix, Slot, Trust, UnitId, UnitProfile, UnixMs};
use rayon::prelude::*;
use serde::Serialize;

pub use self::alert_log::read_alert_log;
pub(crate) use self::alert_log::start_alert_log;
use self::authenticate::authenticate_runs;
use self::segment::{Segment, list_segments, select_bundles};
use crate::storage::{format_file_name, ignore_not_found};

pub struct HistoryReader<'a> {
    state_directory: &'a Path,
    incident: &'a Incident,
    directory: Directory,
    weight_seed: [u8; 32],
}

pub struct PositionQuery {
    pub unit: UnitId,
    pub times_ms: RangeInclusive<UnixMs>,
    /// Reads only the segments of that time, on the calling thread. Otherwise every core also
    /// searches the later segments, for updates that reached the node late.
    pub is_low_cost: bool,
}

#[derive(Debug, Default)]
pub struct Positions {
    /// Oldest first. A key that lied may have two at one time.
    pub points: Vec<HistoryPoint>,
    /// Bundles that hold the unit and whose signature is invalid.
    pub invalid_count: usize,
    /// Bundles that are torn or damaged, or that name an unknown key.
    pub unreadable_count: usize,
}

/// A fix that the unit's key has signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryPoint {
    pub fix: Fix,
    pub key_epoch: u16,
    /// The first held update that carries the fix.
    pub sequence: Slot,
    pub trust: PointTrust,
}

/// What is known today about the key of a point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PointTrust {
    Trusted,
    Untrusted,
    Revoked,
    /// The unit has a later key, perhaps because this one was stolen.
    Replaced,
}

/// Segments that are verified together. Each batch costs a few more signature checks, and holds
/// the bundles of four minutes.
const BATCH_SEGMENT_COUNT: usize = 24;
/// An update is stored within this time of its slot, unless it was pulled after a gap.
const ARRIVAL_MS: UnixMs = 20_000;

impl<'a> HistoryReader<'a> {
    pub fn open(state_directory: &'a Path, roster: &'a Roster) -> io::Result<Self> {
        let record_path = state_directory.join(format_file_name(StateFile::Records));
        let mut weight_seed = [0; 32];
        getrandom::fill(&mut weight_seed)?;
        let records = ignore_not_found(fs::read(record_path))?;
        Ok(Self {
            state_directory,
            incident: &roster.incident,
            directory: load_directory(roster, &records, &weight_seed),
            weight_seed,
        })
    }

    /// Includes revoked units.
    pub fn list_units(&self) -> Vec<UnitProfile> {
        let units = (0..self.directory.get_unit_count()).map(|index| UnitId(index as u16));
        let newest = units.filter_map(|unit| self.directory.get_certificates(unit).last());
        Vec::from_iter(newest.map(|certificate| certificate.get_profile()))
    }

    /// Verifies every point again, so a damaged or edited file can lose points but not invent any.
    pub fn read_positions(&self, query: &PositionQuery) -> io::Result<Positions> {
        let to_slot = |time_ms| self.incident.to_slot(time_ms);
        let (from_ms, to_ms) = query.times_ms.clone().into_inner();
        let slots = to_slot(from_ms)..=to_slot(to_ms).saturating_add(2 * MAX_RUN_LENGTH as Slot);
        let mut segments = list_segments(self.state_directory)?;
        // A node accepts an update one slot early, into the segment that was open then.
        let first_slot = (segments.iter().map(|segment| segment.first_slot))
            .rfind(|&slot| slot < slots.start().saturating_sub(1))
            .unwrap_or(0);
        let last_slot = match query.is_low_cost {
            true => to_slot(to_ms.saturating_add(ARRIVAL_MS)),
            false => Slot::MAX,
        };
        segments.retain(|segment| (first_slot..=last_slot).contains(&segment.first_slot));

        let read_batch = |batch| self.read_batch(batch, query, &slots);
        let batches: io::Result<Vec<_>> = match query.is_low_cost {
            true => segments
                .chunks(BATCH_SEGMENT_COUNT)
                .map(read_batch)
                .collect(),
            false => (segments.par_chunks(BATCH_SEGMENT_COUNT).map(read_batch)).collect(),
        };
        let mut positions = Positions::default();
        for batch in batches? {
            positions.points.extend(batch.points);
            positions.invalid_count += batch.invalid_count;
            positions.unreadable_count += batch.unreadable_count;
        }
        let identify = |point: &HistoryPoint| {
            let fix = point.fix;
            (fix.time_ms, point.key_epoch, fix.latitude, fix.longitude)
        };
        (positions.points).sort_by_key(|point| (identify(point), point.sequence));
        positions.points.dedup_by_key(|point| identify(point));
        Ok(positions)
    }

    fn read_batch(
        &self,
        segments: &[Segment],
        query: &PositionQuery,
        slots: &RangeInclusive<Slot>,
    ) -> io::Result<Positions> {
        let mut bundles = Vec::new();
        for segment in segments {
            let file = segment.read_bytes(self.state_directory)?;
            bundles.extend(select_bundles(&file, &self.directory, query.unit, slots));
        }
        let unreadable_count = bundles.iter().filter(|bundle| bundle.is_none()).count();
        let bundles = bundles.into_iter().flatten().collect();
        let (runs, invalid_count) = authenticate_runs(bundles, query.unit, self.weight_seed);
        let points = (runs.iter().flat_map(|run| self.iter_points(run)))
            .filter(|point| query.times_ms.contains(&point.fix.time_ms));
        Ok(Positions {
            points: points.collect(),
            invalid_count,
            unreadable_count,
        })
    }

    fn iter_points(&self, run: &Run) -> impl Iterator<Item = HistoryPoint> {
        let key = run.certificate.key;
        let newest = self.directory.get_certificates(key.unit).last();
        let trust = match self.directory.get_trust(key) {
            Trust::Untrusted => PointTrust::Untrusted,
            Trust::Revoked => PointTrust::Revoked,
            Trust::Trusted if newest.is_some_and(|newest| newest.key > key) => PointTrust::Replaced,
            Trust::Trusted => PointTrust::Trusted,
        };
        run.updates.iter().filter_map(move |update| {
            Some(HistoryPoint {
                fix: update.update().report.fix?,
                key_epoch: key.epoch,
                sequence: update.slot(),
                trust,
            })
        })
    }
}
