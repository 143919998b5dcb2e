//! The tunable values of intake, admission, records, silent units and forks.

pub(crate) use firemesh_dissemination::parameters::{
    ANSWER_BURST_S, ASSEMBLY_TIMEOUT_MS, CHECK_RATE_HZ, CLASS_COUNT, COLLECTOR_TIMEOUT_MS,
    COVERAGE_RETENTION_MS, DISTURBED_CONGESTION, DISTURBED_LOSS, FARTHER_HOLDER_COST,
    FORCED_ROUND_COUNT, FRAGMENT_BYTES, FRAME_AGE_MS, IDLE_ANSWER_FRACTION, IDLE_FRAME_COUNT,
    INDEPENDENT_LOSS, JOIN_MS, MAX_REPAIR_COUNT, MIN_OUTDATED_AGE_MS, RECEIVE_DELAY_MS,
    RECORD_SHARE, RESEND_GUARD_MS, ROUND_MS, STARTUP_MS, SYNC_SHARE, Share, TIMEOUT_DELAY_COUNT,
    UNPLANNED_CHECK_RATE_HZ, define_share,
};
pub(crate) use firemesh_link::parameters::{FLOOD_MEMORY_MS, ISOLATION_MS};
pub(crate) use firemesh_replica::parameters::{HISTORY_MS, LIVE_MS, SEARCH_TIMEOUT_MS, SILENCE_MS};
pub(crate) use firemesh_types::{Ms, NEVER};

// Airtime, as shares of the channel.

/// The same budget at a higher rate, for proofs and key changes, whose deadline congestion does not move.
pub(crate) const URGENT_SYNC_SHARE: Share = define_share(0.2, 10.0, 60, 30.0);
pub(crate) const VOLUNTEER_SHARE: Share = define_share(0.03, 4.0, 600, 0.5);
pub(crate) const NOTICE_SHARE: Share = define_share(0.01, 2.0, 1000, 0.5);

// Uplink and collection.

/// Under congestion, a small bundle from outside the plan waits until its slot has this age.
pub(crate) const SMALL_BUNDLE_AGE_MS: Ms = 700;

// Push.

/// A list of receipts says nothing of a frame sent this shortly before it, besides the delays.
pub(crate) const RECEIPT_MARGIN_MS: Ms = 15;

// Pull.

/// A holder scales a lossy requester's delivery ratio by this for such a request, and so sends more parity.
pub(crate) const REPEATED_RATIO_FACTOR: f64 = 0.7;
/// A node that has heard no peer for this long volunteers digests, which show what it lacks.
pub(crate) const UNCOVERED_MS: Ms = 600;
/// A claim to have pushed an item is false if no frame confirms it in this time, and some delays.
pub(crate) const CLAIM_TIMEOUT_MS: Ms = 300;
/// What full pressure adds to that time, and the congestion from which no claim counts as false.
pub(crate) const PRESSURE_CLAIM_MS: f64 = 600.0;
pub(crate) const MAX_AUDIT_CONGESTION: f64 = 6.0;
/// A large item has this many seconds of one member's bundles.
pub(crate) const LARGE_ITEM_S: f64 = 0.3;
/// A holder's cost is raised to the power of the pressure, or at least this, so a calm channel
/// allows larger bursts.
pub(crate) const MIN_ANSWER_EXPONENT: f64 = 0.3;
/// From this cost on, a holder leaves requests for items and certificates to nearer ones.
pub(crate) const MAX_ANSWER_COST: f64 = 12.0;
/// The part of a member's budget that answers leave to its pushes.
pub(crate) const ANSWER_RESERVE: f64 = 0.35;
/// The least pressure with which a flooded node answers.
pub(crate) const FLOOD_PRESSURE: f64 = 0.8;
/// A requester this many nominal ranges away has nearer holders.
pub(crate) const FAR_REQUESTER_RATIO: f32 = 1.5;
/// Any other unit gets single items at this rate, from each of its nearest holders.
pub(crate) const RATIONED_ANSWER_RATE_HZ: f64 = 0.1;

// Records, silent units and forks.

