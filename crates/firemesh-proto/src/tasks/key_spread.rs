//! Takes the records that come in frames of their own, and brings the hop key to nodes that have
//! missed it.

pub mod perimeter_transfer;
mod retired_requester;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use firemesh_dissemination::context::Context;
use firemesh_dissemination::tasks::surveyor::Surveyor;
use firemesh_link::budget::Budget;
use firemesh_link::contact::Contact;
use firemesh_link::drops::DropReason;
use firemesh_link::radio::Ticket;
use firemesh_link::work_stamp::{STAMP_LEVEL_COUNT, find_stamp_level};
use firemesh_log::{Identity, Record};
use firemesh_sync::records::compute_record_id;
use firemesh_types::{FrameType, KeyId, UnitId};
use rand::Rng;
use rand::seq::IndexedRandom;

use self::perimeter_transfer::{PerimeterTransfer, may_use_fallback_key, offer_perimeter};
use self::retired_requester::RetiredRequester;
use crate::composition::add_record;
use crate::parameters::*;
use crate::tasks::records::{MAX_BLIND_OFFER_COUNT, offer_records_blindly};
use crate::tasks::suppression::Suppression;
use crate::wire::key_request::KeyRequest;
use crate::wire::record::{
    PerimeterFrame, compute_record_tag, decode_record_body, encode_record_frame,
};

/// For the announcements of the hop key's epoch.
const EPOCH_SHARE: Share = Share {
    fraction: 0.005,
    burst_count: 0.5,
    frame_bytes: 9,
    double_cost_congestion: 1.0,
};

pub struct KeySpread {
    /// Hop keys are wrapped for it, even before its first slot.
    newest_identity: Arc<Identity>,
    /// When this fallback window's chance to send comes. `None` outside a window.
    window_due_ms: Option<Ms>,
    announcement_budget: Budget,
    /// When this node may next answer a request for the hop key.
    answer_ms: Ms,
    answer_budget: Budget,
    retired_requesters: BTreeMap<UnitId, RetiredRequester>,
    /// When each held record last came in a frame of its own.
    overheard_records_ms: BTreeMap<u64, Ms>,
    answer_suppression: Suppression,
    /// The unit and the records of the last answer, sent or not.
    answered: (UnitId, Vec<u64>),
    /// True if another unit's request has been refused since.
    has_refused_request: bool,
    /// Such requests get the chunks in turn, so that forged ones cannot keep any chunk back.
    next_chunk_index: usize,
    /// Failed signature checks of record frames: without a credential, with a tag, and with each
    /// level of stamp.
    plain_budget: Budget,
    tag_budget: Budget,
    stamp_budgets: [Budget; STAMP_LEVEL_COUNT],
    /// When each level's budget last refused a stamp.
    stamp_refusals_ms: [Ms; STAMP_LEVEL_COUNT],
    /// The records with a credential that added nothing, so that a copy costs no second check.
    useless_ids: BTreeSet<u64>,
    perimeter_transfer: PerimeterTransfer,
}

impl KeySpread {
    pub fn new(identity: Arc<Identity>) -> Self {
        let check_budget = Budget::new(CHECK_RATE_HZ, CHECK_RATE_HZ);
        Self {
            newest_identity: identity,
            window_due_ms: None,
            announcement_budget: Budget::default(),
            answer_ms: NEVER,
            retired_requesters: BTreeMap::new(),
            overheard_records_ms: BTreeMap::new(),
            answer_budget: Budget::new(KEY_ANSWER_RATE_HZ, KEY_ANSWER_RATE_HZ),
            answer_suppression: Suppression::default(),
            answered: (UnitId(0), Vec::new()),
            has_refused_request: false,
            next_chunk_index: 0,
            plain_budget: check_budget,
            tag_budget: check_budget,
            stamp_budgets: [check_budget; STAMP_LEVEL_COUNT],
            stamp_refusals_ms: [NEVER; STAMP_LEVEL_COUNT],
            useless_ids: BTreeSet::new(),
            perimeter_transfer: PerimeterTransfer::default(),
        }
    }

    pub fn set_identity(&mut self, identity: Arc<Identity>) {
        self.newest_identity = identity;
    }

