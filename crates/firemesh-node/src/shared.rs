//! The state that the protocol thread publishes to the API and the outputs.

use std::collections::BTreeMap;
use std::sync::Arc;

use firemesh_interop::adsb::{AdsbTable, TrafficReports};
use firemesh_interop::mavlink::BatteryMonitor;
use firemesh_types::{
    FeedEvent, HealthReport, KeyId, Message, MessageBody, Monotonic, PictureEntry, ProtocolStatus,
    Slot, TimeBase, TimeBound, TimeOrigin, Trust, UnitId, UnitProfile, UnitRole, UnixMs,
};

use crate::clock::read_monotonic_clock;
use crate::history::fill::FillStatus;
use crate::link::LinkHealth;
use crate::messages::MessageBoard;
use crate::radio::BroadcastRepeater;
use crate::source_health::SourceHealth;
use crate::storage::PictureBarrier;
use crate::tracks::{TRACK_INTERVAL_MS, Tracks};

/// How far the times of two boots may differ, through the delay of the position source.
const BOOT_TIME_MARGIN_MS: UnixMs = 2000;
/// A slot that never comes, so that its entry has no age.
const UNKNOWN_SLOT: Slot = Slot::MAX;

pub type HealthReports = BTreeMap<UnitId, Arc<HealthReport>>;

/// One unit as this node knows it.
#[derive(Clone, Debug)]
pub struct UnitState {
    pub profile: Arc<UnitProfile>,
    /// `None` until the unit is first heard.
    pub entry: Option<PictureEntry>,
    pub role: Option<UnitRole>,
    certified_division: Option<Arc<str>>,
    /// The highest sequence number that this boot or an earlier one has shown.
    max_sequence: Slot,
    /// Of `entry`, and of the next.
    age_offset_ms: u64,
}

impl UnitState {
    /// Returns the division that command has assigned, or else the certified one.
    pub fn get_division<'a>(&'a self, messages: &'a MessageBoard) -> Option<&'a str> {
        (messages.get_assigned_division(self.profile.unit))
            .or(self.certified_division.as_deref())
            .filter(|division| !division.is_empty())
    }

    /// As `get_division`, with those that a retired key has assigned or may have replaced.
    pub fn list_possible_divisions<'a>(&'a self, messages: &'a MessageBoard) -> Vec<&'a str> {
        messages.list_possible_divisions(self.profile.unit, self.certified_division.as_deref())
    }

    /// Returns the number to show, which never decreases. After the correction of a time that was
    /// ahead, updates have none until they pass those of that time.
    pub fn get_shown_sequence(&self) -> Option<Slot> {
        let entry = self.entry.filter(|entry| !entry.is_from_before_restart)?;
        (entry.sequence >= self.max_sequence).then_some(entry.sequence)
    }
}

/// The picture, kept current by applying the protocol's feed. Readers copy what they need and
/// release the lock at once, so that a slow client never delays the node.
#[derive(Clone, Debug)]
pub struct NodeState {
    pub own_unit: UnitId,
    pub slot_ms: u32,
    /// Lets the API verify and describe a proof.
    pub authority_public_key: Option<[u8; 32]>,
    /// `None` while the node does not know GNSS time.
    pub time_base: Option<TimeBase>,
    pub time_bound: Option<TimeBound>,
    /// Indexed by unit.
    pub units: Vec<Option<UnitState>>,
    /// Each unit's latest position under a retired key, while it is later than the unit's entry.
    pub retired_key_reports: BTreeMap<UnitId, PictureEntry>,
    pub tracks: Tracks,
    pub adsb: AdsbTable,
    /// Those of other units.
    pub traffic_reports: TrafficReports,
    pub messages: MessageBoard,
    pub health_reports: HealthReports,
    pub vehicle_battery: BatteryMonitor,
    pub marked_keys: Vec<KeyId>,
    /// The epoch of the newest key of each unit whose first key was replaced.
    pub newest_epochs: BTreeMap<UnitId, u16>,
    /// The highest revoked epoch of each unit that has one.
    pub revoked_epochs: BTreeMap<UnitId, u16>,
    /// The version and the signed payload.
    pub perimeter: Option<(u32, Arc<[u8]>)>,
    /// The last record that was refused because it contradicts a held one.
    pub refused_record: Option<String>,
    pub status: ProtocolStatus,
    /// `None` if the configuration has no `[position]` table.
    pub position_source: Option<SourceHealth>,
    /// The name and health of each output that leads to one device.
    pub outputs: Vec<(String, LinkHealth)>,
    pub history_fill: Option<FillStatus>,
    pub sent_airtime_fraction: f64,
    pub heard_airtime_fraction: f64,
    pub broadcast_repeater: Option<BroadcastRepeater>,
    /// From the picture file, until each unit is enrolled.
    pub stored_max_sequences: BTreeMap<UnitId, Slot>,
    pub picture_barrier: PictureBarrier,
    pub(crate) started_at: Monotonic,
    /// The entries of the last boot as they were stored, until they are replaced.
    pub(crate) stored_entries: BTreeMap<UnitId, PictureEntry>,
}

