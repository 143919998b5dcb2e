//! Every tunable value of the protocol. `docs/protocol.md` explains the principal ones.

/// Milliseconds, as a duration or on the node's monotonic clock.
pub type Ms = i64;
/// A time before every other, from which any time can be subtracted.
pub const NEVER: Ms = Ms::MIN / 2;

// Plan.

pub const ROUND_MS: Ms = 1000;
/// A unit is preferred as a member in one round of this many.
pub const CLASS_COUNT: u64 = 3;
/// The plan uses the picture of this long ago, which every node has by now.
pub const SNAPSHOT_LAG_MS: Ms = 1500;
/// A unit this far behind most others is no candidate.
pub const CANDIDATE_AGE_MS: Ms = 2500;
/// How long an outage of most of the fleet leaves the candidates unchanged.
pub const OUTAGE_TOLERANCE_MS: Ms = 6000;
/// Above this frame loss or this congestion the channel is disturbed: silence is no evidence
/// against a unit.
pub const DISTURBED_LOSS: f64 = 0.6;
pub const DISTURBED_CONGESTION: f64 = 1.8;
/// The candidates of before a disturbance remain until this long after it, unless silent for the limit.
pub const DISTURBANCE_HOLD_MS: Ms = 4000;
pub const MAX_DISTURBANCE_MS: Ms = 30_000;
/// How long the plan covers a silent unit's last position.
pub const COVERAGE_RETENTION_MS: Ms = 15 * 60_000;
/// The percentile of the reported ranges that the plan uses.
pub const RANGE_PERCENTILE: usize = 70;
/// Members that serve one unit alone may be this many, or as many as the others.
pub const MIN_SOLE_MEMBER_LIMIT: usize = 6;
/// A drone is no candidate if this many crews, and this share of those in range, do not hear or trust it.
pub const MIN_EXCLUSION_REPORT_COUNT: usize = 20;
pub const EXCLUSION_FRACTION: f64 = 0.36;
/// Parts of the mesh are joined by their shortest link, if it is within this many nominal ranges.
pub const MAX_BRIDGE_RATIO: f32 = 3.0;
/// Above this congestion, crews yield their duty to drones, because one drone replaces many crews.
pub const OVERLOAD_CONGESTION: f64 = 2.5;

/// Of the drones in range of each other that have no picture yet, this many forward.
pub const INTERIM_MEMBER_COUNT: usize = 6;
/// A node listens for this long after it joins, to know its neighbours before it becomes such a member.
pub const LISTEN_MS: Ms = 600;
/// This long after it joins, a node takes its picture as complete, and may replace members and
/// publish notices.
pub const JOIN_MS: Ms = 4800;
/// It acts on its own plans once it knows most of its neighbours, or after this long.
pub const MAX_INTERIM_MS: Ms = 6800;
/// At this uptime a node has the surveys of the units that started with it.
pub const STARTUP_MS: Ms = 10_000;

/// A neighbour that is silent for one signing period and this long is replaced as a member, up to this loss.
pub const ABSENCE_MARGIN_MS: Ms = 500;
pub const MAX_REPLACEMENT_LOSS: f64 = 0.55;

/// Of the drones in range of each other that have no position, this many replace crews as members.
pub const UNLOCATED_MEMBER_COUNT: usize = 2;

/// A node forwards for this many rounds after a sign that the plan lacks it.
pub const FORCED_ROUND_COUNT: u64 = 10;

// Survey.

/// A range is the longest working link of the last one to two such windows.
pub const RANGE_WINDOW_MS: Ms = 30_000;
/// Unsigned frames count towards a range until signed ones have for this long.
pub const OVERHEARD_RANGE_MS: Ms = 15_000;
/// Signatures of a unit that arrive without any frame of it, after which it counts as unheard.
pub const UNHEARD_RUN_COUNT: u32 = 3;
/// A link counts towards a range for a while after two thirds of this many runs were overheard.
pub const LINK_SAMPLE_COUNT: u32 = 6;
pub const CONFIRMATION_MS: Ms = 5000;
/// A frame that is this much later than usual may be a replay, and does not count towards a range.
pub const MAX_LINK_DELAY_MS: Ms = 50;
/// The least time between two surveys that do not wait for a checkpoint.
pub const SURVEY_INTERVAL_MS: Ms = 1500;

// Airtime, as shares of the channel.

