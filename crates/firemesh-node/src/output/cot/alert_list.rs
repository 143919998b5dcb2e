//! The active alerts in their CoT form. All destinations share one copy, which one thread builds,
//! so that a client costs a few bytes for each alert.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use firemesh_interop::cot::{AlarmType, CotAlert};
use firemesh_types::{Fix, GnssFix, UnitId};

use super::ended_alerts::{EarlierAlerts, EndedAlert};
use crate::alerts::{Alert, AlertEvaluator, AlertKind, AlertReport, IncompleteReason};
use crate::api::to_variant_name;
use crate::essential_thread::spawn_essential_thread;
use crate::handle::NodeHandle;

/// Requests within this time of a build share its list.
const MAX_LIST_AGE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct AlertList {
    /// Ordered by id.
    pub alerts: Vec<Arc<SharedAlert>>,
    /// By id.
    pub ended_alerts: Arc<BTreeMap<String, EndedAlert>>,
    /// The [`EndedAlert::number`] of the next to end.
    pub next_end_number: u64,
    /// The kind and the units of each active alert that the configuration leaves out.
    pub filtered_alerts: BTreeSet<(AlertKind, Vec<UnitId>)>,
    /// Whether the node can judge.
    pub is_complete: bool,
}

pub(super) struct SharedAlert {
    /// [`CotAlert::id`].
    pub id: String,
    pub is_emergency: bool,
    /// Replaced by each build, for as long as the alert is active.
    content: Mutex<(Location, CotAlert)>,
}

/// Where an alert is shown.
#[derive(Clone, Copy)]
pub(super) struct Location {
    pub unit: UnitId,
    /// Without a height. `None` stands for the unit's last position.
    pub fix: Option<Fix>,
}

pub(super) struct AlertListBuilder {
    pub handle: NodeHandle,
    pub alerts: AlertEvaluator,
    pub alert_kinds: Vec<AlertKind>,
}

/// Reaches the thread of an [`AlertListBuilder`].
#[derive(Clone)]
pub(super) struct AlertListClient(Sender<Sender<Arc<AlertList>>>);

impl SharedAlert {
    pub fn new(content: (Location, CotAlert)) -> Arc<Self> {
        Arc::new(Self {
            id: content.1.id.clone(),
            is_emergency: content.1.alarm_type == AlarmType::Distress,
            content: Mutex::new(content),
        })
    }

    pub fn lock_content(&self) -> MutexGuard<'_, (Location, CotAlert)> {
        self.content.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl AlertList {
    pub fn find_alert(&self, id: &str) -> Option<&Arc<SharedAlert>> {
        let index = self
            .alerts
            .binary_search_by(|alert| alert.id.as_str().cmp(id));
        Some(&self.alerts[index.ok()?])
    }
}

impl AlertListClient {
    pub fn fetch_list(&self) -> io::Result<Arc<AlertList>> {
        let (sender, receiver) = mpsc::channel();
        // A failed send drops `sender`, and so fails the receive.
        let _ = self.0.send(sender);
        receiver.recv().map_err(io::Error::other)
    }
}

impl AlertListBuilder {
    /// The thread works only on request.
    pub fn start(self, mut earlier_alerts: EarlierAlerts) -> io::Result<AlertListClient> {
        let (sender, requests) = mpsc::channel::<Sender<_>>();
        let answer_requests = move || {
            let (mut list, mut expiry) = (Arc::<AlertList>::default(), Instant::now());
            for reply in requests {
                if Instant::now() >= expiry {
                    let mut next_list = self.build_list(&list);
                    earlier_alerts.add_ended_alerts(&self.handle, &list, &mut next_list);
                    list = Arc::new(next_list);
                    expiry = Instant::now() + MAX_LIST_AGE;
                }
                let _ = reply.send(Arc::clone(&list));
            }
        };
        spawn_essential_thread("cot-alerts", answer_requests)?;
        Ok(AlertListClient(sender))
    }

    fn build_list(&self, previous: &AlertList) -> AlertList {
        let report = self.alerts.build_report();
        let (selected, filtered): (Vec<_>, Vec<_>) = (report.alerts.iter().flatten())
            .partition(|alert| self.alert_kinds.contains(&alert.kind));
        let contents = (selected.into_iter())
            .map(|alert| (locate_alert(alert), convert_alert(alert)))
            .chain(self.list_gaps(&report));
        let share_alert = |content: (Location, CotAlert)| match previous.find_alert(&content.1.id) {
            Some(alert) => {
                *alert.lock_content() = content;
                Arc::clone(alert)
            }
            None => SharedAlert::new(content),
        };
        let mut alerts = Vec::from_iter(contents.map(share_alert));
        alerts.sort_unstable_by(|left, right| left.id.cmp(&right.id));
        AlertList {
            alerts,
            filtered_alerts: (filtered.into_iter())
                .map(|alert| (alert.kind, alert.unit_ids.clone()))
                .collect(),
            is_complete: report.incomplete_reasons.is_empty(),
            ..AlertList::default()
        }
    }