impl NodeState {
    pub fn new(own_unit: UnitId, slot_ms: u32) -> Self {
        Self {
            own_unit,
            slot_ms,
            authority_public_key: None,
            time_base: None,
            time_bound: None,
            units: Vec::new(),
            retired_key_reports: BTreeMap::new(),
            tracks: Tracks::default(),
            adsb: AdsbTable::default(),
            traffic_reports: TrafficReports::default(),
            messages: MessageBoard::default(),
            health_reports: BTreeMap::new(),
            vehicle_battery: BatteryMonitor::default(),
            marked_keys: Vec::new(),
            newest_epochs: BTreeMap::new(),
            revoked_epochs: BTreeMap::new(),
            perimeter: None,
            refused_record: None,
            status: ProtocolStatus::default(),
            position_source: None,
            outputs: Vec::new(),
            history_fill: None,
            sent_airtime_fraction: 0.0,
            heard_airtime_fraction: 0.0,
            broadcast_repeater: None,
            stored_max_sequences: BTreeMap::new(),
            picture_barrier: PictureBarrier::default(),
            started_at: read_monotonic_clock(),
            stored_entries: BTreeMap::new(),
        }
    }

    pub fn get_gnss_time_ms(&self, now: Monotonic) -> Option<UnixMs> {
        self.time_base.map(|time_base| time_base.to_unix_ms(now))
    }

    pub fn get_division(&self, unit: UnitId) -> Option<&str> {
        (self.units.get(unit.to_index())?.as_ref()?).get_division(&self.messages)
    }

    /// Returns an empty text for an unknown unit.
    pub fn get_callsign(&self, unit: UnitId) -> &str {
        let state = self.units.get(unit.to_index()).and_then(Option::as_ref);
        state.map_or("", |state| &state.profile.callsign)
    }

    pub fn has_command_role(&self, unit: UnitId) -> bool {
        matches!(self.units.get(unit.to_index()), Some(Some(state)) if state.role == Some(UnitRole::Command))
    }

    /// Returns the most by which `get_gnss_time_ms` is behind the true time.
    pub fn compute_time_uncertainty_ms(&self) -> u64 {
        (self.time_bound.zip(self.time_base))
            .map_or(0, |(bound, base)| bound.compute_uncertainty_ms(base))
    }

    pub fn get_time_origin(&self) -> Option<TimeOrigin> {
        let origin = (self.time_bound).map_or(TimeOrigin::Receiver, |bound| bound.origin);
        self.time_base.and(Some(origin))
    }

    /// Returns the trust in the shown update's key, or in the newest key if no update is shown.
    pub fn get_trust(&self, state: &UnitState) -> Trust {
        (state.entry).map_or_else(
            || self.get_newest_key_trust(state.profile.unit),
            |entry| entry.trust,
        )
    }

