//! Which zones one CoT destination is due.

use std::collections::{BTreeMap, VecDeque};
use std::iter;
use std::time::{Duration, Instant};

use firemesh_interop::cot::CotDrawing;
use firemesh_types::{MessageId, Trust, UnixMs, Zone};

use super::source::EventSource;
use crate::output::read_output_time_ms;

/// A datagram can be lost, so the interval doubles from the first to the second.
const REPEAT_INTERVALS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(30)];

#[derive(Default)]
pub(super) struct ZoneStream {
    sent_zones: BTreeMap<MessageId, SentZone>,
    due_ids: VecDeque<MessageId>,
    /// The id and the event type of each zone that an earlier connection or boot may have left at
    /// the destination. `None` until the first lookup.
    ended_zones: Option<Vec<(MessageId, String)>>,
}

struct SentZone {
    /// The trust in its key, or `None` once it is withdrawn or gone.
    trust: Option<Trust>,
    /// `None` once the node no longer holds it. Its signer can correct it.
    expiry_ms: Option<UnixMs>,
    event_type: &'static str,
    sent_at: Instant,
    interval: Duration,
}

impl ZoneStream {
    /// Call it about once a second. A client that connects later gets the deletions too.
    pub fn look_up_zones(&mut self, source: &EventSource) {
        if !self.due_ids.is_empty() {
            return;
        }
        // In this order, so that each unsaved zone of the board has its tag listed.
        let board = source.handle.get_message_board();
        let unsaved_tags = source.unsaved_drawings.list_tags();
        let is_unsaved = |zone: &Zone| {
            zone.drawing_tag
                .is_some_and(|tag| unsaved_tags.contains(&tag))
        };
        let [first_interval, max_interval] = REPEAT_INTERVALS;
        (self.sent_zones)
            .retain(|_, sent| sent.expiry_ms.is_some() || sent.interval < max_interval);
        let void_zones = board.get_void_zones();
        let zones = (board.iter_zones()).map(|(shown, zone)| (shown.message.id, zone));
        let zones = zones.chain(void_zones.iter().map(|(id, zone)| (*id, &**zone)));
        let new_zones = Vec::from_iter(
            zones.filter(|(id, zone)| !self.sent_zones.contains_key(id) && !is_unsaved(zone)),
        );
        let ledger = &source.handle.zone_ledger;
        self.ended_zones
            .get_or_insert_with(|| ledger.list_sent_zones());
        ledger.add_sent_zones(new_zones.iter().copied());
        for (id, zone) in new_zones {
            self.sent_zones.insert(
                id,
                SentZone {
                    trust: None,
                    expiry_ms: None,
                    event_type: CotDrawing::get_event_type(&zone.shape),
                    sent_at: Instant::now(),
                    interval: first_interval,
                },
            );
        }
        for (&id, sent) in &mut self.sent_zones {
            let shown = board.get_message(id);
            let in_effect = shown.filter(|_| board.get_cancellation(id).is_none());
            let held = (board.get_zone(id)).or(void_zones.get(&id).map(|zone| &**zone));
            if held.is_some_and(is_unsaved) {
                continue;
            }
            let state = (
                in_effect.map(|shown| shown.trust),
                held.map(|zone| zone.expiry_ms),
            );
            sent.interval = match state != (sent.trust, sent.expiry_ms) {
                true => first_interval,
                false if sent.sent_at.elapsed() >= sent.interval => {
                    (2 * sent.interval).clamp(first_interval, max_interval)
                }
                false => continue,
            };
            ((sent.trust, sent.expiry_ms), sent.sent_at) = (state, Instant::now());
            self.due_ids.push_back(id);
        }
    }

    pub fn encode_next_event(&mut self, source: &EventSource) -> Option<String> {
        let (board, now_ms) = (source.handle)
            .read_state(|state| (state.messages.clone(), read_output_time_ms(state)));
        let Some(id) = self.due_ids.pop_front() else {
            let ended_zones = self.ended_zones.as_mut()?;
            let (id, event_type) = iter::from_fn(|| ended_zones.pop()).find(|(id, _)| {
                !self.sent_zones.contains_key(id) && board.get_zone(*id).is_none()
            })?;
            return Some((source.style).encode_zone_deletion(id, &event_type, now_ms));
        };
        let sent = self.sent_zones.get(&id)?;
        let (Some(trust), Some(shown), Some(zone)) =
            (sent.trust, board.get_message(id), board.get_zone(id))
        else {
            return Some((source.style).encode_zone_deletion(id, sent.event_type, now_ms));
        };
        let signer = (source.handle)
            .read_state(|state| state.get_callsign(shown.message.key.unit).to_owned());
        Some((source.style).encode_zone(id, zone, &signer, trust == Trust::Trusted, now_ms))
    }
}
