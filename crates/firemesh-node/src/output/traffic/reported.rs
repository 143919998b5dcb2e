//! The ADS-B aircraft that conflict with the own drone, in the form of enrolled ones.

use std::collections::BTreeSet;

use firemesh_alerts::{AgedFix, AlertConfig};
use firemesh_interop::adsb::AdsbTrack;
use firemesh_interop::mavlink::make_adsb_profile;
use firemesh_types::UnitProfile;

use crate::adsb::convert_track;

pub(super) struct ReportedConflict {
    pub profile: UnitProfile,
    /// As near to the own drone's level as the error of its height allows.
    pub aged_fix: AgedFix,
    pub is_known_to_autopilot: bool,
    pub threat_rank: f64,
}

/// The most threatening comes first.
pub(super) fn list_reported_conflicts(
    tracks: &[AdsbTrack],
    own: &AgedFix,
    thresholds: &AlertConfig,
) -> Vec<ReportedConflict> {
    let mut conflicts = Vec::from_iter(tracks.iter().filter_map(|track| {
        Some((
            convert_track(track)
                .find_conflict(own, thresholds)?
                .threat_rank,
            track,
        ))
    }));
    conflicts.sort_by(|left, right| left.0.total_cmp(&right.0));
    let mut addresses = BTreeSet::new();
    conflicts.retain(|(_, track)| addresses.insert(track.address));
    let convert_conflict = |(threat_rank, track): (f64, &AdsbTrack)| {
        let (mut aged_fix, error_m) = (convert_track(track).aged_fix, track.height_error_m as i16);
        if let (Some(height_m), Some(own_m)) =
            (&mut aged_fix.fix.altitude_hae_m, own.fix.altitude_hae_m)
        {
            *height_m = own_m.clamp(
                height_m.saturating_sub(error_m),
                height_m.saturating_add(error_m),
            );
        }
        ReportedConflict {
            profile: make_adsb_profile(track),
            aged_fix,
            is_known_to_autopilot: track.is_known_to_autopilot,
            threat_rank,
        }
    };
    conflicts.into_iter().map(convert_conflict).collect()
}