/// Late units look silent, so heads are reconciled only below this congestion: by a member, and by
/// any other node.
pub(crate) const MAX_MEMBER_HEAD_CONGESTION: f64 = 2.5;
pub(crate) const MAX_HEAD_CONGESTION: f64 = 1.2;
/// The least time between two requests for records or silent heads, and the most while others arrive.
pub(crate) const SYNC_INTERVAL_MS: Ms = 250;
pub(crate) const MAX_SYNC_INTERVAL_MS: Ms = 1500;
/// For how long overheard requests delay the node's own.
pub(crate) const MAX_SYNC_DEFERRAL_MS: Ms = 3000;
/// A holder that has left this many unanswered is asked once a round.
pub(crate) const MAX_UNANSWERED_SYNC_COUNT: u8 = 5;
/// A requester's budget at one holder, in copies of all records and silent heads: the burst, the
/// rate, the least size of a copy, and the cost of one at a holder that is not among its nearest.
pub(crate) const SYNC_ANSWER_BURST_COUNT: f64 = 3.0;
pub(crate) const SYNC_ANSWER_RATE_HZ: f64 = 0.1;
pub(crate) const MIN_SYNC_BYTES: usize = 4000;
pub(crate) const FAR_SYNC_ANSWER_COST: f64 = 4.0;
/// A node outside the plan acts on a difference only from this share of the senders on. The members
/// settle a smaller one among themselves, and a few liars then cost the others nothing.
pub(crate) const COMMON_DIFFERENCE_FRACTION: f64 = 0.33;
/// A difference that no digest has shown for this long is a new one.
pub(crate) const CONTENTION_TIMEOUT_MS: Ms = 3000;
/// Of the members that hear each other, about this many ask at once.
pub(crate) const SYNC_REQUESTER_COUNT: f64 = 3.0;
/// A node that lacks up to this many new keys has lost them alone, so it starts at this attempt.
pub(crate) const FEW_KEY_COUNT: u16 = 6;
pub(crate) const FEW_KEYS_ATTEMPT: u32 = 4;
/// On a full channel, a node outside the plan omits this share of its requests.
pub(crate) const MAX_SYNC_SKIP_PROBABILITY: f64 = 0.6;
/// For how long a volunteer sends digests.
pub(crate) const VOLUNTEER_MS: Ms = 700;
/// From this congestion on no node volunteers, because its digests would add to the load.
pub(crate) const MAX_VOLUNTEER_CONGESTION: f64 = 1.2;
/// A neighbour should have a live item that this node has had for this long.
pub(crate) const ITEM_GRACE_MS: Ms = 600;
/// A proof that the node has made is pushed unasked up to this size.
pub(crate) const MAX_PUSHED_PROOF_BYTES: usize = 3000;
/// The queue of records and silent heads: at a member, and of those without a deadline at any other node.
pub(crate) const MAX_QUEUED_RECORD_BYTES: usize = 9000;
pub(crate) const MAX_LISTENER_RECORD_BYTES: usize = 1500;
/// A queued record or silent head is dropped after this long, and this much more for each further fragment.
pub(crate) const RECORD_EXPIRY_MS: Ms = 1500;
pub(crate) const FRAGMENT_EXPIRY_MS: Ms = 250;
/// Records that a member pushes go before bundles, up to this many bytes at once.
pub(crate) const PUSH_CREDIT_BYTES: f64 = 12_000.0;
/// The airtime of a pushed byte, with repeats and frame overhead.
pub(crate) const PUSH_CREDIT_FACTOR: f64 = 2.2;
/// The uptimes from which heads of before the boot are shown: if no neighbour objects, and if one does.
pub(crate) const CATCH_UP_MS: Ms = 6000;
pub(crate) const MAX_CATCH_UP_MS: Ms = 12_000;
/// How long such a head waits for an objection, and for an objector to deliver a newer one.
pub(crate) const OBJECTION_MS: Ms = 1500;
pub(crate) const MAX_OBJECTION_MS: Ms = 4000;
pub(crate) const HEADS_STORE_INTERVAL_MS: Ms = 5000;
/// How long a gap waits for heavy loss to end.
pub(crate) const MAX_GAP_DELAY_MS: Ms = 6000;
pub(crate) const SEARCH_POLL_MS: Ms = 25;
/// A gap is published twice, this far apart, because a heal may lose a notice.
pub(crate) const REPUBLICATION_MS: Ms = 1500;
pub(crate) const MAX_REPUBLICATION_MS: Ms = 6000;
/// The longest backoff before a notice: of a member, for each one in the plan, and of any other node.
pub(crate) const MEMBER_NOTICE_BACKOFF_MS: f64 = 40.0;
pub(crate) const LISTENER_NOTICE_BACKOFF_MS: Ms = 1500;
/// After congestion a member's backoff grows by this many frame times, and any other is this long.
pub(crate) const CROWDED_NOTICE_FRAME_COUNT: Ms = 100;
pub(crate) const CROWDED_NOTICE_BACKOFF_MS: Ms = 4500;
/// The limit of that growth, so that a search on a slow channel still ends in 10 s.
pub(crate) const MAX_CROWDED_MEMBER_BACKOFF_MS: Ms = 2500;
/// A member's backoff grows by this many channel delays, and any other is shorter with fewer neighbours than this.
pub(crate) const NOTICE_DELAY_COUNT: Ms = 8;
pub(crate) const MAX_RIVAL_COUNT: Ms = 64;
pub(crate) const MIN_LISTENER_NOTICE_BACKOFF_MS: Ms = 600;
/// The notices of one kind are spaced to this share of the channel before repeats, up to the limit.
pub(crate) const NOTICE_KIND_SHARE: f64 = 0.02;
pub(crate) const MAX_NOTICE_INTERVAL_MS: Ms = 2000;
/// The same for a coverage that is not urgent.
pub(crate) const BACKGROUND_NOTICE_SHARE: f64 = 0.003;
pub(crate) const MAX_BACKGROUND_INTERVAL_MS: Ms = 4000;
/// The first notice of tips has this many of each unit, because every node decodes a bundle for each.
pub(crate) const FIRST_TIP_COUNT: usize = 12;
pub(crate) const MAX_TIP_COUNT: usize = 8192;
pub(crate) const MAX_EVIDENCE_COUNT: usize = 16;
/// One author's budget at a node, in airtime before repeats. It also pays for what its notices cause.
pub(crate) const AUTHOR_SHARE: f64 = 0.003;
pub(crate) const AUTHOR_BURST_S: f64 = 0.12;
/// The least burst in full frames, so that a slow channel pays for a coverage and its tips too.
pub(crate) const AUTHOR_BURST_FRAME_COUNT: f64 = 3.0;
/// Beyond this many of one author, the notices of a kind are forwarded within their share and this burst.
pub(crate) const FIRST_NOTICE_COUNT: f64 = 2.0;
pub(crate) const KIND_BURST_S: f64 = 0.06;
/// What full pressure adds to the cost of such a notice.
pub(crate) const PRESSURE_NOTICE_COST: f64 = 4.0;
/// A bundle of up to this many members is published if no second sender lists it in this time.
pub(crate) const MAX_UNWITNESSED_MEMBER_COUNT: usize = 3;
pub(crate) const WITNESS_TIMEOUT_MS: Ms = 700;
/// Unless it has a run of its sender, it is published only if that takes at most this much airtime.
pub(crate) const MAX_UNWITNESSED_SPREAD_S: f64 = 0.003;
pub(crate) const MAX_UNWITNESSED_COUNT: usize = 128;
/// The rounds from one inventory to the next. A slow channel has twice as many.
pub(crate) const INVENTORY_ROUND_COUNT: u64 = 2;
/// By this age a slot's bundles have reached the members.
pub(crate) const MIN_INVENTORY_AGE_MS: Ms = 2000;
/// How much of a link is searched for conflicts, so that no bundle makes the node decode its history.
pub(crate) const MAX_LINK_SLOT_COUNT: u64 = 32;

