//! Which alert events and cancellations one CoT destination is due.

use std::collections::VecDeque;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, iter};

use firemesh_types::{Fix, UnitId};

use super::alert_list::{AlertList, SharedAlert, convert_alert, convert_gap, locate_alert};
use super::source::EventSource;
use crate::alert_log::read_uncleared_alerts;
use crate::alerts::{Alert, IncompleteReason};
use crate::essential_thread::spawn_essential_thread;
use crate::output::read_output_time_ms;
use crate::warning::ThrottledWarning;

const REPEAT_INTERVAL_MS: u32 = 5000;
/// A lost datagram would otherwise leave the alert in the client's list.
const CANCELLATION_COUNT: u8 = 3;
/// An alert's cancellations have all been sent this long after its end. A kill may come first.
const CANCELLATION_DURATION_MS: u64 = (CANCELLATION_COUNT as u64 + 2) * 1000;
/// Exceeds the time for which a dead connection to a server can go unnoticed.
const ENDED_ALERT_RETENTION: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct AlertStream {
    /// Ordered by id.
    sent_alerts: Vec<SentAlert>,
    /// The indices in `sent_alerts` that the last lookup found due, and that are yet to be encoded.
    due_indices: VecDeque<u32>,
    lookup_time: Option<Instant>,
    /// Delivers the alerts that an earlier boot may have left in the clients' lists.
    earlier_alert_receiver: Option<mpsc::Receiver<Vec<Alert>>>,
    earlier_alerts: Vec<Alert>,
    /// With the time of the last cancellation. Only `repeat_alerts` starts the list.
    ended_alerts: Option<VecDeque<(Instant, Arc<SharedAlert>)>>,
}

/// Each destination has one for each alert, so it holds no `Instant`, which would double its size.
struct SentAlert {
    alert: Arc<SharedAlert>,
    /// From the stream's `lookup_time` until the next event is due.
    send_delay_ms: u32,
    /// Zero while the alert is active.
    cancellation_count: u8,
}

const _: () = assert!(size_of::<SentAlert>() <= 16);

