//! Evaluates the alerts once a second and at each request, and publishes their transitions.

mod coverage;
mod lost_positions;
mod messages;
mod perimeter;
mod report;
mod text;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use anyhow::anyhow;
use firemesh_alerts::{
    AlertConfig, AlertMonitor, BurnedGround, FlightDetector, MonitoredUnit, PassTime, Transition,
};
use firemesh_interop::time::try_format_time;
use firemesh_types::{Trust, UnitId, UnixMs};

use self::coverage::{Coverage, PerimeterVersions};
use self::lost_positions::{LostPositions, UnitsWithoutFix};
pub use self::messages::EmergencyDetails;
use self::messages::list_open_emergencies;
pub(crate) use self::messages::{find_stand_down, list_acknowledging_units};
use self::perimeter::PerimeterCache;
pub use self::perimeter::{LoadedPerimeter, PerimeterSummary};
pub use self::report::*;
use crate::adsb::{convert_track, list_tracks};
use crate::clock::read_monotonic_clock;
use crate::essential_thread::spawn_essential_thread;
use crate::handle::NodeHandle;
use crate::position::{find_unsigned_fix, lock_mutex};

const PASS_INTERVAL: Duration = Duration::from_secs(1);

type Subscriber = Box<dyn FnMut(&AlertTransition) + Send>;

/// Clones share one state, so the API, the outputs and the alert log agree.
#[derive(Clone)]
pub struct AlertEvaluator {
    config: AlertConfig,
    node: NodeHandle,
    state: Arc<Mutex<EvaluatorState>>,
    /// Apart from `state`, so that an output waits for no pass.
    flights: Arc<Mutex<FlightDetector>>,
}

struct EvaluatorState {
    monitor: AlertMonitor,
    /// Prefixes the occurrence numbers. It is random, because an old or empty disk would repeat a
    /// stored counter, and a wrong clock a time.
    boot_id: u64,
    coverage: Coverage,
    heard_without_position_count: usize,
    lost_positions: LostPositions,
    units_without_fix: UnitsWithoutFix,
    /// The age at which every kind of unit is overdue.
    overdue_ms: u64,
    flights: Arc<Mutex<FlightDetector>>,
    perimeter_cache: PerimeterCache,
    subscribers: Vec<Subscriber>,
    log_directory: Option<PathBuf>,
    /// Reused by each pass.
    units: Vec<MonitoredUnit>,
}

impl AlertEvaluator {
    pub fn new(config: AlertConfig, node: NodeHandle) -> anyhow::Result<Self> {
        (config.validate()).map_err(|error| anyhow!("api.alerts.{error}"))?;
        let (own_unit, slot_ms) = node.read_state(|state| (state.own_unit, state.slot_ms));
        let state = EvaluatorState {
            monitor: AlertMonitor::new(config, slot_ms),
            boot_id: getrandom::u64()?,
            coverage: Coverage::new(own_unit, slot_ms),
            heard_without_position_count: 0,
            lost_positions: LostPositions::default(),
            units_without_fix: UnitsWithoutFix::default(),
            overdue_ms: (config.crew_overdue_s.max(config.drone_overdue_s) * 1000.0).ceil() as u64,
            flights: Arc::default(),
            perimeter_cache: PerimeterCache::default(),
            subscribers: Vec::new(),
            log_directory: None,
            units: Vec::new(),
        };
        Ok(Self {
            config,
            node,
            flights: Arc::clone(&state.flights),
            state: Arc::new(Mutex::new(state)),
        })
    }

    pub fn get_config(&self) -> &AlertConfig {
        &self.config
    }

    /// Calls `subscriber` with each later transition, in order. It must neither block nor call
    /// this evaluator.
    pub fn subscribe(&self, subscriber: impl FnMut(&AlertTransition) + Send + 'static) {
        self.lock_state().subscribers.push(Box::new(subscriber));
    }

    pub(crate) fn set_log_directory(&self, directory: &Path) -> io::Result<()> {
        let units_without_fix = UnitsWithoutFix::open(directory)?;
        let mut evaluator = self.lock_state();
        evaluator.log_directory = Some(directory.to_owned());
        evaluator.units_without_fix = units_without_fix;
        Ok(())
    }

    /// Returns the drones and aircraft whose stand-down a flight had ended at the latest pass.
    pub(crate) fn list_flown_units(&self) -> BTreeSet<UnitId> {
        lock_mutex(&self.flights).iter_flown_units().collect()
    }

    /// Each of `units` is overdue while it has no entry.
    pub(crate) fn set_retired_units(&self, units: Vec<UnitId>) {
        self.lock_state().lost_positions.units = units;
    }

    /// Returns where the transitions are logged, if they are.
    pub(crate) fn get_log_directory(&self) -> Option<PathBuf> {
        self.lock_state().log_directory.clone()
    }

    /// Runs passes on a thread of its own until the process ends.
    pub fn start_passes(&self) -> io::Result<()> {
        let evaluator = self.clone();
        spawn_essential_thread("alerts", move || {
            loop {
                evaluator.lock_state().run_pass(&evaluator.node);
                thread::sleep(PASS_INTERVAL);
            }
        })
    }

