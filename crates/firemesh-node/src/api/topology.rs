//! The links that should work between the units of a picture.

use std::collections::BTreeMap;

use firemesh_dissemination::forwarder_set::Topology;
use firemesh_dissemination::parameters::COVERAGE_RETENTION_MS;
use firemesh_types::{Fix, GnssFix, Trust, UnitId};

use super::{Condition, Picture, Unit};

pub struct LiveTopology<'a> {
    pub topology: Topology,
    /// The unit at each index of the topology.
    pub units: Vec<&'a Unit>,
    pub origin: Fix,
}

impl<'a> LiveTopology<'a> {
    /// Takes the selected units that have a recent, trusted position. Returns `None` without any.
    ///
    /// A silent unit needs a forwarder in range for as long as the nodes give it one, but forwards nothing.
    pub fn new(
        picture: &'a Picture,
        is_selected: impl Fn(&Unit) -> bool,
        ranges_m: [f32; 3],
        blocked_links: &[[UnitId; 2]],
    ) -> Option<Self> {
        let recent = picture.units.iter().filter(|unit| {
            unit.trust == Trust::Trusted
                && (unit.last_heard_ms).is_some_and(|age_ms| age_ms <= COVERAGE_RETENTION_MS as u64)
                && is_selected(unit)
        });
        let (units, fixes): (Vec<_>, Vec<_>) = recent
            .filter_map(|unit| Some((unit, to_fix([unit.latitude_deg, unit.longitude_deg])?)))
            .unzip();
        // No minority of false positions moves the median far.
        let mut by_latitude = fixes.clone();
        by_latitude.sort_by_key(|fix| fix.latitude);
        let origin = *by_latitude.get(fixes.len() / 2)?;
        let mut topology = Topology {
            ranges_m,
            ..Topology::default()
        };
        let mut indexes = BTreeMap::new();
        for (unit, fix) in units.iter().zip(&fixes) {
            indexes.insert(unit.id, UnitId(indexes.len() as u16));
            let is_running = unit.condition != Condition::Stale
                && unit.last_heard_ms <= Some(picture.stale_after_ms.into());
            topology.add_unit(
                project_fix(&origin, fix),
                unit.kind.is_long_range(),
                is_running,
            );
        }
        for link in blocked_links {
            if let [Some(first), Some(second)] = link.map(|unit| indexes.get(&unit)) {
                topology.block_link(*first, *second);
            }
        }
        Some(Self {
            topology,
            units,
            origin,
        })
    }
}

/// Returns `None` for coordinates that are out of range.
pub fn to_fix([latitude_deg, longitude_deg]: [f64; 2]) -> Option<Fix> {
    let fix = GnssFix {
        latitude_deg,
        longitude_deg,
        altitude_hae_m: None,
        ground_velocity_mps: None,
        climb_mps: None,
    };
    Fix::quantize(0, &fix)
}

/// Returns metres east and north of `origin`.
pub fn project_fix(origin: &Fix, fix: &Fix) -> [f32; 2] {
    let [north_m, east_m] = origin.compute_offset_m(fix);
    [east_m as f32, north_m as f32]
}