    /// A client that lists no alert reads as "all clear", so a lasting gap is an alert too.
    fn list_gaps(&self, report: &AlertReport) -> Vec<(Location, CotAlert)> {
        if self.alert_kinds.is_empty() {
            return Vec::new();
        }
        let own_unit = self.handle.read_state(|state| state.own_unit);
        (report.incomplete_reasons.iter())
            .filter(|&&reason| {
                reason != IncompleteReason::CatchingUp || self.alerts.is_record_overdue()
            })
            .inspect(|_| {
                _ = (self.handle.zone_ledger).update_sent_output(|sent| sent.has_gap_alert = true)
            })
            .map(|&reason| convert_gap(reason, own_unit))
            .collect()
    }
}

pub(super) fn convert_gap(reason: IncompleteReason, unit: UnitId) -> (Location, CotAlert) {
    let alert = CotAlert {
        id: format!("{}-{unit}", to_variant_name(&reason)),
        title: match reason {
            IncompleteReason::Unheard => "Not seen by other units",
            _ => "Alerts may be missing",
        },
        subject: reason.get_description().to_owned(),
        details: String::new(),
        alarm_type: AlarmType::Custom,
    };
    (Location { unit, fix: None }, alert)
}

pub(super) fn locate_alert(alert: &Alert) -> Location {
    let fix =
        (alert.latitude_deg.zip(alert.longitude_deg)).and_then(|(latitude_deg, longitude_deg)| {
            let position = GnssFix {
                latitude_deg,
                longitude_deg,
                altitude_hae_m: None,
                ground_velocity_mps: None,
                climb_mps: None,
            };
            Fix::quantize(0, &position)
        });
    Location {
        unit: alert.unit_ids[0],
        fix,
    }
}

pub(super) fn convert_alert(alert: &Alert) -> CotAlert {
    let mut ids = Vec::from_iter(alert.unit_ids.iter().map(ToString::to_string));
    ids.extend((alert.adsb_aircraft.iter()).map(|aircraft| format!("adsb-{}", aircraft.address)));
    // A logged alert of 0.5.0 has no zone in its id, and is cancelled under the uid that it had.
    let zone_ids = alert.zone.iter().map(|zone| zone.id.clone());
    ids.extend(zone_ids.filter(|id| alert.id.ends_with(id)));
    let age = match (alert.kind, alert.position_age_ms) {
        (AlertKind::Overdue, _) => String::new(),
        (_, Some(age_ms)) => format!(", position {} s old", age_ms.div_ceil(1000)),
        (_, None) => ", position of unknown age".to_owned(),
    };
    CotAlert {
        id: format!("{}-{}", to_variant_name(&alert.kind), ids.join("-")),
        title: alert.kind.get_title(),
        subject: alert.callsigns.join(" and "),
        details: alert.describe_details() + &age,
        alarm_type: match alert.kind {
            AlertKind::Emergency => AlarmType::Distress,
            AlertKind::InsideBurnedGround
            | AlertKind::InsideDropZone
            | AlertKind::InsideNoFlyZone => AlarmType::GeofenceBreach,
            _ => AlarmType::Custom,
        },
    }
}

#[cfg(test)]
mod tests {
    use firemesh_types::{FeedEvent, TimeBase};

    use super::*;
    use crate::shared::NodeState;

    #[test]
    fn each_zone_has_its_own_id_and_an_alert_of_0_5_0_keeps_its_id() {
        for (id, expected_id) in [
            ("zone-1-ab", "inside_drop_zone-1-ab"),
            ("zone-1", "inside_drop_zone-1"),
        ] {
            let alert = serde_json::json!({
                "id": id, "kind": "inside_drop_zone", "unit_ids": [1], "callsigns": ["Alpha"],
                "is_clearing": false, "trust": "trusted", "is_from_before_restart": false,
                "zone": {"id": "ab", "name": ""},
            });
            let alert = serde_json::from_value(alert).unwrap();
            assert_eq!(convert_alert(&alert).id, expected_id);
        }
    }

    #[test]
    fn superseded_perimeter_is_a_gap_and_other_catching_up_is_none() {
        let mut state = NodeState::new(UnitId(0), 500);
        state.apply_event(&FeedEvent::TimeSet(TimeBase {
            offset_micros: 1_800_000_000_000_000,
        }));
        let handle = NodeHandle::new(state, drop);
        let source = AlertListBuilder {
            alerts: AlertEvaluator::new(Default::default(), handle.clone()).unwrap(),
            handle,
            alert_kinds: vec![AlertKind::InsideBurnedGround],
        };
        let list_alerts =
            |source: &AlertListBuilder| source.build_list(&AlertList::default()).alerts;
        assert!(list_alerts(&source).is_empty());
        (source.handle).update_state(|state| state.status.announced_perimeter_version = Some(1));
        let deadline = Instant::now() + Duration::from_secs(30);
        while list_alerts(&source).is_empty() {
            assert!(Instant::now() < deadline, "no alert names the gap");
            std::thread::sleep(Duration::from_millis(100));
        }
        assert_eq!(list_alerts(&source)[0].id, "catching_up-0");
    }
}
