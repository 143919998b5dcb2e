//! The body of `GET /v1/picture`.

use firemesh_alerts::{compute_fix_age_ms, compute_last_heard_ms};
use firemesh_interop::time::try_format_time;
use firemesh_types::{PictureEntry, Slot, Suspicion, TimeOrigin, Trust, UnitId, UnitKind, UnixMs};
use serde::{Deserialize, Serialize};

use super::messages::Assignment;
use super::snapshot::Snapshot;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Picture {
    /// The GNSS time that the ages refer to. `None` while the node does not know it.
    pub time: Option<String>,
    #[serde(default)]
    pub time_source: Option<TimeOrigin>,
    pub own_id: UnitId,
    pub stale_after_ms: u32,
    /// Every unit with a position, however old.
    pub units: Vec<Unit>,
    /// Enrolled units that were never heard, or were heard only without a position.
    pub units_without_position: Vec<UnitWithoutPosition>,
    #[serde(default)]
    pub retired_key_reports: Vec<RetiredKeyReport>,
}

/// A position under a revoked or replaced key that is later than the unit's entry. It is the true
/// last one if the node was away, and may also be a thief's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RetiredKeyReport {
    pub id: UnitId,
    pub key_epoch: u16,
    pub fix_time: Option<String>,
    pub age_ms: Option<u64>,
    #[serde(default)]
    pub age_max_ms: Option<u64>,
    pub latitude_deg: f64,
    pub longitude_deg: f64,
}

