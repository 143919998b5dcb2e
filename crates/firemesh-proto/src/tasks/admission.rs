//! Decides whether a broadcast is from its claimed sender, in order of cost.
//!
//! A signature is checked only for the sender's next token, for a valid receiver tag, or from a
//! small shared budget. An insider can copy a token or a tag only after the real frame has aired,
//! so a copy never shuts that frame out, and each costs one check at most.

use std::collections::VecDeque;

use firemesh_clock::TimeSource;
use firemesh_dissemination::define_context;
use firemesh_dissemination::view::parts::{Link, Replica};
use firemesh_dissemination::view::{View, Writes};
use firemesh_dissemination::wire::broadcast::{Broadcast, ReceiverTags};
use firemesh_link::budget::Budget;
use firemesh_link::drops::DropReason;
use firemesh_link::frame::{HEADER_BYTES, SIGNATURE_BYTES, Stamp, expand_time};
use firemesh_link::token_chain::{Token, TokenAnchor};
use firemesh_types::{UnitId, UnixMs};

use crate::composition::observe_peer_time;
use crate::parameters::*;
use crate::tasks::time_evidence::{TimeEvidence, verify_with_earlier_key};

define_context! {
    read: [Peers, Selector],
    write: [Link, Outputs, Replica],
}

const MAX_TAGGED_TOKEN_COUNT: usize = 128;
/// A radio's latency can make a frame arrive this long after a later one, or one batch after that.
const MAX_REORDER_MS: Ms = 100;
/// One guessed tag in 256 is valid. The wrong ones pay for its check, so that guesses at any rate
/// leave the budget to the real sender.
const WRONG_TAG_CREDIT: f64 = 1.0 / 220.0;

pub struct Admission {
    /// By unit.
    senders: Vec<Option<Box<Sender>>>,
    shared_budget: Budget,
    /// The tokens of the frames that a tag has admitted. A copy with any body gets no second check.
    tagged_tokens: VecDeque<Token>,
    time_evidence: TimeEvidence,
}

struct Sender {
    anchor: Option<TokenAnchor>,
    /// Bit `n` is set if the token `n + 1` before the anchor has admitted no frame.
    skipped_mask: u8,
    /// When the anchor last moved.
    advanced_ms: Ms,
    /// Of its last authentic broadcast.
    time_ms: UnixMs,
    /// For frames with a token, and for all that prove authentic.
    check_budget: Budget,
    /// For frames with a valid tag and an invalid signature.
    tag_budget: Budget,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Credential {
    Token,
    Tag,
    None,
}

impl Default for Admission {
    fn default() -> Self {
        Self {
            senders: Vec::new(),
            shared_budget: create_check_budget(),
            tagged_tokens: VecDeque::new(),
            time_evidence: TimeEvidence::default(),
        }
    }
}

impl Admission {
    pub fn admit_broadcast<'a>(
        &mut self,
        context: &mut Context,
        unit: UnitId,
        frame: &'a [u8],
    ) -> Result<(Stamp, Broadcast<'a>), DropReason> {
        let (message, signature) = frame
            .split_last_chunk::<SIGNATURE_BYTES>()
            .ok_or(DropReason::Malformed)?;
        let (stamp, body) =
            (message.get(HEADER_BYTES..).and_then(Stamp::decode)).ok_or(DropReason::Malformed)?;
        // A node without a working receiver takes its time from these frames.
        if context.replica.clock.has_working_receiver() {
            check_time(context, unit, expand_time(stamp.time, context.time.unix_ms)).inspect_err(
                |_| {
                    self.time_evidence
                        .observe_stale_frame(&mut context.narrow(), unit, frame)
                },
            )?;
        }
        let (tags, body) = ReceiverTags::decode(body).ok_or(DropReason::Malformed)?;
        let credential = self.check_credential(context, unit, stamp, tags)?;
        let broadcast =
            Broadcast::decode(stamp, body, context.time.slot).ok_or(DropReason::Malformed)?;
        // A replay would move the anchor back, and spend the sender's budget. A later time than any
        // fresh frame has is from before this node's clock was corrected.
        let newer_times_ms = broadcast.time_ms..=context.time.unix_ms + FRAME_AGE_MS;
        if credential != Credential::Token
            && newer_times_ms.contains(&self.get_sender(unit).time_ms)
        {
            return Err(DropReason::Stale);
        }
        let certificate = context
            .replica
            .directory
            .get_current(unit)
            .ok_or(DropReason::UnknownSender)?;
        if !certificate.verify_frame(message, signature)
            && !verify_with_earlier_key(context, unit, &broadcast, message, signature)
        {
            return Err(DropReason::BadSignature);
        }
        observe_peer_time(context, unit, broadcast.time_ms, broadcast.time_source);
        check_time(context, unit, broadcast.time_ms)?;
        if broadcast.time_source == TimeSource::Gnss {
            context.link.hop_schedule.confirm_time(broadcast.time_ms);
        }
        let sender = self.get_sender(unit);
        if credential != Credential::Token {
            sender.skipped_mask = 0;
            sender.anchor = Some(TokenAnchor {
                relay: unit,
                session: 0,
                index: stamp.sequence,
                token: stamp.token,
            });
        }
        if sender
            .anchor
            .is_some_and(|anchor| anchor.index == stamp.sequence)
        {
            sender.time_ms = broadcast.time_ms;
        }
        // The check of an authentic frame is its sender's cost, and not a sign of a flood.
        if credential != Credential::Token
            && (sender.get_check_budget(context, unit)).try_spend(context.time.now, 1.0)
        {
            match credential {
                Credential::Tag => sender.tag_budget.charge(-1.0),
                _ => self.shared_budget.charge(-1.0),
            }
        }
        Ok((stamp, broadcast))
    }