    /// Returns the level of stamp that is above the junk which this node hears, as its neighbours do.
    pub fn get_stamp_level(&self, now_ms: Ms) -> usize {
        let refused_level = (self.stamp_refusals_ms.iter())
            .rposition(|refused_ms| now_ms - refused_ms < FLOOD_MEMORY_MS);
        refused_level.map_or(0, |level| (level + 1).min(STAMP_LEVEL_COUNT - 1))
    }

    /// Verifies and adds a record from a frame of its own. Only a useless one costs budget.
    pub fn handle_record(
        &mut self,
        context: &mut Context,
        contact: &Contact,
        sender: UnitId,
        body: &[u8],
    ) -> Result<(), DropReason> {
        let perimeter;
        let record = match PerimeterFrame::decode(sender, body) {
            Some(frame) => {
                perimeter = (self.perimeter_transfer).handle_frame(context, sender, frame)?;
                let Some(bytes) = &perimeter else {
                    return Ok(());
                };
                Some((&bytes[..], 0))
            }
            None => decode_record_body(body),
        };
        let (bytes, credential) = record
            .filter(|(bytes, _)| bytes.len() >= MIN_RECORD_BYTES)
            .ok_or(DropReason::Malformed)?;
        let id = compute_record_id(bytes);
        if self.answered.1.contains(&id) {
            (self.answer_suppression).observe_sender(context.now_ms, sender);
        }
        let is_held = context.replica.records.get(id).is_some();
        if is_held {
            self.overheard_records_ms.insert(id, context.now_ms);
        }
        if is_held || self.useless_ids.contains(&id) {
            return Err(DropReason::Duplicate);
        }
        let is_tagged = context.is_credible(sender)
            && (context.get_receive_key(sender))
                .is_some_and(|key| compute_record_tag(&key, id) == credential);
        let stamp_level = find_stamp_level(id, context.time.unix_ms, credential);
        let budget = match stamp_level {
            _ if is_tagged => &mut self.tag_budget,
            Some(level) => &mut self.stamp_budgets[level],
            None => {
                let rate_hz = match contact.is_isolated(context.now_ms) {
                    true => ISOLATED_CHECK_RATE_HZ,
                    false => FAILED_CHECK_RATE_HZ,
                };
                self.plain_budget.set_rate(rate_hz, CHECK_RATE_HZ);
                &mut self.plain_budget
            }
        };
        if !budget.has_balance(context.time.now) {
            if let Some(level) = stamp_level {
                self.stamp_refusals_ms[level] = context.now_ms;
            }
            return Err(DropReason::OverBudget);
        }
        let result = add_record(context, false, bytes);
        if context.replica.records.get(id).is_none() {
            budget.charge(1.0);
            if self.useless_ids.len() == MAX_USELESS_RECORD_COUNT {
                self.useless_ids.clear();
            }
            (self.useless_ids).extend((is_tagged || stamp_level.is_some()).then_some(id));
            if is_tagged && result.is_err() {
                context.blame_sender(sender);
            }
            return Err(result.map_or(DropReason::BadSignature, |()| DropReason::Duplicate));
        }
        self.schedule_active_chunks(context);
        Ok(())
    }