/// The cadence is the least whose predicted uplinks and pushes fit in this.
pub const LOAD_SHARE: f64 = 0.82;
/// The same for one fix per signature, which gains half a slot for twice the airtime.
pub const UNBATCHED_LOAD_SHARE: f64 = 0.45;
/// A slow channel needs more headroom, because one burst of repeats fills it for seconds.
pub const SLOW_UNBATCHED_LOAD_SHARE: f64 = 0.25;
/// The same at two fixes per signature, and at three: a fourth leaves its frames too little time.
pub const SLOW_LOAD_SHARE: f64 = 0.76;
pub const SLOW_STRAINED_LOAD_SHARE: f64 = 0.9;
/// Below this, a data frame takes over a third of a usual dwell, and digests are far apart.
pub const SLOW_BITRATE_BPS: u32 = 1_300_000;
/// The cadence falls only when the prediction is this far below `LOAD_SHARE`.
pub const LOAD_HYSTERESIS: f64 = 0.06;
/// The copies of a pushed byte that the prediction adds on a radio without send reports.
pub const RECEIPT_REPEAT_FACTOR: f64 = 1.15;
/// The copies that it adds in proportion to the suspect frames that arrive, and are repeated needlessly.
pub const FALSE_REPEAT_FACTOR: f64 = 3.0;
/// The parity that it adds, as a multiple of the unsensed loss's square root, because most covers its variance.
pub const PARITY_FACTOR: f64 = 2.6;
/// Below this unsensed loss, requests cost less than parity.
pub const MIN_PARITY_LOSS: f64 = 0.08;
/// What the load share leaves for tags and for rogues' requests near a flood, and for repairs
/// under independent loss.
pub const FLOOD_SHARE: f64 = 0.15;
/// The least pressure with which a flooded node answers.
pub const FLOOD_PRESSURE: f64 = 0.8;
pub const MAX_SIGNATURE_INTERVAL_MS: Ms = 2000;
/// The limit of all members' data frames.
pub const PUSH_SHARE: f64 = 0.9;
/// A share is divided among at most this many members, so that an inflated plan cannot throttle them.
pub const MAX_BUDGET_PLAN_SIZE: f64 = 14.0;
/// The part of it that records may use when nothing else waits, and the part that goes first.
pub const RECORD_SHARE: f64 = 0.3;
pub const RESERVED_RECORD_SHARE: f64 = 0.1;
/// On an IP radio, the members' frames are spaced as if the channel had this many times its rate.
pub const PACING_SHARE: f64 = 1.0;
pub const DIGEST_SHARE: f64 = 0.05;
/// The interval between digests grows by this many channel delays, so that they yield to a backlog.
pub const DIGEST_DELAY_COUNT: Ms = 2;
/// A sender pauses for this many of its last waits for the air, up to the limit: before a record,
/// as a crew on a congested channel, and as a crew before it forwards.
pub const RECORD_YIELD_COUNT: Ms = 8;
pub const CREW_YIELD_COUNT: Ms = 4;
pub const CREW_FORWARD_YIELD_COUNT: Ms = 30;
pub const MAX_YIELD_MS: Ms = 1500;
/// After a longer wait it learns a frame's outcome before it queues the next, so that a repeat is first.
pub const CONTENDED_WAIT_MS: Ms = 15;
/// A bundle of this age goes before records, unless those have waited this long.
pub const URGENT_BUNDLE_AGE_MS: Ms = 200;
pub const MAX_RECORD_WAIT_MS: Ms = 1000;

/// A share that all units divide equally. Each may save up `burst_count` frames of `frame_bytes`.
#[derive(Clone, Copy)]
pub struct Share {
    pub fraction: f64,
    pub burst_count: f64,
    pub frame_bytes: usize,
    /// At this congestion a frame costs twice its airtime.
    pub double_cost_congestion: f64,
}

const fn define_share(
    fraction: f64,
    burst_count: f64,
    frame_bytes: usize,
    double_cost_congestion: f64,
) -> Share {
    Share {
        fraction,
        burst_count,
        frame_bytes,
        double_cost_congestion,
    }
}

pub const REQUEST_SHARE: Share = define_share(0.08, 10.0, 28, 0.7);
pub const RECRUIT_POLL_SHARE: Share = define_share(0.03, 3.0, 20, 1.0);
pub const REPAIR_SHARE: Share = define_share(0.2, 16.0, 28, 1.5);
/// The same budget under independent loss, where no neighbour's request serves the node.
pub const LONE_REPAIR_SHARE: Share = define_share(0.2, 16.0, 28, 20.0);
pub const SYNC_SHARE: Share = define_share(0.06, 10.0, 60, 0.6);
pub const BLIND_SHARE: Share = define_share(0.1, 5.0, 70, 8.0);
/// The same budget at a higher rate, for proofs and key changes, whose deadline congestion does not move.
pub const URGENT_SYNC_SHARE: Share = define_share(0.2, 10.0, 60, 30.0);
pub const VOLUNTEER_SHARE: Share = define_share(0.03, 4.0, 600, 0.5);
pub const NOTICE_SHARE: Share = define_share(0.01, 2.0, 1000, 0.5);
/// Congestion adds one fix per signature, and it stays for this long after the congestion.
pub const CADENCE_HOLD_MS: Ms = 1000;
/// It stays this long if the congestion has returned within this time.
pub const RECURRING_HOLD_MS: Ms = 20_000;
/// The channel is congested when a broadcast waits for this many bytes of other frames.
pub const CONGESTED_BACKLOG_BYTES: f64 = 3000.0;
/// The pressure is 0 up to this congestion, and rises to 1 over this span.
pub const CALM_CONGESTION: f64 = 0.7;
pub const PRESSURE_SPAN: f64 = 1.0;
/// Above this congestion a cadence of one round rises by one.
pub const CADENCE_CONGESTION: f64 = 2.0;

// Uplink and collection.

