//! Each unit's recent positions, thinned so that memory is bounded.

use std::collections::VecDeque;

use firemesh_types::{Fix, PictureEntry, UnitId, UnixMs};

pub const TRACK_INTERVAL_MS: UnixMs = 5000;
/// Ten minutes, in 2 KiB for each unit.
pub const MAX_TRACK_POINT_COUNT: usize = 120;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TrackPoint {
    pub time_ms: UnixMs,
    pub latitude: i32,
    pub longitude: i32,
}

#[derive(Clone, Debug, Default)]
pub struct Tracks {
    /// Indexed by unit.
    tracks: Vec<Track>,
}

#[derive(Clone, Debug, Default)]
struct Track {
    key_epoch: u16,
    /// Kept beside `points`, so that most updates touch no other memory.
    next_time_ms: UnixMs,
    points: VecDeque<TrackPoint>,
}

impl From<Fix> for TrackPoint {
    fn from(fix: Fix) -> Self {
        Self {
            time_ms: fix.time_ms,
            latitude: fix.latitude,
            longitude: fix.longitude,
        }
    }
}

impl Tracks {
    pub fn record_entry(&mut self, entry: &PictureEntry) {
        let Some(fix) = entry.report.fix else {
            return;
        };
        let index = entry.key.unit.to_index();
        if self.tracks.len() <= index {
            self.tracks.resize_with(index + 1, Track::default);
        }
        let track = &mut self.tracks[index];
        // A replaced key may have been stolen, so its positions are not the unit's track.
        if track.key_epoch != entry.key.epoch {
            *track = Track {
                key_epoch: entry.key.epoch,
                ..Track::default()
            };
        }
        if fix.time_ms < track.next_time_ms {
            return;
        }
        if track.points.len() == MAX_TRACK_POINT_COUNT {
            track.points.pop_front();
        }
        track.next_time_ms = fix.time_ms.saturating_add(TRACK_INTERVAL_MS);
        track.points.push_back(fix.into());
    }

    /// Returns the oldest point first.
    pub fn get_points(&self, unit: UnitId) -> Vec<TrackPoint> {
        let track = self.tracks.get(unit.to_index());
        track.map_or_else(Vec::new, |track| track.points.iter().copied().collect())
    }
}
