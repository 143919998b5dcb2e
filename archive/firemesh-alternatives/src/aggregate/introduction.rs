//! Sends the node's own certificate in a single frame, while neighbours may lack it.

use std::time::Duration;

use firemesh_log::Record;
use firemesh_types::{FrameType, KeyId, Monotonic};

use super::context::{Context, Pacer, ms};
use super::survey::Survey;
use super::wire::announce::Announce;
use super::wire::header::{FrameKind, Header};
use firemesh_proto::common::records::compute_record_id;
use firemesh_proto::common::work_stamp::StampSearch;

const FIRST_INTERVAL: Duration = ms(60);
const MAX_INTERVAL: Duration = ms(1000);
/// A unit from the first roster can still be missing from a neighbour's, but rarely is.
const ROSTER_UNIT_INTERVAL: Duration = ms(6000);

#[derive(Default)]
pub struct Introduction {
    /// When the next certificate is due, and the interval after it. `None` while all is well.
    backoff: Option<(Monotonic, Duration)>,
    /// A neighbour may not know this node's certificate until then.
    doubted_until: Monotonic,
    /// A neighbour whose roster ends before this unit was heard shortly before then.
    unknown_until: Monotonic,
    /// A change of key is sent at once.
    introduced_key: Option<KeyId>,
    has_seen_live_mesh: bool,
    stamp_search: StampSearch,
    /// A node on an old hop key is heard in the fallback window only.
    is_sent_in_window: bool,
    pacer: Pacer,
}

impl Introduction {
    /// Takes a sign that a neighbour's records differ from this node's.
    pub fn note_doubt(&mut self, now: Monotonic) {
        self.doubted_until = now + ms(300);
    }

    pub fn check_digest(&mut self, context: &Context, announce: &Announce) {
        let (now, digest) = (context.time.now, &announce.digest);
        if announce.relay.is_some() && digest.live.len() <= context.get_own_unit().to_index() {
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

    pub fn poll(
        &mut self,
        context: &mut Context,
        survey: &Survey,
        is_unconfirmed: bool,
        is_unanswered: bool,
        is_flooded: bool,
    ) {
        let key = context.replica.get_own_key();
        if self
            .introduced_key
            .replace(key)
            .is_some_and(|previous| previous != key)
        {
            self.backoff = Some((context.time.now, FIRST_INTERVAL));
            self.note_doubt(context.time.now);
        }
        if !self.pacer.is_ready(context) {
            return;
        }
        let now = context.time.now;
        // No relay answers a unit that it does not know, so such a unit sees no live mesh either.
        self.has_seen_live_mesh |= survey.live.count_ones(..) * 2 > survey.live.len();
        let is_new_key = context.replica.is_own_certificate_new()
            || now < self.unknown_until
                && is_unconfirmed
                && (!self.has_seen_live_mesh || survey.live.count_ones(..) * 2 > survey.live.len());
        // When the whole mesh stalls, a missing certificate is not the cause.
        let is_left_out = is_unconfirmed
            && !context.is_overloaded
            && survey.live.count_ones(..) * 4 > survey.live.len() * 3;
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
            let record = Record::Certificate(context.replica.identity.certificate.clone()).encode();
            // The neighbours of a node that gets no answer may be flooded without its noticing.
            let stamp = (is_new_key && (is_flooded || interval > FIRST_INTERVAL * 3))
                .then(|| {
                    self.stamp_search
                        .advance(compute_record_id(&record), context.time.unix_ms, 0)
                })
                .flatten();
            let is_in_window = context.replica.hop_schedule.is_in_fallback_window();
            self.is_sent_in_window &= is_in_window;
            let is_window_due =
                is_new_key && is_unanswered && is_in_window && !self.is_sent_in_window;
            if context.is_due(due) || is_window_due {
                self.is_sent_in_window = is_in_window;
                self.send(context, record, stamp);
                self.backoff = Some((
                    context.draw_time(interval),
                    interval.max(MAX_INTERVAL.min(interval * 3 / 2)),
                ));
            }
        } else {
            self.backoff.take_if(|(due, _)| now > *due + MAX_INTERVAL);
        }
    }

    fn send(&mut self, context: &mut Context, mut body: Vec<u8>, stamp: Option<u32>) {
        body.extend(stamp.into_iter().flat_map(u32::to_be_bytes));
        let frame = Header {
            kind: FrameKind::Record,
            flags: [stamp.is_some(), false, false, false, false],
            sender: context.get_own_unit(),
        }
        .encode(&body);
        self.pacer.transmit(context, frame, FrameType::Record);
    }
}