    /// Admits a frame that has only a token. Its body is forged if this node lost the real frame and
    /// an insider did not, so nothing in it may assign blame or outlast the sender's next frame.
    pub fn admit_unsigned<'a>(
        &mut self,
        context: &mut Context,
        unit: UnitId,
        body: &'a [u8],
    ) -> Result<(Stamp, Broadcast<'a>), DropReason> {
        let (stamp, body) = Stamp::decode(body).ok_or(DropReason::Malformed)?;
        check_time(context, unit, expand_time(stamp.time, context.time.unix_ms))?;
        let sender = self.get_sender(unit);
        if !sender.take_token(context, stamp)? {
            return Err(DropReason::BadToken);
        }
        let Some(polluted_ms) = (context.peers.get(unit).map(|peer| peer.polluted_ms))
            .filter(|_| (sender.get_check_budget(context, unit)).try_spend(context.time.now, 1.0))
        else {
            return Err(DropReason::OverBudget);
        };
        let broadcast =
            Broadcast::decode_unsigned(stamp, body, context.time.unix_ms, context.time.slot)
                .filter(|broadcast| {
                    broadcast
                        .parity
                        .as_ref()
                        .is_none_or(|parity| parity.is_live)
                })
                .ok_or(DropReason::Malformed)?;
        if broadcast.has_data() && context.now_ms - polluted_ms < FLOOD_MEMORY_MS {
            return Err(DropReason::OverBudget);
        }
        Ok((stamp, broadcast))
    }

    /// Pays for one signature check of a frame that nothing cheaper confirms.
    fn spend_shared_budget(&mut self, context: &mut Context) -> bool {
        let is_allowed = self.shared_budget.try_spend(context.time.now, 1.0);
        if !is_allowed {
            context.link.radio.flooded_ms = context.now_ms;
        }
        is_allowed
    }

    fn check_credential(
        &mut self,
        context: &mut Context,
        unit: UnitId,
        stamp: Stamp,
        tags: ReceiverTags,
    ) -> Result<Credential, DropReason> {
        let now = context.time.now;
        let (credential, is_paid) = if self.get_sender(unit).take_token(context, stamp)? {
            let budget = self.get_sender(unit).get_check_budget(context, unit);
            (Credential::Token, budget.try_spend(now, 1.0))
        } else if self.check_tag(context, unit, stamp, tags) {
            let sender = self.get_sender(unit);
            let is_paid = sender.get_check_budget(context, unit).has_balance(now)
                && sender.tag_budget.try_spend(now, 1.0);
            if is_paid {
                self.tagged_tokens.truncate(MAX_TAGGED_TOKEN_COUNT - 1);
                self.tagged_tokens.push_front(stamp.token);
            }
            (Credential::Tag, is_paid)
        } else {
            (Credential::None, self.spend_shared_budget(context))
        };
        is_paid.then_some(credential).ok_or(DropReason::OverBudget)
    }

    fn check_tag(
        &mut self,
        context: &mut Context,
        unit: UnitId,
        stamp: Stamp,
        tags: ReceiverTags,
    ) -> bool {
        let Some(tag) = tags.get_tag(context.get_own_unit()) else {
            return false;
        };
        let is_valid = (context.get_receive_key(unit))
            .is_some_and(|key| ReceiverTags::compute_tag(&key, stamp) == tag);
        if !is_valid {
            self.get_sender(unit).tag_budget.charge(-WRONG_TAG_CREDIT);
        }
        is_valid && !self.tagged_tokens.contains(&stamp.token)
    }

    fn get_sender(&mut self, unit: UnitId) -> &mut Sender {
        if self.senders.len() <= unit.to_index() {
            self.senders.resize_with(unit.to_index() + 1, || None);
        }
        self.senders[unit.to_index()].get_or_insert_with(|| {
            Box::new(Sender {
                anchor: None,
                skipped_mask: 0,
                advanced_ms: NEVER,
                time_ms: 0,
                check_budget: create_check_budget(),
                tag_budget: create_check_budget(),
            })
        })
    }
}

