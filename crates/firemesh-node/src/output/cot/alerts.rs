//! Which alert events and cancellations one CoT destination is due.

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{io, thread};

use firemesh_interop::cot::CotAlert;
use firemesh_types::{Fix, GnssFix, UnitId};

use super::source::EventSource;
use crate::alert_log::read_uncleared_alerts;
use crate::alerts::{Alert, AlertKind, AlertReport, IncompleteReason};
use crate::api::to_variant_name;
use crate::output::read_output_time_ms;
use crate::warning::ThrottledWarning;

const REPEAT_INTERVAL: Duration = Duration::from_secs(5);
/// A lost datagram would otherwise leave the alert in the client's list.
const CANCELLATION_COUNT: u8 = 3;
/// An alert's cancellations have all been sent this long after its end. A kill may come first.
const CANCELLATION_DURATION_MS: u64 = (CANCELLATION_COUNT as u64 + 2) * 1000;

#[derive(Default)]
pub(super) struct AlertStream {
    /// By [`CotAlert::id`].
    sent_alerts: BTreeMap<String, SentAlert>,
    /// Delivers the alerts that an earlier boot may have left in the clients' lists.
    earlier_alert_receiver: Option<mpsc::Receiver<Vec<Alert>>>,
    earlier_alerts: Vec<Alert>,
}

/// Where an alert is shown.
#[derive(Clone, Copy)]
struct Location {
    unit: UnitId,
    /// Without a height. `None` stands for the unit's last position.
    fix: Option<Fix>,
}

struct SentAlert {
    location: Location,
    alert: CotAlert,
    next_send_time: Instant,
    /// Zero while the alert is active.
    cancellation_count: u8,
}

impl AlertStream {
    /// Also cancels what ended while the node was down, which a UDP client cannot notice.
    pub fn resume_from_log(source: &EventSource) -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        if let Some(directory) = source.alerts.get_log_directory() {
            // A hung disk must not delay the positions.
            thread::Builder::new()
                .name("cot-log".into())
                .spawn(move || {
                    let alerts = read_uncleared_alerts(&directory, CANCELLATION_DURATION_MS)
                        .inspect_err(|error| {
                            ThrottledWarning::default()
                                .print(format_args!("cannot read the alert log: {error}"));
                        });
                    sender.send(alerts.unwrap_or_default())
                })?;
        }
        Ok(Self {
            earlier_alert_receiver: Some(receiver),
            ..Self::default()
        })
    }

    /// Counts earlier alerts as sent, so that those which are not active get cancelled. Only a
    /// node that can judge may call it.
    fn adopt_earlier_alerts(&mut self, source: &EventSource, report: &AlertReport, now: Instant) {
        let mut adopted = Vec::new();
        source.handle.read_state(|state| {
            let receiver = self.earlier_alert_receiver.as_ref();
            if let Some(alerts) = receiver.and_then(|receiver| receiver.try_recv().ok()) {
                self.earlier_alerts = alerts;
                if !source.alert_kinds.is_empty() {
                    adopted
                        .extend(IncompleteReason::ALL.map(|gap| convert_gap(gap, state.own_unit)));
                }
            }
            let is_heard = |id: &UnitId| {
                (state.units.get(id.to_index()).and_then(Option::as_ref))
                    .is_some_and(|unit| unit.entry.is_some())
            };
            // The earlier boot may have sent a kind that this one leaves out. Such an alert is
            // cancelled only once it has ended, because another node may be sending it.
            let is_active_and_filtered = |alert: &Alert| {
                !source.alert_kinds.contains(&alert.kind)
                    && (report.alerts.iter().flatten()).any(|active| {
                        (active.kind, &active.unit_ids) == (alert.kind, &alert.unit_ids)
                    })
            };
            let alerts = self.earlier_alerts.extract_if(.., |alert| {
                alert.unit_ids.iter().all(is_heard) && !is_active_and_filtered(alert)
            });
            adopted.extend(alerts.map(|alert| (locate_alert(&alert), convert_alert(&alert))));
        });
        for (location, alert) in adopted {
            (self.sent_alerts.entry(alert.id.clone()))
                .or_insert_with(|| SentAlert::new(location, alert, now));
        }
    }

    /// Call it about once a second.
    pub fn encode_due_events(&mut self, source: &EventSource) -> Vec<String> {
        let (now, report) = (Instant::now(), source.alerts.build_report());
        if report.incomplete_reasons.is_empty() {
            self.adopt_earlier_alerts(source, &report, now);
        }
        let mut active_alerts: BTreeMap<_, _> = (list_alerts(source, &report).into_iter())
            .map(|(location, alert)| (alert.id.clone(), (location, alert)))
            .collect();
        self.sent_alerts.retain(|id, sent| {
            match active_alerts.remove(id) {
                Some(active) if sent.cancellation_count == 0 => {
                    (sent.location, sent.alert) = active
                }
                Some((location, alert)) => *sent = SentAlert::new(location, alert, now),
                None => {
                    (sent.cancellation_count, sent.next_send_time) =
                        (sent.cancellation_count + 1, now)
                }
            }
            sent.cancellation_count <= CANCELLATION_COUNT
        });
        let new_alerts = active_alerts.into_iter();
        (self.sent_alerts).extend(
            new_alerts.map(|(id, (location, alert))| (id, SentAlert::new(location, alert, now))),
        );
        (self.sent_alerts.values_mut())
            .filter(|sent| sent.next_send_time <= now)
            .filter_map(|sent| sent.encode_event(source, now))
            .collect()
    }
}

