//! The alerts that have ended, in this boot or before it. ATAK lists an alert until it gets the
//! cancellation, so every new connection gets these.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, mpsc};

use firemesh_types::UnitId;

use super::alert_list::{AlertList, SharedAlert, convert_alert, convert_gap, locate_alert};
use crate::alert_log::read_latest_alerts;
use crate::alerts::{Alert, AlertEvaluator, AlertKind, IncompleteReason, find_stand_down};
use crate::essential_thread::spawn_essential_thread;
use crate::handle::NodeHandle;
use crate::warning::print_warning;
use crate::zone_ledger::limit_entries;

/// The oldest give way, and emergencies last.
const MAX_ENDED_COUNT: usize = 4096;

#[derive(Clone)]
pub(super) struct EndedAlert {
    /// Rises with the time of its end.
    pub number: u64,
    pub alert: Arc<SharedAlert>,
}

/// What an earlier boot may have left in the clients' lists.
#[derive(Default)]
pub(super) struct EarlierAlerts {
    receiver: Option<mpsc::Receiver<Vec<Alert>>>,
    alerts: Vec<Alert>,
    has_gaps: bool,
}

impl EarlierAlerts {
    /// With `has_gaps`, the alerts for incomplete reasons count too, which are not logged.
    pub fn read_log(alerts: &AlertEvaluator, has_gaps: bool) -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        if let Some(directory) = alerts.get_log_directory() {
            // A hung disk must not delay the positions.
            spawn_essential_thread("cot-log", move || {
                match read_latest_alerts(&directory, MAX_ENDED_COUNT) {
                    Ok(alerts) => _ = sender.send(alerts),
                    Err(error) => print_warning(format_args!("cannot read the alert log: {error}")),
                }
            })?;
        }
        Ok(Self {
            receiver: Some(receiver),
            alerts: Vec::new(),
            has_gaps,
        })
    }

    /// Removes and returns those of which the node knows whether they are active.
    fn take_judged_alerts(
        &mut self,
        handle: &NodeHandle,
        list: &AlertList,
    ) -> Vec<Arc<SharedAlert>> {
        if !list.is_complete {
            return Vec::new();
        }
        (self.alerts).extend(
            self.receiver
                .iter()
                .flat_map(mpsc::Receiver::try_iter)
                .flatten(),
        );
        let is_accounted_for = |id: &UnitId| {
            handle.read_state(|state| {
                let unit = state.units.get(id.to_index()).and_then(Option::as_ref);
                unit.is_some_and(|unit| unit.entry.is_some())
                    || find_stand_down(&state.messages, *id).is_some()
            })
        };
        // The earlier boot may have sent a kind that this one leaves out. Such an alert is
        // cancelled only once it has ended, because another node may be sending it.
        let judged_alerts = self.alerts.extract_if(.., |alert| {
            let needs_no_position =
                matches!(alert.kind, AlertKind::Emergency | AlertKind::Untrusted);
            (needs_no_position || alert.unit_ids.iter().all(is_accounted_for))
                && !(list.filtered_alerts).contains(&(alert.kind, alert.unit_ids.clone()))
        });
        let mut contents = Vec::from_iter(
            judged_alerts.map(|alert| (locate_alert(&alert), convert_alert(&alert))),
        );
        self.alerts.shrink_to_fit();
        if std::mem::take(&mut self.has_gaps) {
            let own_unit = handle.read_state(|state| state.own_unit);
            contents.extend(IncompleteReason::ALL.map(|gap| convert_gap(gap, own_unit)));
        }
        Vec::from_iter(contents.into_iter().map(SharedAlert::new))
    }

    /// Gives `list` the ended alerts of `previous`, and those that have ended since.
    pub fn add_ended_alerts(
        &mut self,
        handle: &NodeHandle,
        previous: &AlertList,
        list: &mut AlertList,
    ) {
        let judged_alerts = self.take_judged_alerts(handle, list);
        let mut ended_alerts: Arc<BTreeMap<_, _>> = Arc::clone(&previous.ended_alerts);
        list.next_end_number = previous.next_end_number;
        for alert in &list.alerts {
            if ended_alerts.contains_key(&alert.id) {
                Arc::make_mut(&mut ended_alerts).remove(&alert.id);
            }
        }
        for alert in judged_alerts.iter().chain(&previous.alerts) {
            if list.find_alert(&alert.id).is_none() {
                let ended = EndedAlert {
                    number: list.next_end_number,
                    alert: Arc::clone(alert),
                };
                Arc::make_mut(&mut ended_alerts).insert(alert.id.clone(), ended);
                list.next_end_number += 1;
            }
        }
        if let Some(alerts) = Arc::get_mut(&mut ended_alerts) {
            limit_entries(alerts, MAX_ENDED_COUNT, |ended| {
                (ended.alert.is_emergency, ended.number)
            });
        }
        list.ended_alerts = ended_alerts;
    }
}
