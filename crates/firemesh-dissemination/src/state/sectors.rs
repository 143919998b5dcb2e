//! Divides the fleet by bearing into sectors of equal size. One sector signs in each slot, and its
//! units agree on few collectors, so that bundles and polls are few.

use firemesh_types::UnitId;

use crate::forwarder_set::Topology;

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

    /// Returns `forwarders`, nearest to the sector's centre first.
    pub fn rank_collectors(
        &self,
        topology: &Topology,
        [sector, sector_count]: [u64; 2],
        forwarders: impl Iterator<Item = UnitId>,
    ) -> Vec<UnitId> {
        let [start, end] = [sector, sector + 1]
            .map(|bound| (bound as usize * self.units.len()).div_ceil(sector_count as usize));
        let centre = compute_centre(topology, self.units[start..end].iter().copied());
        let mut forwarders =
            Vec::from_iter(forwarders.filter(|unit| topology.known.contains(unit.to_index())));
        forwarders.sort_by_cached_key(|unit| {
            let [east, north] = topology.positions[unit.to_index()];
            // In whole steps, so that slightly different pictures give one order.
            (
                ((east - centre[0]).hypot(north - centre[1]) / 100.0) as u32,
                *unit,
            )
        });
        forwarders
    }
}

/// Returns whether `origin` should prefer `collector` to the forwarders that rank below it.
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Two units in each quadrant. Counterclockwise from the south, they are 0, 4, 1, 5, 2, 6, 3 and 7.
    const RING: [[f32; 2]; 8] = [
        [400.0, -900.0],
        [900.0, 400.0],
        [-400.0, 900.0],
        [-900.0, -400.0],
        [900.0, -400.0],
        [400.0, 900.0],
        [-900.0, 400.0],
        [-400.0, -900.0],
    ];

    fn create_sectors(positions: &[[f32; 2]]) -> (Sectors, Topology) {
        let (mut sectors, mut topology) = (Sectors::default(), Topology::default());
        for position in positions {
            topology.add_unit(*position, false, true);
        }
        sectors.update(&topology);
        (sectors, topology)
    }

    fn list_sectors(sectors: &Sectors, sector_count: u64) -> [u64; 8] {
        std::array::from_fn(|index| sectors.find_sector(UnitId(index as u16), sector_count))
    }

    #[test]
    fn sectors_have_equal_sizes_and_follow_the_bearing_from_the_centre() {
        for offset_m in [0.0, 50_000.0] {
            let (sectors, _) =
                create_sectors(&RING.map(|[east, north]| [east + offset_m, north - offset_m]));
            assert_eq!(list_sectors(&sectors, 4), [0, 1, 2, 3, 0, 1, 2, 3]);
            assert_eq!(list_sectors(&sectors, 3), [0, 0, 1, 2, 0, 1, 1, 2]);
        }
    }

    #[test]
    fn silent_units_do_not_change_the_sectors() {
        let (mut sectors, mut topology) = create_sectors(&RING);
        let expected = list_sectors(&sectors, 3);
        topology.candidates.remove_range(..4);
        sectors.update(&topology);
        assert_eq!(list_sectors(&sectors, 3), expected);
    }

    #[test]
    fn the_id_decides_without_a_position_or_with_equal_positions() {
        assert_eq!(
            list_sectors(&create_sectors(&[]).0, 3),
            [0, 1, 2, 0, 1, 2, 0, 1]
        );
        assert_eq!(
            list_sectors(&create_sectors(&[[5.0; 2]; 8]).0, 4),
            [0, 0, 1, 1, 2, 2, 3, 3]
        );
    }

    #[test]
    fn known_forwarders_rank_by_distance_from_the_centre_of_the_sector() {
        let (sectors, topology) = create_sectors(&RING);
        let forwarders = [99, 7, 5, 4, 3].map(UnitId);
        let rank_collectors =
            |sector| sectors.rank_collectors(&topology, [sector, 3], forwarders.into_iter());
        assert_eq!(rank_collectors(0), [4, 5, 7, 3].map(UnitId));
        assert_eq!(rank_collectors(2), [3, 7, 4, 5].map(UnitId));
    }

    #[test]
    fn forwarders_at_nearly_equal_distances_rank_by_id() {
        let (sectors, topology) = create_sectors(&[[190.0, 0.0], [-110.0, 0.0], [-80.0, 0.0]]);
        let ranked = sectors.rank_collectors(&topology, [0, 1], (0..3).rev().map(UnitId));
        assert_eq!(ranked, [2, 0, 1].map(UnitId));
    }

    #[test]
    fn an_empty_sector_has_collectors() {
        let (sectors, topology) = create_sectors(&RING[..1]);
        for sector in 0..4 {
            let ranked = sectors.rank_collectors(&topology, [sector, 4], [UnitId(0)].into_iter());
            assert_eq!(ranked, [UnitId(0)]);
        }
    }

    #[test]
    fn a_link_is_unsafe_if_it_is_blocked_or_near_the_nominal_range() {
        let (_, mut topology) = create_sectors(&[0.0, 940.0, 960.0, 10.0].map(|east| [east, 0.0]));
        topology.ranges_m = [1000.0; 3];
        topology.block_link(UnitId(0), UnitId(3));
        let is_safe = |unit| is_safely_linked(&topology, UnitId(0), UnitId(unit));
        assert_eq!([1, 2, 3, 99].map(is_safe), [true, false, false, false]);
    }
}
