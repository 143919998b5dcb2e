//! Which zones one CoT destination is due, and what the node signs for a client's drawing.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use firemesh_interop::cot::CotDrawing;
use firemesh_types::{MessageBody, MessageId, Trust, UnixMs, Zone};

use super::source::EventSource;
use crate::output::read_output_time_ms;
use crate::zones::{is_same_zone, list_own_zones, make_withdrawal, read_signing_time_ms};

/// A datagram can be lost, so the interval doubles from the first to the second.
const REPEAT_INTERVALS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(30)];

#[derive(Default)]
pub(super) struct ZoneStream {
    sent_zones: BTreeMap<MessageId, SentZone>,
    due_ids: VecDeque<MessageId>,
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
    /// Starts a new connection. It gets every zone, and the deletions that the previous one may have lost.
    pub fn repeat_zones(&mut self) {
        self.due_ids.clear();
        for sent in self.sent_zones.values_mut() {
            sent.interval = Duration::ZERO;
        }
    }

    /// Call it about once a second. The node holds a withdrawn or void zone until its expiry, so a client
    /// that connects later deletes it too.
    pub fn look_up_zones(&mut self, source: &EventSource) {
        if !self.due_ids.is_empty() {
            return;
        }
        let board = source.handle.get_message_board();
        let [first_interval, max_interval] = REPEAT_INTERVALS;
        (self.sent_zones)
            .retain(|_, sent| sent.expiry_ms.is_some() || sent.interval < max_interval);
        let void_zones = board.get_void_zones();
        let zones = (board.iter_zones()).map(|(shown, zone)| (shown.message.id, zone));
        for (id, zone) in zones.chain(void_zones.iter().map(|(id, zone)| (*id, &**zone))) {
            (self.sent_zones.entry(id)).or_insert(SentZone {
                trust: None,
                expiry_ms: None,
                event_type: CotDrawing::get_event_type(&zone.shape),
                sent_at: Instant::now(),
                interval: first_interval,
            });
        }
        for (&id, sent) in &mut self.sent_zones {
            let shown = board.get_message(id);
            let in_effect = shown.filter(|_| board.get_cancellation(id).is_none());
            let held = (board.get_zone(id)).or(void_zones.get(&id).map(|zone| &**zone));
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
        let id = self.due_ids.pop_front()?;
        let (sent, board) = (self.sent_zones.get(&id)?, source.handle.get_message_board());
        let now_ms = source.handle.read_state(read_output_time_ms);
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

/// Makes the zone that came from the drawing `uid` follow it. `drawing` is `None` for a deletion.
/// Returns no message if the mesh has the zone already.
pub(super) fn convert_drawing(
    source: &EventSource,
    client: IpAddr,
    uid: &str,
    drawing: Option<&CotDrawing>,
) -> Result<Vec<MessageBody>, String> {
    // It is signed with the zone, so an edit finds the zone after a restart or a lost disk.
    let hash = *blake3::hash(uid.as_bytes()).as_bytes();
    let drawing_tag = hash.first_chunk().copied().map(u32::from_le_bytes);
    let versions = list_own_zones(&source.handle, |zone| zone.drawing_tag == drawing_tag);
    let current = Vec::from_iter(versions.iter().filter(|(.., is_in_effect)| *is_in_effect));
    let withdrawals = current.iter().map(|(id, ..)| make_withdrawal(*id));
    let Some((drawing, kind)) = drawing.and_then(|drawing| Some((drawing, drawing.find_kind()?)))
    else {
        return match current.is_empty() {
            true => Err("no name starts with a kind of zone, such as \"Spot fire\"".to_owned()),
            false => Ok(withdrawals.collect()),
        };
    };
    if !kind.is_hazard() && !source.safety_zones_from.contains(&client) {
        return Err(format!("{client} is not in output.cot.safety_zones_from"));
    }
    let now_ms = read_signing_time_ms(&source.handle).map_err(|refusal| refusal.to_string())?;
    let lifetime_ms = i64::from(kind.get_default_lifetime_s()) * 1000;
    let zone = Zone {
        kind,
        name: drawing.format_name(),
        shape: drawing.to_shape(kind).map_err(|error| error.to_string())?,
        expiry_ms: now_ms + lifetime_ms,
        drawing_tag,
        excluded_keys: Vec::new(),
    };
    // ATAK can send a drawing again every minute, which must neither use the quota nor undo a withdrawal.
    match current[..] {
        [(_, held, _)]
            if is_same_zone(held, &zone) && held.expiry_ms > now_ms + lifetime_ms / 2 =>
        {
            Ok(Vec::new())
        }
        [] if versions
            .iter()
            .any(|(_, held, _)| is_same_zone(held, &zone)) =>
        {
            Err("it was withdrawn; change it or draw it again".to_owned())
        }
        _ => Ok(Vec::from_iter(
            [MessageBody::Zone(zone.into())]
                .into_iter()
                .chain(withdrawals),
        )),
    }
}