    pub fn get_newest_key_trust(&self, unit: UnitId) -> Trust {
        let epoch = self.newest_epochs.get(&unit).copied().unwrap_or(0);
        if self.revoked_epochs.get(&unit) >= Some(&epoch) {
            Trust::Revoked
        } else if self.marked_keys.contains(&KeyId { unit, epoch }) {
            Trust::Untrusted
        } else {
            Trust::Trusted
        }
    }

    /// Returns whether the unit is known to run, and has no update because its receiver has had no fix.
    pub fn is_waiting_for_first_fix(&self, state: &UnitState) -> bool {
        let unit = state.profile.unit;
        let lacks_own_fix =
            || (self.position_source.as_ref()).is_some_and(|source| source.newest_fix.is_none());
        state.entry.is_none()
            && (self.status.no_time_ages_ms.contains_key(&unit)
                || unit == self.own_unit && lacks_own_fix())
    }

    pub fn apply_event(&mut self, event: &FeedEvent) {
        match event {
            FeedEvent::TimeSet(time_base) => {
                let has_stepped_back = |previous: TimeBase| {
                    previous
                        .offset_micros
                        .saturating_sub(time_base.offset_micros)
                        > TRACK_INTERVAL_MS * 1000
                };
                if self
                    .time_base
                    .replace(*time_base)
                    .is_none_or(has_stepped_back)
                {
                    let now_ms = time_base.to_unix_ms(read_monotonic_clock());
                    self.tracks.remove_points_after(now_ms + TRACK_INTERVAL_MS);
                    // Such a report would read too young once its time comes.
                    self.retired_key_reports.retain(|_, report| {
                        let max_ms = (now_ms + TRACK_INTERVAL_MS)
                            .saturating_add_unsigned(report.age_offset_ms);
                        (report.report.fix).is_some_and(|fix| fix.time_ms <= max_ms)
                    });
                }
                for unit in Vec::from_iter(self.stored_entries.keys().copied()) {
                    self.check_stored_slot(unit);
                }
            }
            FeedEvent::Enrolled(profile) => {
                let index = profile.unit.to_index();
                if self.units.len() <= index {
                    self.units.resize(index + 1, None);
                }
                let stored_sequence = self.stored_max_sequences.remove(&profile.unit).unwrap_or(0);
                let profile = Arc::new(profile.clone());
                let unit = self.units[index].get_or_insert_with(|| UnitState {
                    profile: profile.clone(),
                    entry: None,
                    max_sequence: stored_sequence,
                    age_offset_ms: 0,
                    role: None,
                    certified_division: None,
                });
                unit.profile = profile;
            }
            FeedEvent::TimeBoundSet(bound) => self.time_bound = Some(*bound),
            FeedEvent::AgeOffsetSet { unit, offset_ms } => {
                if let Some(Some(unit)) = self.units.get_mut(unit.to_index()) {
                    unit.age_offset_ms = *offset_ms;
                    if let Some(entry) = &mut unit.entry {
                        entry.age_offset_ms = *offset_ms;
                    }
                }
                self.check_stored_slot(*unit);
            }
            FeedEvent::Shown(entry) | FeedEvent::Restored(entry) => {
                if let Some(Some(unit)) = self.units.get_mut(entry.key.unit.to_index()) {
                    let entry = &PictureEntry {
                        age_offset_ms: unit.age_offset_ms,
                        ..*entry
                    };
                    let is_first = unit.entry.replace(*entry).is_none();
                    if matches!(event, FeedEvent::Shown(_)) {
                        unit.max_sequence = unit.max_sequence.max(entry.sequence);
                    }
                    self.tracks.record_entry(entry);
                    if (self.retired_key_reports.get(&entry.key.unit))
                        .is_some_and(|report| supersedes(entry, report))
                    {
                        self.retired_key_reports.remove(&entry.key.unit);
                    }
                    let stored = self.stored_entries.remove(&entry.key.unit);
                    if matches!(event, FeedEvent::Restored(_))
                        && (is_first && self.time_base.is_none()
                            || stored.is_some_and(|stored| stored.hash == entry.hash))
                    {
                        self.stored_entries.insert(entry.key.unit, *entry);
                        self.check_stored_slot(entry.key.unit);
                    }
                }
            }
            FeedEvent::Certified {
                unit,
                role,
                division,
            } => {
                if let Some(Some(state)) = self.units.get_mut(unit.to_index()) {
                    state.role = *role;
                    state.certified_division = division.as_deref().map(Arc::from);
                }
            }
            FeedEvent::MessageShown(shown) => match &shown.message {
                Message {
                    key,
                    time_ms,
                    body: MessageBody::Traffic(tracks),
                    ..
                } => match time_ms {
                    Some(time_ms) if shown.trust == Trust::Trusted && key.unit != self.own_unit => {
                        (self.traffic_reports).set_report(key.unit, *time_ms, tracks.clone());
                    }
                    _ => self.traffic_reports.remove_report(key.unit),
                },
                _ => self.messages.insert_message(shown),
            },
            FeedEvent::MessageRemoved(id) => self.messages.remove_message(*id),
            FeedEvent::ZoneVoided(message) => self.messages.insert_void_zone(message),
            FeedEvent::HealthReported(report) => {
                (self.health_reports).insert(report.key.unit, report.clone().into());
            }
            FeedEvent::RetiredKeyReport(report) => self.add_retired_key_report(report),
            FeedEvent::KeyReplaced(key) => raise_epoch(&mut self.newest_epochs, key),
            FeedEvent::KeyRevoked(key) => {
                raise_epoch(&mut self.revoked_epochs, key);
                self.messages.insert_revocation(*key);
            }
            FeedEvent::KeyMarked(key) => self.marked_keys.push(*key),
            FeedEvent::RecordRefused(record) => self.refused_record = Some(record.clone()),
            FeedEvent::PerimeterSet { version, payload } => {
                self.perimeter = Some((*version, payload.as_slice().into()));
            }
            _ => {}
        }
    }

