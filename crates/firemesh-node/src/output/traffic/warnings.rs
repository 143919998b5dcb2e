//! The texts that tell the pilot of crewed aircraft in conflict, and of drones whose reports are doubtful.

use std::collections::BTreeSet;

use firemesh_alerts::{AgedFix, AlertConfig, compute_closest_approach};
use firemesh_interop::mavlink::{MavMessage, make_traffic_warning};
use firemesh_types::{Trust, UnitId, UnitKind};

use super::reported::ReportedConflict;
use super::{MAX_AGE_MS, MAX_WARNING_AGE_MS, Track, get_aged_fix};

const WARNING_RADIUS_M: f64 = 1000.0;
/// Of enrolled aircraft, and as many of ADS-B. More texts in one period could not be read.
const MAX_AIRCRAFT_COUNT: usize = 2;

/// Returns the aircraft in conflict, the worst first, because autopilots' own margins are smaller.
/// Then the nearest doubtful drone, because ADSB_VEHICLE cannot express doubt. Each source has its
/// own limit, so that none hides another.
pub(super) fn list_warnings(
    own: &AgedFix,
    drones: &[Track],
    resting_units: &BTreeSet<UnitId>,
    reported_conflicts: &[ReportedConflict],
    thresholds: &AlertConfig,
) -> Vec<MavMessage> {
    let (mut conflicts, mut doubts) = (Vec::new(), Vec::new());
    for track in (drones.iter()).filter(|track| !resting_units.contains(&track.profile.unit)) {
        let Some(fix) = track.entry.report.fix else {
            continue;
        };
        let make_warning =
            |cause: &str| make_traffic_warning(&track.profile, &fix, &own.fix, cause);
        let separation = thresholds.get_separation(UnitKind::Aircraft);
        let approach = get_aged_fix(track, MAX_AGE_MS)
            .filter(|_| track.profile.kind == UnitKind::Aircraft)
            .map(|other| compute_closest_approach(own, &other, &separation));
        let distance_m = own.fix.compute_distance_m(&fix);
        if let Some(approach) = approach.filter(|approach| approach.separation_ratio < 1.0) {
            conflicts.push((approach.threat_rank, make_warning("conflict")));
        } else if distance_m <= WARNING_RADIUS_M
            && let Some(cause) = describe_doubt(track, own)
        {
            doubts.push((distance_m, make_warning(&cause)));
        }
    }
    let keep_worst = |warnings: &mut Vec<(f64, MavMessage)>, count| {
        warnings.sort_by(|left, right| left.0.total_cmp(&right.0));
        warnings.truncate(count);
    };
    keep_worst(&mut conflicts, MAX_AIRCRAFT_COUNT);
    conflicts.extend(
        reported_conflicts
            .iter()
            .take(MAX_AIRCRAFT_COUNT)
            .map(|conflict| {
                let (profile, fix) = (&conflict.profile, &conflict.aged_fix.fix);
                (
                    conflict.threat_rank,
                    make_traffic_warning(profile, fix, &own.fix, "on ADS-B"),
                )
            }),
    );
    keep_worst(&mut conflicts, usize::MAX);
    keep_worst(&mut doubts, 1);
    Vec::from_iter(
        conflicts
            .into_iter()
            .chain(doubts)
            .map(|(_, warning)| warning),
    )
}

fn describe_doubt(track: &Track, own: &AgedFix) -> Option<String> {
    let fix = track.entry.report.fix?;
    let has_own_altitude = own.fix.altitude_hae_m.is_some() && own.age_ms <= MAX_AGE_MS;
    Some(match (track.age_ms, track.entry.trust) {
        (None, _) => "age unknown".to_owned(),
        (Some(age_ms), _) if age_ms > MAX_WARNING_AGE_MS => return None,
        (Some(age_ms), _) if age_ms > MAX_AGE_MS => format!("lost {}s", age_ms.div_ceil(1000)),
        (_, Trust::Untrusted) => "untrusted".to_owned(),
        (_, Trust::Revoked) => "revoked".to_owned(),
        (_, Trust::Replaced) => "replaced".to_owned(),
        _ if fix.altitude_hae_m.is_none() && !has_own_altitude => "no height".to_owned(),
        _ if fix.ground_velocity.is_none() => "no speed".to_owned(),
        (_, Trust::Trusted) => return None,
    })
}
