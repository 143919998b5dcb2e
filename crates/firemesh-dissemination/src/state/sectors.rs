//! Divides the fleet by bearing into sectors of equal size. One sector signs in each slot, and its
//! units agree on few collectors, so that bundles and polls are few.

use firemesh_types::UnitId;

use crate::plan::Topology;

/// A link this near the nominal range may not work, so it is used only if no other does.
const SAFE_RANGE_FACTOR: f32 = 0.95;

#[derive(Default)]
pub struct Sectors {
    /// The known units, by their bearing from the fleet's centre. Silent units count, so that
    /// neither a partition nor its end changes the sectors.
    units: Vec<u16>,
}

impl Sectors {
    /// Call it once in each round.
    pub fn update(&mut self, topology: &Topology) {
        let known = || topology.known.ones().map(|index| index as u16);
        let [centre_east, centre_north] = compute_centre(topology, known());
        let mut keys = Vec::from_iter(known().map(|index| {
            let [east, north] = topology.positions[usize::from(index)];
            let (east, north) = (east - centre_east, north - centre_north);
            // It rises with the bearing, and costs less than an arctangent.
            let slope = north / (east.abs() + north.abs()).max(1.0);
            let turn = if east < 0.0 { 3.0 - slope } else { 1.0 + slope };
            ((turn * 16_000.0) as u32) << u16::BITS | u32::from(index)
        }));
        keys.sort_unstable();
        self.units = Vec::from_iter(keys.into_iter().map(|key| key as u16));
    }

    /// Returns which of `sector_count` sectors has `unit`. Without a position, its id decides.
    pub fn find_sector(&self, unit: UnitId, sector_count: u64) -> u64 {
        match self.units.iter().position(|other| *other == unit.0) {
            Some(rank) => rank as u64 * sector_count / self.units.len() as u64,
            None => u64::from(unit.0) % sector_count,
        }
    }

    /// Returns `members`, nearest to the sector's centre first.
    pub fn rank_collectors(
        &self,
        topology: &Topology,
        [sector, sector_count]: [u64; 2],
        members: impl Iterator<Item = UnitId>,
    ) -> Vec<UnitId> {
        let [start, end] = [sector, sector + 1]
            .map(|bound| (bound as usize * self.units.len()).div_ceil(sector_count as usize));
        let centre = compute_centre(topology, self.units[start..end].iter().copied());
        let mut members =
            Vec::from_iter(members.filter(|unit| topology.known.contains(unit.to_index())));
        members.sort_by_cached_key(|unit| {
            let [east, north] = topology.positions[unit.to_index()];
            // In whole steps, so that slightly different pictures give one order.
            (
                ((east - centre[0]).hypot(north - centre[1]) / 100.0) as u32,
                *unit,
            )
        });
        members
    }
}

/// Returns whether `origin` should prefer `collector` to the members that rank below it.
pub fn is_safely_linked(topology: &Topology, origin: UnitId, collector: UnitId) -> bool {
    let (origin, collector) = (origin.to_index(), collector.to_index());
    topology.is_in_range(origin, collector, SAFE_RANGE_FACTOR)
        && !topology.is_blocked(origin, collector)
}

fn compute_centre(topology: &Topology, units: impl Iterator<Item = u16>) -> [f32; 2] {
    let (mut sums, mut count) = ([0.0; 2], 0f32);
    for [east, north] in units.map(|index| topology.positions[usize::from(index)]) {
        (sums, count) = ([sums[0] + east, sums[1] + north], count + 1.0);
    }
    sums.map(|sum| sum / count.max(1.0))
}
