//! The alert pass, and the state that gives it hysteresis.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::sync::Arc;

use firemesh_types::{MessageId, PictureEntry, Trust, UnitId, UnitKind, UnixMs, ZoneKind};

use crate::airspace::Airspace;
use crate::crew::CrewMonitor;
use crate::severity::Severity;
use crate::zone::list_forbidden_kinds;
use crate::{
    AgedFix, AlertConfig, BurnedGround, Cause, IndexedZone, ReportedAircraft, StandDown,
    compute_fix_age_ms, compute_last_heard_ms,
};

/// What a pass reads of one enrolled unit.
#[derive(Clone, Copy, Debug)]
pub struct MonitoredUnit {
    pub unit: UnitId,
    pub kind: UnitKind,
    pub trust: Trust,
    /// There is a proof against its key. `trust` does not tell once the key is also revoked.
    pub is_marked: bool,
    pub entry: Option<PictureEntry>,
    /// Its newest open emergency.
    pub emergency: Option<MessageId>,
    pub stand_down: Option<StandDown>,
}

/// The newest fix of the node's own receiver, which the unit's entry does not show.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct UnsignedFix {
    pub aged_fix: AgedFix,
    /// The entry is an older position of the same device. Otherwise both raise alerts.
    pub supersedes_entry: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct PassTime {
    /// Times the delays, so that a correction of GNSS time neither shortens nor extends them.
    pub monotonic_ms: u64,
    pub gnss_ms: Option<UnixMs>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Alert {
    pub unit: UnitId,
    pub cause: Cause,
    /// Differs for each [`Transition::Raised`] of one monitor.
    pub occurrence_number: u64,
    /// How often this occurrence has grown worse, or the trust in one of its units has changed.
    pub escalation_count: u32,
    /// The first pass with a known GNSS time that found a cause of this kind.
    pub raised_ms: Option<UnixMs>,
    /// The latest pass did not find the cause.
    pub is_clearing: bool,
    /// The unit whose position in `cause` is unsigned, and that position.
    pub unsigned_fix: Option<(UnitId, AgedFix)>,
    /// The source of the position in `cause`, if it is a report under a retired key.
    pub retired_key_report: Option<PictureEntry>,
    confirmed_monotonic_ms: u64,
    severity: Severity,
    /// Of `unit`, and of the other unit of a conflict.
    distrusts: [Option<Distrust>; 2],
}

/// Where the position in a cause comes from.
#[derive(Clone, Copy)]
enum PositionSource {
    Entry,
    Unsigned(UnitId, AgedFix),
    RetiredKeyReport(PictureEntry),
}

/// The trust in a unit that is not trusted, and the epoch of the key that its entry shows.
type Distrust = (Trust, Option<u16>);

/// A change of an alert's kind is the clearing of one alert and the raising of another.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Transition {
    Raised(Alert),
    Cleared(Alert),
}

pub struct AlertMonitor {
    config: AlertConfig,
    slot_ms: u32,
    crew_monitor: Option<CrewMonitor>,
    /// Boxed, because keys arrive in order, which leaves the tree's nodes half empty.
    alerts: BTreeMap<AlertKey, Box<Alert>>,
    /// Since when each heard unit has had no position of known age. It may precede this host's boot.
    unknown_age_start_ms: BTreeMap<UnitId, i64>,
    unsigned_fix: Option<(UnitId, UnsignedFix)>,
    no_time_ages_ms: BTreeMap<UnitId, u64>,
    retired_key_reports: BTreeMap<UnitId, PictureEntry>,
    /// The units of the latest pass that are not trusted.
    distrusts: BTreeMap<UnitId, Distrust>,
    reported_aircraft: Vec<ReportedAircraft>,
    zones: Vec<Arc<IndexedZone>>,
    occurrence_count: u64,
    time_uncertainty_ms: u64,
    time: PassTime,
    transitions: Vec<Transition>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum AlertKey {
    Emergency(UnitId),
    Conflict([UnitId; 2]),
    ReportedConflict(UnitId, u32),
    BurnedGround(UnitId),
    Zone(UnitId, MessageId),
    Untrusted(UnitId),
    Overdue(UnitId),
}

impl AlertMonitor {
    pub fn new(config: AlertConfig, slot_ms: u32) -> Self {
        Self {
            config,
            slot_ms,
            crew_monitor: None,
            alerts: BTreeMap::new(),
            unknown_age_start_ms: BTreeMap::new(),
            unsigned_fix: None,
            no_time_ages_ms: BTreeMap::new(),
            retired_key_reports: BTreeMap::new(),
            distrusts: BTreeMap::new(),
            reported_aircraft: Vec::new(),
            zones: Vec::new(),
            occurrence_count: 0,
            time_uncertainty_ms: 0,
            time: PassTime::default(),
            transitions: Vec::new(),
        }
    }

