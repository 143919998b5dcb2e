//! Which alert events and cancellations one CoT destination is due.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;
use std::{io, iter};

use firemesh_types::Fix;

use super::alert_list::SharedAlert;
use super::source::EventSource;
use crate::output::read_output_time_ms;

const REPEAT_INTERVAL_MS: i32 = 5000;
/// A lost datagram would otherwise leave the alert in the client's list.
const CANCELLATION_COUNT: u8 = 3;

#[derive(Default)]
pub(super) struct AlertStream {
    /// Ordered by id.
    sent_alerts: Vec<SentAlert>,
    /// The indices in `sent_alerts` that the last lookup found due, and that are yet to be encoded.
    due_indices: VecDeque<u32>,
    lookup_time: Option<Instant>,
    /// The alerts that have ended with a lower number were added to `sent_alerts`.
    next_end_number: u64,
    is_lossy: bool,
}

/// Each destination has one for each alert, so it holds no `Instant`, which would double its size.
struct SentAlert {
    alert: Arc<SharedAlert>,
    /// From the stream's `lookup_time` until the next event is due. Negative once that is late.
    send_delay_ms: i32,
    progress: Progress,
}

#[derive(Clone, Copy, PartialEq)]
enum Progress {
    Unsent,
    Sent,
    /// With the count of cancellations that are still to be sent.
    Ended(u8),
}

const _: () = assert!(size_of::<SentAlert>() <= 16);

impl AlertStream {
    pub fn for_datagrams() -> Self {
        Self {
            is_lossy: true,
            ..Self::default()
        }
    }

    /// Call it about once a second. A new destination also gets the cancellation of each alert
    /// that has ended earlier, because its clients may have missed that.
    pub fn look_up_alerts(&mut self, source: &EventSource) -> io::Result<()> {
        let (list, now) = (source.alert_list.fetch_list()?, Instant::now());
        let elapsed = now - self.lookup_time.replace(now).unwrap_or(now);
        let elapsed_ms = i32::try_from(elapsed.as_micros().div_ceil(1000)).unwrap_or(i32::MAX);
        self.sent_alerts.retain_mut(|sent| {
            sent.send_delay_ms = sent.send_delay_ms.saturating_sub(elapsed_ms);
            match (list.find_alert(&sent.alert.id).cloned(), sent.progress) {
                (Some(active), Progress::Ended(_)) => {
                    *sent = SentAlert::new(active, Progress::Unsent)
                }
                (Some(active), _) => sent.alert = active,
                (None, Progress::Ended(_)) => {}
                (None, _) => {
                    (sent.progress, sent.send_delay_ms) = (Progress::Ended(CANCELLATION_COUNT), 0)
                }
            }
            sent.progress != Progress::Ended(0)
        });
        self.add_new_alerts(list.alerts.iter(), Progress::Unsent);
        let first_number = std::mem::replace(&mut self.next_end_number, list.next_end_number);
        let ended_alerts =
            (list.ended_alerts.values()).filter(|ended| ended.number >= first_number);
        let count = if self.is_lossy { CANCELLATION_COUNT } else { 1 };
        self.add_new_alerts(
            ended_alerts.map(|ended| &ended.alert),
            Progress::Ended(count),
        );
        let due_alerts = (0..)
            .zip(&self.sent_alerts)
            .filter(|(_, sent)| sent.send_delay_ms <= 0);
        self.due_indices.clear();
        self.due_indices.extend(due_alerts.map(|(index, _)| index));
        // On a slow link, what the destination does not know yet must not wait behind repeats.
        self.due_indices.make_contiguous().sort_by_key(|&index| {
            let sent = &self.sent_alerts[index as usize];
            let is_news = matches!(
                sent.progress,
                Progress::Unsent | Progress::Ended(CANCELLATION_COUNT)
            );
            (
                !sent.is_new_emergency(),
                !is_news,
                !sent.alert.is_emergency,
                sent.send_delay_ms,
            )
        });
        Ok(())
    }

    pub fn encode_next_event(&mut self, source: &EventSource) -> Option<String> {
        iter::from_fn(|| self.due_indices.pop_front())
            .find_map(|index| self.sent_alerts[index as usize].encode_event(source))
    }

    /// Returns only an emergency that the destination does not have yet.
    pub fn encode_next_emergency(&mut self, source: &EventSource) -> Option<String> {
        let sent = &mut self.sent_alerts[*self.due_indices.front()? as usize];
        sent.is_new_emergency()
            .then(|| self.due_indices.pop_front())?;
        sent.encode_event(source)
    }

    fn add_new_alerts<'a>(
        &mut self,
        alerts: impl Iterator<Item = &'a Arc<SharedAlert>>,
        progress: Progress,
    ) {
        let sent_alerts = &mut self.sent_alerts;
        let new_alerts = Vec::from_iter(alerts.filter(|alert| {
            (sent_alerts.binary_search_by(|sent| sent.alert.id.cmp(&alert.id))).is_err()
        }));
        sent_alerts.reserve_exact(new_alerts.len());
        sent_alerts.extend(
            new_alerts
                .into_iter()
                .map(|alert| SentAlert::new(Arc::clone(alert), progress)),
        );
        sent_alerts.sort_unstable_by(|left, right| left.alert.id.cmp(&right.alert.id));
    }
}

impl SentAlert {
    fn new(alert: Arc<SharedAlert>, progress: Progress) -> Self {
        Self {
            alert,
            send_delay_ms: 0,
            progress,
        }
    }

    fn is_new_emergency(&self) -> bool {
        self.alert.is_emergency && self.progress == Progress::Unsent
    }

    fn encode_event(&mut self, source: &EventSource) -> Option<String> {
        (self.progress, self.send_delay_ms) = match self.progress {
            Progress::Ended(count) => (Progress::Ended(count - 1), 0),
            _ => (Progress::Sent, REPEAT_INTERVAL_MS),
        };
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
        let style = &source.style;
        // The next repeat precedes this.
        let validity_ms = i64::from(REPEAT_INTERVAL_MS) + i64::from(style.stale_after_s) * 1000;
        let times_ms = [now_ms, now_ms + validity_ms];
        Some(match self.progress {
            Progress::Sent => style.encode_alert(alert, &unit.profile, trust, fix, times_ms),
            _ => style.encode_cancellation(alert, fix, times_ms),
        })
    }
}
