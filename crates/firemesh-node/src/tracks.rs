//! Each unit's recent positions, thinned so that memory is bounded.

use std::collections::VecDeque;
use std::io;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;

use firemesh_log::Roster;
use firemesh_types::{Fix, PictureEntry, UnitId, UnixMs};

use crate::history::{HistoryPoint, HistoryReader, PositionQuery};

pub const TRACK_INTERVAL_MS: UnixMs = 5000;
/// Ten minutes, in 3 KiB for each unit.
pub const MAX_TRACK_POINT_COUNT: usize = 120;
/// Beyond this many units, the track of a silent one leaves memory, and a request reads it from disk.
const MAX_RESIDENT_TRACK_COUNT: usize = 1024;
const MAX_RESIDENT_SILENCE_MS: UnixMs = 60_000;
/// One query reads back through at most an hour of history. The next continues from there.
const MAX_QUERY_SEGMENT_COUNT: usize = 360;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TrackPoint {
    pub time_ms: UnixMs,
    pub latitude: i32,
    pub longitude: i32,
    pub key_epoch: u16,
}

#[derive(Clone, Debug, Default)]
pub struct Tracks {
    /// Indexed by unit.
    tracks: Vec<Track>,
    /// Each recorded entry checks one other track for silence, in turn.
    sweep_index: usize,
    /// The state directory and the roster, from which earlier boots' points are read on demand.
    history: Option<Arc<(PathBuf, Arc<Roster>)>>,
}

/// A read of one unit's points from before this boot.
pub(crate) struct TrackQuery {
    history: Arc<(PathBuf, Arc<Roster>)>,
    query: PositionQuery,
}

#[derive(Clone, Debug, Default)]
struct Track {
    key_epoch: u16,
    /// The history from this time on has been read. `UnixMs::MIN` once no earlier one is needed.
    history_read_from_ms: Option<UnixMs>,
    /// Kept beside `points`, so that most updates touch no other memory.
    next_time_ms: UnixMs,
    points: VecDeque<TrackPoint>,
}

impl TrackPoint {
    pub fn new(fix: Fix, key_epoch: u16) -> Self {
        Self {
            time_ms: fix.time_ms,
            latitude: fix.latitude,
            longitude: fix.longitude,
            key_epoch,
        }
    }
}

impl TrackQuery {
    /// Blocks while it reads the disk. Also returns the time before which the track may lack points.
    pub fn read_points(&self) -> io::Result<(Vec<HistoryPoint>, UnixMs)> {
        let (state_directory, roster) = &*self.history;
        let reader = HistoryReader::open(state_directory, roster)?;
        let (mut from_ms, to_ms) = self.query.times_ms.clone().into_inner();
        let start_times_ms = reader.list_segment_times_ms(to_ms)?;
        let skipped_count = start_times_ms.len().saturating_sub(MAX_QUERY_SEGMENT_COUNT);
        let start_ms = *start_times_ms.get(skipped_count).unwrap_or(&UnixMs::MAX);
        let room_count = (to_ms - from_ms) / TRACK_INTERVAL_MS;
        // A silence leaves room for older points, so the range doubles until the track is full.
        loop {
            let times_ms = from_ms..=to_ms;
            let points = (reader.read_positions(&PositionQuery {
                times_ms,
                ..self.query
            })?)
            .points;
            let get_interval = |point: &HistoryPoint| point.fix.time_ms / TRACK_INTERVAL_MS;
            let intervals =
                points.chunk_by(|left, right| get_interval(left) == get_interval(right));
            let is_full = intervals.count() as UnixMs >= room_count;
            if is_full || from_ms <= start_ms && skipped_count == 0 {
                return Ok((points, UnixMs::MIN));
            } else if from_ms <= start_ms {
                return Ok((points, from_ms));
            }
            // A range of one instant must grow too.
            let length_ms = to_ms.saturating_sub(from_ms).max(TRACK_INTERVAL_MS);
            from_ms = from_ms.saturating_sub(length_ms);
            if skipped_count > 0 {
                from_ms = from_ms.max(start_ms);
            }
        }
    }
}

impl Tracks {
    pub fn with_history(state_directory: PathBuf, roster: Arc<Roster>) -> Self {
        Self {
            history: Some(Arc::new((state_directory, roster))),
            ..Self::default()
        }
    }

    pub fn record_entry(&mut self, entry: &PictureEntry) {
        if let Some(fix) = entry.report.fix {
            self.record_point(entry.key.unit, TrackPoint::new(fix, entry.key.epoch));
        }
    }

    fn record_point(&mut self, unit: UnitId, point: TrackPoint) {
        let index = unit.to_index();
        if self.tracks.len() <= index {
            self.tracks.resize_with(index + 1, Track::default);
        }
        self.tracks[index].add_point(point);
        if self.tracks.len() > MAX_RESIDENT_TRACK_COUNT && self.history.is_some() {
            self.sweep_index = (self.sweep_index + 1) % self.tracks.len();
            self.tracks[self.sweep_index].release_if_silent(point.time_ms);
        }
    }

    /// Removes the points that a time which was ahead has left after `time_ms`.
    pub fn remove_points_after(&mut self, time_ms: UnixMs) {
        for track in &mut self.tracks {
            let count = track
                .points
                .partition_point(|point| point.time_ms <= time_ms);
            if count < track.points.len() {
                track.points.truncate(count);
                track.next_time_ms =
                    (track.points.back()).map_or(0, |point| point.time_ms + TRACK_INTERVAL_MS);
                track.history_read_from_ms = None;
            }
        }
    }