pub const MAX_TAG_COUNT: usize = 3;
/// A member unheard for this long is not chosen as a collector.
pub const COLLECTOR_TIMEOUT_MS: Ms = 1500;
/// After one collector has failed, a peer unheard for this long is skipped, because it may have failed too.
pub const STALE_PEER_MS: Ms = 600;
/// A smaller fleet signs in one slot of each period, because its bundles would be mostly overhead.
pub const MIN_PHASED_UNIT_COUNT: f64 = 80.0;
/// The window of a slot's first uplinks, in milliseconds per second of their airtime, and what full
/// scarcity adds to it. A longer window has less contention and more latency.
pub const WINDOW_FACTOR: f64 = 1100.0;
pub const SCARCE_WINDOW_FACTOR: f64 = 600.0;
pub const SCARCE_IP_WINDOW_FACTOR: f64 = 1000.0;
/// An origin that hears no poll repeats its uplink after this long, and a retry after the shorter time.
pub const UPLINK_TIMEOUT_MS: Ms = 200;
pub const RETRY_TIMEOUT_MS: Ms = 50;
/// On an IP radio the retry's timeout grows to this at most, so that about four uplinks fit its slot.
pub const MAX_IP_RETRY_TIMEOUT_MS: Ms = 100;
/// If the collector is a crew, the timeout is at most this, and the repeats go on for this much longer.
pub const CREW_UPLINK_TIMEOUT_MS: Ms = 80;
pub const CREW_UPLINK_EXTENSION_MS: Ms = 600;
/// Those timeouts and `CLAIM_TIMEOUT_MS` grow by this many channel delays.
pub const TIMEOUT_DELAY_COUNT: Ms = 4;
/// An origin's timeouts also grow by this for each unit of congestion above 1, because polls are late.
pub const TIMEOUT_CONGESTION_MS: f64 = 50.0;
/// An uplink that the sensor found clear has probably arrived, so its timeout is at least this.
pub const CLEAR_TIMEOUT_MS: Ms = 250;
/// After this many timeouts it tries another collector.
pub const COLLECTOR_ATTEMPT_COUNT: u8 = 3;
/// The repeats of one run that the sensor alone may cause. It errs on a quiet channel.
pub const MAX_SENSED_REPEAT_COUNT: u8 = 4;
pub const MAX_UPLINK_COUNT: u8 = 12;
pub const MIN_UPLINK_END_MS: Ms = 500;
/// Under congestion, collectors poll for this much longer.
pub const MAX_UPLINK_EXTENSION_MS: Ms = 150;
pub const MIN_CLEAR_FRACTION: f64 = 0.35;
/// An acknowledged run that is in no bundle at this age is lost.
pub const BUNDLE_TIMEOUT_MS: Ms = 1000;
/// If the next run would be late, it is lost earlier: this long after the expected end of collection.
pub const BUNDLE_MARGIN_MS: Ms = 260;
/// An origin avoids a collector that, within this time, has omitted this many acknowledged runs.
pub const FAILURE_MEMORY_MS: Ms = 15_000;
pub const MAX_FAILURE_COUNT: usize = 2;
/// Below this congestion, an origin always retries a run that was polled and not acknowledged.
pub const MAX_RETRY_CONGESTION: f64 = 4.0;
/// It also retries at any congestion while this percentage of the live units is on time.
pub const FRESH_PERCENTILE: usize = 85;
/// From this congestion on, an origin neither signs before its turn nor repeats without a poll.
pub const MAX_SLACK_CONGESTION: f64 = 2.2;
/// The longest estimated queue that a node builds in an IP radio.
pub const MAX_IP_BACKLOG_MS: Ms = 400;
/// The percentile of the neighbours' delays that counts there. Queues build only at the senders of data.
pub const IP_DELAY_PERCENTILE: usize = 65;
/// The part of a frame's delay that is not a wait for the air.
pub const IDLE_DELAY_MS: Ms = 40;
/// The time for which a frame occupies that queue, in access delays.
pub const SERVICE_DELAY_COUNT: Ms = 2;
/// The same while only stale frames arrive. The fleet then offers under half of the channel.
pub const SATURATED_SERVICE_MS: Ms = 1500;
pub const ON_TIME_AGE_MS: Ms = 500;
pub const DOUBLE_CONGESTION_LATENESS_MS: f64 = 400.0;
/// A unit outside the plan collects only if it is among this many first by rendezvous hash.
pub const RECRUIT_RANK_LIMIT: usize = 4;
pub const RECRUIT_BACKOFF_MS: Ms = 200;
/// The longest backoff of a recruit that the origin should not have chosen. It sends no polls.
pub const IMPLAUSIBLE_BACKOFF_MS: Ms = 700;
pub const POPULAR_RECRUIT_COUNT: usize = 8;
pub const POLL_INTERVAL_MS: Ms = 21;
/// The interval grows by this many frame times and channel delays, so that repeats can arrive in it.
pub const POLL_FRAME_COUNT: f64 = 0.7;
pub const POLL_DELAY_FACTOR: f64 = 0.7;
/// Polls end when this many have brought no uplink.
pub const QUIET_POLL_COUNT: u8 = 4;
/// How long after the first uplinks a collector waits for repeats.
pub const COLLECT_MS: Ms = 105;
/// What that grows by if senders can sense none of a 40% loss.
pub const LOSS_MARGIN_MS: Ms = 125;
/// It also grows by this many frame times, by this for each unit of congestion above 0.7, and by
/// this at full scarcity, because one late bundle costs less airtime than two.
pub const COLLECT_FRAME_COUNT: f64 = 3.0;
pub const CONGESTED_COLLECT_MS: f64 = 15.0;
pub const SCARCE_COLLECT_MS: f64 = 70.0;
/// The least time between two bundles of one collector and slot.
pub const BUNDLE_INTERVAL_MS: Ms = 250;
/// A run that replaces a lost one is sent within this window, and bundled this long after it arrives.
pub const RETRY_WINDOW_MS: Ms = 40;
/// That applies while the first fix that the collector lacks has such an age.
pub const RETRY_AGE_MS: std::ops::Range<Ms> = 1500..3000;
/// A backup bundles a missing run this long, and this many channel delays, after the uplinks end.
pub const BACKUP_MARGIN_MS: Ms = 200;
pub const BACKUP_DELAY_COUNT: Ms = 3;
/// Under congestion, a small bundle from outside the plan waits until its slot has this age.
pub const SMALL_BUNDLE_AGE_MS: Ms = 700;