    pub fn set_burned_ground(&mut self, burned_ground: Option<BurnedGround>) {
        self.crew_monitor = burned_ground.map(|ground| CrewMonitor::new(ground, self.config));
    }

    /// Gives the following passes the most by which `PassTime::gnss_ms` is behind. They add it to every age.
    pub fn set_time_uncertainty(&mut self, uncertainty_ms: u64) {
        self.time_uncertainty_ms = uncertainty_ms;
    }

    /// Gives the following passes the own unit's position, while the node cannot sign it.
    pub fn set_unsigned_fix(&mut self, unsigned_fix: Option<(UnitId, UnsignedFix)>) {
        self.unsigned_fix = unsigned_fix;
    }

    /// Gives the following passes the units that run and can sign no update, and for how long.
    pub fn set_no_time_ages(&mut self, ages_ms: BTreeMap<UnitId, u64>) {
        self.no_time_ages_ms = ages_ms;
    }

    /// Gives the following passes each unit's update under a retired key that is later than its entry.
    /// A thief may have signed it, so it can raise a crew's alert, and can neither end nor lower one.
    pub fn set_retired_key_reports(&mut self, reports: BTreeMap<UnitId, PictureEntry>) {
        self.retired_key_reports = reports;
    }

    /// Gives the following passes the aircraft that ADS-B reports.
    pub fn set_reported_aircraft(&mut self, aircraft: Vec<ReportedAircraft>) {
        self.reported_aircraft = aircraft;
    }

    /// Gives the following passes the zones that are in effect.
    pub fn set_zones(&mut self, zones: Vec<Arc<IndexedZone>>) {
        self.zones = zones;
    }

    /// Returns the alerts of the latest pass, ordered by kind and unit.
    pub fn iter_alerts(&self) -> impl Iterator<Item = &Alert> {
        self.alerts.values().map(Box::as_ref)
    }

    /// Runs one pass and returns what it changed.
    ///
    /// Trust suppresses no alert: an untrusted or revoked unit is still in the air or on the
    /// ground. Without GNSS time no age is known, so there are no conflict or overdue alerts.
    pub fn update_alerts(&mut self, units: &[MonitoredUnit], time: PassTime) -> Vec<Transition> {
        self.time = time;
        self.distrusts = (units.iter().filter(|unit| unit.trust != Trust::Trusted))
            .map(|unit| {
                (
                    unit.unit,
                    (unit.trust, unit.entry.map(|entry| entry.key.epoch)),
                )
            })
            .collect();
        for alert in self.alerts.values_mut() {
            alert.is_clearing = true;
        }
        let mut airspace = Airspace::default();
        for monitored in units {
            self.assess_unit(monitored, &mut airspace);
        }
        let is_raised = |pair| self.alerts.contains_key(&AlertKey::Conflict(pair));
        let mut conflicts =
            airspace.find_conflicts(&self.config, self.time_uncertainty_ms, is_raised);
        let is_raised = |unit, address| {
            self.alerts
                .contains_key(&AlertKey::ReportedConflict(unit, address))
        };
        conflicts.extend(airspace.find_reported_conflicts(
            &self.reported_aircraft,
            &self.config,
            is_raised,
        ));
        for (unit, cause) in conflicts {
            let is_party = |own| unit == own || cause.get_other_unit() == Some(own);
            let source = (airspace.unsigned_fix.filter(|&(own, _)| is_party(own)))
                .map_or(PositionSource::Entry, |(own, fix)| {
                    PositionSource::Unsigned(own, fix)
                });
            self.confirm_alert(unit, cause, source);
        }

        let clear_delay_ms = (self.config.clear_delay_s * 1000.0) as u64;
        let cleared_alerts = self.alerts.extract_if(.., |_, alert| {
            // A signed cancellation cannot flicker.
            alert.is_clearing && matches!(alert.cause, Cause::Emergency(_))
                || time.monotonic_ms.abs_diff(alert.confirmed_monotonic_ms) > clear_delay_ms
        });
        (self.transitions).extend(cleared_alerts.map(|(_, alert)| Transition::Cleared(*alert)));
        std::mem::take(&mut self.transitions)
    }

