//! What the position source has delivered lately, for the status.

use std::time::Duration;

use firemesh_types::{Fix, Monotonic};
use serde::{Deserialize, Serialize};

/// It spans two missed epochs of a 1 Hz receiver.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SourceState {
    /// The link is down or silent.
    NoData,
    /// Data arrives, with no valid position in it.
    NoFix,
    Fix,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SourceStatus {
    /// The kind and the link or file, such as `gpsd tcp:127.0.0.1:2947`.
    pub name: String,
    pub state: SourceState,
}

#[derive(Clone, Debug, Default)]
pub struct SourceHealth {
    pub name: String,
    pub last_data_at: Option<Monotonic>,
    /// `None` after an epoch without a fix.
    pub last_fix_at: Option<Monotonic>,
    /// With the time at which it was read. It outlasts the loss of the fix.
    pub newest_fix: Option<(Monotonic, Fix)>,
}

impl SourceHealth {
    pub fn get_status(&self, now: Monotonic) -> SourceStatus {
        let is_recent =
            |time: Option<Monotonic>| time.is_some_and(|time| now - time < SILENCE_TIMEOUT);
        SourceStatus {
            name: self.name.clone(),
            state: match (is_recent(self.last_data_at), is_recent(self.last_fix_at)) {
                (_, true) => SourceState::Fix,
                (true, false) => SourceState::NoFix,
                (false, false) => SourceState::NoData,
            },
        }
    }
}