    /// Anyone can ask, so a node answers a few times a second at most. It answers at once, because
    /// the request has reached it on a key that both radios have loaded.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        unit: UnitId,
        request: &KeyRequest,
    ) -> Result<(), DropReason> {
        let (replica, epoch) = (&context.replica, request.key_epoch);
        let lacks_hop_key = request.hop_key_epoch < replica.records.get_active_hop_epoch();
        // A retired key can pull nothing, so its node would go on confirming submissions.
        let retirement = replica.list_retiring_records(KeyId { unit, epoch });
        // A lost device asks for good, and can unwrap no chunk. An honest node asks until one answer arrives.
        let is_retired = !retirement.is_empty() || epoch == u16::MAX && lacks_hop_key;
        if is_retired && !(self.retired_requesters.entry(unit).or_default()).try_admit(context) {
            return Err(DropReason::OverBudget);
        }
        if !lacks_hop_key && retirement.is_empty() {
            return Err(DropReason::NotAddressed);
        }
        if context.now_ms < self.answer_ms || !self.answer_budget.try_spend(context.time.now, 1.0) {
            self.has_refused_request |= unit != self.answered.0;
            return Err(DropReason::OverBudget);
        }
        self.answer_ms = context.now_ms + KEY_REQUEST_INTERVAL_MS;
        let records = context.replica.records.list_active_hop_records(unit);
        let chunks = (records.into_iter().filter(|_| lacks_hop_key)).map(|record| record.bytes);
        let mut records = Vec::from_iter(retirement.into_iter().chain(chunks));
        if std::mem::take(&mut self.has_refused_request) {
            records.extend((self.take_next_chunk(context)).filter(|next| !records.contains(next)));
        }
        let ids = records.iter().map(|bytes| compute_record_id(bytes));
        self.answered = (unit, ids.collect());
        let is_selected = match self
            .retired_requesters
            .get_mut(&unit)
            .filter(|_| is_retired)
        {
            Some(requester) => {
                let first_id = self.answered.1.first();
                let overheard_ms = first_id.and_then(|id| self.overheard_records_ms.get(id));
                requester.draw_selection(context, overheard_ms.copied().unwrap_or(NEVER))
            }
            None => context.is_member() || self.answer_suppression.draw_selection(context),
        };
        if is_selected {
            for bytes in records {
                send_tagged_record(context, unit, &bytes);
            }
        }
        Ok(())
    }

    pub fn poll(&mut self, context: &mut Context, contact: &Contact, surveyor: &Surveyor) {
        if !context.link.hop_schedule.is_in_fallback_window() {
            self.window_due_ms = None;
            return;
        }
        let may_offer = context.link.may_send_positions(&context.replica)
            && context.replica.records.get_active_hop_epoch() > 0;
        // The chunk may have been stored, or have come before its time.
        if self.window_due_ms.is_none()
            && (!context.link.may_send_positions(&context.replica)
                || contact.may_lack_hop_key(context.now_ms))
        {
            self.schedule_active_chunks(context);
        }
        let directory = &context.replica.directory;
        let is_excluded = !directory.is_current(context.replica.get_own_key())
            || context.link.has_missed_hop_key(&context.replica);
        let is_isolated = contact.has_only_unreadable_traffic(context.now_ms);
        // Polls under a refused key still have valid tokens, so only a digest ends the offers of a submission.
        let has_unconfirmed_submission = !context.replica.spread.submitted_ids.is_empty()
            && contact.has_unreadable_traffic(context.now_ms);
        let is_locked_out = context.replica.spread.blind_offer_count < MAX_BLIND_OFFER_COUNT
            && (is_isolated && is_excluded
                || (is_isolated || has_unconfirmed_submission)
                    && directory.has_early_replacement());
        let has_perimeter_offer =
            contact.is_isolated(context.now_ms) && may_use_fallback_key(context);
        let has_frames = may_offer || is_locked_out || has_perimeter_offer;
        let due_ms = self.window_due_ms.get_or_insert_with(|| match has_frames {
            true => context.now_ms + context.rng.random_range(5..WINDOW_SPREAD_MS),
            false => Ms::MAX,
        });
        if context.is_due(*due_ms) {
            *due_ms = Ms::MAX;
            if has_perimeter_offer {
                offer_perimeter(context);
            }
            match is_locked_out {
                true => offer_records_blindly(context),
                false if has_perimeter_offer && !may_offer => {}
                false => offer_hop_key(context, surveyor, &mut self.announcement_budget),
            }
        }
    }

    /// Uses a key of which chunks are missing. The mesh uses it, so those follow once this node does.
    fn schedule_active_chunks(&self, context: &mut Context) {
        (context.replica).unwrap_active_hop_keys(context.time.unix_ms, &self.newest_identity);
        context.schedule_hop_keys();
    }

    fn take_next_chunk(&mut self, context: &Context) -> Option<Arc<[u8]>> {
        let records = &context.replica.records;
        let chunks = (records.iter_hop_chunks())
            .filter(|chunk| chunk.epoch == records.get_active_hop_epoch());
        let chunks = Vec::from_iter(chunks);
        self.next_chunk_index = (self.next_chunk_index + 1).checked_rem(chunks.len())?;
        let chunk = chunks[self.next_chunk_index].clone();
        Some(Record::HopKey(chunk).encode().into())
    }
}

