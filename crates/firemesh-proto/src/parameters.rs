//! The tunable values of intake, admission, records and silent units.

pub(crate) use firemesh_dissemination::parameters::{
    ANSWER_BURST_S, CHECK_RATE_HZ, COLLECTOR_TIMEOUT_MS, COVERAGE_RETENTION_MS,
    DISTURBED_CONGESTION, DISTURBED_LOSS, FARTHER_HOLDER_COST, FORCED_ROUND_COUNT, FRAGMENT_BYTES,
    FRAME_AGE_MS, IDLE_ANSWER_FRACTION, IDLE_FRAME_COUNT, INDEPENDENT_LOSS, JOIN_MS, LOCAL_RANGE_M,
    MAX_REPAIR_COUNT, MIN_OUTDATED_AGE_MS, RECEIVE_DELAY_MS, ROUND_MS, STARTUP_MS, SYNC_SHARE,
    Share, TIMEOUT_DELAY_COUNT, UNSELECTED_CHECK_RATE_HZ, define_share,
};
pub(crate) use firemesh_link::parameters::{FLOOD_MEMORY_MS, ISOLATION_MS};
pub(crate) use firemesh_replica::parameters::{LIVE_MS, SEARCH_TIMEOUT_MS, SILENCE_MS};
pub(crate) use firemesh_types::{Ms, NEVER};

// Airtime, as shares of the channel.

pub(crate) const VOLUNTEER_SHARE: Share = define_share(0.03, 4.0, 600, 0.5);

// Uplink and collection.

/// Under congestion, a small bundle from outside the forwarder set waits until its slot has this age.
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
/// A large item has this many seconds of one forwarder's bundles.
pub(crate) const LARGE_ITEM_S: f64 = 0.3;
/// A holder's cost is raised to the power of the pressure, or at least this, so an uncongested channel
/// allows larger bursts.
pub(crate) const MIN_ANSWER_EXPONENT: f64 = 0.3;
/// From this cost on, a holder leaves requests for items and certificates to nearer ones.
pub(crate) const MAX_ANSWER_COST: f64 = 12.0;
/// The part of a forwarder's budget that answers leave to its pushes.
pub(crate) const ANSWER_RESERVE: f64 = 0.35;
/// The least pressure with which a flooded node answers.
pub(crate) const FLOOD_PRESSURE: f64 = 0.8;
/// A requester this many nominal ranges away has nearer holders.
pub(crate) const FAR_REQUESTER_RATIO: f32 = 1.5;
/// Any other unit gets single items at this rate, from each of its nearest holders.
pub(crate) const RATIONED_ANSWER_RATE_HZ: f64 = 0.1;

// Records and silent units.

/// The least time between two draws of a volunteer.
pub(crate) const SYNC_INTERVAL_MS: Ms = 250;
/// A difference that no digest has shown for this long is a new one.
pub(crate) const CONTENTION_TIMEOUT_MS: Ms = 3000;
/// For how long a volunteer sends digests.
pub(crate) const VOLUNTEER_MS: Ms = 700;
/// From this congestion on no node volunteers, because its digests would add to the load.
pub(crate) const MAX_VOLUNTEER_CONGESTION: f64 = 1.2;
/// A neighbour should have a live item that this node has had for this long.
pub(crate) const ITEM_GRACE_MS: Ms = 600;
/// The uptimes from which heads of before the boot are shown: if no neighbour objects, and if one does.
pub(crate) const CATCH_UP_MS: Ms = 6000;
pub(crate) const MAX_CATCH_UP_MS: Ms = 12_000;
/// How long such a head waits for a neighbour to claim a newer one, and to deliver it.
pub(crate) const HEAD_CLAIM_MS: Ms = 1500;
pub(crate) const MAX_HEAD_CLAIM_MS: Ms = 4000;
pub(crate) const HEADS_STORE_INTERVAL_MS: Ms = 5000;

/// The shortest record is a revocation: a version, a variant, a key id and a signature with its length.
pub const MIN_RECORD_BYTES: usize = 69;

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
/// Past capacity a whole bundle of near runs can be missing, whose single checks take longer.
pub(crate) const OVERLOADED_CHECK_AGE_MS: Ms = 2450;
/// Failed checks of overheard uplinks a second.
pub(crate) const DIRECT_FAILURE_RATE_HZ: f64 = 2.0;