impl SentAlert {
    fn new(location: Location, alert: CotAlert, now: Instant) -> Self {
        Self {
            location,
            alert,
            next_send_time: now,
            cancellation_count: 0,
        }
    }

    fn encode_event(&mut self, source: &EventSource, now: Instant) -> Option<String> {
        let (unit, trust, now_ms) = source.handle.read_state(|state| {
            let unit = state.units.get(self.location.unit.to_index())?.as_ref()?;
            Some((
                unit.clone(),
                state.get_trust(unit),
                read_output_time_ms(state),
            ))
        })?;
        let fix = unit.entry.and_then(|entry| entry.report.fix);
        // The own unit's alert may be at an unsigned position.
        let is_elsewhere = |at: &Fix| fix.is_none_or(|fix| fix.compute_distance_m(at) > 0.0);
        let fix = self.location.fix.filter(is_elsewhere).or(fix);
        self.next_send_time = now + REPEAT_INTERVAL;
        let style = &source.style;
        // The next repeat precedes this.
        let validity_ms =
            REPEAT_INTERVAL.as_millis() as i64 + i64::from(style.stale_after_s) * 1000;
        let times_ms = [now_ms, now_ms + validity_ms];
        Some(match self.cancellation_count {
            0 => style.encode_alert(&self.alert, &unit.profile, trust, fix, times_ms),
            _ => style.encode_cancellation(&self.alert, fix, times_ms),
        })
    }
}

/// Returns each alert with its location.
fn list_alerts(source: &EventSource, report: &AlertReport) -> Vec<(Location, CotAlert)> {
    if source.alert_kinds.is_empty() {
        return Vec::new();
    }
    let own_unit = source.handle.read_state(|state| state.own_unit);
    // A client that lists no alert reads as "all clear", so a lasting gap is an alert too.
    let gaps = (report.incomplete_reasons.iter())
        .filter(|&&reason| {
            reason != IncompleteReason::CatchingUp || source.alerts.is_perimeter_overdue()
        })
        .map(|&reason| convert_gap(reason, own_unit));
    (report.alerts.iter().flatten())
        .filter(|alert| source.alert_kinds.contains(&alert.kind))
        .map(|alert| (locate_alert(alert), convert_alert(alert)))
        .chain(gaps)
        .collect()
}

fn convert_gap(reason: IncompleteReason, unit: UnitId) -> (Location, CotAlert) {
    let alert = CotAlert {
        id: format!("{}-{unit}", to_variant_name(&reason)),
        title: "Alerts may be missing",
        subject: reason.get_description().to_owned(),
        details: String::new(),
        is_geofence_breach: false,
    };
    (Location { unit, fix: None }, alert)
}

fn locate_alert(alert: &Alert) -> Location {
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

fn convert_alert(alert: &Alert) -> CotAlert {
    let unit_ids = Vec::from_iter(alert.unit_ids.iter().map(ToString::to_string));
    let age = match (alert.kind, alert.position_age_ms) {
        (AlertKind::Overdue, _) => String::new(),
        (_, Some(age_ms)) => format!(", position {} s old", age_ms.div_ceil(1000)),
        (_, None) => ", position of unknown age".to_owned(),
    };
    CotAlert {
        id: format!("{}-{}", to_variant_name(&alert.kind), unit_ids.join("-")),
        title: alert.kind.get_title(),
        subject: alert.callsigns.join(" and "),
        details: alert.describe_details() + &age,
        is_geofence_breach: alert.kind == AlertKind::InsideBurnedGround,
    }
}

#[cfg(test)]
mod tests {
    use firemesh_types::{FeedEvent, TimeBase};

    use super::*;
    use crate::alerts::AlertEvaluator;
    use crate::handle::NodeHandle;
    use crate::shared::NodeState;

    #[test]
    fn superseded_perimeter_is_a_gap_and_other_catching_up_is_none() {
        let mut state = NodeState::new(UnitId(0), 500);
        state.apply_event(&FeedEvent::TimeSet(TimeBase {
            offset_micros: 1_800_000_000_000_000,
        }));
        let handle = NodeHandle::new(state, drop);
        let source = EventSource {
            alerts: AlertEvaluator::new(Default::default(), handle.clone()).unwrap(),
            handle,
            alert_kinds: vec![AlertKind::InsideBurnedGround],
            send_perimeter: false,
            style: Default::default(),
            batch_count: 1,
            batch_interval: REPEAT_INTERVAL,
        };
        let list_alerts = |source| list_alerts(source, &source.alerts.build_report());
        assert!(list_alerts(&source).is_empty());
        (source.handle).update_state(|state| state.status.announced_perimeter_version = Some(1));
        let deadline = Instant::now() + Duration::from_secs(30);
        while list_alerts(&source).is_empty() {
            assert!(Instant::now() < deadline, "no alert names the gap");
            std::thread::sleep(Duration::from_millis(100));
        }
        assert_eq!(list_alerts(&source)[0].1.id, "catching_up-0");
    }
}