// Push.

/// How long a bundle is listed, pushed and pulled.
pub const LIVE_MS: Ms = 2600;
/// A bundle with a member this near goes first, and may use the whole budget.
pub const NEAR_M: f32 = 2000.0;
/// The part of the budget that other bundles leave to those.
pub const FAR_RESERVE: f64 = 0.2;
/// Above this congestion, a member drops bundles of fewer members than this, beyond this distance
/// and this age. They cost the most airtime for each run.
pub const SHED_CONGESTION: f64 = 3.0;
pub const SHED_MEMBER_COUNT: usize = 8;
pub const SHED_DISTANCE_M: f32 = 1000.0;
pub const SHED_AGE_MS: Ms = 1000;
/// The payload of a frame that only parity repairs, in frame overheads. Shorter frames even out losses.
pub const CODED_PAYLOAD_FACTOR: f64 = 4.5;
/// Parity continues until the expected symbols exceed the needed ones by this many deviations.
pub const PARITY_DEVIATIONS: f64 = 1.2;
/// The same margin for requested parity.
pub const REPAIR_DEVIATIONS: f64 = 0.5;
/// Parity waits this long for more bundles, because it protects many better than few.
pub const PARITY_HOLD_MS: Ms = 80;
/// How long a node names a data frame that it has heard.
pub const RECEIPT_MS: Ms = 150;
/// A sender without a sensor waits that long for a receipt, and this many channel delays.
pub const RECEIPT_DELAY_COUNT: Ms = 4;
/// A list of receipts says nothing of a frame sent this shortly before it, besides the delays.
pub const RECEIPT_MARGIN_MS: Ms = 15;
/// Senders wait for receipts if more than this share of suspect frames arrives. Listeners send them
/// from half of it on.
pub const MIN_RECEIPT_RATIO: f64 = 0.15;
/// The longest wait for a receipt before a suspect frame is repeated: this time and this many frame times.
pub const RECEIPT_WAIT_MS: f64 = 50.0;
pub const RECEIPT_FRAME_COUNT: f64 = 4.0;
/// After this long and this many channel delays, parity goes before new bundles.
pub const PARITY_DEADLINE_MS: Ms = 220;
pub const PARITY_DELAY_COUNT: Ms = 12;
/// A frame is sent again if the chance that it arrived is below this.
pub const REPEAT_THRESHOLD: f64 = 0.22;
/// A suspect data frame is sent again if a clear one is this much more likely to arrive.
pub const MIN_SENSOR_CONTRAST: f64 = 0.3;
/// Repeats end when the chance that every copy was lost is at most this. Full pressure adds this
/// multiple of the suspect frames' delivery ratio, to save airtime.
pub const RESIDUAL_LOSS: f64 = 0.04;
pub const PRESSURE_RESIDUAL_LOSS: f64 = 1.2;
pub const MAX_REPEAT_COUNT: u8 = 10;
/// How often one sender repairs an item that seemed to have arrived.
pub const MAX_REPAIR_COUNT: usize = 3;
/// A receipt takes ten times as long as a sensor, so a sender without one repeats in groups of up to this.
pub const MAX_BLIND_COPY_COUNT: u8 = 3;
pub const MIN_FRAME_INTERVAL_MS: Ms = 4;
/// Frames this far apart are jammed independently, on a radio that states no dwell.
pub const INDEPENDENT_INTERVAL_MS: Ms = 10;

// Pull.

