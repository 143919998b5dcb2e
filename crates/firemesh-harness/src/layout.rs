//! Where a scenario's units are and which links its terrain blocks, without running it.

use firemesh_dissemination::forwarder_set::Topology;
use firemesh_types::UnitId;
use rand::Rng;

use crate::motion::Track;
use crate::scenario::{Group, Scenario};
use crate::seed::derive_rng;

/// Returns the group of each unit.
pub fn iter_unit_groups(scenario: &Scenario) -> impl Iterator<Item = &Group> {
    (scenario.groups.iter()).flat_map(|group| std::iter::repeat_n(group, group.count))
}

/// Returns the true topology at `time_s`, if every unit runs. Viewers are no candidates.
pub fn build_topology(scenario: &Scenario, time_s: f64) -> Topology {
    let channel = &scenario.channel;
    let mut topology = Topology {
        ranges_m: [
            channel.range_ground_ground_m,
            channel.range_air_ground_m,
            channel.range_air_air_m,
        ]
        .map(|range_m| range_m as f32),
        ..Topology::default()
    };
    for (group, mut track) in iter_unit_groups(scenario).zip(create_tracks(scenario)) {
        track.advance(time_s);
        let position = track.get_position().map(|metres| metres as f32);
        let kind = group.kind;
        topology.add_unit(position, kind.has_air_ranges(), kind.has_position_source());
    }
    let unit_count = scenario.get_node_count();
    for (unit, others) in draw_blocked_links(scenario, unit_count).enumerate() {
        for other in others {
            if topology.is_in_range(unit, other, 1.0) {
                topology.block_link(UnitId(unit as u16), UnitId(other as u16));
            }
        }
    }
    topology
}

pub(crate) fn create_tracks(scenario: &Scenario) -> Vec<Track> {
    (scenario.groups.iter())
        .flat_map(|group| (0..group.count).map(move |index| (group, index)))
        .enumerate()
        .map(|(node, (group, index))| {
            Track::new(group, index, derive_rng(scenario.seed, "motion", node))
        })
        .collect()
}

/// Returns for each radio the earlier radios that terrain hides from it, or nothing without terrain.
pub(crate) fn draw_blocked_links(
    scenario: &Scenario,
    radio_count: usize,
) -> impl Iterator<Item = Vec<usize>> + use<> {
    let fraction = scenario.channel.blocked_link_fraction;
    let mut rng = derive_rng(scenario.seed, "terrain", 0);
    let radios = (0..radio_count).filter(move |_| fraction > 0.0);
    radios.map(move |radio| (0..radio).filter(|_| rng.random_bool(fraction)).collect())
}
