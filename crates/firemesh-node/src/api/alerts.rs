//! The body of `GET /v1/alerts`.

use firemesh_alerts::{AlertMonitor, Cause};
use firemesh_interop::time::try_format_time;
use firemesh_types::{UnitId, UnixMs};
use serde::Serialize;

use super::perimeter::LoadedPerimeter;
use super::snapshot::Snapshot;

#[derive(Debug, Serialize)]
pub(super) struct AlertReport {
    time: Option<String>,
    /// Without a perimeter there are no burned ground alerts.
    has_perimeter: bool,
    /// `None` while the node does not know the time, so that nobody reads it as "all clear".
    pub alerts: Option<Vec<Alert>>,
}

#[derive(Debug, Serialize)]
pub(super) struct Alert {
    /// The same for as long as the alert is listed.
    id: String,
    pub kind: AlertKind,
    unit_ids: Vec<UnitId>,
    callsigns: Vec<String>,
    raised_time: Option<String>,
    is_clearing: bool,
    #[serde(flatten)]
    measurements: Option<Measurements>,
}

/// The most urgent comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum AlertKind {
    InsideBurnedGround,
    DroneConflict,
    Overdue,
    NearBurnedGround,
}

#[derive(Debug, Serialize)]
#[serde(untagged)]
enum Measurements {
    Approach {
        time_to_closest_s: f64,
        horizontal_m: f64,
        vertical_m: Option<f64>,
    },
    Distance {
        distance_m: f64,
    },
    Age {
        age_ms: u64,
    },
}

impl AlertKind {
    pub const ALL: [Self; 4] = [
        Self::InsideBurnedGround,
        Self::DroneConflict,
        Self::Overdue,
        Self::NearBurnedGround,
    ];
}

impl AlertReport {
    pub fn build(
        monitor: &mut AlertMonitor,
        snapshot: &Snapshot,
        perimeter: Option<&LoadedPerimeter>,
    ) -> Self {
        let alerts = snapshot.time_ms.map(|now_ms| {
            let units = (snapshot.units.iter())
                .filter_map(|unit| Some((unit.profile.kind, unit.entry.as_ref()?)));
            let burned_ground = perimeter.map(|perimeter| &perimeter.burned_ground);
            let alerts = monitor.update_alerts(units, burned_ground, snapshot.slot_ms, now_ms);
            let mut alerts: Vec<_> = alerts
                .iter()
                .map(|alert| Alert::build(alert, snapshot, now_ms))
                .collect();
            alerts.sort_by_key(|alert| alert.kind);
            alerts
        });
        Self {
            time: snapshot.time_ms.and_then(try_format_time),
            has_perimeter: perimeter.is_some(),
            alerts,
        }
    }
}

impl Alert {
    fn build(alert: &firemesh_alerts::Alert, snapshot: &Snapshot, now_ms: UnixMs) -> Self {
        let unit = alert.unit;
        let mut unit_ids = vec![unit];
        // Rounding down never makes a conflict look further away than it is.
        let (id, kind, measurements) = match alert.cause {
            Cause::DroneConflict {
                other_unit,
                approach,
            } => {
                unit_ids.push(other_unit);
                let measurements = Measurements::Approach {
                    time_to_closest_s: approach.time_s.floor().abs(),
                    horizontal_m: approach.horizontal_m.floor(),
                    vertical_m: approach.vertical_m.map(f64::floor),
                };
                (
                    format!("conflict-{unit}-{other_unit}"),
                    AlertKind::DroneConflict,
                    Some(measurements),
                )
            }
            Cause::InsideBurnedGround => (
                format!("burned-ground-{unit}"),
                AlertKind::InsideBurnedGround,
                None,
            ),
            Cause::NearBurnedGround { distance_m } => {
                let measurements = Measurements::Distance {
                    distance_m: distance_m.floor(),
                };
                (
                    format!("burned-ground-{unit}"),
                    AlertKind::NearBurnedGround,
                    Some(measurements),
                )
            }
            Cause::Overdue { age_ms } => (
                format!("overdue-{unit}"),
                AlertKind::Overdue,
                Some(Measurements::Age { age_ms }),
            ),
        };
        let units = unit_ids.iter().filter_map(|&id| snapshot.find_unit(id));
        Self {
            id,
            kind,
            callsigns: units.map(|unit| unit.profile.callsign.clone()).collect(),
            unit_ids,
            raised_time: try_format_time(alert.raised_ms),
            is_clearing: alert.confirmed_ms != now_ms,
            measurements,
        }
    }
}