/// A unit that has missed the hop key hears nothing but the fallback window, and looks silent. It
/// may be in a group that works, and so have no reason to ask until it is told the epoch.
fn offer_hop_key(context: &mut Context, surveyor: &Surveyor, announcement_budget: &mut Budget) {
    let (directory, own_index) = (
        &context.replica.directory,
        context.get_own_unit().to_index(),
    );
    let oldest_slot = context
        .time
        .slot
        .saturating_sub(context.timing.count_slots(LIVE_MS));
    let silent = Vec::from_iter(
        directory
            .iter_current()
            .filter(|unit| context.replica.ledger.get_head_slot(*unit, directory) < oldest_slot),
    );
    let is_overheard =
        |unit: &UnitId| context.now_ms - surveyor.get_overheard_ms(*unit) < LIVE_MS / 2;
    let is_near = |unit: &UnitId| {
        is_overheard(unit)
            || context
                .planner
                .topology
                .is_in_range(own_index, unit.to_index(), 1.2)
    };
    let near = Vec::from_iter(silent.iter().copied().filter(is_near));
    let has_overheard = near.iter().any(is_overheard);
    // Most silent units are switched off, and each offer is a long frame.
    let has_member = (context.peers.iter()).any(|peer| peer.claims_duty(context.get_round()));
    let is_chosen = match (context.is_member(), has_overheard) {
        (true, true) => true,
        (true, false) => context
            .rng
            .random_bool(if near.is_empty() { 0.2 } else { 0.6 }),
        (false, true) => context.draw_contention(u32::from(!has_member)),
        (false, false) => !has_member && context.draw_contention(0),
    };
    let unit = if near.is_empty() { &silent } else { &near }.choose(&mut context.rng);
    if let Some(unit) = unit.filter(|_| is_chosen) {
        for record in context.replica.records.list_active_hop_records(*unit) {
            send_tagged_record(context, *unit, &record.bytes);
        }
    } else if unit.is_some()
        && context.try_spend_share(announcement_budget, EPOCH_SHARE, EPOCH_SHARE.frame_bytes)
    {
        let announcement = KeyRequest {
            hop_key_epoch: context.replica.records.get_active_hop_epoch(),
            key_epoch: context.replica.get_own_key().epoch,
            keys: Vec::new(),
            is_announcement: true,
        };
        let frame = announcement.encode(context.get_own_unit());
        context.transmit(frame, FrameType::Record, Ticket::None);
    }
}

/// Sends `record` in a frame of its own, with a tag that passes a flood at `unit`.
pub fn send_tagged_record(context: &mut Context, unit: UnitId, record: &[u8]) {
    let id = compute_record_id(record);
    let tag = (context.get_send_key(unit)).map_or(0, |key| compute_record_tag(&key, id));
    let frame = encode_record_frame(context.get_own_unit(), record, tag);
    context.transmit(frame, FrameType::Record, Ticket::None);
}

#[cfg(test)]
mod tests {
    use firemesh_link::frame::HEADER_BYTES;
    use firemesh_link::work_stamp::StampSearch;
    use firemesh_log::Authority;
    use firemesh_types::{Monotonic, UnitKind};

    use super::*;
    use crate::Boot;
    use crate::composition::start_context;

    /// A node whose clock stands still, so that no budget refills, with one neighbour in its roster.
    struct Listener {
        authority: Authority,
        context: Context,
        key_spread: KeySpread,
        contact: Contact,
    }

    const SENDER: UnitId = UnitId(1);

    impl Listener {
        fn new() -> Self {
            let mut authority = Authority::new(&[1; 32], 500);
            let [own, _] = [2, 3].map(|seed| {
                (authority.enroll(&format!("Crew {seed}"), UnitKind::Crew, &[seed; 32])).unwrap()
            });
            let identity = Arc::new(own);
            let context = start_context(&Boot {
                identity: identity.clone(),
                roster: Arc::new(authority.build_roster()),
                radio: Default::default(),
                may_relay: true,
                seed: [6; 32],
                now: Default::default(),
                wall_clock_ms: 0,
                stored: Default::default(),
            });
            Self {
                authority,
                context,
                key_spread: KeySpread::new(identity),
                contact: Contact::new(0),
            }
        }

        fn issue_certificate(&mut self, seed: u8) -> Vec<u8> {
            let identity =
                (self.authority).enroll(&format!("Crew {seed}"), UnitKind::Crew, &[seed; 32]);
            Record::Certificate(identity.unwrap().certificate).encode()
        }