/// How long a listed bundle may be on its way before a member asks for it, and before any other node does.
pub const MEMBER_HOLD_MS: Ms = 120;
pub const LISTENER_HOLD_MS: Ms = 150;
/// A listener waits this long instead if it has heard a member within the timeout, which will push
/// the bundle.
pub const COVERED_HOLD_MS: Ms = 250;
pub const MEMBER_TIMEOUT_MS: Ms = 500;
/// For this long only members that pushed a bundle are asked, because any other holder becomes a forwarder.
pub const PUSHER_HOLD_MS: Ms = 900;
/// Holds and claim timeouts grow by this multiple of the bundles' lateness on a congested channel.
pub const BACKLOG_FACTOR: f64 = 1.0;
/// Without pressure, holds elapse faster by this fraction, because an early request costs little.
pub const CALM_HASTE: f64 = 0.7;
/// A node ignores listed items for this long after it joins, because newer runs supersede them.
pub const JOIN_QUIET_MS: Ms = 1700;
/// So it does with what returning units list in the first moments of a heal, and it forwards none of
/// their earlier bundles from this age on.
pub const HEAL_QUIET_MS: Ms = 300;
pub const MIN_OUTDATED_AGE_MS: Ms = 600;
/// A sender that is silent for this long and this many frame times is no longer sending.
pub const IDLE_MS: Ms = 60;
pub const IDLE_FRAME_COUNT: f64 = 6.0;
/// The longest that a neighbour's claim to be sending delays a request.
pub const MAX_HOLD_MS: Ms = 400;
/// What full pressure adds to that.
pub const PRESSURE_HOLD_MS: f64 = 400.0;
/// A listener's longest backoff before a request on a calm channel.
pub const BACKOFF_MS: Ms = 120;
/// A listener's backoff grows by this many frame times, and at full pressure by this many channel
/// delays, so that one answer suppresses the other requests.
pub const BACKOFF_FRAME_COUNT: f64 = 5.0;
pub const BACKOFF_DELAY_FACTOR: f64 = 5.0;
/// It shrinks by this multiple of the unsensed loss, because few others then lack the same item.
pub const INDEPENDENT_BACKOFF_FACTOR: f64 = 1.4;
/// The least time between two requests, besides the round trip.
pub const RETRY_MS: Ms = 60;
/// How often overheard requests for an item delay the node's own.
pub const MAX_DEFERRAL_COUNT: u8 = 5;
/// After this many requests for one item, the other holders are preferred.
pub const ITEM_ATTEMPT_COUNT: u8 = 5;
/// After this many requests for one item, a request is flagged as repeated.
pub const OPEN_REQUEST_COUNT: u8 = 4;
/// A holder scales a lossy requester's delivery ratio by this for such a request, and so sends more parity.
pub const REPEATED_RATIO_FACTOR: f64 = 0.7;
/// Above this unsensed loss, a listener is alone with its losses. Unless the pressure is high, it
/// flags a request after this many, skips the backoff, and retries after this long.
pub const INDEPENDENT_LOSS: f64 = 0.12;
pub const URGENT_REQUEST_COUNT: u8 = 2;
pub const URGENT_RETRY_MS: Ms = 35;
/// Its longest backoff until then.
pub const INDEPENDENT_BACKOFF_MS: Ms = 60;
/// A node that has heard no peer for this long volunteers digests, which show what it lacks.
pub const UNCOVERED_MS: Ms = 600;
/// A sender is unreliable when this many items that it alone listed have not arrived.
pub const MAX_UNFULFILLED_COUNT: u8 = 8;
/// With this many it is a suspect: the last choice as a collector or a holder.
pub const LIAR_UNFULFILLED_COUNT: u8 = 32;
/// A claim to have pushed an item is false if no frame confirms it in this time, and some delays.
pub const CLAIM_TIMEOUT_MS: Ms = 300;
/// What full pressure adds to that time, and the congestion from which no claim counts as false.
pub const PRESSURE_CLAIM_MS: f64 = 600.0;
pub const MAX_AUDIT_CONGESTION: f64 = 6.0;
/// A false claim adds 2 to a peer's score, and a confirmed one takes 1. From this score on
/// the peer is a suspect.
pub const WITHHOLDING_SCORE: i8 = 8;
pub const MAX_WITHHOLDING_SCORE: i8 = 40;
/// A large item has this many seconds of one member's bundles.
pub const LARGE_ITEM_S: f64 = 0.3;
/// Besides the members, about this many neighbours ask for an item that no reliable sender lists.
pub const PROBER_COUNT: u64 = 4;

/// A requester's budget at one holder, in seconds of the whole stream: the burst, and the rate.
pub const ANSWER_BURST_S: f64 = 0.8;
pub const MIN_ANSWER_RATE: f64 = 0.3;
/// The rate rises while it stays within this share of the channel.
pub const ANSWER_SHARE: f64 = 0.01;
/// That share grows by this fraction of what the predicted load is below the limit.
pub const IDLE_ANSWER_FRACTION: f64 = 0.1;
pub const IDLE_LOAD_SHARE: f64 = 0.5;
/// Any holder but the nearest charges this many times as much.
pub const FARTHER_HOLDER_COST: f64 = 3.0;
/// A holder's cost is raised to the power of the pressure, or at least this, so a calm channel
/// allows larger bursts.
pub const MIN_ANSWER_EXPONENT: f64 = 0.3;
/// From this cost on, a holder leaves requests for items and certificates to nearer ones.
pub const MAX_ANSWER_COST: f64 = 12.0;
/// The part of a member's budget that answers leave to its pushes.
pub const ANSWER_RESERVE: f64 = 0.35;
/// A requester this many nominal ranges away has nearer holders.
pub const FAR_REQUESTER_RATIO: f32 = 1.5;
/// A unit that asks within this rate and burst, of all holders together, is exempt from the limits on copies.
pub const OCCASIONAL_REQUEST_RATE_HZ: f64 = 2.0;
pub const OCCASIONAL_REQUEST_COUNT: f64 = 16.0;
/// A request for more items than this counts as several.
pub const USUAL_REQUEST_ITEM_COUNT: f64 = 4.0;
/// The rate grows by this multiple of the unsensed loss. It is higher in a flood, which has every name.
pub const LOSS_REQUEST_RATE_HZ: f64 = 15.0;
pub const FLOOD_REQUEST_RATE_HZ: f64 = 10.0;
/// Any other unit gets single items at this rate, from each of its nearest holders.
pub const RATIONED_ANSWER_RATE_HZ: f64 = 0.1;
/// After this many unanswered requests a node signs its next, which has an allowance of its own.
pub const UNSIGNED_REQUEST_COUNT: u32 = 6;
pub const SIGNED_REQUEST_RATE_HZ: f64 = 0.5;
pub const SIGNED_REQUEST_COUNT: f64 = 8.0;
/// Only the nearest holder adds to this many copies of an item, or to as many as fit the share.
pub const MIN_COPY_COUNT: usize = 2;
pub const COPY_SHARE: f64 = 0.04;

// Records, silent units and forks.

