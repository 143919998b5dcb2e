//! The units that fly, and which pairs of them keep which separation.

use std::collections::BTreeSet;

use firemesh_types::{UnitId, UnitKind};

use crate::approach::Motion;
use crate::conflict::{MAX_CONFLICTS_PER_DRONE, find_conflicts};
use crate::{AgedFix, AlertConfig, Cause, ReportedAircraft};

#[derive(Default)]
pub(crate) struct Airspace {
    /// The own unit can have two.
    fixes: Vec<(UnitId, UnitKind, AgedFix)>,
    aircraft: BTreeSet<UnitId>,
    pub unsigned_fix: Option<(UnitId, AgedFix)>,
}

impl Airspace {
    pub fn add_unit(
        &mut self,
        unit: UnitId,
        kind: UnitKind,
        signed: Option<AgedFix>,
        unsigned: Option<AgedFix>,
    ) {
        (self.fixes).extend(
            signed
                .into_iter()
                .chain(unsigned)
                .map(|fix| (unit, kind, fix)),
        );
        self.aircraft
            .extend((kind == UnitKind::Aircraft).then_some(unit));
        self.unsigned_fix = unsigned.map(|fix| (unit, fix)).or(self.unsigned_fix);
    }

    /// Returns each conflict with the lower of its units. Two crewed aircraft keep the drones'
    /// separation, because their pilots work close together by sight.
    pub fn find_conflicts(
        &self,
        config: &AlertConfig,
        time_uncertainty_ms: u64,
        is_raised: impl Fn([UnitId; 2]) -> bool,
    ) -> Vec<(UnitId, Cause)> {
        let motions = Vec::from_iter(self.fixes.iter().map(|(unit, kind, fix)| {
            (
                *unit,
                Motion::new(fix, &config.get_separation(*kind))
                    .remove_time_uncertainty(time_uncertainty_ms),
            )
        }));
        let is_mixed = |[first, second]: [usize; 2]| self.fixes[first].1 != self.fixes[second].1;
        let mut causes = Vec::new();
        // Each search has its own limit, so that no crowd of drones displaces an aircraft.
        for kind in [UnitKind::Drone, UnitKind::Aircraft] {
            let is_aircraft_search = kind == UnitKind::Aircraft;
            if is_aircraft_search && self.aircraft.is_empty() {
                break;
            }
            let is_candidate = |pair| is_mixed(pair) == is_aircraft_search;
            let separation = config.get_separation(kind);
            let conflicts = find_conflicts(&motions, &separation, is_candidate, &is_raised);
            for ([unit, other_unit], approach) in conflicts {
                let has_aircraft = is_aircraft_search || self.aircraft.contains(&unit);
                let cause = match has_aircraft {
                    true => Cause::AircraftConflict {
                        other_unit,
                        approach,
                    },
                    false => Cause::DroneConflict {
                        other_unit,
                        approach,
                    },
                };
                causes.push((unit, cause));
            }
        }
        causes
    }

    /// Returns each drone's worst conflicts with `aircraft`. An enrolled aircraft has none, because
    /// its own transponder is among them.
    pub fn find_reported_conflicts(
        &self,
        aircraft: &[ReportedAircraft],
        config: &AlertConfig,
        is_raised: impl Fn(UnitId, u32) -> bool,
    ) -> Vec<(UnitId, Cause)> {
        let mut causes = Vec::new();
        for &(unit, _, fix) in self.fixes.iter().filter(|fix| fix.1 == UnitKind::Drone) {
            let drone = Motion::new(&fix, &config.separation);
            let mut conflicts = Vec::from_iter(aircraft.iter().filter_map(|other| {
                let is_raised = || is_raised(unit, other.address);
                Some((
                    other,
                    other.find_scaled_conflict(&drone, config, is_raised)?,
                ))
            }));
            conflicts.sort_by(|left, right| left.1.threat_rank.total_cmp(&right.1.threat_rank));
            let mut addresses = BTreeSet::new();
            conflicts.retain(|(other, _)| addresses.insert(other.address));
            conflicts.truncate(MAX_CONFLICTS_PER_DRONE);
            causes.extend(conflicts.into_iter().map(|(other, approach)| {
                let cause = Cause::ReportedAircraftConflict {
                    address: other.address,
                    reporter: other.reporter,
                    approach,
                };
                (unit, cause)
            }));
        }
        causes
    }
}
