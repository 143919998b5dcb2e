//! The incident's history in a state directory. Reading takes no lock, so the node may be running.

mod authenticate;
pub mod export;
pub mod fill;
mod segment;

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::OnceLock;
use std::{fs, io};

use firemesh_log::archive::{TimeMark, split_time_marks};
use firemesh_log::{Bundle, Incident, MAX_RUN_LENGTH, Roster, Run, VerifyJob};
use firemesh_proto::StateFile;
use firemesh_replica::directory::Directory;
use firemesh_replica::parameters::HISTORY_SEGMENT_MS;
use firemesh_replica::record_file::{load_directory, verify_any_record};
use firemesh_types::{Fix, KeyId, Slot, Trust, UnitId, UnitProfile, UnixMs};
use rayon::prelude::*;
use serde::Serialize;

use self::authenticate::authenticate_runs;
use self::segment::{
    Corrections, Segment, decode_bundles, find_last_slot, list_segments, measure_idle_time,
    read_corrections, select_bundles,
};
use crate::clock::read_wall_clock_ms;
use crate::storage::{
    LoggedMessages, format_file_name, has_state_file, ignore_not_found, is_set_aside_for_another,
    read_authority_key, read_message_log,
};

pub struct HistoryReader<'a> {
    state_directory: &'a Path,
    incident: &'a Incident,
    directory: Directory,
    last_slot: Option<Slot>,
    weight_seed: [u8; 32],
    corrections: OnceLock<Corrections>,
    /// Keeps the updates that `Positions::abandoned_count` would count.
    pub includes_abandoned: bool,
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
    /// Bundles of a time that was ahead whose dates are after its correction, among the true ones.
    pub abandoned_count: usize,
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
    /// A later key of the unit is in force, perhaps because this one was stolen.
    Replaced,
}

/// Segments that are verified together. Each batch costs a few more signature checks, and holds
/// the bundles of four minutes.
const BATCH_SEGMENT_COUNT: usize = 24;
/// Segments whose first and last bundles tell whose history a directory holds.
const SAMPLE_COUNT: usize = 8;
/// An update is stored within this time of its slot, unless it was pulled after a gap.
const ARRIVAL_MS: UnixMs = 20_000;
const OTHER_INCIDENT_MESSAGE: &str =
    "it holds another incident than the roster's; use that incident's roster.bin and identity.key";

impl<'a> HistoryReader<'a> {
    /// As `open`, for a directory that an operator has named, which may be the wrong one.
    pub fn open_checked(state_directory: &'a Path, roster: &'a Roster) -> io::Result<Self> {
        if !has_state_file(state_directory)? {
            return Err(io::Error::other(
                "it is not a state directory, because it has no file of a node",
            ));
        }
        if read_authority_key(state_directory).is_none()
            && (is_set_aside_for_another(state_directory, &roster.incident.authority_public_key)
                || verify_contents(state_directory, roster) == Some(false))
        {
            return Err(io::Error::other(OTHER_INCIDENT_MESSAGE));
        }
        Self::open(state_directory, roster)
    }

    pub fn open(state_directory: &'a Path, roster: &'a Roster) -> io::Result<Self> {
        if read_authority_key(state_directory)
            .is_some_and(|key| key != roster.incident.authority_public_key)
        {
            return Err(io::Error::other(OTHER_INCIDENT_MESSAGE));
        }
        let record_path = state_directory.join(format_file_name(StateFile::Records));
        let weight_seed = create_weight_seed()?;
        let records = ignore_not_found(fs::read(record_path))?;
        let directory = load_directory(roster, &records, &weight_seed);
        Ok(Self {
            state_directory,
            incident: &roster.incident,
            last_slot: find_last_slot(state_directory, &directory)?,
            directory,
            weight_seed,
            corrections: OnceLock::new(),
            includes_abandoned: false,
        })
    }

    /// Returns the GNSS time at which the history ends. The system clock may be wrong.
    pub fn get_end_time_ms(&self) -> Option<UnixMs> {
        (self.last_slot).map(|slot| self.incident.to_start_ms(slot))
    }

