//! The body of `GET /v1/status`.

use std::collections::BTreeMap;

use firemesh_types::{KeyId, ProtocolStatus, TimeOrigin, UnitId};
use serde::{Deserialize, Serialize};

use super::snapshot::Snapshot;
use super::{Condition, Picture};
use crate::alerts::{AlertEvaluator, PerimeterSummary};
use crate::clock::read_monotonic_clock;
use crate::handle::NodeHandle;
use crate::history::fill::FillStatus;
use crate::position::{SourceStatus, find_unsigned_fix, is_newest_fix_misdated};
use crate::radio::BroadcastRepeater;
use crate::submission::describe_conflict;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub version: String,
    pub time: Option<String>,
    #[serde(default)]
    pub time_source: Option<TimeOrigin>,
    pub id: UnitId,
    pub callsign: Option<String>,
    /// `None` if none is configured.
    pub position_source: Option<SourceStatus>,
    #[serde(default)]
    pub outputs: Vec<OutputStatus>,
    /// Only on a node that fills its history from the backhaul.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history_fill: Option<FillStatus>,
    pub mesh: MeshHealth,
    /// Has every condition as a key.
    pub unit_counts: BTreeMap<Condition, usize>,
    /// Over the units with a position of known age, stale ones included and revoked ones not.
    pub age_ms: Option<AgeSummary>,
    /// The keys that this node holds a proof against.
    pub marked_keys: Vec<KeyId>,
    pub perimeter: Option<PerimeterSummary>,
    /// Set if the node holds a perimeter that it cannot read.
    pub perimeter_error: Option<String>,
    /// Set once the node has refused a record that contradicts one that it holds.
    #[serde(default)]
    pub record_conflict: Option<String>,
    /// Set while the node takes only an emergency from other accounts of its host.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub api_restriction: Option<String>,
}

/// The MAVLink output, CoT on UDP, or a TAK Server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OutputStatus {
    pub name: String,
    pub problem: Option<String>,
    /// Only for a TAK Server.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_connected: Option<bool>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MeshHealth {
    #[serde(flatten)]
    pub protocol: ProtocolStatus,
    pub primary_relay_callsign: Option<String>,
    #[serde(default)]
    pub undelivering_callsigns: Vec<String>,
    pub sent_airtime_fraction: f64,
    pub heard_airtime_fraction: f64,
    pub broadcast_repeater: Option<BroadcastRepeater>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AgeSummary {
    pub p50: u64,
    pub p99: u64,
    pub max: u64,
}

impl Status {
    pub(super) fn build(node: &NodeHandle, alerts: &AlertEvaluator, stale_after_ms: u32) -> Self {
        let snapshot = &Snapshot::capture(node);
        let find_callsign = |id| Some(snapshot.find_unit(id)?.profile.callsign.clone());
        let mesh = node.read_state(|state| MeshHealth {
            protocol: state.status.clone(),
            primary_relay_callsign: state.status.primary_relay.and_then(find_callsign),
            undelivering_callsigns: (state.status.undelivering_units.iter().copied())
                .filter_map(find_callsign)
                .collect(),
            sent_airtime_fraction: state.sent_airtime_fraction,
            heard_airtime_fraction: state.heard_airtime_fraction,
            broadcast_repeater: state.broadcast_repeater,
        });
        let picture = Picture::build(snapshot, stale_after_ms);
        let mut unit_counts = BTreeMap::from(Condition::ALL.map(|condition| (condition, 0)));
        let conditions = picture.units.iter().map(|unit| unit.condition);
        let others = (picture.units_without_position.iter()).filter(|unit| unit.is_in_roll_call());
        for condition in conditions.chain(others.map(|unit| unit.condition)) {
            *unit_counts.entry(condition).or_default() += 1;
        }
        let (perimeter, perimeter_error) = match alerts.load_perimeter() {
            Ok(perimeter) => (
                perimeter.map(|perimeter| perimeter.summarize(snapshot.time_ms)),
                None,
            ),
            Err(error) => (None, Some(error)),
        };
        Self {
            version: env!("CARGO_PKG_VERSION").to_owned(),
            id: snapshot.own_unit,
            callsign: find_callsign(snapshot.own_unit),
            position_source: node.read_state(|state| {
                let now = read_monotonic_clock();
                let unsigned_fix = find_unsigned_fix(state, now)
                    .filter(|_| !is_newest_fix_misdated(state, now))
                    .map(|unsigned| unsigned.aged_fix);
                Some(
                    state
                        .position_source
                        .as_ref()?
                        .get_status(now, unsigned_fix),
                )
            }),
            outputs: node.read_state(|state| {
                Vec::from_iter(state.outputs.iter().map(|(name, health)| OutputStatus {
                    name: name.clone(),
                    is_connected: health.is_connected(),
                    problem: health.describe_problem(read_monotonic_clock()),
                }))
            }),
            history_fill: node.read_state(|state| state.history_fill),
            mesh,
            unit_counts,
            age_ms: summarize_ages(&picture),
            marked_keys: snapshot.marked_keys.clone(),
            perimeter,
            perimeter_error,
            record_conflict: node
                .read_state(|state| state.refused_record.as_deref().map(describe_conflict)),
            api_restriction: None,
            time: picture.time,
            time_source: picture.time_source,
        }
    }
}

fn summarize_ages(picture: &Picture) -> Option<AgeSummary> {
    let mut ages_ms: Vec<_> = picture
        .units
        .iter()
        .filter(|unit| unit.condition != Condition::Revoked)
        .filter_map(|unit| unit.age_ms)
        .collect();
    ages_ms.sort_unstable();
    let max = *ages_ms.last()?;
    let get_percentile = |percent: usize| ages_ms[(ages_ms.len() * percent).div_ceil(100) - 1];
    Some(AgeSummary {
        p50: get_percentile(50),
        p99: get_percentile(99),
        max,
    })
}
