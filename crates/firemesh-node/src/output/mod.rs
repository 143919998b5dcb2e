//! The picture as Cursor-on-Target and as MAVLink traffic reports. Each is off until configured.
//!
//! No output has a queue. Each reads the picture just before it sends, on a thread of its own.

mod cot;
mod traffic;

use std::sync::Arc;

use anyhow::Context;
use firemesh_alerts::compute_fix_age_ms;
use firemesh_types::{PictureEntry, UnitProfile, UnixMs};
use serde::Deserialize;

use crate::clock::read_monotonic_clock;
use crate::handle::NodeHandle;
use crate::position::PositionSource;
use crate::shared::NodeState;
pub use cot::CotConfig;
pub use traffic::TrafficConfig;

/// The `[output.KIND]` tables of the configuration.
#[derive(Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OutputConfig {
    pub cot: Option<CotConfig>,
    pub mavlink: Option<TrafficConfig>,
}

/// Starts the threads of the configured outputs.
pub fn start_outputs(
    config: &OutputConfig,
    handle: &NodeHandle,
    source: PositionSource,
) -> anyhow::Result<()> {
    if let Some(config) = &config.cot {
        cot::start_output(config, handle).context("[output.cot]")?;
    }
    if let Some(config) = &config.mavlink {
        traffic::start_output(config, handle, source).context("[output.mavlink]")?;
    }
    Ok(())
}

/// A unit's entry at one instant.
struct Track {
    profile: Arc<UnitProfile>,
    entry: PictureEntry,
    age_ms: Option<u64>,
    now_ms: UnixMs,
}

/// Returns the units at `indexes` that were heard, or none while the node does not know the time.
fn copy_tracks(state: &NodeState, indexes: impl IntoIterator<Item = usize>) -> Vec<Track> {
    let Some(now_ms) = state.get_gnss_time_ms(read_monotonic_clock()) else {
        return Vec::new();
    };
    let copy_track = |index: usize| {
        let unit = state.units.get(index)?.as_ref()?;
        let entry = unit.entry?;
        Some(Track {
            profile: Arc::clone(&unit.profile),
            age_ms: compute_fix_age_ms(&entry, state.slot_ms, now_ms),
            entry,
            now_ms,
        })
    };
    indexes.into_iter().filter_map(copy_track).collect()
}