    /// Returns the end of the history, plus the time for which nothing has been added, if that is a gap.
    pub fn estimate_present_ms(&self) -> io::Result<Option<UnixMs>> {
        let idle_ms = measure_idle_time(self.state_directory)?.as_millis();
        let idle_ms = UnixMs::try_from(idle_ms).unwrap_or(UnixMs::MAX);
        let wall_clock_ms = read_wall_clock_ms();
        Ok((self.get_end_time_ms()).map(|end_ms| add_idle_time(end_ms, idle_ms, wall_clock_ms)))
    }

    /// Returns the start of the oldest segment, filled or not.
    pub fn find_start_time_ms(&self) -> io::Result<Option<UnixMs>> {
        let segments = list_segments(self.state_directory)?;
        Ok((segments.first()).map(|segment| self.incident.to_start_ms(segment.first_slot)))
    }

    /// Removes the points after the end of the history, which are of a time that was ahead, and
    /// returns their count.
    pub fn remove_future_points(&self, positions: &mut Positions) -> usize {
        // A running node goes on appending to its open segment.
        let max_time_ms = (self.get_end_time_ms())
            .map_or(UnixMs::MAX, |end_ms| end_ms.saturating_add(ARRIVAL_MS));
        (positions
            .points
            .extract_if(.., |point| point.fix.time_ms > max_time_ms))
        .count()
    }

    /// Returns the start times of the segments that the node began by `to_ms`, oldest first.
    pub fn list_segment_times_ms(&self, to_ms: UnixMs) -> io::Result<Vec<UnixMs>> {
        let segments = list_segments(self.state_directory)?.into_iter();
        let segments = segments.filter(|segment| !segment.is_filled);
        let times_ms = segments.map(|segment| self.incident.to_start_ms(segment.first_slot));
        Ok(times_ms.take_while(|&time_ms| time_ms <= to_ms).collect())
    }