    fn add_retired_key_report(&mut self, report: &PictureEntry) {
        let unit = report.key.unit;
        let entry =
            (self.units.get(unit.to_index())).and_then(|state| state.as_ref()?.entry.as_ref());
        let get_order = |entry: &PictureEntry| {
            let start_ms = entry.sequence.saturating_mul(self.slot_ms.into());
            (
                entry.key.epoch,
                start_ms.saturating_sub(entry.age_offset_ms),
            )
        };
        let is_newest = match self.retired_key_reports.get(&unit) {
            // A report is repeated when its age offset has changed.
            Some(held) => held.hash == report.hash || get_order(report) > get_order(held),
            None => entry.is_none_or(|entry| !supersedes(entry, report)),
        };
        if report.report.fix.is_some() && is_newest {
            self.retired_key_reports.insert(unit, *report);
        }
    }

    /// A stored entry from after the boot was made under a time that was ahead, by an unknown amount.
    /// It would read too young once its slot comes.
    fn check_stored_slot(&mut self, unit: UnitId) {
        if let Some(boot_ms) = self.get_gnss_time_ms(self.started_at)
            && let Some(stored) = self.stored_entries.get(&unit)
            && let Some(Some(state)) = self.units.get_mut(unit.to_index())
            && let Some(entry) = &mut state.entry
        {
            let last_ms = (boot_ms.saturating_add(BOOT_TIME_MARGIN_MS).max(0) as u64)
                .saturating_add(entry.age_offset_ms);
            // The earlier boot accepted updates one slot ahead of its time.
            let is_future = stored.sequence > last_ms / u64::from(self.slot_ms) + 1;
            entry.sequence = if is_future {
                UNKNOWN_SLOT
            } else {
                stored.sequence
            };
        }
    }
}