        fn compute_tag(&mut self, record: &[u8]) -> u32 {
            let key = self.context.get_receive_key(SENDER).unwrap();
            compute_record_tag(&key, compute_record_id(record))
        }

        /// Rotates the key of `unit`, and returns the certificate that retires its first one.
        fn retire_key(&mut self, unit: UnitId) -> Vec<u8> {
            let identity = self
                .authority
                .rotate(unit, 0, &[8 + unit.0 as u8; 32])
                .unwrap();
            let record = Record::Certificate(identity.certificate).encode();
            assert_eq!(self.receive_record(&record, 0), Ok(()));
            record
        }

        /// Returns whether a request under the first key of `unit` draws a frame.
        fn is_request_answered(&mut self, now_ms: Ms, unit: UnitId) -> bool {
            self.context.now_ms = now_ms;
            self.context.time.now = Monotonic::from_micros(now_ms as u64 * 1000);
            self.context.link.drain_outputs().for_each(drop);
            let request = KeyRequest {
                hop_key_epoch: 0,
                key_epoch: 0,
                keys: Vec::new(),
                is_announcement: false,
            };
            _ = (self.key_spread).handle_request(&mut self.context, unit, &request);
            self.context.link.drain_outputs().count() > 0
        }

        fn receive_record(&mut self, record: &[u8], credential: u32) -> Result<(), DropReason> {
            let frame = encode_record_frame(SENDER, record, credential);
            let body = &frame[HEADER_BYTES..];
            (self.key_spread).handle_record(&mut self.context, &self.contact, SENDER, body)
        }
    }

    fn find_stamp(record: &[u8], level: usize) -> u32 {
        let (mut search, id) = (StampSearch::default(), compute_record_id(record));
        let stamps = std::iter::repeat_with(|| search.advance(id, 0, level));
        stamps.flatten().next().unwrap()
    }

    /// The known issue "A very fast flooder".
    #[test]
    #[should_panic(expected = "the certificate is not checked")]
    fn certificate_is_checked_during_a_flood_of_the_highest_stamps() {
        let mut listener = Listener::new();
        let record = listener.issue_certificate(4);
        // What junk with such stamps does, at 8 billion hashes a second.
        for budget in &mut listener.key_spread.stamp_budgets {
            assert!(budget.try_spend(listener.context.time.now, CHECK_RATE_HZ));
        }
        let result = listener.receive_record(&record, find_stamp(&record, STAMP_LEVEL_COUNT - 1));
        assert!(result.is_ok(), "the certificate is not checked");
    }

    #[test]
    fn only_a_stamp_or_a_tag_gets_a_record_checked_during_a_flood() {
        let mut listener = Listener::new();
        let [stamped, tagged] = [4, 5].map(|seed| listener.issue_certificate(seed));
        let (tag, stamp) = (listener.compute_tag(&tagged), find_stamp(&stamped, 0));
        let mut receive_record =
            |record: &[u8], credential| listener.receive_record(record, credential);
        for _ in 0..CHECK_RATE_HZ as usize {
            assert_eq!(receive_record(&[7; 500], 0), Err(DropReason::BadSignature));
        }
        assert_eq!(receive_record(&stamped, 0), Err(DropReason::OverBudget));
        assert_eq!(receive_record(&stamped, tag), Err(DropReason::OverBudget));
        assert_eq!(receive_record(&stamped, stamp), Ok(()));
        assert_eq!(receive_record(&tagged, tag), Ok(()));
    }

    #[test]
    fn a_flood_of_stamps_is_outbid_and_blocks_no_tag() {
        let mut listener = Listener::new();
        let [stamped, tagged] = [4, 5].map(|seed| listener.issue_certificate(seed));
        let junk = (0..=u8::MAX).map(|byte| ([byte; 500], find_stamp(&[byte; 500], 0)));
        let mut results = junk.map(|(record, stamp)| listener.receive_record(&record, stamp));
        assert!(results.any(|result| result == Err(DropReason::OverBudget)));
        let level = listener.key_spread.get_stamp_level(0);
        assert_eq!(level, 1);
        assert_eq!(
            listener.receive_record(&stamped, find_stamp(&stamped, level)),
            Ok(())
        );
        let tag = listener.compute_tag(&tagged);
        assert_eq!(listener.receive_record(&tagged, tag), Ok(()));
    }

