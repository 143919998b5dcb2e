//! Corrects the dates of what the user has sent under a time that no neighbour had confirmed.
//! Other nodes would otherwise let it expire early, late, unseen or never.

use std::collections::BTreeMap;

use firemesh_clock::AgeStep;
use firemesh_types::{MessageId, UnixMs};

use super::author::{MessageAuthor, Signatory};
use super::quota::Class;
use super::store::{Entry, MessageStore};

/// Exceeds the delay of the frames from which a node reads its neighbours' time.
const MIN_SHIFT_MS: u64 = 10_000;

/// What the node knows of its own time.
#[derive(Clone, Copy)]
pub struct TimeEvidence {
    pub own_ms: UnixMs,
    /// How far the neighbours' time is ahead of `own_ms`: 0 if they agree, and `None` if they do not say.
    pub neighbour_lead_ms: Option<i64>,
}

#[derive(Clone, Copy, Default)]
struct Dating {
    /// How far the time under which the message is dated is ahead of the node's.
    lead_ms: i64,
    /// That time is of neighbours that have outvoted the node.
    is_from_neighbours: bool,
}

#[derive(Default)]
pub struct ProvisionalMessages {
    datings: BTreeMap<MessageId, Dating>,
}

impl ProvisionalMessages {
    /// Takes a message that is dated under the node's time, or under that of its last boot.
    pub fn add_message(&mut self, store: &MessageStore, id: MessageId) {
        if find_correctable(store, id).is_some() {
            self.datings.insert(id, Dating::default());
        }
    }

    /// Returns those that the next boot may correct. It could not tell the lead of the others.
    pub fn iter_resumable(&self) -> impl Iterator<Item = MessageId> {
        (self.datings.iter())
            .filter(|(_, dating)| dating.lead_ms.unsigned_abs() < MIN_SHIFT_MS)
            .map(|(id, _)| *id)
    }

    /// `time_ms` and `wall_clock_ms` are those after the step.
    pub fn apply_step(
        &mut self,
        store: &MessageStore,
        step: AgeStep,
        [time_ms, wall_clock_ms]: [UnixMs; 2],
    ) {
        // During a power cycle, a wall clock that stops looks like a jump forward, and is then behind.
        // One that is set looks like a jump back, and leaves no message in the future.
        if step.is_from_wall_clock {
            self.datings.retain(|id, _| match step.back_ms {
                ..0 => time_ms.abs_diff(wall_clock_ms) < MIN_SHIFT_MS,
                0.. => {
                    find_correctable(store, *id).is_some_and(|(_, signed_ms)| signed_ms > time_ms)
                }
            });
        }
        for dating in self.datings.values_mut() {
            dating.lead_ms = dating.lead_ms.saturating_add(step.back_ms);
        }
    }

    /// Dates the orders and texts that the node's key has signed without a time, by when this boot took each.
    /// One from an earlier boot is no later than those that have followed it.
    pub fn date_messages(
        &mut self,
        store: &mut MessageStore,
        author: &mut MessageAuthor,
        signatory: Signatory,
    ) {
        let (key, context) = (signatory.get_key(), signatory.context);
        let Some(time_ms) = context.time_ms.filter(|_| !author.is_disabled) else {
            return;
        };
        let undated = ([Class::Order, Class::Text].into_iter())
            .flat_map(|class| store.iter_group(key, class))
            .filter(|entry| entry.get_message().time_ms.is_none() && entry.is_trusted());
        let dated = undated.filter_map(|entry| {
            let age_ms = (context.now - entry.trust_since).as_millis() as i64;
            let message = entry.get_message();
            let later = (store
                .iter_group(key, entry.get_class())
                .map(Entry::get_message))
            .filter(|other| other.serial > message.serial);
            let successor = store
                .find_successor(message.id)
                .and_then(|id| store.get_entry(id));
            let latest_ms = (later
                .chain(successor.map(Entry::get_message))
                .filter_map(|other| other.time_ms))
            .fold(time_ms.saturating_sub(age_ms), UnixMs::min);
            entry.signed.sign_again(signatory.identity, latest_ms)
        });
        for signed in Vec::from_iter(dated) {
            let id = signed.get_message().id;
            author.add_signed(store, signatory, signed);
            self.add_message(store, id);
        }
    }

    /// Call it before messages expire. Returns whether a message has stopped being provisional.
    pub fn correct_dates(
        &mut self,
        store: &mut MessageStore,
        author: &mut MessageAuthor,
        signatory: Signatory,
        evidence: TimeEvidence,
    ) -> bool {
        let previous_count = self.datings.len();
        self.datings.retain(|id, dating| {
            let Some((entry, time_ms)) = find_correctable(store, *id) else {
                return false;
            };
            if dating.is_from_neighbours && evidence.neighbour_lead_ms.is_none() {
                return true;
            }
            let lead_ms = evidence.neighbour_lead_ms.unwrap_or(0);
            // Whatever else is wrong, the message is not from the future.
            let max_shift_ms = (evidence.own_ms.saturating_add(lead_ms)).saturating_sub(time_ms);
            let shift_ms = lead_ms.saturating_sub(dating.lead_ms).min(max_shift_ms);
            if shift_ms.unsigned_abs() >= MIN_SHIFT_MS
                && let Some(signed) = entry.signed.sign_again(signatory.identity, shift_ms)
            {
                author.add_signed(store, signatory, signed);
                *dating = Dating {
                    lead_ms,
                    is_from_neighbours: lead_ms != 0,
                };
            }
            evidence.neighbour_lead_ms != Some(0)
        });
        self.datings.len() < previous_count
    }
}

/// Returns the message with `id` and its time, if that decides when its effect ends.
fn find_correctable(store: &MessageStore, id: MessageId) -> Option<(&Entry, UnixMs)> {
    let entry = store
        .get_entry(id)
        .filter(|_| store.get_cancellation(id).is_none())?;
    let message = entry.get_message();
    let has_expiry = entry.get_class().has_expiry() || message.body.get_zone().is_some();
    Some((entry, message.time_ms.filter(|_| has_expiry)?))
}
