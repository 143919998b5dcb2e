//! Whether a crew is inside or near burned ground.

use firemesh_types::UnitId;

use crate::burned_ground::Point;
use crate::{AgedFix, AlertConfig, BurnedGround, CLEAR_THRESHOLD_FACTOR, Cause, Edge};

/// A crew that was inside burned ground counts as inside until it is this far out.
const EXIT_DISTANCE_M: f64 = 10.0;
/// An older velocity says nothing about where a crew went.
const MAX_DRIFT_S: f64 = 30.0;
/// Within this distance the east-west scale of a clearance's center holds to 0.5%.
const MAX_CLEARANCE_M: f64 = 10_000.0;

pub(crate) struct CrewMonitor {
    burned_ground: BurnedGround,
    config: AlertConfig,
    /// Indexed by unit. Most crews stay well within theirs, and then cost no search.
    clearances: Vec<Clearance>,
}

/// A disc that holds no burned ground.
#[derive(Clone, Copy, Default)]
struct Clearance {
    center: Point,
    radius_m: f64,
}

impl CrewMonitor {
    pub fn new(burned_ground: BurnedGround, config: AlertConfig) -> Self {
        Self {
            burned_ground,
            config,
            clearances: Vec::new(),
        }
    }

    pub fn assess_crew(
        &mut self,
        unit: UnitId,
        crew: &AgedFix,
        raised_cause: Option<Cause>,
    ) -> Option<Cause> {
        let scale = raised_cause.map_or(1.0, |_| CLEAR_THRESHOLD_FACTOR);
        let velocity_mps = crew.fix.to_gnss_fix().ground_velocity_mps;
        let unknown_speed_mps = self.config.separation.unknown_speed_mps;
        let speed_mps = velocity_mps.map_or(unknown_speed_mps, |[north, east]| north.hypot(east));
        let drift_s = (crew.age_ms as f64 / 1000.0).min(MAX_DRIFT_S);
        let travel_s = (drift_s + self.config.burned_ground_look_ahead_s) * scale;
        let margin_m = (self.config.burned_ground_margin_m + speed_mps * drift_s) * scale;
        let travel_m = speed_mps * travel_s;

        if self.clearances.len() <= unit.to_index() {
            (self.clearances).resize(unit.to_index() + 1, Clearance::default());
        }
        let clearance = &mut self.clearances[unit.to_index()];
        let point = self.burned_ground.project_fix(&crew.fix);
        let min_distance_m =
            clearance.radius_m - (self.burned_ground).compute_distance_m(clearance.center, point);
        if min_distance_m > margin_m.max(travel_m).max(EXIT_DISTANCE_M) {
            return None;
        }
        if min_distance_m <= 0.0 && self.burned_ground.contains_point(point) {
            return (self.burned_ground.find_nearest_exit(point)).map(Cause::InsideBurnedGround);
        }
        let edge = self.burned_ground.find_nearest_edge(point)?;
        *clearance = Clearance {
            center: point,
            radius_m: edge.distance_m.min(MAX_CLEARANCE_M),
        };
        let was_inside = matches!(raised_cause, Some(Cause::InsideBurnedGround(_)));
        if was_inside && edge.distance_m < EXIT_DISTANCE_M {
            // The crew has crossed the edge, so the exit lies away from it.
            return Some(Cause::InsideBurnedGround(Edge {
                distance_m: 0.0,
                bearing_deg: (edge.bearing_deg + 180.0) % 360.0,
            }));
        }
        // A crew of unknown velocity may be heading for the nearest edge.
        let is_heading_in = || {
            velocity_mps.is_none_or(|velocity_mps| {
                let path_m = velocity_mps.map(|axis_mps| axis_mps * travel_s);
                self.burned_ground.is_crossed_by_path(point, path_m)
            })
        };
        let is_near = edge.distance_m < margin_m || edge.distance_m < travel_m && is_heading_in();
        is_near.then_some(Cause::NearBurnedGround(edge))
    }
}