impl Sender {
    /// Only the forwarders send at length. For any other sender the burst suffices.
    fn get_check_budget(&mut self, context: &Context, unit: UnitId) -> &mut Budget {
        let rate_hz = match context.selector.is_selected(unit, context.get_round()) {
            true => CHECK_RATE_HZ,
            false => UNSELECTED_CHECK_RATE_HZ,
        };
        self.check_budget.set_rate(rate_hz, CHECK_RATE_HZ);
        &mut self.check_budget
    }

    /// Returns whether the stamp has one of the next tokens, or one that was just skipped.
    fn take_token(&mut self, context: &Context, stamp: Stamp) -> Result<bool, DropReason> {
        let (now_ms, batch_interval_ms) =
            (context.now_ms, context.link.radio.batches.get_interval_ms());
        let Some(anchor) = &mut self.anchor else {
            return Ok(false);
        };
        let step_count = stamp.sequence.wrapping_sub(anchor.index);
        let age = step_count.wrapping_neg();
        let bit = 1u8.unbounded_shl(age.wrapping_sub(1).into());
        if step_count == 0 && stamp.token == anchor.token {
            Err(DropReason::Duplicate)
        } else if step_count <= MAX_TOKEN_STEP_COUNT && anchor.advance(step_count, &stamp.token) {
            let skipped_mask = !u8::MAX.unbounded_shl(u32::from(step_count) - 1);
            self.skipped_mask = self.skipped_mask.unbounded_shl(step_count.into()) | skipped_mask;
            self.advanced_ms = now_ms;
            Ok(true)
        } else if self.skipped_mask & bit != 0
            && now_ms - self.advanced_ms <= MAX_REORDER_MS + batch_interval_ms
            && anchor.follows(age, &stamp.token)
        {
            self.skipped_mask &= !bit;
            Ok(true)
        } else {
            Ok(false)
        }
    }
}

pub fn check_time(
    context: &mut View<impl Writes<Link> + Writes<Replica>>,
    unit: UnitId,
    time_ms: UnixMs,
) -> Result<(), DropReason> {
    if time_ms.abs_diff(context.time.unix_ms) > FRAME_AGE_MS as u64 {
        context.replica.clock.observe_stale_frame(context.time.now);
        // A sender with another time says nothing of the radio's queue.
        if context.replica.clock.may_share_time(context.time.now, unit) {
            context
                .link
                .radio
                .backlog
                .observe_stale_frame(context.now_ms);
        }
        return Err(DropReason::Stale);
    }
    Ok(())
}

