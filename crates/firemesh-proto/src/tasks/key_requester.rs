//! Asks for what the node needs to read its neighbours: the hop key, and their certificates.

use firemesh_dissemination::context::Context;
use firemesh_link::contact::Contact;
use firemesh_link::radio::Ticket;
use firemesh_types::{FrameType, KeyId, UnitId};
use rand::Rng;

use crate::parameters::*;
use crate::tasks::suppression::Suppression;
use crate::wire::key_request::{KeyRequest, MAX_REQUESTED_KEY_COUNT};

#[derive(Default)]
pub struct KeyRequester {
    hop_key_suppression: Suppression,
    /// The hop key period of the last draw, and whether the node asks in it.
    selection: Option<(i64, bool)>,
    hop_key_due_ms: Ms,
    /// When a request last claimed a hop key that this node lacks.
    later_key_ms: Option<Ms>,
    certificate_suppression: Suppression,
    /// The least keys that the senders of unverifiable frames may have, and when to ask for them.
    unknown_keys: Vec<KeyId>,
    certificate_due_ms: Ms,
}

impl KeyRequester {
    /// Takes the claimed sender of a frame that no held certificate confirms. Returns when to poll.
    pub fn observe_unverified_sender(&mut self, context: &Context, unit: UnitId) -> Ms {
        if self.unknown_keys.is_empty() {
            self.certificate_due_ms = context.now_ms + CERTIFICATE_REQUEST_INTERVAL_MS;
        }
        if self.unknown_keys.len() < MAX_REQUESTED_KEY_COUNT
            && self.unknown_keys.iter().all(|key| key.unit != unit)
        {
            let newest = context.replica.directory.get_certificates(unit).last();
            let epoch = newest.map_or(0, |certificate| certificate.key.epoch.saturating_add(1));
            self.unknown_keys.push(KeyId { unit, epoch });
        }
        self.certificate_due_ms
    }

    pub fn observe_request(&mut self, context: &Context, sender: UnitId, request: &KeyRequest) {
        if !context.link.hop_schedule.has_key(request.hop_key_epoch) {
            self.later_key_ms = Some(context.now_ms);
        }
        if !request.keys.is_empty() {
            (self.certificate_suppression).observe_sender(context.now_ms, sender);
        } else if !request.is_announcement && request.hop_key_epoch == get_known_epoch(context) {
            (self.hop_key_suppression).observe_sender(context.now_ms, sender);
        }
    }

    pub fn poll(&mut self, context: &mut Context, contact: &Contact) {
        self.request_hop_key(context, contact);
        if !self.unknown_keys.is_empty() && context.is_due(self.certificate_due_ms) {
            let mut keys = std::mem::take(&mut self.unknown_keys);
            keys.retain(|key| {
                let newest = context.replica.directory.get_certificates(key.unit).last();
                newest.is_none_or(|certificate| certificate.key < *key)
            });
            // The names in a flood are junk. A new unit then introduces itself, with a work stamp.
            let is_flooded = context.link.radio.is_flooded(context.now_ms)
                || context.link.radio.is_overrun(context.now_ms);
            if !keys.is_empty()
                && !is_flooded
                && self.certificate_suppression.draw_selection(context)
            {
                send_request(context, keys);
            }
        }
    }

    fn request_hop_key(&mut self, context: &mut Context, contact: &Contact) {
        let schedule = &context.link.hop_schedule;
        // Without the mesh's time, the node does not know when its neighbours listen.
        let (is_open, interval_ms) = match schedule.is_searching() {
            true => (schedule.is_on_fallback_key(), SEARCH_REQUEST_INTERVAL_MS),
            false => (schedule.is_in_fallback_window(), KEY_REQUEST_INTERVAL_MS),
        };
        let is_required =
            !context.link.may_send_positions(&context.replica) && !schedule.is_searching();
        let is_useful = schedule.is_searching()
            || contact.may_lack_hop_key(context.now_ms)
            || (self.later_key_ms).is_some_and(|heard_ms| context.now_ms - heard_ms < ISOLATION_MS);
        // A node on another key still gets its neighbours' frames in each fallback window, or unreadable
        // ones. In a blackout no request suppresses another, and all together fill half of the channel.
        let is_jammed = context.link.radio.get_silence_ms(context.now_ms) > 2 * ROUND_MS
            && context.load.is_congestion_unknown(context.now_ms);
        if !is_open || !is_required && (!is_useful || is_jammed) {
            return;
        }
        let period_index = schedule.get_period_index();
        self.selection.take_if(|(index, _)| *index != period_index);
        let (_, is_selected) = *self.selection.get_or_insert_with(|| {
            let is_selected = is_required || self.hop_key_suppression.draw_selection(context);
            (period_index, is_selected)
        });
        if is_selected && context.is_due(self.hop_key_due_ms) {
            self.hop_key_due_ms = context.now_ms + interval_ms + context.rng.random_range(0..10);
            context.is_due(self.hop_key_due_ms);
            send_request(context, Vec::new());
        }
    }
}

/// Returns the epoch up to which no answer is of use. That includes a key in use which the node
/// cannot unwrap.
fn get_known_epoch(context: &Context) -> u32 {
    let schedule = &context.link.hop_schedule;
    match schedule.is_searching() {
        true => schedule.find_gapless_epoch(),
        false => (schedule.get_epoch()).max(context.replica.records.get_active_hop_epoch()),
    }
}

fn send_request(context: &mut Context, keys: Vec<KeyId>) {
    let key = context.replica.get_own_key();
    let request = KeyRequest {
        hop_key_epoch: get_known_epoch(context),
        // A node that knows of its retirement needs no answer about it.
        key_epoch: match context.replica.directory.is_current(key) {
            true => key.epoch,
            false => u16::MAX,
        },
        keys,
        is_announcement: false,
    };
    let frame = request.encode(context.get_own_unit());
    context.transmit(frame, FrameType::Record, Ticket::None);
}