// Certificates and hop keys.

/// The wait before a certificate is sent again. It doubles up to the limit.
pub(crate) const INTRODUCTION_MS: Ms = 150;
pub(crate) const MAX_INTRODUCTION_MS: Ms = 1200;
/// After a key change the unit's updates have a deadline, so the wait doubles only after this many attempts.
pub(crate) const KEY_CHANGE_ATTEMPT_COUNT: u32 = 3;
/// It does not grow during this many, which last as long as that deadline allows.
pub(crate) const PROMPT_ATTEMPT_COUNT: u32 = 16;
/// Up to this many units that change their keys together do not take turns.
pub(crate) const KEY_CHANGE_RIVAL_COUNT: f64 = 12.0;
/// The same for units that are enrolled together.
pub(crate) const ENROLMENT_RIVAL_COUNT: f64 = 6.0;
/// Units that are enrolled together start together, so their certificates are spread over this.
pub(crate) const ENROLMENT_SPREAD_MS: Ms = 1500;
/// With many rivals, the wait is at most this many times the first.
pub(crate) const MAX_CROWDING: f64 = 25.0;
/// For the certificates of the roster that are requested by key.
pub(crate) const CERTIFICATE_ANSWER_SHARE: f64 = 0.02;
/// The introductions that rest on a doubt.
pub(crate) const DOUBT_RATE_HZ: f64 = 0.05;
pub(crate) const DOUBT_BURST_COUNT: f64 = 4.0;
/// The pause between two steps of the search for a work stamp.
pub(crate) const STAMP_STEP_INTERVAL_MS: Ms = 4;
/// The time constant of the count of new records, by which introductions are spaced.
pub(crate) const RECORD_LOAD_DECAY_MS: f64 = 1500.0;
/// A late unit waits for its certificate to spread while that count is above this.
pub(crate) const MIN_BACKLOG_LOAD: f64 = 3.0;
/// The members push a backlog of records at this share of the channel, before repeats.
pub(crate) const BACKLOG_SHARE: f64 = 0.12;
/// More waiting records than this are a backlog. It is dropped this long after the last new record.
pub(crate) const MIN_BACKLOG_COUNT: usize = 2;
pub(crate) const RECORD_BACKLOG_TIMEOUT_MS: Ms = 10_000;
/// The shortest record is a revocation: a version, a variant, a key id and a signature with its length.
pub const MIN_RECORD_BYTES: usize = 69;
pub(crate) const MAX_USELESS_RECORD_COUNT: usize = 4096;
/// A frame is sent this far into the fallback window at most, so that it leaves within it.
pub(crate) const WINDOW_SPREAD_MS: Ms = 60;
pub(crate) const KEY_REQUEST_INTERVAL_MS: Ms = 25;
/// The interval of a node that does not know its neighbours' fallback window. It is shorter than that.
pub(crate) const SEARCH_REQUEST_INTERVAL_MS: Ms = 80;
/// A node answers at most this many requests for the hop key in a second.
pub(crate) const KEY_ANSWER_RATE_HZ: f64 = 5.0;
/// Of one unit's requests under a retired key, this rate and burst get the record that retires it.
pub(crate) const RETIREMENT_RATE_HZ: f64 = 0.1;
pub(crate) const RETIREMENT_BURST_COUNT: f64 = 10.0;
/// The failed checks a second of such a node, which has nothing else to verify, for records without
/// a credential.
pub(crate) const ISOLATED_CHECK_RATE_HZ: f64 = 1000.0;
/// How long the senders of unverifiable frames have to introduce themselves before they are asked.
pub(crate) const CERTIFICATE_REQUEST_INTERVAL_MS: Ms = 200;
/// The requested introductions: of all units that a node hears, and of each unit.
pub(crate) const REQUESTED_INTRODUCTION_RATE_HZ: f64 = 10.0;
pub(crate) const REQUESTED_INTRODUCTION_SHARE: Share = define_share(0.1, 8.0, 600, 4.0);
/// The probability to send a key request or its answer doubles this many times in each such interval
/// in which no other node's is overheard.
pub(crate) const SUPPRESSION_STEP: u32 = 3;
pub(crate) const SUPPRESSION_INTERVAL_MS: Ms = 400;
/// The senders of such frames that count as neighbours: for how long, and how many.
pub(crate) const SUPPRESSION_MEMORY_MS: Ms = 10_000;
pub(crate) const MAX_SUPPRESSION_SENDER_COUNT: usize = 128;

// Admission and verification.

/// The most hashes that one frame's token may cost.
pub(crate) const MAX_TOKEN_STEP_COUNT: u16 = 16;
/// Failed checks a second: for each sender with a tag, and for all frames without a credential.
pub(crate) const FAILED_CHECK_RATE_HZ: f64 = 20.0;
/// A listener waits this long for more bundles, so that they share one signature check.
pub(crate) const VERIFY_BATCH_MS: Ms = 120;
/// It waits less once their slot is this old.
pub(crate) const VERIFY_DEADLINE_MS: Ms = 380;
pub(crate) const SHORT_VERIFY_BATCH_MS: Ms = 25;
/// It does not wait if a bundle renews a head of this age or more, whose deadline is near.
pub(crate) const URGENT_AGE_MS: Ms = 2400;
/// A node verifies the overheard uplink of a unit this near once the first fix that it lacks has this age.
pub(crate) const DIRECT_RANGE_M: f32 = 1200.0;
pub(crate) const DIRECT_CHECK_AGE_MS: Ms = 2700;
/// Failed checks of overheard uplinks a second.
pub(crate) const DIRECT_FAILURE_RATE_HZ: f64 = 2.0;
