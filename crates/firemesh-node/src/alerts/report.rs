//! Alerts as the API, the outputs and the alert log present them.

use firemesh_alerts::{Cause, Edge, compute_fix_age_ms};
use firemesh_interop::adsb::AdsbAddress;
use firemesh_interop::time::try_format_time;
use firemesh_types::{Trust, UnitId, UnixMs, ZoneKind};
use serde::{Deserialize, Serialize};

use super::EmergencyDetails;
use crate::shared::{NodeState, UnitState};

/// The body of `GET /v1/alerts`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AlertReport {
    pub time: Option<String>,
    /// Without a perimeter there are no burned ground alerts.
    pub has_perimeter: bool,
    /// Enrolled units that the node has no position of, and so does not check.
    pub never_heard_count: usize,
    /// Those of `never_heard_count` that the node has heard, without a position.
    #[serde(default)]
    pub heard_without_position_count: usize,
    /// Why alerts may be missing.
    pub incomplete_reasons: Vec<IncompleteReason>,
    /// `None` instead of an empty list while there is an incomplete reason, so that nobody reads
    /// it as "all clear".
    pub alerts: Option<Vec<Alert>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IncompleteReason {
    /// No age is known, so there are no conflict or overdue alerts.
    NoTime,
    /// The node hears no other unit.
    NoContact,
    /// The node hears others, and none confirms its updates. So they cannot avoid it or raise its alerts.
    Unheard,
    /// The node has just gained contact, and lacks the perimeter or a unit's update. Or a
    /// neighbour holds a newer perimeter, or messages that the node lacks.
    CatchingUp,
    UnreadablePerimeter,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Alert {
    /// The same for as long as the alert is listed.
    pub id: String,
    /// Differs each time that an alert is raised, across restarts and nodes too. Empty in the alert
    /// log of 0.3.0.
    #[serde(default)]
    pub occurrence_id: String,
    /// How often this occurrence has escalated. An acknowledgement holds for one pair of both.
    #[serde(default)]
    pub escalation_count: u32,
    pub kind: AlertKind,
    pub unit_ids: Vec<UnitId>,
    pub callsigns: Vec<String>,
    pub raised_time: Option<String>,
    pub is_clearing: bool,
    /// `Trusted` only if all of its units are.
    pub trust: Trust,
    /// One of its positions comes from the node's disk.
    pub is_from_before_restart: bool,
    /// Its position is not the unit's entry, but a later one under a retired key, which a thief may hold.
    #[serde(default)]
    pub is_from_retired_key_report: bool,
    /// The age of its units' oldest position. `None` if one is unknown.
    pub position_age_ms: Option<u64>,
    /// The first unit's last position.
    pub latitude_deg: Option<f64>,
    pub longitude_deg: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub emergency: Option<Box<EmergencyDetails>>,
    /// The other party of a conflict, if only ADS-B reports it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub adsb_aircraft: Option<Box<AdsbAircraft>>,
    /// The drop zone or no-fly zone that the unit is in.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<Box<EnteredZone>>,
    #[serde(flatten)]
    pub measurements: Option<Measurements>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AdsbAircraft {
    pub address: AdsbAddress,
    pub callsign: Option<String>,
    /// The callsign of the unit that reports it, unless this node hears it.
    #[serde(default)]
    pub reporter: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EnteredZone {
    pub id: String,
    pub name: String,
}

/// The most urgent comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AlertKind {
    Emergency,
    InsideBurnedGround,
    InsideDropZone,
    AircraftConflict,
    InsideNoFlyZone,
    DroneConflict,
    Untrusted,
    Overdue,
    NearBurnedGround,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Measurements {
    Approach {
        time_to_closest_s: f64,
        horizontal_m: f64,
        vertical_m: Option<f64>,
    },
    /// From the unit to the nearest edge of the perimeter or the zone.
    Edge {
        distance_m: f64,
        bearing_deg: f64,
    },
    Age {
        age_ms: u64,
    },
}

/// One entry of an alert log. A change of kind clears one alert and raises another with its `id`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AlertTransition {
    /// `None` while the node does not know GNSS time.
    pub time_ms: Option<UnixMs>,
    pub change: AlertChange,
    pub alert: Alert,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AlertChange {
    Raised,
    Cleared,
}

impl IncompleteReason {
    pub const ALL: [Self; 5] = [
        Self::NoTime,
        Self::NoContact,
        Self::Unheard,
        Self::CatchingUp,
        Self::UnreadablePerimeter,
    ];
}

impl AlertKind {
    pub const ALL: [Self; 9] = [
        Self::Emergency,
        Self::InsideBurnedGround,
        Self::InsideDropZone,
        Self::AircraftConflict,
        Self::InsideNoFlyZone,
        Self::DroneConflict,
        Self::Untrusted,
        Self::Overdue,
        Self::NearBurnedGround,
    ];
}

impl Alert {
    pub(super) fn build(
        alert: &firemesh_alerts::Alert,
        boot_id: u64,
        state: &NodeState,
        now_ms: Option<UnixMs>,
    ) -> Self {
        let (id_prefix, kind, measurements) = describe_cause(alert.cause);
        let mut unit_ids = vec![alert.unit];
        let mut id = format!("{id_prefix}-{}", alert.unit);
        if let Some(other_unit) = alert.cause.get_other_unit() {
            unit_ids.push(other_unit);
            id = format!("{id}-{other_unit}");
        }
        if let Some(zone) = alert.cause.get_zone() {
            id = format!("{id}-{zone}");
        }
        let mut adsb_aircraft = None;
        if let Cause::ReportedAircraftConflict {
            address, reporter, ..
        } = alert.cause
        {
            let address = AdsbAddress(address);
            id = format!("{id}-adsb-{address}");
            let callsign = match reporter {
                Some(unit) => state.traffic_reports.get_callsign(unit, address),
                None => state.adsb.get_callsign(address),
            };
            adsb_aircraft = Some(Box::new(AdsbAircraft {
                address,
                callsign: callsign.map(str::to_owned),
                reporter: reporter.map(|unit| state.get_callsign(unit).to_owned()),
            }));
        }
        let units: Vec<_> = (unit_ids.iter())
            .filter_map(|id| state.units.get(id.to_index())?.as_ref())
            .collect();
        let get_unsigned_fix = |unit: &UnitState| {
            (alert.unsigned_fix).and_then(|(own, fix)| (own == unit.profile.unit).then_some(fix))
        };
        let get_entry = |unit: &UnitState| alert.retired_key_report.or(unit.entry);
        let position = units.first().and_then(|unit| match get_unsigned_fix(unit) {
            Some(unsigned) => Some(unsigned.fix),
            None => get_entry(unit)?.report.fix,
        });
        let position = position.map(|fix| fix.to_gnss_fix());
        let emergency_id = match alert.cause {
            Cause::Emergency(id) => Some(id),
            _ => None,
        };
        // An emergency may be under another key than the unit's entry.
        let message_trust = emergency_id.and_then(|id| Some(state.messages.get_message(id)?.trust));
        Self {
            id,
            occurrence_id: format!("{boot_id:016x}-{}", alert.occurrence_number),
            escalation_count: alert.escalation_count,
            kind,
            unit_ids,
            callsigns: Vec::from_iter(units.iter().map(|unit| unit.profile.callsign.clone())),
            raised_time: alert.raised_ms.and_then(try_format_time),
            is_clearing: alert.is_clearing,
            trust: (units.iter().map(|unit| state.get_trust(unit)))
                .chain(message_trust)
                .find(|&trust| trust != Trust::Trusted)
                .unwrap_or(Trust::Trusted),
            is_from_before_restart: (units.iter())
                .filter_map(|unit| get_entry(unit).filter(|_| get_unsigned_fix(unit).is_none()))
                .any(|entry| entry.is_from_before_restart),
            is_from_retired_key_report: alert.retired_key_report.is_some(),
            position_age_ms: units.iter().try_fold(0, |max_age_ms, unit| {
                let age_ms = match get_unsigned_fix(unit) {
                    Some(unsigned) => unsigned.age_ms,
                    None => compute_fix_age_ms(&get_entry(unit)?, state.slot_ms, now_ms?)?,
                };
                Some(age_ms.max(max_age_ms))
            }),
            latitude_deg: position.map(|position| position.latitude_deg),
            longitude_deg: position.map(|position| position.longitude_deg),
            emergency: emergency_id.map(|id| Box::new(EmergencyDetails::build(state, id))),
            adsb_aircraft,
            zone: alert.cause.get_zone().map(|id| {
                let name = state.messages.get_zone(id).map(|zone| zone.name.clone());
                let (id, name) = (id.to_string(), name.unwrap_or_default());
                Box::new(EnteredZone { id, name })
            }),
            measurements,
        }
    }
}

/// Rounds so that no danger looks further away, and no exit nearer, than it is.
fn describe_cause(cause: Cause) -> (&'static str, AlertKind, Option<Measurements>) {
    let describe_edge = |edge: Edge, round: fn(f64) -> f64| Measurements::Edge {
        distance_m: round(edge.distance_m),
        bearing_deg: edge.bearing_deg.round() % 360.0,
    };
    match cause {
        Cause::Emergency(_) => ("emergency", AlertKind::Emergency, None),
        Cause::AircraftConflict { approach, .. }
        | Cause::ReportedAircraftConflict { approach, .. }
        | Cause::DroneConflict { approach, .. } => {
            let measurements = Measurements::Approach {
                time_to_closest_s: approach.time_s.floor(),
                horizontal_m: approach.horizontal_m.floor(),
                vertical_m: approach.vertical_m.map(f64::floor),
            };
            let kind = match cause {
                Cause::DroneConflict { .. } => AlertKind::DroneConflict,
                _ => AlertKind::AircraftConflict,
            };
            ("conflict", kind, Some(measurements))
        }
        Cause::InsideBurnedGround(edge) => {
            let measurements = Some(describe_edge(edge, f64::ceil));
            ("burned-ground", AlertKind::InsideBurnedGround, measurements)
        }
        Cause::NearBurnedGround(edge) => {
            let measurements = Some(describe_edge(edge, f64::floor));
            ("burned-ground", AlertKind::NearBurnedGround, measurements)
        }
        Cause::InsideZone { kind, exit, .. } => {
            let measurements = Some(describe_edge(exit, f64::ceil));
            match kind {
                ZoneKind::DropZone => ("drop-zone", AlertKind::InsideDropZone, measurements),
                _ => ("no-fly-zone", AlertKind::InsideNoFlyZone, measurements),
            }
        }
        Cause::Untrusted => ("untrusted", AlertKind::Untrusted, None),
        Cause::Overdue { age_ms } => {
            let measurements = Some(Measurements::Age { age_ms });
            ("overdue", AlertKind::Overdue, measurements)
        }
    }
}
