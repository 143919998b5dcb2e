//! Single-frame exchanges for nodes that cannot use a relay yet: one whose certificate the others
//! lack, and one that missed a change of hop key.

use std::time::Duration;

use firemesh_log::{HopKeyChunk, Record};
use firemesh_types::{FrameType, Monotonic, UnitId};

use super::context::{Context, Pacer, ms};
use super::survey::Survey;
use super::wire::announce::Digest;
use super::wire::header::{FrameKind, Header};
use crate::common::budget::Budget;

const FIRST_INTERVAL: Duration = ms(60);
const MAX_INTERVAL: Duration = ms(1000);
/// A unit from the first roster can still be missing from a neighbour's, but rarely is.
const ROSTER_UNIT_INTERVAL: Duration = ms(6000);
const KEY_REQUEST_INTERVAL: Duration = ms(35);

pub struct Introduction {
    /// When the next certificate is due, and the interval after it. `None` while all is well.
    backoff: Option<(Monotonic, Duration)>,
    /// A neighbour may not know this node's certificate until then.
    doubted_until: Monotonic,
    /// A neighbour whose roster ends before this unit was heard shortly before then.
    unknown_until: Monotonic,
    newest_heard_hop_epoch: u32,
    next_key_request_at: Monotonic,
    answer_budget: Budget,
    pacer: Pacer,
}

impl Default for Introduction {
    fn default() -> Self {
        Self {
            backoff: None,
            doubted_until: Monotonic::default(),
            unknown_until: Monotonic::default(),
            newest_heard_hop_epoch: 0,
            next_key_request_at: Monotonic::default(),
            answer_budget: Budget::new(3.0, 8.0),
            pacer: Pacer::default(),
        }
    }
}

impl Introduction {
    /// Takes a sign that a neighbour's records differ from this node's.
    pub fn note_doubt(&mut self, now: Monotonic) {
        self.doubted_until = now + ms(300);
    }

    pub fn check_digest(&mut self, context: &Context, digest: &Digest) {
        let now = context.time.now;
        self.newest_heard_hop_epoch = self
            .newest_heard_hop_epoch
            .max(digest.records.hop_key_epoch);
        if digest.live.len() <= context.get_own_unit().to_index() {
            // Anyone can claim that, so it counts only while the node's updates are not confirmed.
            self.unknown_until = now + MAX_INTERVAL;
        }
        if context
            .replica
            .records
            .get_digest()
            .is_ahead_of(&digest.records)
        {
            self.note_doubt(now);
        }
    }

    /// Sends the node's certificate at once after a key change.
    pub fn restart(&mut self, now: Monotonic) {
        self.backoff = Some((now, FIRST_INTERVAL));
        self.note_doubt(now);
    }

    pub fn poll(
        &mut self,
        context: &mut Context,
        survey: &Survey,
        is_unconfirmed: bool,
        is_unanswered: bool,
        is_relay: bool,
    ) {
        if !self.pacer.is_ready(context) {
            return;
        }
        let now = context.time.now;
        let is_new_key = context.replica.is_own_certificate_new()
            || now < self.unknown_until
                && is_unconfirmed
                && survey.live.count_ones(..) * 2 > survey.live.len();
        // When the whole mesh stalls, a missing certificate is not the cause.
        let is_left_out = is_unconfirmed && survey.live.count_ones(..) * 4 > survey.live.len() * 3;
        if is_left_out
            || is_new_key && (is_unconfirmed || is_unanswered || now < self.doubted_until)
        {
            let first = if is_new_key {
                (now, FIRST_INTERVAL)
            } else {
                (
                    context.draw_time(ROSTER_UNIT_INTERVAL),
                    ROSTER_UNIT_INTERVAL,
                )
            };
            let (due, interval) = *self.backoff.get_or_insert(first);
            if context.is_due(due) {
                let record = Record::Certificate(context.replica.identity.certificate.clone());
                self.send(context, FrameKind::Record, &record.encode());
                self.backoff = Some((
                    context.draw_time(interval),
                    interval.max(MAX_INTERVAL.min(interval * 3 / 2)),
                ));
            }
        } else {
            self.backoff.take_if(|(due, _)| now > *due + MAX_INTERVAL);
        }
        let hop_schedule = &context.replica.hop_schedule;
        let epoch = hop_schedule.get_newest_epoch();
        let may_have_missed_key = is_unanswered
            || hop_schedule.is_stranded() && is_unconfirmed
            || is_relay && self.newest_heard_hop_epoch > epoch;
        if hop_schedule.is_in_fallback_window()
            && may_have_missed_key
            && context.is_due(self.next_key_request_at)
        {
            self.next_key_request_at = context.draw_time(KEY_REQUEST_INTERVAL);
            self.send(context, FrameKind::KeyRequest, &epoch.to_be_bytes());
        }
    }

    /// The request is not authenticated. The answer is public, and a budget bounds its cost.
    pub fn answer_key_request(
        &mut self,
        context: &mut Context,
        requester: UnitId,
        epoch: u32,
        responder_count: usize,
    ) {
        if epoch < context.replica.hop_schedule.get_epoch()
            && self.pacer.is_ready(context)
            && let Some(record) = context
                .replica
                .get_hop_chunk(HopKeyChunk::compute_index(requester))
                .cloned()
            && context.win_contention(0, 2.0, responder_count)
            && self.answer_budget.try_spend(context.time.now, 1.0)
        {
            self.send(context, FrameKind::Record, &record.bytes);
        }
    }

    fn send(&mut self, context: &mut Context, kind: FrameKind, body: &[u8]) {
        let frame = Header {
            kind,
            flags: [false; 5],
            sender: context.get_own_unit(),
        }
        .encode(body);
        self.pacer.transmit(context, frame, FrameType::Record);
    }
}