/// A head this old is reconciled like a record.
pub const SILENCE_MS: Ms = 5000;
/// Late units look silent, so heads are reconciled only below this congestion: by a member, and by
/// any other node.
pub const MAX_MEMBER_HEAD_CONGESTION: f64 = 2.5;
pub const MAX_HEAD_CONGESTION: f64 = 1.2;
/// The least time between two requests for records or silent heads, and the most while others arrive.
pub const SYNC_INTERVAL_MS: Ms = 250;
pub const MAX_SYNC_INTERVAL_MS: Ms = 1500;
/// For how long overheard requests delay the node's own.
pub const MAX_SYNC_DEFERRAL_MS: Ms = 3000;
/// A holder that has left this many unanswered is asked once a round.
pub const MAX_UNANSWERED_SYNC_COUNT: u8 = 5;
/// A requester's budget at one holder, in copies of all records and silent heads: the burst, the
/// rate, the least size of a copy, and the cost of one at a holder that is not among its nearest.
pub const SYNC_ANSWER_BURST_COUNT: f64 = 3.0;
pub const SYNC_ANSWER_RATE_HZ: f64 = 0.1;
pub const MIN_SYNC_BYTES: usize = 4000;
pub const FAR_SYNC_ANSWER_COST: f64 = 4.0;
/// A node outside the plan acts on a difference only from this share of the senders on. The members
/// settle a smaller one among themselves, and a few liars then cost the others nothing.
pub const COMMON_DIFFERENCE_FRACTION: f64 = 0.33;
/// A difference that no digest has shown for this long is a new one.
pub const CONTENTION_TIMEOUT_MS: Ms = 3000;
/// Of the members that hear each other, about this many ask at once.
pub const SYNC_REQUESTER_COUNT: f64 = 3.0;
/// A node that lacks up to this many new keys has lost them alone, so it starts at this attempt.
pub const FEW_KEY_COUNT: u16 = 6;
pub const FEW_KEYS_ATTEMPT: u32 = 4;
/// On a full channel, a node outside the plan omits this share of its requests.
pub const MAX_SYNC_SKIP_PROBABILITY: f64 = 0.6;
/// For how long a volunteer sends digests.
pub const VOLUNTEER_MS: Ms = 700;
/// From this congestion on no node volunteers, because its digests would add to the load.
pub const MAX_VOLUNTEER_CONGESTION: f64 = 1.2;
/// A neighbour should have a live item that this node has had for this long.
pub const ITEM_GRACE_MS: Ms = 600;
/// A proof that the node has made is pushed unasked up to this size.
pub const MAX_PUSHED_PROOF_BYTES: usize = 3000;
/// The queue of records and silent heads: at a member, and of those without a deadline at any other node.
pub const MAX_QUEUED_RECORD_BYTES: usize = 9000;
pub const MAX_LISTENER_RECORD_BYTES: usize = 1500;
/// A queued record or silent head is dropped after this long, and this much more for each further fragment.
pub const RECORD_EXPIRY_MS: Ms = 1500;
pub const FRAGMENT_EXPIRY_MS: Ms = 250;
/// Records that a member pushes go before bundles, up to this many bytes at once.
pub const PUSH_CREDIT_BYTES: f64 = 12_000.0;

