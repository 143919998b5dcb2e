//! What the alert log lacks, so that an export can say so.

use std::io;
use std::path::Path;

use firemesh_types::UnixMs;
use serde::{Deserialize, Serialize};

use super::disk::ignore_not_found;

pub(crate) const ALERT_LOSSES_FILE_NAME: &str = "alert-losses";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AlertLosses {
    /// Removed as the oldest files of the archive.
    pub expired: LostEntries,
    /// The disk was full, failed or too slow.
    pub unwritten: LostEntries,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostEntries {
    pub count: u64,
    /// The earliest and the latest time among those that have one.
    pub times_ms: Option<[UnixMs; 2]>,
}

impl AlertLosses {
    pub fn read(state_directory: &Path) -> io::Result<Self> {
        let path = state_directory.join(ALERT_LOSSES_FILE_NAME);
        let bytes = ignore_not_found(std::fs::read(path).map(Some))?;
        Ok(bytes.map_or_else(Self::default, |bytes| Self::decode(&bytes)))
    }

    pub(crate) fn decode(bytes: &[u8]) -> Self {
        // A damaged file still shows that something was lost.
        let unknown_loss = Self {
            unwritten: LostEntries::from_time(None),
            ..Self::default()
        };
        serde_json::from_slice(bytes).unwrap_or(unknown_loss)
    }
}

impl LostEntries {
    pub fn from_time(time_ms: Option<UnixMs>) -> Self {
        Self {
            count: 1,
            times_ms: time_ms.map(|time_ms| [time_ms; 2]),
        }
    }

    pub fn add_entries(&mut self, other: Self) {
        self.count = self.count.saturating_add(other.count);
        let times_ms = [self.times_ms, other.times_ms]
            .into_iter()
            .flatten()
            .flatten();
        self.times_ms = times_ms.clone().min().zip(times_ms.max()).map(Into::into);
    }

    pub(super) fn add_lines(&mut self, lines: &[u8]) {
        for line in lines.split_inclusive(|&byte| byte == b'\n') {
            self.add_entries(Self::from_time(parse_line_time_ms(line)));
        }
    }
}

pub(crate) fn parse_line_time_ms(line: &[u8]) -> Option<UnixMs> {
    #[derive(Deserialize)]
    struct Line {
        time_ms: Option<UnixMs>,
    }
    serde_json::from_slice::<Line>(line).ok()?.time_ms
}
