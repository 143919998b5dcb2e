//! Finds the units without a standby in every net, from the link reports in the health reports.
//!
//! The node's own link model would not do, because it covers only the node's own net.

use std::collections::{BTreeMap, BTreeSet};

use firemesh_dissemination::forwarder_set::Graph;
use firemesh_dissemination::parameters::RANGE_PERCENTILE;
use firemesh_dissemination::state::selector::{decode_max_range, iter_link_codes};
use firemesh_types::{UnitId, find_percentile};

use super::topology::LiveTopology;
use super::{Picture, Unit};
use crate::shared::HealthReports;

/// For each unit whose loss alone cuts off others of its net, how many.
pub(super) type DependentCounts = BTreeMap<UnitId, usize>;

pub(super) fn count_dependents(picture: &Picture, reports: &HealthReports) -> DependentCounts {
    let nets = BTreeSet::from_iter(reports.values().map(|report| &report.net));
    (nets.into_iter())
        .filter_map(|net| count_net_dependents(picture, reports, net))
        .flatten()
        .collect()
}

fn count_net_dependents(
    picture: &Picture,
    reports: &HealthReports,
    net: &Option<String>,
) -> Option<DependentCounts> {
    let find_report = |unit: &Unit| {
        (reports.get(&unit.id))
            .filter(|report| report.net == *net && report.health.neighbour_count.is_some())
    };
    let (mut codes, mut blocked_links) = (<[Vec<u8>; 3]>::default(), Vec::new());
    for (unit, report) in (picture.units.iter()).filter_map(|unit| Some((unit, find_report(unit)?)))
    {
        for (kind, code) in iter_link_codes(report.range_codes, unit.kind.is_long_range()) {
            codes[kind].push(code);
        }
        blocked_links.extend(report.unheard.iter().map(|other| [unit.id, *other]));
    }
    // Without a report, a link with one more elevated unit is taken to be as long.
    let mut range_m = 0.0;
    let ranges_m = codes.map(|codes| {
        range_m = find_percentile(codes, RANGE_PERCENTILE).map_or(range_m, decode_max_range);
        range_m
    });
    // A unit that has not reported yet may be the standby.
    let is_selected = |unit: &Unit| find_report(unit).is_some() || !reports.contains_key(&unit.id);
    let live = LiveTopology::new(picture, is_selected, ranges_m, &blocked_links)?;
    let mut graph = Graph::new(&live.topology);
    graph.add_bridges();
    let counts = (graph.list_cut_vertices().into_iter())
        .filter(|(index, _)| find_report(live.units[*index]).is_some())
        .map(|(index, dependents)| (live.units[index].id, dependents.count_ones(..)));
    Some(counts.collect())
}