impl AlertStream {
    /// Also cancels what ended while the node was down, which a UDP client cannot notice.
    pub fn resume_from_log(source: &EventSource) -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        if let Some(directory) = source.alerts.get_log_directory() {
            // A hung disk must not delay the positions.
            spawn_essential_thread("cot-log", move || {
                let alerts = read_uncleared_alerts(&directory, CANCELLATION_DURATION_MS)
                    .inspect_err(|error| {
                        ThrottledWarning::default()
                            .print(format_args!("cannot read the alert log: {error}"));
                    });
                let _ = sender.send(alerts.unwrap_or_default());
            })?;
        }
        Ok(Self {
            earlier_alert_receiver: Some(receiver),
            ..Self::default()
        })
    }

    /// Starts a new connection. It gets every active alert, and the cancellations that the previous
    /// one may have lost.
    pub fn repeat_alerts(&mut self) {
        self.due_indices.clear();
        for sent in &mut self.sent_alerts {
            *sent = SentAlert::new(Arc::clone(&sent.alert));
        }
        let ended_alerts = self.ended_alerts.replace(VecDeque::new());
        self.add_new_alerts(ended_alerts.into_iter().flatten().map(|ended| ended.1));
        (self.sent_alerts).dedup_by(|left, right| left.alert.id == right.alert.id);
    }

    /// Counts earlier alerts as sent, so that those which are not active get cancelled. Only a
    /// node that can judge may call it.
    fn adopt_earlier_alerts(&mut self, source: &EventSource, list: &AlertList) {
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
                (list.filtered_alerts).contains(&(alert.kind, alert.unit_ids.clone()))
            };
            let alerts = self.earlier_alerts.extract_if(.., |alert| {
                alert.unit_ids.iter().all(is_heard) && !is_active_and_filtered(alert)
            });
            adopted.extend(alerts.map(|alert| (locate_alert(&alert), convert_alert(&alert))));
        });
        self.add_new_alerts(adopted.into_iter().map(SharedAlert::new));
    }

    fn add_new_alerts(&mut self, alerts: impl Iterator<Item = Arc<SharedAlert>>) {
        let sent_alerts = &mut self.sent_alerts;
        let new_alerts = Vec::from_iter(alerts.filter(|alert| {
            (sent_alerts.binary_search_by(|sent| sent.alert.id.cmp(&alert.id))).is_err()
        }));
        sent_alerts.reserve_exact(new_alerts.len());
        sent_alerts.extend(new_alerts.into_iter().map(SentAlert::new));
        sent_alerts.sort_unstable_by(|left, right| left.alert.id.cmp(&right.alert.id));
    }

    /// Call it about once a second. It waits for a later call while events are still due.
    pub fn look_up_alerts(&mut self, source: &EventSource) -> io::Result<()> {
        if !self.due_indices.is_empty() {
            return Ok(());
        }
        let (list, now) = (source.alert_list.fetch_list()?, Instant::now());
        if list.is_complete {
            self.adopt_earlier_alerts(source, &list);
        }
        let elapsed = now - self.lookup_time.replace(now).unwrap_or(now);
        let elapsed_ms = u32::try_from(elapsed.as_micros().div_ceil(1000)).unwrap_or(u32::MAX);
        self.sent_alerts.retain_mut(|sent| {
            sent.send_delay_ms = sent.send_delay_ms.saturating_sub(elapsed_ms);
            match list.find_alert(&sent.alert.id).cloned() {
                Some(active) if sent.cancellation_count == 0 => sent.alert = active,
                Some(active) => *sent = SentAlert::new(active),
                None => {
                    (sent.cancellation_count, sent.send_delay_ms) = (sent.cancellation_count + 1, 0)
                }
            }
            let is_finished = sent.cancellation_count > CANCELLATION_COUNT;
            if let Some(ended_alerts) = self.ended_alerts.as_mut().filter(|_| is_finished) {
                ended_alerts.push_back((now, Arc::clone(&sent.alert)));
            }
            !is_finished
        });
        if let Some(ended_alerts) = &mut self.ended_alerts {
            ended_alerts.retain(|(time, _)| now - *time < ENDED_ALERT_RETENTION);
        }
        self.add_new_alerts(list.alerts.iter().cloned());
        let due_alerts = (0..)
            .zip(&self.sent_alerts)
            .filter(|(_, sent)| sent.send_delay_ms == 0);
        self.due_indices.extend(due_alerts.map(|(index, _)| index));
        Ok(())
    }

    pub fn encode_next_event(&mut self, source: &EventSource) -> Option<String> {
        iter::from_fn(|| self.due_indices.pop_front())
            .find_map(|index| self.sent_alerts[index as usize].encode_event(source))
    }
}

impl SentAlert {
    fn new(alert: Arc<SharedAlert>) -> Self {
        Self {
            alert,
            send_delay_ms: 0,
            cancellation_count: 0,
        }
    }

    fn encode_event(&mut self, source: &EventSource) -> Option<String> {
        let (location, alert) = &*self.alert.lock_content();
        let (unit, trust, now_ms) = source.handle.read_state(|state| {
            let unit = state.units.get(location.unit.to_index())?.as_ref()?;
            Some((
                unit.clone(),
                state.get_trust(unit),
                read_output_time_ms(state),
            ))
        })?;
        let fix = unit.entry.and_then(|entry| entry.report.fix);
        // The own unit's alert may be at an unsigned position.
        let is_elsewhere = |at: &Fix| fix.is_none_or(|fix| fix.compute_distance_m(at) > 0.0);
        let fix = location.fix.filter(is_elsewhere).or(fix);
        self.send_delay_ms = REPEAT_INTERVAL_MS;
        let style = &source.style;
        // The next repeat precedes this.
        let validity_ms = i64::from(REPEAT_INTERVAL_MS) + i64::from(style.stale_after_s) * 1000;
        let times_ms = [now_ms, now_ms + validity_ms];
        Some(match self.cancellation_count {
            0 => style.encode_alert(alert, &unit.profile, trust, fix, times_ms),
            _ => style.encode_cancellation(alert, fix, times_ms),
        })
    }
}