    /// Returns the oldest point first.
    pub fn get_points(&self, unit: UnitId) -> Vec<TrackPoint> {
        let track = self.tracks.get(unit.to_index());
        track.map_or_else(Vec::new, |track| track.points.iter().copied().collect())
    }

    /// Returns `None` if the track of `unit` lacks nothing, or has been restored.
    pub(crate) fn build_query(&self, unit: UnitId) -> Option<TrackQuery> {
        Some(TrackQuery {
            history: self.history.clone()?,
            query: PositionQuery {
                unit,
                times_ms: self.tracks.get(unit.to_index())?.get_missing_times()?,
                is_low_cost: true,
            },
        })
    }

    /// Extends the track of `unit` backwards with the result of its query.
    pub(crate) fn restore_points(
        &mut self,
        unit: UnitId,
        points: &[HistoryPoint],
        read_from_ms: UnixMs,
    ) {
        let mut restored = Track {
            history_read_from_ms: Some(read_from_ms),
            ..Track::default()
        };
        let track = &mut self.tracks[unit.to_index()];
        let stored = (points.iter()).map(|point| TrackPoint::new(point.fix, point.key_epoch));
        for point in stored.chain(track.points.iter().copied()) {
            restored.add_point(point);
        }
        *track = restored;
    }
}

impl Track {
    fn add_point(&mut self, point: TrackPoint) {
        if point.key_epoch > self.key_epoch {
            // Whatever the replaced key claims for this time or later is a thief's.
            self.points.retain(|held| held.time_ms < point.time_ms);
            self.key_epoch = point.key_epoch;
        } else if point.key_epoch < self.key_epoch || point.time_ms < self.next_time_ms {
            return;
        }
        if self.points.len() == MAX_TRACK_POINT_COUNT {
            self.points.pop_front();
        }
        self.next_time_ms = point.time_ms.saturating_add(TRACK_INTERVAL_MS);
        self.points.push_back(point);
    }

    /// Keeps the last point, from which a query reads back.
    fn release_if_silent(&mut self, now_ms: UnixMs) {
        if self.points.len() > 1 && now_ms - self.next_time_ms > MAX_RESIDENT_SILENCE_MS {
            self.points = self.points.split_off(self.points.len() - 1);
            self.history_read_from_ms = None;
        }
    }

    /// Returns the times before this boot's first point that the track has room for.
    fn get_missing_times(&self) -> Option<RangeInclusive<UnixMs>> {
        let room_ms = (MAX_TRACK_POINT_COUNT - self.points.len()) as UnixMs * TRACK_INTERVAL_MS;
        let read_from_ms = self.history_read_from_ms.unwrap_or(UnixMs::MAX);
        let first_ms =
            (self.points.front()?.time_ms).min(read_from_ms.saturating_add(TRACK_INTERVAL_MS));
        (read_from_ms > UnixMs::MIN && room_ms > 0)
            .then(|| first_ms.saturating_sub(room_ms)..=first_ms.saturating_sub(TRACK_INTERVAL_MS))
    }
}

#[cfg(test)]
mod tests {
    use firemesh_log::Authority;
    use firemesh_proto::StateFile;
    use firemesh_types::UnitKind;

    use super::*;
    use crate::storage::format_file_name;

    #[test]
    fn large_fleet_keeps_only_the_last_point_of_a_silent_unit_and_queries_the_rest() {
        const UNIT_COUNT: u16 = 1100;
        let roster = Authority::new(&[1; 32], 500).build_roster();
        let mut tracks = Tracks::with_history(PathBuf::new(), Arc::new(roster));
        // Unit 0 falls silent after 50 s.
        for time_ms in (0..150_000).step_by(TRACK_INTERVAL_MS as usize) {
            for unit in u16::from(time_ms > 50_000)..UNIT_COUNT {
                let point = TrackPoint {
                    time_ms,
                    latitude: 0,
                    longitude: 0,
                    key_epoch: 0,
                };
                tracks.record_point(UnitId(unit), point);
            }
        }
        let point_counts = [0, 1].map(|unit| tracks.get_points(UnitId(unit)).len());
        assert_eq!(point_counts, [1, 30]);
        let times_ms = tracks.build_query(UnitId(0)).unwrap().query.times_ms;
        assert!(times_ms.contains(&0) && times_ms.contains(&45_000));
    }

    #[test]
    fn each_query_of_a_short_track_reads_an_hour_and_the_next_continues() {
        const END_MS: UnixMs = 1_800_000_000_000;
        let directory = tempfile::tempdir().unwrap();
        // Three and a half hours of history, without the unit.
        for age_ms in (0..12_600_000).step_by(10_000) {
            let file = StateFile::History((END_MS - age_ms) as u64 / 500);
            std::fs::write(directory.path().join(format_file_name(file)), []).unwrap();
        }
        let mut authority = Authority::new(&[1; 32], 500);
        authority.enroll("Alpha", UnitKind::Crew, &[2; 32]).unwrap();
        let mut tracks = Tracks::with_history(
            directory.path().to_owned(),
            Arc::new(authority.build_roster()),
        );
        tracks.tracks.push(Track::default());
        tracks.tracks[0].add_point(TrackPoint {
            time_ms: END_MS,
            latitude: 0,
            longitude: 0,
            key_epoch: 0,
        });
        let mut read_minutes = Vec::new();
        while let Some(query) = tracks.build_query(UnitId(0)) {
            let (points, from_ms) = query.read_points().unwrap();
            tracks.restore_points(UnitId(0), &points, from_ms);
            read_minutes.push(END_MS.checked_sub(from_ms).map(|ms| (ms + 30_000) / 60_000));
        }
        assert_eq!(read_minutes, [Some(60), Some(120), Some(180), None]);
    }
}