fn create_check_budget() -> Budget {
    Budget::new(FAILED_CHECK_RATE_HZ, CHECK_RATE_HZ)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use firemesh_dissemination::view::NodeState;
    use firemesh_link::token_chain::TokenChain;
    use firemesh_log::{Authority, Identity};
    use firemesh_types::UnitKind;

    use super::*;
    use crate::Boot;
    use crate::composition::start_context;

    const NOW_MS: UnixMs = 1_785_607_200_000;

    /// A listener whose clock stands still, so that no budget refills, and one honest sender.
    struct Link {
        admission: Admission,
        context: NodeState,
        sender: Identity,
        tokens: TokenChain,
    }

    impl Link {
        fn new() -> Self {
            let mut authority = Authority::new(&[1; 32], 500);
            let [listener, sender] = [2, 3].map(|index| {
                (authority.enroll(&format!("unit-{index}"), UnitKind::Drone, &[index; 32])).unwrap()
            });
            let mut context = start_context(&Boot {
                identity: Arc::new(listener),
                roster: Arc::new(authority.build_roster()),
                radio: Default::default(),
                may_relay: true,
                seed: [4; 32],
                now: Default::default(),
                wall_clock_ms: NOW_MS,
                stored: Default::default(),
            });
            context.time.unix_ms = NOW_MS;
            Self {
                admission: Admission::default(),
                context,
                tokens: TokenChain::new(sender.certificate.key.unit, 0, [5; 6]),
                sender,
            }
        }

        /// Returns the sender's next frame, with a tag for the listener.
        fn encode_frame(&mut self, time_ms: UnixMs) -> Vec<u8> {
            let (sequence, token) = self.tokens.take_token().unwrap();
            let stamp = Stamp {
                time: time_ms as u16,
                sequence,
                token,
            };
            let key = self
                .context
                .get_receive_key(self.sender.certificate.key.unit);
            let tag = ReceiverTags::compute_tag(&key.unwrap(), stamp);
            let tags = ReceiverTags::encode(&[(self.context.get_own_unit(), tag)]);
            let broadcast = Broadcast {
                time_ms,
                signing_interval: 1,
                ..Broadcast::default()
            };
            broadcast.encode(&self.sender, stamp, &tags)
        }

        fn admit_frame(&mut self, frame: &[u8]) -> Result<(), DropReason> {
            let unit = self.sender.certificate.key.unit;
            (self
                .admission
                .admit_broadcast(&mut self.context.narrow(), unit, frame))
            .map(drop)
        }
    }

    #[test]
    fn malformed_copies_of_a_lost_frame_do_not_block_the_next() {
        let mut link = Link::new();
        let mut copy = link.encode_frame(NOW_MS - 10);
        copy.push(0);
        (0..1000).for_each(|_| assert!(link.admit_frame(&copy).is_err()));
        let frame = link.encode_frame(NOW_MS);
        assert_eq!(link.admit_frame(&frame), Ok(()));
    }

    #[test]
    fn unsigned_frame_needs_a_next_token_and_invalid_data_blames_nobody() {
        let mut link = Link::new();
        let unit = link.sender.certificate.key.unit;
        let encode_unsigned = |link: &mut Link| {
            let (sequence, token) = link.tokens.take_token().unwrap();
            let stamp = Stamp {
                time: NOW_MS as u16,
                sequence,
                token,
            };
            let broadcast = Broadcast {
                items: vec![&[0]],
                ..Broadcast::default()
            };
            broadcast.encode_unsigned(unit, stamp)
        };
        let admit_unsigned = |link: &mut Link, frame: &[u8]| {
            (link.admission.admit_unsigned(
                &mut link.context.narrow(),
                unit,
                &frame[HEADER_BYTES..],
            ))
            .map(drop)
        };
        let frame = encode_unsigned(&mut link);
        assert_eq!(admit_unsigned(&mut link, &frame), Err(DropReason::BadToken));

        let frame = link.encode_frame(NOW_MS);
        link.admit_frame(&frame).unwrap();
        (link.context.peers).observe_broadcast(0, unit, 1, &Broadcast::default(), 0);
        let frame = encode_unsigned(&mut link);
        assert_eq!(admit_unsigned(&mut link, &frame), Ok(()));
        assert_eq!(
            admit_unsigned(&mut link, &frame),
            Err(DropReason::Duplicate)
        );

        link.context.reject_data(unit, false);
        let frame = encode_unsigned(&mut link);
        assert_eq!(
            admit_unsigned(&mut link, &frame),
            Err(DropReason::OverBudget)
        );
        assert!(link.context.is_credible(unit));
    }

    #[test]
    fn a_frame_that_a_later_one_has_overtaken_is_admitted_once() {
        let mut link = Link::new();
        let [first, second, third] = [30, 20, 10].map(|age_ms| link.encode_frame(NOW_MS - age_ms));
        let results =
            [&first, &third, &second, &second].map(|frame| link.admit_frame(frame).is_ok());
        assert_eq!(results, [true, true, true, false]);
    }

    #[test]
    fn an_overtaken_frame_is_admitted_from_the_next_batch() {
        const BATCH_INTERVAL_MS: Ms = 102;
        for has_batches in [false, true] {
            let mut link = Link::new();
            for index in (0..400).filter(|_| has_batches) {
                (link.context.link.radio.batches).observe_arrival(index / 20 * BATCH_INTERVAL_MS);
            }
            let [first, second, third] =
                [30, 20, 10].map(|age_ms| link.encode_frame(NOW_MS - age_ms));
            link.admit_frame(&first).unwrap();
            link.admit_frame(&third).unwrap();
            link.context.now_ms += BATCH_INTERVAL_MS;
            assert_eq!(link.admit_frame(&second).is_ok(), has_batches);
        }
    }

    #[test]
    fn guessed_tags_do_not_block_a_first_frame() {
        let mut link = Link::new();
        let mut guess = link.encode_frame(NOW_MS - 10);
        for index in 0..60_000u32 {
            guess[HEADER_BYTES + Stamp::BYTES - 4..][..4].copy_from_slice(&index.to_le_bytes());
            assert!(link.admit_frame(&guess).is_err());
        }
        let frame = link.encode_frame(NOW_MS);
        assert_eq!(link.admit_frame(&frame), Ok(()));
    }

    #[test]
    fn replays_of_a_sender_whose_clock_is_ahead_are_refused_and_do_not_block_it() {
        let mut link = Link::new();
        let [first, second, third] =
            [10, 20, 30].map(|skew_ms| link.encode_frame(NOW_MS + skew_ms));
        for replay_count in 0..500 {
            for frame in [&first, &second] {
                assert_eq!(link.admit_frame(frame).is_ok(), replay_count == 0);
            }
        }
        assert_eq!(link.admit_frame(&third), Ok(()));
    }
}