impl RetiredKeyReport {
    fn build(report: &PictureEntry, snapshot: &Snapshot) -> Option<Self> {
        let fix = report.report.fix?;
        let position = fix.to_gnss_fix();
        let age_ms = (snapshot.time_ms)
            .and_then(|now_ms| compute_fix_age_ms(report, snapshot.slot_ms, now_ms));
        Some(Self {
            id: report.key.unit,
            key_epoch: report.key.epoch,
            fix_time: try_format_time(fix.time_ms),
            age_ms,
            age_max_ms: snapshot.compute_max_age_ms(age_ms),
            latitude_deg: position.latitude_deg,
            longitude_deg: position.longitude_deg,
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unit {
    pub id: UnitId,
    pub callsign: String,
    pub kind: UnitKind,
    pub condition: Condition,
    pub trust: Trust,
    pub suspicion: Option<Suspicion>,
    pub key_epoch: u16,
    /// `None` for an entry from before the restart, which an old disk could move backwards.
    pub sequence: Option<Slot>,
    /// The entry comes from the node's disk, and no update has confirmed or replaced it yet.
    #[serde(default)]
    pub is_from_before_restart: bool,
    pub has_fix: bool,
    pub fix_time: Option<String>,
    pub age_ms: Option<u64>,
    #[serde(default)]
    pub age_max_ms: Option<u64>,
    pub last_heard_ms: Option<u64>,
    pub latitude_deg: f64,
    pub longitude_deg: f64,
    pub altitude_hae_m: Option<f64>,
    pub velocity_north_mps: Option<f64>,
    pub velocity_east_mps: Option<f64>,
    pub climb_mps: Option<f64>,
    #[serde(flatten)]
    pub assignment: Assignment,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnitWithoutPosition {
    pub id: UnitId,
    pub callsign: String,
    pub kind: UnitKind,
    pub condition: Condition,
    pub trust: Trust,
    pub key_epoch: Option<u16>,
    pub sequence: Option<Slot>,
    pub last_heard_ms: Option<u64>,
    /// The unit's node has been heard, and can sign no update until its receiver has a fix.
    #[serde(default)]
    pub is_waiting_for_first_fix: bool,
    #[serde(flatten)]
    pub assignment: Assignment,
}

impl UnitWithoutPosition {
    /// Returns false for a trusted viewer, which never signs a position and so is not missing.
    pub fn is_in_roll_call(&self) -> bool {
        (self.kind, self.condition) != (UnitKind::Viewer, Condition::NotHeard)
    }
}

/// The first of these that applies to a unit. Only `Live` is a position to rely on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    Revoked,
    Untrusted,
    Replaced,
    NotHeard,
    /// The unit is heard, and says that it has no fix.
    NoFix,
    /// The position is older than `stale_after_ms` or from before the restart, or its age is unknown.
    Stale,
    Suspect,
    Live,
}

impl Condition {
    pub const ALL: [Self; 8] = [
        Self::Live,
        Self::Suspect,
        Self::Stale,
        Self::NoFix,
        Self::NotHeard,
        Self::Replaced,
        Self::Untrusted,
        Self::Revoked,
    ];
}

impl Picture {
    pub fn find_callsign(&self, id: UnitId) -> Option<&str> {
        (self.iter_assignments()).find_map(|(unit, callsign, _)| (unit == id).then_some(callsign))
    }

    /// Returns the id, callsign and assignment of every unit, with a position or without.
    pub fn iter_assignments(&self) -> impl Iterator<Item = (UnitId, &str, &Assignment)> {
        let others = (self.units_without_position.iter())
            .map(|unit| (unit.id, &*unit.callsign, &unit.assignment));
        (self
            .units
            .iter()
            .map(|unit| (unit.id, &*unit.callsign, &unit.assignment)))
        .chain(others)
    }

    pub(super) fn build(snapshot: &Snapshot, stale_after_ms: u32) -> Self {
        let mut picture = Self {
            time: snapshot.time_ms.and_then(try_format_time),
            time_source: snapshot.time_origin,
            own_id: snapshot.own_unit,
            stale_after_ms,
            units: Vec::with_capacity(snapshot.units.len()),
            units_without_position: Vec::new(),
            retired_key_reports: (snapshot.retired_key_reports.iter())
                .filter_map(|report| RetiredKeyReport::build(report, snapshot))
                .collect(),
        };
        for unit in &snapshot.units {
            let profile = &unit.profile;
            let entry = unit.entry.as_ref();
            let compute_age = |compute: fn(&PictureEntry, u32, UnixMs) -> Option<u64>| {
                compute(entry?, snapshot.slot_ms, snapshot.time_ms?)
            };
            let age_ms = compute_age(compute_fix_age_ms);
            let last_heard_ms = compute_age(compute_last_heard_ms);
            let is_recent =
                |age_ms: Option<u64>| age_ms.is_some_and(|age| age <= stale_after_ms.into());
            let trust = snapshot.get_trust(unit);
            let condition = match (trust, entry) {
                (Trust::Revoked, _) => Condition::Revoked,
                (Trust::Untrusted, _) => Condition::Untrusted,
                (Trust::Replaced, _) => Condition::Replaced,
                (_, None) => Condition::NotHeard,
                (_, Some(entry)) if entry.is_from_before_restart => Condition::Stale,
                (_, Some(entry)) if !entry.report.has_fix && is_recent(last_heard_ms) => {
                    Condition::NoFix
                }
                _ if !is_recent(age_ms) => Condition::Stale,
                (_, Some(entry)) if entry.suspicion.is_some() => Condition::Suspect,
                _ => Condition::Live,
            };
            let sequence = unit.get_shown_sequence();
            let Some((entry, fix)) = entry.and_then(|entry| Some((entry, entry.report.fix?)))
            else {
                picture.units_without_position.push(UnitWithoutPosition {
                    id: profile.unit,
                    callsign: profile.callsign.clone(),
                    kind: profile.kind,
                    condition,
                    trust,
                    key_epoch: entry.map(|entry| entry.key.epoch),
                    sequence,
                    last_heard_ms,
                    is_waiting_for_first_fix: snapshot.waiting_units.contains(&profile.unit),
                    assignment: Assignment::build(snapshot, unit),
                });
                continue;
            };
            let position = fix.to_gnss_fix();
            picture.units.push(Unit {
                id: profile.unit,
                callsign: profile.callsign.clone(),
                kind: profile.kind,
                condition,
                trust,
                suspicion: entry.suspicion,
                key_epoch: entry.key.epoch,
                sequence,
                is_from_before_restart: entry.is_from_before_restart,
                has_fix: entry.report.has_fix,
                fix_time: try_format_time(fix.time_ms),
                age_ms,
                age_max_ms: snapshot.compute_max_age_ms(age_ms),
                last_heard_ms,
                latitude_deg: position.latitude_deg,
                longitude_deg: position.longitude_deg,
                altitude_hae_m: position.altitude_hae_m,
                velocity_north_mps: position.ground_velocity_mps.map(|[north, _]| north),
                velocity_east_mps: position.ground_velocity_mps.map(|[_, east]| east),
                climb_mps: position.climb_mps,
                assignment: Assignment::build(snapshot, unit),
            });
        }
        picture
    }
}