/// The airtime of a pushed byte, with repeats and frame overhead.
pub const PUSH_CREDIT_FACTOR: f64 = 2.2;
/// A certificate fits one fragment.
pub const FRAGMENT_BYTES: usize = 720;
/// An item sent this recently may still be on its way to the requester.
pub const RESEND_GUARD_MS: Ms = 200;
pub const MAX_ASSEMBLY_COUNT: usize = 32;
pub const MAX_SENDER_ASSEMBLY_COUNT: usize = 4;
/// It fits 255 fragments of the shortest frame, so a node can pass on whatever it has assembled.
pub const MAX_ASSEMBLY_BYTES: usize = 30 << 10;
pub const ASSEMBLY_TIMEOUT_MS: Ms = 10_000;
/// Silent heads wait this long after a silent unit returns: at most so long in a row, and at most
/// that share of the time. A unit whose first key request is lost returns a second later, and its
/// bundle takes up to a slot.
pub const CONVERGENCE_MS: Ms = 1500;
pub const MAX_CONVERGENCE_MS: Ms = 3000;
pub const CONVERGENCE_SHARE: f64 = 0.25;
/// The uptimes from which heads of before the boot are shown: if no neighbour objects, and if one does.
pub const CATCH_UP_MS: Ms = 6000;
pub const MAX_CATCH_UP_MS: Ms = 12_000;
/// How long such a head waits for an objection, and for an objector to deliver a newer one.
pub const OBJECTION_MS: Ms = 1500;
pub const MAX_OBJECTION_MS: Ms = 4000;
pub const HEADS_STORE_INTERVAL_MS: Ms = 5000;
pub const HISTORY_MS: Ms = 31 * 60_000;
pub const MAX_HISTORY_BYTES: usize = 18 << 20;
pub const HISTORY_SEGMENT_MS: Ms = 10_000;
/// Beyond this many intervals of one unit, its oldest gap is forgotten.
pub const MAX_INTERVAL_COUNT: usize = 32;
/// A gap is urgent only if the node held at most this many units for each that it lacked.
pub const MAX_SIDE_RATIO: usize = 3;
/// Two nodes were apart in a slot if they differ in this many units for each that they share, or
/// if they differ and share no more than the limit.
pub const SHARED_UNIT_RATIO: usize = 16;
pub const MIN_SHARED_UNIT_LIMIT: usize = 8;
/// A step of the fork search that no notice has carried in this time is dropped, except a long gap.
pub const SEARCH_TIMEOUT_MS: Ms = 10_000;
/// How long a gap waits for heavy loss to end.
pub const MAX_GAP_DELAY_MS: Ms = 6000;
pub const SEARCH_POLL_MS: Ms = 25;
/// A gap is published twice, this far apart, because a heal may lose a notice.
pub const REPUBLICATION_MS: Ms = 1500;
pub const MAX_REPUBLICATION_MS: Ms = 6000;
/// The longest backoff before a notice: of a member, for each one in the plan, and of any other node.
pub const MEMBER_NOTICE_BACKOFF_MS: f64 = 40.0;
pub const LISTENER_NOTICE_BACKOFF_MS: Ms = 1500;
/// After congestion a member's backoff grows by this many frame times, and any other is this long.
pub const CROWDED_NOTICE_FRAME_COUNT: Ms = 100;
pub const CROWDED_NOTICE_BACKOFF_MS: Ms = 4500;
/// The limit of that growth, so that a search on a slow channel still ends in 10 s.
pub const MAX_CROWDED_MEMBER_BACKOFF_MS: Ms = 2500;
/// A member's backoff grows by this many channel delays, and any other is shorter with fewer neighbours than this.
pub const NOTICE_DELAY_COUNT: Ms = 8;
pub const MAX_RIVAL_COUNT: Ms = 64;
pub const MIN_LISTENER_NOTICE_BACKOFF_MS: Ms = 600;
/// The notices of one kind are spaced to this share of the channel before repeats, up to the limit.
pub const NOTICE_KIND_SHARE: f64 = 0.02;
pub const MAX_NOTICE_INTERVAL_MS: Ms = 2000;
/// The same for a coverage that is not urgent.
pub const BACKGROUND_NOTICE_SHARE: f64 = 0.003;
pub const MAX_BACKGROUND_INTERVAL_MS: Ms = 4000;
/// The first notice of tips has this many of each unit, because every node decodes a bundle for each.
pub const FIRST_TIP_COUNT: usize = 12;
pub const MAX_TIP_COUNT: usize = 8192;
pub const MAX_EVIDENCE_COUNT: usize = 16;
/// One author's budget at a node, in airtime before repeats. It also pays for what its notices cause.
pub const AUTHOR_SHARE: f64 = 0.003;
pub const AUTHOR_BURST_S: f64 = 0.12;
/// The least burst in full frames, so that a slow channel pays for a coverage and its tips too.
pub const AUTHOR_BURST_FRAME_COUNT: f64 = 3.0;
/// Beyond this many of one author, the notices of a kind are forwarded within their share and this burst.
pub const FIRST_NOTICE_COUNT: f64 = 2.0;
pub const KIND_BURST_S: f64 = 0.06;
/// What full pressure adds to the cost of such a notice.
pub const PRESSURE_NOTICE_COST: f64 = 4.0;
/// A bundle of up to this many members is published if no second sender lists it in this time.
pub const MAX_UNWITNESSED_MEMBER_COUNT: usize = 3;
pub const WITNESS_TIMEOUT_MS: Ms = 700;
/// Unless it has a run of its sender, it is published only if that takes at most this much airtime.
pub const MAX_UNWITNESSED_SPREAD_S: f64 = 0.003;
pub const MAX_UNWITNESSED_COUNT: usize = 128;
/// The rounds from one inventory to the next. A slow channel has twice as many.
pub const INVENTORY_ROUND_COUNT: u64 = 2;
/// By this age a slot's bundles have reached the members.
pub const MIN_INVENTORY_AGE_MS: Ms = 2000;
/// How much of a link is searched for conflicts, so that no bundle makes the node decode its history.
pub const MAX_LINK_SLOT_COUNT: u64 = 32;
/// The search for gaps skips the slots of an outage of the node that lasts this long.
pub const LONG_OUTAGE_MS: Ms = 60_000;

// Certificates and hop keys.