    /// Confirms the alerts that concern only `monitored`, and adds it to `airspace` if it flies.
    fn assess_unit(&mut self, monitored: &MonitoredUnit, airspace: &mut Airspace) {
        let MonitoredUnit { unit, kind, .. } = *monitored;
        // A drone leaves the search for conflicts only once it is overdue.
        let max_airborne_age_s =
            (self.config.separation.max_age_s).max(self.config.drone_overdue_s);
        let max_airborne_age_ms = (max_airborne_age_s * 1000.0) as u64;
        let unsigned = (self.unsigned_fix).and_then(|(own, fix)| (own == unit).then_some(fix));
        let fix_age_ms = (monitored.entry).and_then(|entry| self.compute_max_age_ms(&entry));
        // A position of unknown age still alerts, with the widest margins.
        let age_ms = fix_age_ms.unwrap_or(match kind.is_airborne() {
            true => max_airborne_age_ms,
            false => u64::MAX,
        });
        let signed = (monitored.entry.and_then(|entry| entry.report.fix))
            .filter(|_| !unsigned.is_some_and(|fix| fix.supersedes_entry))
            .map(|fix| AgedFix { fix, age_ms });
        let unsigned = unsigned.map(|UnsignedFix { aged_fix, .. }| AgedFix {
            age_ms: aged_fix.age_ms.saturating_add(self.time_uncertainty_ms),
            ..aged_fix
        });
        let last_fix = unsigned.or(signed).map(|last| last.fix);
        let stand_down = (monitored.stand_down).filter(|state| state.is_in_effect(kind, last_fix));

        if let Some(id) = monitored.emergency {
            let source = unsigned.map_or(PositionSource::Entry, |own| {
                PositionSource::Unsigned(unit, own)
            });
            self.confirm_alert(unit, Cause::Emergency(id), source);
        }
        if monitored.is_marked {
            self.confirm_alert(unit, Cause::Untrusted, PositionSource::Entry);
        }
        if let Some(cause) = self.assess_age(monitored, fix_age_ms)
            && stand_down.is_none()
        {
            self.confirm_alert(unit, cause, PositionSource::Entry);
        }
        let is_reporting = unsigned.is_some() || self.find_overdue_cause(kind, age_ms).is_none();
        for &zone_kind in list_forbidden_kinds(kind) {
            // A drop endangers what is on the ground too, while it is still there.
            if stand_down.is_none() || is_reporting && zone_kind == ZoneKind::DropZone {
                self.confirm_zone_alert(unit, zone_kind, signed, unsigned);
            }
        }
        if kind.is_airborne() && stand_down.is_none() {
            let is_current =
                |fix: &AgedFix| self.time.gnss_ms.is_some() && fix.age_ms <= max_airborne_age_ms;
            airspace.add_unit(
                unit,
                kind,
                signed.filter(is_current),
                unsigned.filter(is_current),
            );
        } else if (kind == UnitKind::Crew || kind.is_airborne())
            && (monitored.entry.is_some() || unsigned.is_some())
            // The fire may since have reached the spot where a device was switched off.
            && (stand_down.zip(last_fix)).is_none_or(|(state, fix)| is_reporting || state.precedes_fix(&fix))
        {
            let has_margin = stand_down.is_none() || is_reporting && kind == UnitKind::Crew;
            self.confirm_crew_alert(unit, signed, unsigned, has_margin);
        }
    }

