//! The units and the channel that `firemesh plan` assesses, from a scenario or a running node.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use firemesh_dissemination::parameters::COVERAGE_RETENTION_MS;
use firemesh_dissemination::plan::{Graph, Topology};
use firemesh_harness::fleet::{format_callsign, to_certified_kind};
use firemesh_harness::layout::{build_topology, iter_unit_groups};
use firemesh_harness::scenario::{Group, Scenario};
use firemesh_node::api::{Condition, Picture, Unit};
use firemesh_types::{Fix, GnssFix, LinkModel, RadioProfile, Trust, UnitId, UnitKind};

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
    let fix = GnssFix {
        latitude_deg,
        longitude_deg,
        altitude_hae_m: None,
        ground_velocity_mps: None,
        climb_mps: None,
    };
    Fix::quantize(0, &fix).with_context(|| {
        format!("{latitude_deg},{longitude_deg} is not a latitude within 90 and a longitude within 180 degrees")
    })
}

impl Deployment {
    /// Takes every unit of the net at its start position, and ignores events.
    pub fn from_scenario(scenario: &Scenario, net: Option<&str>) -> anyhow::Result<Self> {
        let net = select_net(scenario, net)?;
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

    pub fn fetch(client: &NodeClient) -> anyhow::Result<Self> {
        let picture = parse_response(&client.get("/v1/picture")?)?;
        Self::from_picture(&picture, &parse_response(&client.get("/v1/links")?)?)
    }

    /// A silent unit needs a forwarder in range for as long as the nodes give it one, but forwards nothing.
    fn from_picture(picture: &Picture, links: &LinkModel) -> anyhow::Result<Self> {
        ensure!(
            picture.time.is_some(),
            "the node has no time, so it cannot tell which units are running"
        );
        let is_recent = |unit: &&Unit| {
            unit.trust == Trust::Trusted
                && (unit.last_heard_ms).is_some_and(|age_ms| age_ms <= COVERAGE_RETENTION_MS as u64)
        };
        let (units, others): (Vec<_>, Vec<_>) = picture.units.iter().partition(is_recent);
        let locate_unit = |unit: &Unit| to_fix([unit.latitude_deg, unit.longitude_deg]);
        // No minority of false positions moves the median far.
        let mut by_latitude = units.clone();
        by_latitude.sort_by(|first, second| first.latitude_deg.total_cmp(&second.latitude_deg));
        let median = (by_latitude.get(units.len() / 2))
            .context("the node shows no unit with a recent position")?;
        let unlocated =
            (picture.units_without_position.iter()).filter(|unit| unit.kind.is_origin());
        let omitted =
            (others.iter().map(|unit| &unit.callsign)).chain(unlocated.map(|unit| &unit.callsign));
        let mut deployment = Self {
            topology: Topology {
                ranges_m: links.ranges_m.map(|range_m| range_m.unwrap_or(0.0)),
                ..Topology::default()
            },
            units: Vec::new(),
            omitted_units: omitted.cloned().collect(),
            bridges: Vec::new(),
            radio: links.radio,
            slot_ms: links.slot_ms,
            fading_loss: links.fading_loss,
            origin: locate_unit(median)?,
        };
        let mut indexes = BTreeMap::new();
        for unit in units {
            indexes.insert(unit.id, UnitId(indexes.len() as u16));
            let is_running = unit.condition != Condition::Stale
                && unit.last_heard_ms <= Some(picture.stale_after_ms.into());
            let position = deployment.project_fix(&locate_unit(unit)?);
            deployment.add_unit(&unit.callsign, unit.kind, position, is_running);
        }
        for link in &links.blocked_links {
            if let [Some(first), Some(second)] = link.map(|unit| indexes.get(&unit)) {
                deployment.topology.block_link(*first, *second);
            }
        }
        deployment.bridges = Graph::new(&deployment.topology).add_bridges();
        Ok(deployment)
    }

    /// Returns metres east and north.
    pub fn project_fix(&self, fix: &Fix) -> [f32; 2] {
        let [north_m, east_m] = self.origin.compute_offset_m(fix);
        [east_m as f32, north_m as f32]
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

fn select_net<'a>(scenario: &'a Scenario, name: Option<&str>) -> anyhow::Result<&'a str> {
    let names = BTreeSet::from_iter(scenario.groups.iter().filter_map(Group::get_net_name));
    let selected = match name {
        Some(name) => names.get(name),
        None => names.first().filter(|_| names.len() == 1),
    };
    (selected.copied())
        .with_context(|| format!("pass one of the scenario's nets {names:?} as --net"))
}