/// The wait before a certificate is sent again. It doubles up to the limit.
pub const INTRODUCTION_MS: Ms = 150;
pub const MAX_INTRODUCTION_MS: Ms = 1200;
/// After a key change the unit's updates have a deadline, so the wait doubles only after this many attempts.
pub const KEY_CHANGE_ATTEMPT_COUNT: u32 = 3;
/// It does not grow during this many, which last as long as that deadline allows.
pub const PROMPT_ATTEMPT_COUNT: u32 = 16;
/// Up to this many units that change their keys together do not take turns.
pub const KEY_CHANGE_RIVAL_COUNT: f64 = 12.0;
/// The same for units that are enrolled together.
pub const ENROLMENT_RIVAL_COUNT: f64 = 6.0;
/// Units that are enrolled together start together, so their certificates are spread over this.
pub const ENROLMENT_SPREAD_MS: Ms = 1500;
/// With many rivals, the wait is at most this many times the first.
pub const MAX_CROWDING: f64 = 25.0;
/// For the certificates of the roster that are requested by key.
pub const CERTIFICATE_ANSWER_SHARE: f64 = 0.02;
/// The introductions that rest on a doubt.
pub const DOUBT_RATE_HZ: f64 = 0.05;
pub const DOUBT_BURST_COUNT: f64 = 4.0;
/// The pause between two steps of the search for a work stamp.
pub const STAMP_STEP_INTERVAL_MS: Ms = 4;
/// The time constant of the count of new records, by which introductions are spaced.
pub const RECORD_LOAD_DECAY_MS: f64 = 1500.0;
/// A late unit waits for its certificate to spread while that count is above this.
pub const MIN_BACKLOG_LOAD: f64 = 3.0;
/// The members push a backlog of records at this share of the channel, before repeats.
pub const BACKLOG_SHARE: f64 = 0.12;
/// More waiting records than this are a backlog. It is dropped this long after the last new record.
pub const MIN_BACKLOG_COUNT: usize = 2;
pub const RECORD_BACKLOG_TIMEOUT_MS: Ms = 10_000;
/// The shortest record is a revocation: a version, a variant, a key id and a signature with its length.
pub const MIN_RECORD_BYTES: usize = 69;
pub const MAX_USELESS_RECORD_COUNT: usize = 4096;
/// A frame is sent this far into the fallback window at most, so that it leaves within it.
pub const WINDOW_SPREAD_MS: Ms = 60;
pub const KEY_REQUEST_INTERVAL_MS: Ms = 25;
/// The interval of a node that does not know its neighbours' fallback window. It is shorter than that.
pub const SEARCH_REQUEST_INTERVAL_MS: Ms = 80;
/// A node answers at most this many requests for the hop key in a second.
pub const KEY_ANSWER_RATE_HZ: f64 = 5.0;
/// Of one unit's requests under a retired key, this rate and burst get the record that retires it.
pub const RETIREMENT_RATE_HZ: f64 = 0.1;
pub const RETIREMENT_BURST_COUNT: f64 = 10.0;
/// A node that has had no authentic frame for this long suspects its keys. After a start it waits
/// longer, because it has just asked for them.
pub const ISOLATION_MS: Ms = 3000;
pub const FIRST_CONTACT_MS: Ms = 5000;
/// The failed checks a second of such a node, which has nothing else to verify, for records without
/// a credential.
pub const ISOLATED_CHECK_RATE_HZ: f64 = 1000.0;
/// How long the senders of unverifiable frames have to introduce themselves before they are asked.
pub const CERTIFICATE_REQUEST_INTERVAL_MS: Ms = 200;
/// The requested introductions: of all units that a node hears, and of each unit.
pub const REQUESTED_INTRODUCTION_RATE_HZ: f64 = 10.0;
pub const REQUESTED_INTRODUCTION_SHARE: Share = define_share(0.1, 8.0, 600, 4.0);
/// The probability to send a key request or its answer doubles this many times in each such interval
/// in which no other node's is overheard.
pub const SUPPRESSION_STEP: u32 = 3;
pub const SUPPRESSION_INTERVAL_MS: Ms = 400;
/// The senders of such frames that count as neighbours: for how long, and how many.
pub const SUPPRESSION_MEMORY_MS: Ms = 10_000;
pub const MAX_SUPPRESSION_SENDER_COUNT: usize = 128;

// Admission and verification.

/// A frame older than this is a replay or useless.
pub const FRAME_AGE_MS: Ms = 1500;
/// The most hashes that one frame's token may cost.
pub const MAX_TOKEN_STEP_COUNT: u16 = 16;
/// Signature checks a second for a sender in the plan. Each budget of checks holds this many.
pub const CHECK_RATE_HZ: f64 = 120.0;
pub const UNPLANNED_CHECK_RATE_HZ: f64 = 40.0;
/// Failed checks a second: for each sender with a tag, and for all frames without a credential.
pub const FAILED_CHECK_RATE_HZ: f64 = 20.0;
/// How long the node tags its frames after a sign of a flood.
pub const FLOOD_MEMORY_MS: Ms = 2000;
/// How long it tags them for a unit that claims to be flooded. That outlasts one lost run.
pub const FLOOD_CLAIM_MS: Ms = 4500;
pub const TAG_INTERVAL_MS: Ms = 300;
/// A sender signs every frame while this many units claim to be flooded, and for this long after a
/// pause, when few listeners have one of its tokens.
pub const MIN_FLOOD_CLAIM_COUNT: usize = 12;
pub const ANCHOR_MS: Ms = 500;
/// After a round of broadcasts, most listeners have a token.
pub const SETTLED_TAG_INTERVAL_MS: Ms = 800;
/// Tags wait for a frame with room for this many.
pub const MIN_TAGGED_COUNT: usize = 250;
/// How long a sender of provably invalid data is ignored.
pub const BLAME_MS: Ms = 10 * 60_000;
/// A listener waits this long for more bundles, so that they share one signature check.
pub const VERIFY_BATCH_MS: Ms = 120;
/// It waits less once their slot is this old.
pub const VERIFY_DEADLINE_MS: Ms = 380;
pub const SHORT_VERIFY_BATCH_MS: Ms = 25;
/// It does not wait if a bundle renews a head of this age or more, whose deadline is near.
pub const URGENT_AGE_MS: Ms = 2400;
/// After a check it pauses for this multiple of what the check took beyond its estimate and the margin, up to the limit.
pub const VERIFY_PAUSE_FACTOR: Ms = 6;
pub const VERIFY_MARGIN_MS: Ms = 5;
pub const MAX_VERIFY_PAUSE_MS: Ms = 250;
/// A node verifies the overheard uplink of a unit this near once the first fix that it lacks has this age.
pub const DIRECT_RANGE_M: f32 = 1200.0;
pub const DIRECT_CHECK_AGE_MS: Ms = 2700;
/// Failed checks of overheard uplinks a second.
pub const DIRECT_FAILURE_RATE_HZ: f64 = 2.0;
/// How long a listener lets frames wait, so that they share one wake-up.
pub const RECEIVE_DELAY_MS: Ms = 15;
