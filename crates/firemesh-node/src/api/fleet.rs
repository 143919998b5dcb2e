//! The body of `GET /v1/fleet`: the health that each unit has signed.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use firemesh_alerts::compute_last_heard_ms;
use firemesh_types::{HealthReport, PictureEntry, UnitId, UnitKind};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use super::context::Context;
use super::document::{Document, DocumentCache};
use super::error::ApiError;
use super::routes::JSON_CONTENT_TYPE;
use super::snapshot::Snapshot;
use super::standbys::{DependentCounts, count_dependents};
use super::{Condition, Picture};
use crate::shared::{HealthReports, UnitState};

/// With fewer, the loss of one neighbour isolates the unit.
const MIN_NEIGHBOUR_COUNT: u16 = 2;
/// The promises end at 40%, and the estimate is noisy.
const HIGH_LOSS_PERCENT: u8 = 50;
const LOW_BATTERY_PERCENT: u8 = 20;
/// How long all clients share one search for units without a standby.
const SEARCH_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fleet {
    /// The GNSS time that the ages refer to. `None` while the node does not know it.
    pub time: Option<String>,
    /// Every enrolled unit but the viewers, by id.
    pub units: Vec<FleetUnit>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FleetUnit {
    pub id: UnitId,
    pub callsign: String,
    pub kind: UnitKind,
    pub condition: Condition,
    /// `None` until one has arrived under the key of the unit's entry.
    pub report: Option<UnitReport>,
    /// The units that its loss alone would cut off from their net.
    pub dependent_count: usize,
    pub warnings: Vec<FleetWarning>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnitReport {
    pub age_ms: Option<u64>,
    pub version: String,
    pub net: Option<String>,
    /// `None` for a unit without a radio.
    pub neighbour_count: Option<u16>,
    pub loss_percent: Option<u8>,
    pub battery_percent: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FleetWarning {
    NoStandby,
    FewNeighbours,
    HighLoss,
    LowBattery,
}

#[derive(Default)]
pub(super) struct FleetCache {
    documents: DocumentCache,
    search: Mutex<Option<(Instant, Arc<DependentCounts>)>>,
}

pub(super) async fn get_fleet(State(context): State<Arc<Context>>) -> Result<Response, ApiError> {
    let dependent_counts = search_dependents(&context).await?;
    let reader = context.fleet.documents.open_reader(|| {
        let (snapshot, picture, reports) = capture_fleet(&context);
        let positioned = picture.units.iter().map(|unit| (unit.id, unit.condition));
        let others = (picture.units_without_position.iter()).map(|unit| (unit.id, unit.condition));
        let units = positioned.chain(others).filter_map(|(id, condition)| {
            let unit = (snapshot.find_unit(id)).filter(|unit| unit.profile.kind.is_origin())?;
            let report =
                (reports.get(&id)).map(|report| UnitReport::build(&snapshot, unit, report));
            let dependent_count = dependent_counts.get(&id).copied().unwrap_or(0);
            Some(FleetUnit {
                id,
                callsign: unit.profile.callsign.clone(),
                kind: unit.profile.kind,
                condition,
                warnings: list_warnings(report.as_ref(), dependent_count),
                report,
                dependent_count,
            })
        });
        let mut units = Vec::from_iter(units);
        units.sort_by_key(|unit| unit.id);
        let head = Fleet {
            time: picture.time,
            units: Vec::new(),
        };
        Document::new(&head, &["units"]).with_list("units", units, |unit| unit.id.0.into())
    });
    Ok(reader.into_response(JSON_CONTENT_TYPE))
}

/// The search runs off the API's thread, because it can take seconds in a scattered fleet.
async fn search_dependents(context: &Arc<Context>) -> Result<Arc<DependentCounts>, ApiError> {
    let context = Arc::clone(context);
    let search = spawn_blocking(move || {
        let mut search = (context.fleet.search.lock()).unwrap_or_else(PoisonError::into_inner);
        search.take_if(|(time, _)| time.elapsed() >= SEARCH_LIFETIME);
        let (_, counts) = search.get_or_insert_with(|| {
            let (_, picture, reports) = capture_fleet(&context);
            let counts = Arc::new(count_dependents(&picture, &reports));
            (Instant::now(), counts)
        });
        Arc::clone(counts)
    });
    (search.await).map_err(|error| ApiError(StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))
}

/// Leaves out a report under another key than its unit's entry, because that key may have been stolen.
fn capture_fleet(context: &Context) -> (Snapshot, Picture, HealthReports) {
    let mut reports = context
        .node
        .read_state(|state| state.health_reports.clone());
    let snapshot = Snapshot::capture(&context.node);
    reports.retain(|id, report| {
        (snapshot.find_unit(*id).and_then(|unit| unit.entry))
            .is_some_and(|entry| entry.key == report.key)
    });
    let picture = Picture::build(&snapshot, context.stale_after_ms);
    (snapshot, picture, reports)
}

impl UnitReport {
    fn build(snapshot: &Snapshot, unit: &UnitState, report: &HealthReport) -> Self {
        // A report that is later than the entry is from a time that was ahead.
        let entry = unit.entry.filter(|entry| report.sequence <= entry.sequence);
        let age_ms = entry.zip(snapshot.time_ms).and_then(|(entry, now_ms)| {
            let sequence = report.sequence;
            compute_last_heard_ms(
                &PictureEntry { sequence, ..entry },
                snapshot.slot_ms,
                now_ms,
            )
        });
        let [major, minor, patch] = report.health.device.version;
        Self {
            age_ms,
            version: format!("{major}.{minor}.{patch}"),
            net: report.net.clone(),
            neighbour_count: report.health.neighbour_count,
            loss_percent: report.health.loss_percent,
            battery_percent: report.health.device.battery_percent,
        }
    }
}

fn list_warnings(report: Option<&UnitReport>, dependent_count: usize) -> Vec<FleetWarning> {
    let Some(report) = report else {
        return Vec::new();
    };
    let conditions = [
        (FleetWarning::NoStandby, dependent_count > 0),
        (
            FleetWarning::FewNeighbours,
            (report.neighbour_count).is_some_and(|count| count < MIN_NEIGHBOUR_COUNT),
        ),
        (
            FleetWarning::HighLoss,
            report.loss_percent >= Some(HIGH_LOSS_PERCENT),
        ),
        (
            FleetWarning::LowBattery,
            (report.battery_percent).is_some_and(|percent| percent <= LOW_BATTERY_PERCENT),
        ),
    ];
    (conditions.into_iter())
        .filter_map(|(warning, applies)| applies.then_some(warning))
        .collect()
}
