//! Cursor-on-Target and MAVLink traffic reports. Each is off until configured.
//!
//! No output queues positions. Each reads the picture just before it sends, on a thread of its own.

mod cot;
mod traffic;

use std::sync::Arc;

use anyhow::Context;
use firemesh_alerts::compute_fix_age_ms;
use firemesh_types::{PictureEntry, UnitProfile, UnixMs};
use serde::Deserialize;

use crate::alerts::AlertEvaluator;
use crate::clock::{read_monotonic_clock, read_wall_clock_ms};
use crate::handle::NodeHandle;
use crate::position::PositionSource;
use crate::shared::NodeState;
use crate::zones::start_zone_ledger;
pub use cot::{CertificateFile, CotConfig, TakServerConfig};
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
    alerts: &AlertEvaluator,
    source: PositionSource,
    radio_interface: Option<&str>,
) -> anyhow::Result<()> {
    // Also without CoT, because the API's imports use it.
    if let Some(directory) = alerts.get_log_directory() {
        start_zone_ledger(handle, &directory)?;
    }
    if let Some(config) = &config.cot {
        cot::start_output(config, handle, alerts, radio_interface).context("[output.cot]")?;
    }
    if let Some(config) = &config.mavlink {
        traffic::start_output(config, handle, alerts, source, radio_interface)
            .context("[output.mavlink]")?;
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

/// Without GNSS time the wall clock dates an event, but it never yields an age.
fn read_output_time_ms(state: &NodeState) -> UnixMs {
    (state.get_gnss_time_ms(read_monotonic_clock())).unwrap_or_else(read_wall_clock_ms)
}

/// Returns the units at `indexes` that were heard.
fn copy_tracks(state: &NodeState, indexes: impl IntoIterator<Item = usize>) -> Vec<Track> {
    let now_ms = read_output_time_ms(state);
    let copy_track = |index: usize| {
        let unit = state.units.get(index)?.as_ref()?;
        let entry = unit.entry?;
        Some(Track {
            profile: Arc::clone(&unit.profile),
            age_ms: (state.time_base)
                .and_then(|_| compute_fix_age_ms(&entry, state.slot_ms, now_ms)),
            entry,
            now_ms,
        })
    };
    indexes.into_iter().filter_map(copy_track).collect()
}