    /// Runs a pass first, so that the report is as current as the picture.
    pub fn build_report(&self) -> AlertReport {
        let mut evaluator = self.lock_state();
        let now_ms = evaluator.run_pass(&self.node);
        let mut alerts: Vec<_> = self.node.read_state(|state| {
            let alerts = evaluator.monitor.iter_alerts();
            Vec::from_iter(
                alerts.map(|alert| Alert::build(alert, evaluator.boot_id, state, now_ms)),
            )
        });
        alerts.sort_by_key(|alert| alert.kind);
        let perimeter = evaluator.perimeter_cache.get_perimeter();
        let mut incomplete_reasons = Vec::from_iter(evaluator.coverage.incomplete_reason);
        if perimeter.is_err() {
            incomplete_reasons.push(IncompleteReason::UnreadablePerimeter);
        }
        AlertReport {
            time: now_ms.and_then(try_format_time),
            has_perimeter: matches!(perimeter, Ok(Some(_))),
            never_heard_count: evaluator.coverage.never_heard_count,
            heard_without_position_count: evaluator.heard_without_position_count,
            alerts: (!alerts.is_empty() || incomplete_reasons.is_empty()).then_some(alerts),
            incomplete_reasons,
        }
    }

    /// Returns why the picture was incomplete at the latest pass.
    pub(crate) fn get_incomplete_reason(&self) -> Option<IncompleteReason> {
        self.lock_state().coverage.incomplete_reason
    }

    /// Returns whether, at the latest pass, a neighbour had held a newer perimeter or further messages for seconds.
    pub(crate) fn is_record_overdue(&self) -> bool {
        self.lock_state().coverage.is_record_overdue
    }

    /// Fails if the node holds a perimeter that it cannot read.
    pub fn load_perimeter(&self) -> Result<Option<Arc<LoadedPerimeter>>, String> {
        let mut evaluator = self.lock_state();
        evaluator.refresh_perimeter(&self.node);
        evaluator.perimeter_cache.get_perimeter()
    }

    fn lock_state(&self) -> MutexGuard<'_, EvaluatorState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl EvaluatorState {
    /// Returns the pass's GNSS time.
    fn run_pass(&mut self, node: &NodeHandle) -> Option<UnixMs> {
        self.refresh_perimeter(node);
        self.units.clear();
        let time = node.read_state(|state| {
            self.coverage.is_unheard = state.status.is_unheard;
            self.coverage.has_withheld_position = state.status.has_withheld_position;
            self.coverage.has_missing_messages = state.status.has_missing_messages;
            let emergencies = BTreeMap::from_iter(list_open_emergencies(&state.messages));
            let units = state.units.iter().flatten().map(|unit| MonitoredUnit {
                unit: unit.profile.unit,
                kind: unit.profile.kind,
                trust: state.get_trust(unit),
                is_marked: state.get_trust(unit) == Trust::Untrusted
                    || (unit.entry).is_some_and(|entry| state.marked_keys.contains(&entry.key)),
                entry: unit.entry,
                emergency: emergencies.get(&unit.profile.unit).copied(),
                stand_down: find_stand_down(&state.messages, unit.profile.unit),
            });
            self.units.extend(units);
            lock_mutex(&self.flights).remove_ended_stand_downs(&mut self.units);
            self.heard_without_position_count = (state.units.iter().flatten())
                .filter(|unit| unit.profile.kind.is_origin())
                .filter(|unit| {
                    unit.entry.is_some_and(|entry| entry.report.fix.is_none())
                        || state.is_waiting_for_first_fix(unit)
                })
                .count();
            (self.monitor).set_retired_key_reports(state.retired_key_reports.clone());
            let now = read_monotonic_clock();
            let unsigned_fix = find_unsigned_fix(state, now).map(|fix| (state.own_unit, fix));
            self.monitor.set_unsigned_fix(unsigned_fix);
            (self.monitor).set_reported_aircraft(Vec::from_iter(
                list_tracks(state, now).iter().map(convert_track),
            ));
            (self.monitor).set_zones(state.messages.iter_zone_indexes().cloned().collect());
            (self.monitor).set_time_uncertainty(state.compute_time_uncertainty_ms());
            let time = PassTime {
                monotonic_ms: now.micros / 1000,
                gnss_ms: state.get_gnss_time_ms(now),
            };
            let mut ages_ms = state.status.no_time_ages_ms.clone();
            (self.units_without_fix).merge_ages(time, &self.units, self.overdue_ms, &mut ages_ms);
            ages_ms.extend(
                self.lost_positions
                    .list_ages_ms(time, state.status.has_withheld_position),
            );
            self.monitor.set_no_time_ages(ages_ms);
            time
        });
        let loaded = self.perimeter_cache.get_perimeter().unwrap_or_default();
        let perimeter = PerimeterVersions {
            held: loaded.map_or(0, |loaded| loaded.version),
            announced: node.read_state(|state| state.status.announced_perimeter_version),
        };
        self.coverage.update(&self.units, perimeter, time);
        for transition in self.monitor.update_alerts(&self.units, time) {
            let (change, alert) = match transition {
                Transition::Raised(alert) => (AlertChange::Raised, alert),
                Transition::Cleared(alert) => (AlertChange::Cleared, alert),
            };
            for subscriber in &mut self.subscribers {
                subscriber(&AlertTransition {
                    time_ms: time.gnss_ms,
                    change,
                    alert: node.read_state(|state| {
                        Alert::build(&alert, self.boot_id, state, time.gnss_ms)
                    }),
                });
            }
        }
        time.gnss_ms
    }

    fn refresh_perimeter(&mut self, node: &NodeHandle) {
        if (self.perimeter_cache).replace(node.read_state(|state| state.perimeter.clone())) {
            let loaded = self.perimeter_cache.get_perimeter().unwrap_or_default();
            let burned_ground = loaded.map(|loaded| BurnedGround::new(&loaded.perimeter));
            self.monitor.set_burned_ground(burned_ground);
        }
    }
}
