//! The units and the channel that `firemesh plan` assesses, from a scenario or a running node.

use std::collections::BTreeSet;

use anyhow::{Context, ensure};
use firemesh_dissemination::forwarder_set::{Graph, Topology};
use firemesh_harness::fleet::{format_callsign, to_certified_kind};
use firemesh_harness::layout::{build_topology, iter_unit_groups};
use firemesh_harness::scenario::{Group, Scenario};
use firemesh_log::fold_callsign;
use firemesh_node::api::Picture;
use firemesh_node::api::fleet::Fleet;
use firemesh_node::api::topology::{self, LiveTopology};
use firemesh_types::{Fix, LinkModel, RadioProfile, UnitId, UnitKind};

use crate::remote::{NodeClient, parse_response};

#[derive(Clone)]
pub struct Deployment {
    /// A range is 0 if it is unknown.
    pub topology: Topology,
    /// The name and the kind at each index of the topology.
    pub units: Vec<(String, UnitKind)>,
    /// The enrolled units that have no recent, trusted position.
    pub omitted_units: Vec<String>,
    /// The links that the topology lacks, although the picture shows that some such link works.
    pub bridges: Vec<[usize; 2]>,
    pub radio: RadioProfile,
    pub slot_ms: u32,
    pub fading_loss: f64,
    origin: Fix,
}

pub fn to_fix([latitude_deg, longitude_deg]: [f64; 2]) -> anyhow::Result<Fix> {
    topology::to_fix([latitude_deg, longitude_deg]).with_context(|| {
        format!("{latitude_deg},{longitude_deg} is not a latitude within 90 and a longitude within 180 degrees")
    })
}

impl Deployment {
    /// Takes every unit of the net at its start position, and ignores events.
    pub fn from_scenario(scenario: &Scenario, net: Option<&str>) -> anyhow::Result<Self> {
        let names = scenario.groups.iter().filter_map(Group::get_net_name);
        let net = select_net(&names.collect(), net)?;
        let units = iter_unit_groups(scenario).enumerate();
        let mut deployment = Self {
            topology: build_topology(scenario, 0.0),
            units: Vec::from_iter(units.map(|(index, group)| {
                (
                    format_callsign(&group.name, index),
                    to_certified_kind(group.kind),
                )
            })),
            omitted_units: Vec::new(),
            bridges: Vec::new(),
            radio: scenario.channel.to_node_profile(),
            slot_ms: scenario.get_slot_ms(),
            fading_loss: scenario.channel.fading_loss,
            origin: to_fix(scenario.origin_deg)?,
        };
        for (index, group) in iter_unit_groups(scenario).enumerate() {
            if group.get_net_name() != Some(net) {
                deployment.remove_unit(index);
            }
        }
        Ok(deployment)
    }

    pub fn fetch(client: &NodeClient, net: Option<&str>) -> anyhow::Result<Self> {
        let mut picture: Picture = parse_response(&client.get("/v1/picture")?)?;
        let other_units = list_other_units(&parse_response(&client.get("/v1/fleet")?)?, net)?;
        (picture.units).retain(|unit| !other_units.contains(&unit.id));
        (picture.units_without_position).retain(|unit| !other_units.contains(&unit.id));
        Self::from_picture(&picture, &parse_response(&client.get("/v1/links")?)?)
    }

    fn from_picture(picture: &Picture, links: &LinkModel) -> anyhow::Result<Self> {
        ensure!(
            picture.time.is_some(),
            "the node has no time, so it cannot tell which units are running"
        );
        let ranges_m = links.ranges_m.map(|range_m| range_m.unwrap_or(0.0));
        let live = LiveTopology::new(picture, |_| true, ranges_m, &links.blocked_links)
            .context("the node shows no unit with a recent position")?;
        let ids = BTreeSet::from_iter(live.units.iter().map(|unit| unit.id));
        let others = picture.units.iter().filter(|unit| !ids.contains(&unit.id));
        let unlocated =
            (picture.units_without_position.iter()).filter(|unit| unit.kind.is_origin());
        let omitted =
            (others.map(|unit| &unit.callsign)).chain(unlocated.map(|unit| &unit.callsign));
        Ok(Self {
            bridges: Graph::new(&live.topology).add_bridges(),
            topology: live.topology,
            units: Vec::from_iter(
                live.units
                    .iter()
                    .map(|unit| (unit.callsign.clone(), unit.kind)),
            ),
            omitted_units: omitted.cloned().collect(),
            radio: links.radio,
            slot_ms: links.slot_ms,
            fading_loss: links.fading_loss,
            origin: live.origin,
        })
    }

    /// Returns metres east and north.
    pub fn project_fix(&self, fix: &Fix) -> [f32; 2] {
        topology::project_fix(&self.origin, fix)
    }

    pub fn add_unit(&mut self, name: &str, kind: UnitKind, position: [f32; 2], is_running: bool) {
        self.units.push((name.to_owned(), kind));
        self.topology
            .add_unit(position, kind.is_long_range(), is_running);
    }

    pub fn remove_airborne_units(&mut self) {
        for index in 0..self.units.len() {
            if self.units[index].1.is_airborne() {
                self.remove_unit(index);
            }
        }
    }

    fn remove_unit(&mut self, index: usize) {
        self.topology.known.remove(index);
        self.topology.candidates.remove(index);
        self.bridges.retain(|link| !link.contains(&index));
    }
}

/// Returns the units whose health reports name another net, or no radio. A unit without a report may be on any net.
fn list_other_units(fleet: &Fleet, net: Option<&str>) -> anyhow::Result<BTreeSet<UnitId>> {
    let unit_nets = Vec::from_iter(fleet.units.iter().filter_map(|unit| {
        let report = unit.report.as_ref()?;
        let name = report.net.as_deref().unwrap_or_default();
        Some((unit.id, report.neighbour_count.map(|_| name)))
    }));
    let names = BTreeSet::from_iter(unit_nets.iter().filter_map(|(_, name)| *name));
    let net = match net.map(|name| fold_callsign(name.trim())) {
        None if names.is_empty() => "",
        name => select_net(&names, name.as_deref())?,
    };
    let others = unit_nets.iter().filter(|(_, name)| *name != Some(net));
    Ok(others.map(|(id, _)| *id).collect())
}

fn select_net<'a>(names: &BTreeSet<&'a str>, name: Option<&str>) -> anyhow::Result<&'a str> {
    let selected = match name {
        Some(name) => names.get(name),
        None => names.first().filter(|_| names.len() == 1),
    };
    (selected.copied()).with_context(|| format!("pass one of the nets {names:?} as --net"))
}