/// An entry under a later key does so only once it has a position.
fn supersedes(entry: &PictureEntry, report: &PictureEntry) -> bool {
    (entry.key.epoch, entry.sequence) >= (report.key.epoch, report.sequence)
        && (entry.key == report.key || entry.report.fix.is_some())
}

fn raise_epoch(epochs: &mut BTreeMap<UnitId, u16>, key: &KeyId) {
    let epoch = epochs.entry(key.unit).or_default();
    *epoch = key.epoch.max(*epoch);
}

#[cfg(test)]
mod tests {
    use firemesh_types::{Fix, Report, UnitKind};

    use super::*;

    fn create_entry(epoch: u16, sequence: u64, has_fix: bool) -> PictureEntry {
        let fix = Fix {
            time_ms: 0,
            latitude: 0,
            longitude: 0,
            altitude_hae_m: None,
            ground_velocity: None,
            climb: None,
        };
        PictureEntry {
            key: KeyId {
                unit: UnitId(1),
                epoch,
            },
            sequence,
            hash: [sequence as u8; 16],
            report: Report {
                fix: has_fix.then_some(fix),
                has_fix,
            },
            trust: Trust::Trusted,
            suspicion: None,
            is_from_before_restart: false,
            age_offset_ms: 0,
        }
    }

    #[test]
    fn report_is_listed_until_a_later_key_has_a_position() {
        let mut state = NodeState::new(UnitId(0), 500);
        state.apply_event(&FeedEvent::Enrolled(UnitProfile {
            unit: UnitId(1),
            callsign: "Engine 7".into(),
            kind: UnitKind::Crew,
        }));
        let report = || FeedEvent::RetiredKeyReport(create_entry(0, 10, true));
        for (event, expected_count) in [
            (FeedEvent::Shown(create_entry(1, 20, false)), 0),
            (report(), 1),
            (FeedEvent::Shown(create_entry(1, 21, false)), 1),
            (FeedEvent::Shown(create_entry(1, 22, true)), 0),
            (report(), 0),
        ] {
            state.apply_event(&event);
            assert_eq!(
                state.retired_key_reports.len(),
                expected_count,
                "after {event:?}"
            );
        }
    }

    #[test]
    fn report_is_replaced_by_a_later_one_or_by_itself_with_another_offset() {
        let (unit, mut state) = (UnitId(1), NodeState::new(UnitId(0), 500));
        for (sequence, age_offset_ms, expected) in [
            (2000, 0, (2000, 0)),
            (1990, 0, (2000, 0)),
            (2000, 600_000, (2000, 600_000)),
            (700, 0, (2000, 600_000)),
            (900, 0, (900, 0)),
        ] {
            state.apply_event(&FeedEvent::RetiredKeyReport(PictureEntry {
                age_offset_ms,
                ..create_entry(0, sequence, true)
            }));
            let report = state.retired_key_reports[&unit];
            assert_eq!((report.sequence, report.age_offset_ms), expected);
        }
    }

    #[test]
    fn unit_without_an_update_has_the_trust_of_its_newest_key() {
        let unit = UnitId(0);
        let make_key = |epoch| KeyId { unit, epoch };
        let profile = UnitProfile {
            unit,
            callsign: "Engine 7".into(),
            kind: UnitKind::Crew,
        };
        let mut state = NodeState::new(unit, 500);
        for (event, expected) in [
            (FeedEvent::Enrolled(profile), Trust::Trusted),
            (FeedEvent::KeyMarked(make_key(0)), Trust::Untrusted),
            (FeedEvent::KeyRevoked(make_key(0)), Trust::Revoked),
            (FeedEvent::KeyReplaced(make_key(1)), Trust::Trusted),
            (FeedEvent::KeyRevoked(make_key(1)), Trust::Revoked),
            (FeedEvent::KeyRevoked(make_key(0)), Trust::Revoked),
        ] {
            state.apply_event(&event);
            let trust = state.get_trust(state.units[0].as_ref().unwrap());
            assert_eq!(trust, expected, "after {event:?}");
        }
    }
}
