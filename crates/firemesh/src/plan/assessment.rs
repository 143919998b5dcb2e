//! The load, the cut-off units and the single points of failure of a deployment, with and without sites.

use std::cmp::Reverse;

use anyhow::ensure;
use firemesh_dissemination::forwarder_set::{Graph, Topology};
use firemesh_dissemination::parameters::CLASS_COUNT;
use firemesh_dissemination::state::load::predict_load;
use firemesh_dissemination::state::selector::{decode_range, encode_range};
use firemesh_types::UnitKind;
use serde::Serialize;

use super::deployment::Deployment;

const RANGE_NAMES: [&str; 3] = [
    "two ground units",
    "a ground unit and an elevated one",
    "two elevated units",
];

#[derive(Serialize)]
pub struct Report {
    pub unit_count: usize,
    pub omitted_units: Vec<String>,
    pub ranges_m: [f32; 3],
    pub fading_loss: f64,
    pub bitrate_bps: u32,
    /// Without a site, with each site, and with all of several sites.
    pub options: Vec<Assessment>,
}

#[derive(Serialize)]
pub struct Assessment {
    pub sites: Vec<String>,
    /// The mean of one cycle of rounds.
    pub forwarder_count: f64,
    /// The most hops between two forwarders.
    pub hop_count: usize,
    pub fixes_per_signature: u64,
    /// The share of the channel that uplinks and forwarded bundles take.
    pub load_fraction: f64,
    pub is_past_capacity: bool,
    /// The units, and the sites, outside the largest connected part.
    pub cut_off_units: Vec<String>,
    /// From the one with the most dependent units on.
    pub single_points_of_failure: Vec<CutVertex>,
}

#[derive(Serialize)]
pub struct CutVertex {
    pub unit: String,
    /// The units that its loss cuts off.
    pub dependent_units: Vec<String>,
}

impl Assessment {
    pub fn is_sufficient(&self) -> bool {
        !self.is_past_capacity && self.cut_off_units.is_empty()
    }
}

/// Each of `sites` has a name, and metres east and north.
pub fn assess_deployment(
    deployment: &Deployment,
    sites: &[(String, [f32; 2])],
) -> anyhow::Result<Report> {
    let all_sites = Some(sites).filter(|sites| sites.len() > 1);
    let selections = [&[][..]]
        .into_iter()
        .chain(sites.chunks(1))
        .chain(all_sites);
    let options = selections.map(|sites| assess_sites(deployment.clone(), sites));
    Ok(Report {
        unit_count: deployment.topology.known.count_ones(..),
        omitted_units: deployment.omitted_units.clone(),
        ranges_m: deployment.topology.ranges_m,
        fading_loss: deployment.fading_loss,
        bitrate_bps: deployment.radio.bitrate_bps,
        options: options.collect::<anyhow::Result<_>>()?,
    })
}

fn assess_sites(
    mut deployment: Deployment,
    sites: &[(String, [f32; 2])],
) -> anyhow::Result<Assessment> {
    for (name, position) in sites {
        deployment.add_unit(name, UnitKind::Repeater, *position, true);
    }
    let Deployment {
        topology, units, ..
    } = &deployment;
    check_ranges(topology)?;
    let list_names = |indexes: &mut dyn Iterator<Item = usize>| {
        indexes.map(|index| units[index].0.clone()).collect()
    };
    let mut graph = Graph::new(topology);
    (deployment.bridges.iter()).for_each(|link| graph.add_link(*link));
    let main_part = graph.find_main_part(&topology.candidates);
    let mut cut_vertices = graph.list_cut_vertices();
    cut_vertices.sort_by_key(|(unit, dependents)| (Reverse(dependents.count_ones(..)), *unit));

    // The nodes choose forwarders with ranges that are rounded down, and know no viewer's position.
    let mut estimate = topology.clone();
    estimate.ranges_m = (topology.ranges_m).map(|range_m| decode_range(encode_range(range_m)));
    for index in topology.known.ones() {
        estimate.known.set(index, units[index].1.is_origin());
    }
    let plans = Vec::from_iter((0..CLASS_COUNT).map(|round| estimate.compute_forwarders(round)));
    let forwarder_count =
        plans.iter().map(|plan| plan.count_ones(..)).sum::<usize>() as f64 / plans.len() as f64;
    let origin_count = estimate.known.count_ones(..);
    let load = predict_load(
        deployment.radio,
        deployment.slot_ms,
        origin_count,
        forwarder_count,
        deployment.fading_loss,
    );
    Ok(Assessment {
        sites: sites.iter().map(|(name, _)| name.clone()).collect(),
        forwarder_count,
        hop_count: (plans.iter().map(|plan| graph.compute_diameter(plan)).max()).unwrap_or(0),
        fixes_per_signature: load.signing_interval,
        load_fraction: load.share,
        is_past_capacity: load.is_past_capacity,
        cut_off_units: list_names(&mut topology.known.difference(&main_part)),
        single_points_of_failure: Vec::from_iter(cut_vertices.iter().map(|(unit, dependents)| {
            CutVertex {
                unit: units[*unit].0.clone(),
                dependent_units: list_names(&mut dependents.ones()),
            }
        })),
    })
}

/// Fails if some pair of units has a kind of link whose range is unknown.
fn check_ranges(topology: &Topology) -> anyhow::Result<()> {
    let elevated_count = topology.known.intersection_count(&topology.drones);
    let ground_count = topology.known.count_ones(..) - elevated_count;
    let has_pairs = [
        ground_count > 1,
        ground_count > 0 && elevated_count > 0,
        elevated_count > 1,
    ];
    for ((has_pair, range_m), name) in has_pairs
        .into_iter()
        .zip(topology.ranges_m)
        .zip(RANGE_NAMES)
    {
        ensure!(
            !has_pair || range_m > 0.0,
            "the mesh has not measured the range between {name}; pass --ranges-m"
        );
    }
    Ok(())
}