    /// Returns whether the roster's keys signed any of a few recent bundles, if there are some.
    fn verify_sample(&self) -> Option<bool> {
        let segments = list_segments(self.state_directory).ok()?;
        let files = (segments.iter().rev().take(SAMPLE_COUNT))
            .filter_map(|segment| segment.read_bytes(self.state_directory).ok());
        // The last bundle is the one that a torn write damages, so it cannot decide alone.
        let bundles = files.flat_map(|file| {
            let mut bundles = decode_bundles(&file, &self.directory).into_iter();
            bundles.next().into_iter().chain(bundles.next_back())
        });
        let job = VerifyJob {
            bundles: bundles.collect(),
            weight_seed: self.weight_seed,
        };
        (job.run().into_iter().map(|verdict| verdict.is_ok())).max()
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
        // A unit without a fix repeats its last one, so any later update may be its first carrier.
        let slots = match query.is_low_cost {
            true => to_slot(from_ms)..=to_slot(to_ms).saturating_add(2 * MAX_RUN_LENGTH as Slot),
            false => to_slot(from_ms)..=Slot::MAX,
        };
        let mut segments = list_segments(self.state_directory)?;
        // A node accepts an update one slot early, into the segment that was open then.
        let first_slot = (segments.iter().map(|segment| segment.first_slot))
            .rfind(|&slot| slot < slots.start().saturating_sub(1))
            .unwrap_or(0)
            // A segment of an abandoned time may begin while one of the true time is open.
            .min(to_slot(from_ms.saturating_sub(HISTORY_SEGMENT_MS)).saturating_sub(1));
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
            positions.abandoned_count += batch.abandoned_count;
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
        // Runs without such a fix are needed only where they complete a checkpoint.
        let last_slot = self.incident.to_slot(*query.times_ms.end());
        let is_relevant = |bundle: &Bundle| {
            let runs = (bundle.runs().iter()).filter(|run| run.certificate.key.unit == query.unit);
            bundle.slot() <= last_slot
                || (runs.flat_map(|run| self.iter_points(run)))
                    .any(|point| query.times_ms.contains(&point.fix.time_ms))
        };
        let (mut bundles, mut abandoned_count) = (Vec::new(), 0);
        for segment in segments {
            let file = segment.read_bytes(self.state_directory)?;
            let (file, marks) = split_time_marks(&file);
            let correction_slot = self.find_correction_slot(segment, &marks)?;
            let mut selected = select_bundles(file, &self.directory, query.unit, slots);
            selected.retain(|bundle| bundle.as_ref().is_none_or(is_relevant));
            let is_abandoned = |bundle: &mut Option<Bundle>| {
                (bundle.as_ref()).is_some_and(|bundle| bundle.slot() > correction_slot)
            };
            abandoned_count += selected.extract_if(.., is_abandoned).count();
            bundles.extend(selected);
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
            abandoned_count,
        })
    }

    /// Returns the last slot to read from `segment`, which ends with `marks`.
    fn find_correction_slot(&self, segment: &Segment, marks: &[TimeMark]) -> io::Result<Slot> {
        if marks.is_empty() && segment.is_in_use() || self.includes_abandoned {
            return Ok(Slot::MAX);
        }
        let corrections = match self.corrections.get() {
            Some(corrections) => corrections,
            None => {
                let corrections = read_corrections(self.state_directory)?;
                self.corrections.get_or_init(|| corrections)
            }
        };
        Ok(corrections.find_correction_slot(segment, marks))
    }

    pub fn read_messages(&self) -> io::Result<LoggedMessages> {
        read_message_log(self.state_directory, &self.directory)
    }

    pub fn get_trust(&self, key: KeyId) -> PointTrust {
        let is_replaced = (self.directory.get_certificates(key.unit).iter())
            .any(|later| later.key > key && Some(later.first_slot) <= self.last_slot);
        match self.directory.get_trust(key) {
            Trust::Untrusted => PointTrust::Untrusted,
            Trust::Revoked => PointTrust::Revoked,
            _ if is_replaced => PointTrust::Replaced,
            Trust::Trusted | Trust::Replaced => PointTrust::Trusted,
        }
    }

    fn iter_points(&self, run: &Run) -> impl Iterator<Item = HistoryPoint> {
        let key = run.certificate.key;
        let trust = self.get_trust(key);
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

fn create_weight_seed() -> io::Result<[u8; 32]> {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed)?;
    Ok(seed)
}

/// Returns whether any record or recent bundle is of the roster's incident, if there are some.
pub fn verify_contents(directory: &Path, roster: &Roster) -> Option<bool> {
    let records =
        fs::read(directory.join(format_file_name(StateFile::Records))).unwrap_or_default();
    let history = HistoryReader::open(directory, roster).ok();
    verify_any_record(roster, &records).max(history.and_then(|reader| reader.verify_sample()))
}

/// `idle_ms` is too long if the clock that dated the file was behind this one, as that of a device
/// without a clock battery is. So a `wall_clock_ms` that is not before `end_ms` bounds the result.
fn add_idle_time(end_ms: UnixMs, idle_ms: UnixMs, wall_clock_ms: UnixMs) -> UnixMs {
    let idle_ms = match wall_clock_ms.saturating_sub(end_ms) {
        elapsed_ms @ 0.. => idle_ms.min(elapsed_ms),
        _ => idle_ms,
    };
    match idle_ms > export::MAX_POSITION_INTERVAL_MS {
        true => end_ms.saturating_add(idle_ms),
        false => end_ms,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_of_a_clock_that_was_behind_does_not_move_the_present_into_the_future() {
        const END_MS: UnixMs = 1_800_000_000_000;
        for (idle_ms, wall_clock_ms, expected_ms) in [
            (END_MS, END_MS + 60_000, END_MS + 60_000),
            (END_MS, END_MS + 1000, END_MS),
            (60_000, 2 * END_MS, END_MS + 60_000),
            (60_000, 100_000, END_MS + 60_000),
        ] {
            assert_eq!(add_idle_time(END_MS, idle_ms, wall_clock_ms), expected_ms);
        }
    }
}