    /// Each zone has an alert of its own, so that an acknowledged one hides no other.
    fn confirm_zone_alert(
        &mut self,
        unit: UnitId,
        kind: ZoneKind,
        signed: Option<AgedFix>,
        unsigned: Option<AgedFix>,
    ) {
        let zones = self.zones.iter().filter(|zone| zone.kind == kind);
        let causes = Vec::from_iter(zones.filter_map(|zone| {
            let raised_alert = self.alerts.get(&AlertKey::Zone(unit, zone.id));
            let mut positions = (unsigned.into_iter())
                .map(|own| (own, PositionSource::Unsigned(unit, own)))
                .chain(signed.map(|last| (last, PositionSource::Entry)));
            let assessed = positions.find_map(|(position, source)| {
                Some((
                    zone.assess_fix(&position.fix, raised_alert.is_some())?,
                    source,
                ))
            });
            // The loss of the position ends no alert.
            let held = raised_alert.filter(|_| signed.or(unsigned).is_none());
            assessed.or(held.map(|alert| (alert.cause, PositionSource::Entry)))
        }));
        for (cause, source) in causes {
            self.confirm_alert(unit, cause, source);
        }
    }

    /// Without `has_margin`, only a position inside burned ground alerts.
    /// The more urgent cause counts. Of equal ones, that of the unsigned fix does, then the entry's,
    /// then the latest report's.
    fn confirm_crew_alert(
        &mut self,
        unit: UnitId,
        signed: Option<AgedFix>,
        unsigned: Option<AgedFix>,
        has_margin: bool,
    ) {
        let raised_alert = (self.alerts.get(&AlertKey::BurnedGround(unit))).map(|alert| **alert);
        let raising_report = raised_alert.and_then(|alert| alert.retired_key_report);
        // A later report does not displace the one that has raised the alert.
        let reports = (self.retired_key_reports.get(&unit).copied())
            .map(|latest| [raising_report, Some(latest)]);
        let reported = reports
            .into_iter()
            .flatten()
            .flatten()
            .filter_map(|report| {
                let age_ms = self.compute_max_age_ms(&report);
                let crew = AgedFix {
                    fix: report.report.fix?,
                    age_ms: age_ms.unwrap_or(u64::MAX),
                };
                Some((crew, PositionSource::RetiredKeyReport(report)))
            });
        let positions = (Vec::from_iter(reported).into_iter())
            .chain(signed.map(|crew| (crew, PositionSource::Entry)))
            .chain(unsigned.map(|crew| (crew, PositionSource::Unsigned(unit, crew))));
        let raised_cause = raised_alert.map(|alert| alert.cause);
        // Only a position outside the perimeter ends an alert, never the loss of either.
        let held =
            raised_alert.filter(|_| self.crew_monitor.is_none() || signed.or(unsigned).is_none());
        let held = held.map(|alert| {
            let source = match (alert.retired_key_report, unsigned) {
                (Some(report), _) => PositionSource::RetiredKeyReport(report),
                (None, Some(crew)) => PositionSource::Unsigned(unit, crew),
                (None, None) => PositionSource::Entry,
            };
            (alert.cause, source)
        });
        let assessed = positions.filter_map(|(crew, source)| {
            let cause = (self.crew_monitor.as_mut()?).assess_crew(unit, &crew, raised_cause)?;
            Some((cause, source))
        });
        let is_inside = |cause: &Cause| matches!(cause, Cause::InsideBurnedGround(_));
        let causes = held.into_iter().chain(assessed);
        if let Some((cause, source)) = causes.max_by_key(|(cause, _)| is_inside(cause))
            && (has_margin || is_inside(&cause))
        {
            self.confirm_alert(unit, cause, source);
        }
    }

    fn compute_max_age_ms(&self, entry: &PictureEntry) -> Option<u64> {
        let age_ms = compute_fix_age_ms(entry, self.slot_ms, self.time.gnss_ms?)?;
        Some(age_ms.saturating_add(self.time_uncertainty_ms))
    }