    #[test]
    fn a_retired_key_that_never_stops_asking_is_answered_rarely() {
        let mut listener = Listener::new();
        let identity = listener.authority.rotate(SENDER, 0, &[8; 32]).unwrap();
        let record = Record::Certificate(identity.certificate).encode();
        assert_eq!(listener.receive_record(&record, 0), Ok(()));
        let request = KeyRequest {
            hop_key_epoch: 0,
            key_epoch: 0,
            keys: Vec::new(),
            is_announcement: false,
        };
        let is_answered = |second: &Ms| {
            let context = &mut listener.context;
            context.now_ms = second * 1000;
            context.time.now = Monotonic::from_micros(context.now_ms as u64 * 1000);
            (listener
                .key_spread
                .handle_request(context, SENDER, &request))
            .is_ok()
        };
        let seconds = Vec::from_iter((1..=100).filter(is_answered));
        assert_eq!(seconds[..10], Vec::from_iter(1..=10));
        assert!((15..=21).contains(&seconds.len()), "{seconds:?}");
    }

    #[test]
    fn a_retired_key_draws_few_hop_key_chunks() {
        for key_epoch in [0, u16::MAX] {
            let mut listener = Listener::new();
            for record in listener.authority.revoke(&[SENDER], 0, &[8; 32]).unwrap() {
                assert_eq!(listener.receive_record(&record.encode(), 0), Ok(()));
            }
            (listener.context.replica.records).remove_expired_hop_keys(1);
            let request = KeyRequest {
                hop_key_epoch: 0,
                key_epoch,
                keys: Vec::new(),
                is_announcement: false,
            };
            let is_answered = |second: &Ms| {
                let context = &mut listener.context;
                context.now_ms = second * 1000;
                context.time.now = Monotonic::from_micros(context.now_ms as u64 * 1000);
                (listener
                    .key_spread
                    .handle_request(context, SENDER, &request))
                .is_ok()
            };
            let answer_count = (1..=100).filter(is_answered).count();
            assert!((15..=21).contains(&answer_count), "{answer_count}");
        }
    }

    #[test]
    fn a_replacement_is_not_ignored_for_the_junk_of_the_old_key() {
        let mut listener = Listener::new();
        let tag = listener.compute_tag(&[7; 500]);
        assert!(listener.receive_record(&[7; 500], tag).is_err());
        assert!(!listener.context.is_credible(SENDER));
        let identity = listener.authority.rotate(SENDER, 0, &[8; 32]).unwrap();
        let record = Record::Certificate(identity.certificate).encode();
        assert_eq!(listener.receive_record(&record, 0), Ok(()));
        assert!(listener.context.is_credible(SENDER));
    }

    #[test]
    fn a_retired_key_gets_one_answer_in_a_fallback_window_and_fewer_under_congestion() {
        for (congestion, expected_count) in [(0.0, 4), (3.0, 1)] {
            let mut listener = Listener::new();
            listener.retire_key(SENDER);
            listener.context.load.congestion = congestion;
            let times_ms = (1..=4).flat_map(|second| [0, 30, 60, 90].map(|ms| 1000 * second + ms));
            let answers = times_ms.filter(|now_ms| listener.is_request_answered(*now_ms, SENDER));
            assert_eq!(answers.count(), expected_count, "congestion = {congestion}");
        }
    }

    #[test]
    fn a_listener_answers_only_the_retired_key_whose_answers_it_does_not_overhear() {
        let mut listener = Listener::new();
        let certificate = listener.issue_certificate(4);
        assert_eq!(listener.receive_record(&certificate, 0), Ok(()));
        let units = [SENDER, UnitId(2)];
        let records = units.map(|unit| listener.retire_key(unit));
        // Every node is a member of round 0.
        listener.context.time.slot = 100;
        listener.context.planner.neighbour_count = 500;
        let mut answer_counts = [0; 2];
        for second in 1..=8 {
            for (unit, answer_count) in units.into_iter().zip(&mut answer_counts) {
                let now_ms = 1000 * second + 30 * Ms::from(unit.0);
                *answer_count += usize::from(listener.is_request_answered(now_ms, unit));
            }
            // A neighbour's answer to the first unit has waited for the air. The second gets none.
            _ = listener.receive_record(&records[0], 0);
        }
        assert!(matches!(answer_counts, [0, 5..=8]), "{answer_counts:?}");
    }
}
