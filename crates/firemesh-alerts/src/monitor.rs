//! The alert pass, and the state that gives it hysteresis.

use std::collections::BTreeMap;

use firemesh_types::{PictureEntry, Trust, UnitId, UnitKind, UnixMs};

use crate::approach::Motion;
use crate::conflict::find_conflicts;
use crate::{
    AgedFix, AlertConfig, Approach, BurnedGround, CLEAR_THRESHOLD_FACTOR, compute_fix_age_ms,
    compute_last_heard_ms,
};

/// After a longer interval between passes, the earlier alerts say nothing about now.
const MAX_PASS_INTERVAL_MS: i64 = 30_000;
/// A crew that was inside burned ground counts as inside until it is this far out.
const EXIT_DISTANCE_M: f64 = 10.0;
/// An older velocity says nothing about where a crew went.
const MAX_CREW_DRIFT_S: f64 = 30.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Alert {
    pub unit: UnitId,
    pub cause: Cause,
    /// The first pass that found the cause.
    pub raised_ms: UnixMs,
    /// The last pass that found it. Earlier than the latest pass while the alert is clearing.
    pub confirmed_ms: UnixMs,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cause {
    DroneConflict {
        other_unit: UnitId,
        approach: Approach,
    },
    InsideBurnedGround,
    NearBurnedGround {
        distance_m: f64,
    },
    /// `age_ms` is the age of the position, or for a unit without one the time since it was heard.
    Overdue {
        age_ms: u64,
    },
}

pub struct AlertMonitor {
    config: AlertConfig,
    alerts: BTreeMap<AlertKey, Alert>,
    last_pass_ms: UnixMs,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum AlertKey {
    Conflict([UnitId; 2]),
    BurnedGround(UnitId),
    Overdue(UnitId),
}

impl AlertMonitor {
    pub fn new(config: AlertConfig) -> Self {
        Self {
            config,
            alerts: BTreeMap::new(),
            last_pass_ms: 0,
        }
    }

    /// Runs one pass and returns every alert, ordered by kind and unit.
    ///
    /// An untrusted unit raises alerts, because it is still in the air or on the ground.
    /// A revoked unit raises none.
    pub fn update_alerts<'a>(
        &mut self,
        units: impl IntoIterator<Item = (UnitKind, &'a PictureEntry)>,
        burned_ground: Option<&BurnedGround>,
        slot_ms: u32,
        now_ms: UnixMs,
    ) -> Vec<Alert> {
        if now_ms.abs_diff(self.last_pass_ms) > MAX_PASS_INTERVAL_MS as u64 {
            self.alerts.clear();
        }
        self.last_pass_ms = now_ms;

        let config = self.config;
        let mut drones = Vec::new();
        for (kind, entry) in units {
            if entry.trust == Trust::Revoked {
                continue;
            }
            let unit = entry.key.unit;
            let age_ms = compute_fix_age_ms(entry, slot_ms, now_ms);
            let overdue_s = match kind {
                UnitKind::Crew => config.crew_overdue_s,
                UnitKind::Drone => config.drone_overdue_s,
            };
            if let Some(age_ms) = age_ms.or_else(|| compute_last_heard_ms(entry, slot_ms, now_ms))
                && age_ms as f64 > overdue_s * 1000.0
            {
                self.confirm_alert(unit, Cause::Overdue { age_ms });
            }
            let Some(fix) = entry.report.fix else {
                continue;
            };
            // A position of unknown age still alerts, with the widest margins.
            let max_drone_age_ms = (config.separation.max_age_s * 1000.0) as u64;
            let aged_fix = AgedFix {
                fix,
                age_ms: age_ms.unwrap_or(max_drone_age_ms),
            };
            match (kind, burned_ground) {
                (UnitKind::Drone, _) if aged_fix.age_ms <= max_drone_age_ms => {
                    drones.push((unit, Motion::new(&aged_fix, &config.separation)));
                }
                (UnitKind::Crew, Some(burned_ground)) => {
                    if let Some(cause) = self.assess_crew(unit, &aged_fix, burned_ground) {
                        self.confirm_alert(unit, cause);
                    }
                }
                _ => {}
            }
        }

        let is_raised = |pair| self.alerts.contains_key(&AlertKey::Conflict(pair));
        for ([unit, other_unit], approach) in find_conflicts(&drones, &config.separation, is_raised)
        {
            self.confirm_alert(
                unit,
                Cause::DroneConflict {
                    other_unit,
                    approach,
                },
            );
        }

        let clear_delay_ms = (config.clear_delay_s * 1000.0) as u64;
        self.alerts
            .retain(|_, alert| now_ms.abs_diff(alert.confirmed_ms) <= clear_delay_ms);
        self.alerts.values().copied().collect()
    }

    fn assess_crew(
        &self,
        unit: UnitId,
        crew: &AgedFix,
        burned_ground: &BurnedGround,
    ) -> Option<Cause> {
        if burned_ground.contains(&crew.fix) {
            return Some(Cause::InsideBurnedGround);
        }
        let distance_m = burned_ground.compute_edge_distance_m(&crew.fix);
        let raised_cause = self
            .alerts
            .get(&AlertKey::BurnedGround(unit))
            .map(|alert| alert.cause);
        if raised_cause == Some(Cause::InsideBurnedGround) && distance_m < EXIT_DISTANCE_M {
            return raised_cause;
        }
        let scale = raised_cause.map_or(1.0, |_| CLEAR_THRESHOLD_FACTOR);
        let velocity_mps = crew
            .fix
            .to_gnss_fix()
            .ground_velocity_mps
            .unwrap_or_default();
        let speed_mps = velocity_mps[0].hypot(velocity_mps[1]);
        let drift_s = (crew.age_ms as f64 / 1000.0).min(MAX_CREW_DRIFT_S);
        let travel_s = (drift_s + self.config.burned_ground_look_ahead_s) * scale;
        let is_within_margin =
            distance_m < (self.config.burned_ground_margin_m + speed_mps * drift_s) * scale;
        let is_heading_in = || {
            distance_m < speed_mps * travel_s
                && burned_ground
                    .is_crossed_by_path(&crew.fix, velocity_mps.map(|axis_mps| axis_mps * travel_s))
        };
        (is_within_margin || is_heading_in()).then_some(Cause::NearBurnedGround { distance_m })
    }

    fn confirm_alert(&mut self, unit: UnitId, cause: Cause) {
        let key = match cause {
            Cause::DroneConflict { other_unit, .. } => AlertKey::Conflict([unit, other_unit]),
            Cause::InsideBurnedGround | Cause::NearBurnedGround { .. } => {
                AlertKey::BurnedGround(unit)
            }
            Cause::Overdue { .. } => AlertKey::Overdue(unit),
        };
        let confirmed_ms = self.last_pass_ms;
        let raised_ms = self
            .alerts
            .get(&key)
            .map_or(confirmed_ms, |alert| alert.raised_ms);
        self.alerts.insert(
            key,
            Alert {
                unit,
                cause,
                raised_ms,
                confirmed_ms,
            },
        );
    }
}