    fn assess_age(&mut self, monitored: &MonitoredUnit, fix_age_ms: Option<u64>) -> Option<Cause> {
        let MonitoredUnit { unit, kind, .. } = *monitored;
        let Some(entry) = &monitored.entry else {
            let age_ms = *self.no_time_ages_ms.get(&unit)?;
            // The age goes on if the unit's first updates have no position.
            let start_ms = (self.time.monotonic_ms as i64).saturating_sub_unsigned(age_ms);
            self.unknown_age_start_ms.insert(unit, start_ms);
            return self.find_overdue_cause(kind, age_ms);
        };
        let now_ms = self.time.gnss_ms?;
        let age_ms = if let Some(age_ms) = fix_age_ms {
            self.unknown_age_start_ms.remove(&unit);
            age_ms
        } else {
            let monotonic_ms = self.time.monotonic_ms as i64;
            let start_ms = *self
                .unknown_age_start_ms
                .entry(unit)
                .or_insert(monotonic_ms);
            let last_heard_ms = compute_last_heard_ms(entry, self.slot_ms, now_ms);
            (monotonic_ms.saturating_sub(start_ms).max(0) as u64).max(last_heard_ms.unwrap_or(0))
        };
        self.find_overdue_cause(kind, age_ms)
    }

    fn find_overdue_cause(&self, kind: UnitKind, age_ms: u64) -> Option<Cause> {
        let overdue_s = match kind {
            UnitKind::Viewer => return None,
            UnitKind::Crew | UnitKind::Repeater => self.config.crew_overdue_s,
            UnitKind::Drone | UnitKind::Aircraft => self.config.drone_overdue_s,
        };
        (age_ms as f64 > overdue_s * 1000.0).then_some(Cause::Overdue { age_ms })
    }

    fn confirm_alert(&mut self, unit: UnitId, cause: Cause, source: PositionSource) {
        let key = match cause {
            Cause::Emergency(_) => AlertKey::Emergency(unit),
            Cause::AircraftConflict { other_unit, .. }
            | Cause::DroneConflict { other_unit, .. } => AlertKey::Conflict([unit, other_unit]),
            Cause::InsideBurnedGround(_) | Cause::NearBurnedGround(_) => {
                AlertKey::BurnedGround(unit)
            }
            Cause::ReportedAircraftConflict { address, .. } => {
                AlertKey::ReportedConflict(unit, address)
            }
            Cause::InsideZone { zone, .. } => AlertKey::Zone(unit, zone),
            Cause::Untrusted => AlertKey::Untrusted(unit),
            Cause::Overdue { .. } => AlertKey::Overdue(unit),
        };
        let previous = self.alerts.get(&key).map(|alert| **alert);
        let continued = previous.filter(|alert| discriminant(&alert.cause) == discriminant(&cause));
        let other_unit = cause.get_other_unit().unwrap_or(unit);
        let distrusts = [unit, other_unit].map(|unit| self.distrusts.get(&unit).copied());
        let (occurrence_number, escalation_count, severity) = match continued {
            Some(alert) => {
                let mut severity = alert.severity;
                let has_escalated = severity.update(&cause, &self.config)
                    || distrusts != alert.distrusts
                    || matches!(cause, Cause::Emergency(_)) && cause != alert.cause;
                (
                    alert.occurrence_number,
                    alert.escalation_count + u32::from(has_escalated),
                    severity,
                )
            }
            None => {
                self.occurrence_count += 1;
                (self.occurrence_count, 0, Severity::measure(&cause))
            }
        };
        let alert = Alert {
            unit,
            cause,
            occurrence_number,
            escalation_count,
            raised_ms: (continued.and_then(|alert| alert.raised_ms)).or(self.time.gnss_ms),
            is_clearing: false,
            unsigned_fix: match source {
                PositionSource::Unsigned(unit, fix) => Some((unit, fix)),
                _ => None,
            },
            retired_key_report: match source {
                PositionSource::RetiredKeyReport(report) => Some(report),
                _ => None,
            },
            confirmed_monotonic_ms: self.time.monotonic_ms,
            severity,
            distrusts,
        };
        (self.alerts.entry(key))
            .and_modify(|held| **held = alert)
            .or_insert_with(|| Box::new(alert));
        if continued.is_none() {
            self.transitions.extend(previous.map(Transition::Cleared));
            self.transitions.push(Transition::Raised(alert));
        }
    }
}
