//! The live path's tunable values. `docs/protocol.md` explains the principal ones.

pub(crate) use firemesh_link::parameters::{FLOOD_MEMORY_MS, IDLE_DELAY_MS, MAX_IP_BACKLOG_MS};
pub(crate) use firemesh_replica::parameters::{
    LIVE_MS, MAX_SIGNATURE_INTERVAL_MS, SEARCH_TIMEOUT_MS, SILENCE_MS,
};
pub(crate) use firemesh_types::{Ms, NEVER};

pub const DEADLINE_MS: Ms = 3000;

// Forwarder set.

pub const ROUND_MS: Ms = 1000;
/// A unit is preferred as a forwarder in one round of this many.
pub const CLASS_COUNT: u64 = 3;
/// The forwarder set uses the picture of this long ago, which every node has by now.
pub(crate) const SNAPSHOT_LAG_MS: Ms = 1500;
/// A unit this far behind most others is no candidate.
pub(crate) const CANDIDATE_AGE_MS: Ms = 2500;
/// How long an outage of most of the fleet leaves the candidates unchanged.
pub(crate) const OUTAGE_TOLERANCE_MS: Ms = 6000;
/// Above this frame loss or this congestion the channel is disturbed: silence is no evidence
/// against a unit.
pub const DISTURBED_LOSS: f64 = 0.6;
pub const DISTURBED_CONGESTION: f64 = 1.8;
/// The candidates of before a disturbance remain until this long after it, unless silent for the limit.
pub(crate) const DISTURBANCE_HOLD_MS: Ms = 4000;
pub(crate) const MAX_DISTURBANCE_MS: Ms = 30_000;
/// How long the forwarder set covers a silent unit's last position.
pub const COVERAGE_RETENTION_MS: Ms = 15 * 60_000;
/// The percentile of the reported ranges that the forwarder set uses.
pub const RANGE_PERCENTILE: usize = 70;
/// Forwarders that serve one unit alone may be this many, or as many as the others.
pub(crate) const MIN_SOLE_FORWARDER_LIMIT: usize = 6;
/// A drone is no candidate if this many crews, and this share of those in range, do not hear or trust it.
pub(crate) const MIN_EXCLUSION_REPORT_COUNT: usize = 20;
pub(crate) const EXCLUSION_FRACTION: f64 = 0.36;
/// Parts of the mesh are joined by their shortest link, if it is within this many nominal ranges.
pub(crate) const MAX_BRIDGE_RATIO: f32 = 3.0;
/// Above this congestion, crews yield their duty to drones, because one drone replaces many crews.
pub(crate) const OVERLOAD_CONGESTION: f64 = 2.5;
/// Of the drones in range of each other that have no picture yet, this many forward.
pub(crate) const INTERIM_FORWARDER_COUNT: usize = 6;
/// A node listens for this long after it joins, to know its neighbours before it becomes such a forwarder.
pub(crate) const LISTEN_MS: Ms = 600;
/// This long after it joins, a node takes its picture as complete, and may replace forwarders and
/// publish notices.
pub const JOIN_MS: Ms = 4800;
/// It acts on its own forwarder sets once it knows most of its neighbours, or after this long.
pub(crate) const MAX_INTERIM_MS: Ms = 6800;
/// At this uptime a node has the link reports of the units that started with it.
pub const STARTUP_MS: Ms = 10_000;
/// A neighbour that is silent for one signing period and this long is replaced as a forwarder, up to this loss.
pub(crate) const ABSENCE_MARGIN_MS: Ms = 100;
pub(crate) const MAX_REPLACEMENT_LOSS: f64 = 0.55;
/// A repeater on duty has failed if it is silent for this long and this many channel delays.
pub(crate) const FORWARDER_SILENCE_MS: Ms = 600;
pub(crate) const FORWARDER_SILENCE_DELAY_COUNT: Ms = 5;
/// Congestion slows its frames too. Each step above 1 adds this much, up to the limit.
pub(crate) const CONGESTED_SILENCE_MS: f64 = 200.0;
pub(crate) const MAX_CONGESTED_SILENCE_MS: f64 = 1200.0;
/// It may not have sent the bundles that arrived this long before its last frame.
pub(crate) const UNSENT_BUNDLE_MS: Ms = 300;
/// A gap of this length between any two overheard frames is a blackout, which silences all forwarders.
pub(crate) const MIN_SHARED_SILENCE_MS: Ms = 400;
/// Of the drones in range of each other that have no position, this many replace crews as forwarders.
pub(crate) const UNLOCATED_FORWARDER_COUNT: usize = 2;
/// A node forwards for this many rounds after a sign that the forwarder set lacks it.
pub const FORCED_ROUND_COUNT: u64 = 10;

// Link report.

/// A range is the longest working link of the last one to two such windows.
pub(crate) const RANGE_WINDOW_MS: Ms = 30_000;
/// Unsigned frames count towards a range until signed ones have for this long.
pub(crate) const OVERHEARD_RANGE_MS: Ms = 15_000;
/// Signatures of a unit that arrive without any frame of it, after which it counts as unheard.
pub(crate) const UNHEARD_RUN_COUNT: u32 = 3;
/// A link counts towards a range for a while after two thirds of this many runs were overheard.
pub(crate) const LINK_SAMPLE_COUNT: u32 = 6;
pub(crate) const CONFIRMATION_MS: Ms = 5000;
/// A frame that is this much later than usual may be a replay, and does not count towards a range.
pub(crate) const MAX_LINK_DELAY_MS: Ms = 50;
/// The least time between two link reports that do not wait for a checkpoint.
pub(crate) const LINK_REPORT_INTERVAL_MS: Ms = 1500;

// Airtime, as shares of the channel.

/// The signing interval is the least whose predicted uplinks and pushes fit in this.
pub(crate) const LOAD_SHARE: f64 = 0.82;
/// The same for one fix per signature, which gains half a slot for twice the airtime.
pub(crate) const UNBATCHED_LOAD_SHARE: f64 = 0.45;
/// A slow channel needs more headroom, because one burst of repeats fills it for seconds.
pub(crate) const SLOW_UNBATCHED_LOAD_SHARE: f64 = 0.25;
/// The same at two fixes per signature, and at three: a fourth leaves its frames too little time.
pub(crate) const SLOW_LOAD_SHARE: f64 = 0.76;
pub(crate) const SLOW_STRAINED_LOAD_SHARE: f64 = 0.9;
/// Below this, a data frame takes over a third of a usual dwell, and digests are far apart.
pub(crate) const SLOW_BITRATE_BPS: u32 = 1_300_000;
/// The signing interval falls only when the prediction is this far below `LOAD_SHARE`.
pub(crate) const LOAD_HYSTERESIS: f64 = 0.06;
/// The copies of a pushed byte that the prediction adds on a radio without send reports.
pub(crate) const RECEIPT_REPEAT_FACTOR: f64 = 1.15;
/// The copies that it adds in proportion to the suspect frames that arrive, and are repeated needlessly.
pub(crate) const FALSE_REPEAT_FACTOR: f64 = 3.0;
/// The parity that it adds, as a multiple of the unsensed loss's square root, because most covers its variance.
pub(crate) const PARITY_FACTOR: f64 = 2.6;
/// Below this unsensed loss, requests cost less than parity.
pub(crate) const MIN_PARITY_LOSS: f64 = 0.08;
/// What the load share leaves for tags and for rogues' requests near a flood, and for repairs
/// under independent loss.
pub(crate) const FLOOD_SHARE: f64 = 0.25;
/// The limit of all forwarders' data frames.
pub(crate) const PUSH_SHARE: f64 = 0.9;
/// A share is divided among at most this many forwarders, so that an inflated forwarder set cannot throttle them.
pub(crate) const MAX_BUDGET_FORWARDER_COUNT: f64 = 14.0;
/// The part of it that records may use when nothing else waits, and the part that goes first.
pub const RECORD_SHARE: f64 = 0.3;
pub(crate) const RESERVED_RECORD_SHARE: f64 = 0.1;
/// On an IP radio, the forwarders' frames are spaced as if the channel had this many times its rate.
pub(crate) const PACING_SHARE: f64 = 1.0;
pub(crate) const DIGEST_SHARE: f64 = 0.05;
/// The interval between digests grows by this many channel delays, so that they yield to a backlog.
pub(crate) const DIGEST_DELAY_COUNT: Ms = 2;
/// On a scarce channel it grows by this many latencies too, because few requests would be in time.
pub(crate) const DIGEST_LATENCY_COUNT: Ms = 3;
/// Where parity's windows list the items too, full pressure adds this multiple of the interval.
pub(crate) const CODED_DIGEST_STRETCH: f64 = 2.5;
/// A bundle of this age goes before records, unless those have waited this long.
pub(crate) const URGENT_BUNDLE_AGE_MS: Ms = 200;
pub(crate) const MAX_RECORD_WAIT_MS: Ms = 1000;
/// A share that all units divide equally. Each may save up `burst_count` frames of `frame_bytes`.
#[derive(Clone, Copy)]
pub struct Share {
    pub fraction: f64,
    pub burst_count: f64,
    pub frame_bytes: usize,
    /// At this congestion a frame costs twice its airtime.
    pub double_cost_congestion: f64,
}
pub const fn define_share(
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
pub(crate) const RECRUIT_POLL_SHARE: Share = define_share(0.03, 3.0, 20, 1.0);
pub(crate) const REPAIR_SHARE: Share = define_share(0.2, 16.0, 28, 1.5);
/// The same budget under independent loss, where no neighbour's request serves the node.
pub(crate) const LONE_REPAIR_SHARE: Share = define_share(0.2, 32.0, 28, 20.0);
/// Below this congestion, such a node may spend it on any holder.
pub(crate) const MAX_LONE_REPAIR_CONGESTION: f64 = 1.2;
pub const SYNC_SHARE: Share = define_share(0.06, 10.0, 60, 0.6);
/// What all origins offer while they get no answer.
pub(crate) const BLIND_SHARE: f64 = 0.6;
/// While other frames arrive, those repeats are this many times as far apart.
pub(crate) const BUSY_BLIND_FACTOR: Ms = 3;
/// Congestion adds one fix per signature, and it stays for this long after the congestion.
pub(crate) const SIGNING_INTERVAL_HOLD_MS: Ms = 1000;
/// It stays this long if the congestion has returned within this time.
pub(crate) const RECURRING_HOLD_MS: Ms = 20_000;
/// The channel is congested when a broadcast waits for this many bytes of other frames.
pub(crate) const CONGESTED_BACKLOG_BYTES: f64 = 3000.0;
/// The pressure is 0 up to this congestion, and rises to 1 over this span.
pub(crate) const ZERO_PRESSURE_CONGESTION: f64 = 0.7;
pub(crate) const PRESSURE_SPAN: f64 = 1.0;
/// The persistence of queues is 0 up to this congestion, and rises to 1 over this span.
pub(crate) const BURST_CONGESTION: f64 = 4.0;
pub(crate) const PERSISTENCE_SPAN: f64 = 5.0;
/// A shorter silence may be a jammer's burst, through which the deadline holds.
pub(crate) const MIN_BLACKOUT_MS: Ms = 550;
pub(crate) const MIN_BLACKOUT_NEIGHBOUR_COUNT: usize = 16;
/// What the congestion counts as during a blackout, and until it can be measured again.
pub(crate) const UNKNOWN_CONGESTION: f64 = 8.0;
/// Above this congestion a signing interval of one round rises by one.
pub const SIGNING_INTERVAL_CONGESTION: f64 = 2.0;
/// Most runs arrive by this age and this many latencies.
pub(crate) const ON_TIME_AGE_MS: Ms = 500;
pub(crate) const ON_TIME_LATENCY_COUNT: Ms = 6;
pub(crate) const DOUBLE_CONGESTION_LATENESS_MS: f64 = 400.0;

// Thinning.

/// The stride is the least whose predicted uplinks and pushes fit in this. Other frames take a seventh more.
pub(crate) const THINNING_SHARE: f64 = 0.83;
/// What a radio without send reports adds to that prediction, in receipts and needless repeats.
pub(crate) const IP_DEMAND_FACTOR: f64 = 1.18;
/// The stride does not rise to save a part of less than this.
pub(crate) const MIN_FAR_SHARE: f64 = 0.18;
/// A lower stride must fit in this part of both.
pub(crate) const THINNING_HYSTERESIS: f64 = 0.9;
/// It must do so for this many rounds, because each change disturbs the forwarder sets.
pub(crate) const RECOVERY_ROUND_COUNT: usize = 5;
pub(crate) const MAX_STRIDE: u64 = 4;
/// The prediction uses the smallest forwarder set of this many rounds, and needs congestion in one of them.
pub(crate) const THINNING_ROUND_COUNT: usize = 4;
/// The forwarders that send a bundle of a local slot.
pub(crate) const LOCAL_COPY_COUNT: usize = 3;
/// Uplinks keep a thinning channel's queue standing, and forwarders that yield to it leave airtime unused.
pub(crate) const THINNING_CONTENTION_FACTOR: f64 = 0.4;
/// Units this near get every run: 1.5 km, and what two units move after the forwarder set's snapshot.
pub const LOCAL_RANGE_M: f32 = 1650.0;

// Sparse meshes.

/// Long frames wait behind each burst of uplinks, so the first uplinks take this percentage of a slot, up to the limit.
pub(crate) const SPARSE_WINDOW_PERCENT: Ms = 90;
pub(crate) const MAX_SPARSE_WINDOW_MS: Ms = 450;
/// An origin repeats its uplink this long and two delays after that window, or after its last copy.
pub(crate) const SPARSE_UPLINK_TIMEOUT_MS: Ms = 110;
/// Neighbours have each uplink, and every further global bundle costs dozens of copies. So a collector
/// waits this long after the window, and twice as long between two bundles.
pub(crate) const SPARSE_COLLECT_MS: Ms = 400;
/// Collectors are many and have few origins, so their polls and digests are rare.
pub(crate) const SPARSE_POLL_INTERVAL_MS: Ms = 57;
pub(crate) const SPARSE_QUIET_POLL_COUNT: u8 = 2;
pub(crate) const SPARSE_DIGEST_INTERVAL_MS: Ms = 900;
/// The time between two acknowledgements of one frame, on an idle channel.
pub(crate) const SPARSE_ACKNOWLEDGEMENT_MS: Ms = 14;
/// A frame without an acknowledgement is repeated, so no parity is needed.
pub(crate) const SPARSE_DELIVERY_RATIOS: [f64; 2] = [1.0, 0.05];
/// Each percent of range saves a sender, and digests repair a link that does not work. So the range is this
/// percentile of the reports, and at most this many steps above the usual one.
pub(crate) const SPARSE_RANGE_PERCENTILE: usize = 90;
pub(crate) const SPARSE_RANGE_STEP_COUNT: u8 = 2;

// Congestion.

/// The repair clock slows once frames wait for this many frame times, down to this rate.
pub(crate) const UNCONGESTED_FRAME_COUNT: f64 = 5.0;
pub(crate) const MIN_REPAIR_RATE: f64 = 0.2;
/// In a burst, a frame's wait grows with this power of its airtime, relative to a frame of this length.
pub(crate) const BURST_EXPONENT: f64 = 0.3;
pub(crate) const SHORT_FRAME_BYTES: usize = 60;
/// A crew in a fleet with drones takes this part of its share of a full IP channel.
pub(crate) const CREW_CONTENTION_FACTOR: f64 = 4.0;
/// Its digests are this much further apart for each time by which the repair clock is slow.
pub(crate) const CREW_DIGEST_STRETCH_MS: f64 = 200.0;
/// The longest usual wait of an uplink on an uncongested, fast channel.
pub(crate) const UPLINK_BURST_WAIT_MS: Ms = 25;
/// Most of a node's frames are shorter than a data frame, which waits this many times as long: on a fast channel, and on a slow one.
pub(crate) const OWN_WAIT_FACTOR: f64 = 2.5;
pub(crate) const SLOW_OWN_WAIT_FACTOR: f64 = 1.08;

// Uplink and collection.

pub const MAX_TAG_COUNT: usize = 3;
/// A forwarder unheard for this long is not chosen as a collector.
pub const COLLECTOR_TIMEOUT_MS: Ms = 1500;
/// After one collector has failed, a peer unheard for this long is skipped, because it may have failed too.
pub(crate) const STALE_PEER_MS: Ms = 600;
/// A smaller fleet signs in one slot of each period, because its bundles would be mostly overhead.
pub(crate) const MIN_PHASED_UNIT_COUNT: f64 = 80.0;
/// The window of a slot's first uplinks, in milliseconds per second of their airtime, and what full
/// scarcity adds to it. A longer window has less contention and more latency.
pub(crate) const WINDOW_FACTOR: f64 = 1100.0;
pub(crate) const SCARCE_WINDOW_FACTOR: f64 = 600.0;
/// An origin that hears no poll repeats its uplink after this long, and the round trip.
pub(crate) const UPLINK_TIMEOUT_MS: Ms = 80;
/// The first repeats after a poll are spread over this time, and each later one over half as long.
pub(crate) const REPEAT_SPREAD_MS: Ms = 20;
/// The first three uplinks of a run go one at a time, and later ones in growing groups, up to the limit.
/// From this latency on, each repeat has one more copy.
pub(crate) const LONG_LATENCY_MS: Ms = 40;
pub(crate) const MAX_UPLINK_COPY_COUNT: u8 = 4;
/// With a long round trip, a repeat instead has one more copy below each of these times until its deadline.
pub(crate) const COPY_REMAINING_MS: [Ms; 3] = [950, 700, 500];
/// Its origin then sends it, and its collector polls for it, this much longer.
pub(crate) const LONG_EXTENSION_MS: Ms = 450;
/// Above this congestion, an IP radio's polls are more likely queued than lost.
pub(crate) const MAX_BLIND_CONGESTION: f64 = 1.8;
/// A run that its collector has not bundled counts as sent this often, since as little time remains.
pub(crate) const LATE_UPLINK_COUNT: u8 = 5;
/// `CLAIM_TIMEOUT_MS` and `RECEIPT_TIMEOUT_MS` grow by this many channel delays.
pub const TIMEOUT_DELAY_COUNT: Ms = 4;
/// An uplink that the sensor found clear has probably arrived, so its timeout is at least this.
pub(crate) const CLEAR_TIMEOUT_MS: Ms = 250;
/// After this many repeats without a poll it tries another collector. A crew gets more, for this much longer.
pub(crate) const COLLECTOR_ATTEMPT_COUNT: u8 = 3;
pub(crate) const SPARSE_ATTEMPT_COUNT: u8 = 6;
pub(crate) const SPARSE_EXTENSION_MS: Ms = 200;
/// The repeats of one run that the sensor alone may cause. It errs on a quiet channel.
pub(crate) const MAX_SENSED_REPEAT_COUNT: u8 = 4;
pub(crate) const MIN_UPLINK_END_MS: Ms = 900;
/// While nearly all runs are on time, an origin sends its own for this much longer.
pub(crate) const MAX_UPLINK_EXTENSION_MS: Ms = 900;
pub(crate) const MIN_CLEAR_FRACTION: f64 = 0.35;
/// An acknowledged run that is in no bundle at this age is lost.
pub(crate) const BUNDLE_TIMEOUT_MS: Ms = 1000;
/// Its origin sends it to another collector from this age on, and this long after the acknowledgement.
pub(crate) const RESEND_AGE_MS: Ms = 900;
pub(crate) const BUNDLE_MARGIN_MS: Ms = 450;
/// These and the collector's waits hold if this much time remains after a signature.
pub(crate) const UNSCALED_BUDGET_MS: Ms = 1500;
/// An origin avoids a collector that, within this time, has omitted this many acknowledged runs.
pub(crate) const FAILURE_MEMORY_MS: Ms = 15_000;
pub(crate) const MAX_FAILURE_COUNT: usize = 2;
/// The picture is fresh while this percentage of the live units is on time.
pub(crate) const FRESH_PERCENTILE: usize = 85;
/// Below this congestion, an overdue run is more likely lost than queued.
pub(crate) const MAX_LOSS_CONGESTION: f64 = 1.5;
/// From this congestion on, the channel has no room for an optional frame.
pub(crate) const MAX_SLACK_CONGESTION: f64 = 2.2;
/// The percentile of the neighbours' delays that counts there. Queues build only at the senders of data.
pub(crate) const IP_DELAY_PERCENTILE: usize = 65;
/// A unit outside the forwarder set collects only if it is among this many first by rendezvous hash.
pub(crate) const RECRUIT_RANK_LIMIT: usize = 4;
pub(crate) const RECRUIT_BACKOFF_MS: Ms = 200;
/// The longest backoff of a recruit that the origin should not have chosen. It sends no polls.
pub(crate) const IMPLAUSIBLE_BACKOFF_MS: Ms = 700;
pub(crate) const POPULAR_RECRUIT_COUNT: usize = 8;
pub(crate) const POLL_INTERVAL_MS: Ms = 21;
/// The interval grows by this many frame times and channel delays, so that repeats can arrive in it.
pub(crate) const POLL_FRAME_COUNT: f64 = 0.7;
pub(crate) const POLL_DELAY_FACTOR: f64 = 0.7;
/// Polls end when this many have brought no uplink.
pub(crate) const QUIET_POLL_COUNT: u8 = 3;
/// How long after the first uplinks a collector waits for repeats.
pub(crate) const COLLECT_MS: Ms = 105;
/// It grows by this many frame times, and by this if senders can sense none of a 40% loss. At full
/// scarcity, this part of it is stretched as other waits are, because one late bundle costs less airtime than two.
pub(crate) const COLLECT_FRAME_COUNT: f64 = 3.0;
pub(crate) const FADING_MARGIN_MS: f64 = 200.0;
pub(crate) const SCARCE_COLLECT_MS: Ms = 250;
/// A collector polls for the origins that it expects until their slot has this age.
pub(crate) const EXPECTATION_MS: Ms = 700;
/// The least time between two bundles of one collector and slot, and the most that congestion makes of it.
pub(crate) const BUNDLE_INTERVAL_MS: Ms = 130;
pub(crate) const MAX_BUNDLE_INTERVAL_MS: Ms = 450;
/// With a long round trip, a bundle needs this long to cross the mesh without a repair.
pub(crate) const LONG_PATH_MS: Ms = 600;
/// On a scarce channel, backups and origins wait this many latencies longer for a bundle, up to the limit.
/// A collector waits half as long for further uplinks, up to its own.
pub(crate) const REPAIR_MARGIN_LATENCY_COUNT: Ms = 8;
pub(crate) const MAX_REPAIR_MARGIN_MS: Ms = 300;
pub(crate) const MAX_COLLECT_MARGIN_MS: Ms = 100;
/// A backup bundles a missing run this long, and this many latencies, after its collector should have.
pub(crate) const BACKUP_MARGIN_MS: Ms = 280;
pub(crate) const BACKUP_DELAY_COUNT: Ms = 3;

// Push.

/// A bundle with a member this near goes first, and may use the whole budget.
pub(crate) const NEAR_M: f32 = 2000.0;
/// The part of the budget that other bundles leave to those.
pub(crate) const FAR_RESERVE: f64 = 0.2;
/// Above this congestion, a forwarder drops bundles of fewer members than this, beyond this distance
/// and this age. They cost the most airtime for each run.
pub const SHED_CONGESTION: f64 = 3.0;
pub(crate) const SHED_MEMBER_COUNT: usize = 8;
pub const SHED_DISTANCE_M: f32 = 1000.0;
pub(crate) const SHED_AGE_MS: Ms = 1000;
/// The payload of a frame that only parity repairs, in frame overheads. Shorter frames even out losses.
pub(crate) const CODED_PAYLOAD_FACTOR: f64 = 4.5;
/// Parity continues until the expected symbols exceed the needed ones by this many deviations.
pub(crate) const PARITY_DEVIATIONS: f64 = 1.2;
/// The same margin for requested parity.
pub(crate) const REPAIR_DEVIATIONS: f64 = 1.2;
/// Parity waits this long for more bundles, because it protects many better than few.
pub(crate) const PARITY_HOLD_MS: Ms = 80;
/// Senders wait for receipts if more than this share of suspect frames arrives. Listeners send them
/// from half of it on.
pub(crate) const MIN_RECEIPT_RATIO: f64 = 0.15;
/// The longest wait for a receipt before a suspect frame is repeated: this time and this many frame times.
pub(crate) const RECEIPT_WAIT_MS: f64 = 50.0;
pub(crate) const RECEIPT_FRAME_COUNT: f64 = 4.0;
/// A sender without a sensor waits this long for a receipt, and this many latencies.
pub(crate) const RECEIPT_TIMEOUT_MS: Ms = 150;
pub(crate) const RECEIPT_LATENCY_COUNT: Ms = 3;
/// After this long and this many channel delays, parity goes before new bundles.
pub(crate) const PARITY_DEADLINE_MS: Ms = 220;
pub(crate) const PARITY_DELAY_COUNT: Ms = 12;
/// A frame is sent again if the chance that it arrived is below this.
pub(crate) const REPEAT_THRESHOLD: f64 = 0.22;
/// A suspect data frame is sent again if a clear one is this much more likely to arrive.
pub(crate) const MIN_SENSOR_CONTRAST: f64 = 0.3;
/// Repeats end when the chance that every copy was lost is at most this. Full pressure adds this
/// multiple of the suspect frames' delivery ratio, to save airtime.
pub(crate) const RESIDUAL_LOSS: f64 = 0.04;
pub(crate) const PRESSURE_RESIDUAL_LOSS: f64 = 1.2;
pub(crate) const MAX_REPEAT_COUNT: u8 = 10;
/// Early copies end when a bundle has been in this many frames.
pub(crate) const MAX_COPY_COUNT: usize = 16;
/// How often one sender repairs an item that seemed to have arrived.
pub const MAX_REPAIR_COUNT: usize = 3;
pub(crate) const MIN_FRAME_INTERVAL_MS: Ms = 4;
/// Frames this far apart are jammed independently, on a radio that states no dwell.
pub(crate) const INDEPENDENT_INTERVAL_MS: Ms = 10;

// Pull.

/// How long a listed bundle may be on its way before a forwarder asks for it, and before any other node does.
pub(crate) const FORWARDER_HOLD_MS: Ms = 120;
pub(crate) const LISTENER_HOLD_MS: Ms = 150;
/// A listener waits this long instead if it has heard a forwarder within the timeout, which will push
/// the bundle.
pub(crate) const COVERED_HOLD_MS: Ms = 250;
pub(crate) const FORWARDER_TIMEOUT_MS: Ms = 500;
/// A listener waits this long for a bundle that a neighbour has pushed, and on a scarce channel for this many latencies.
pub(crate) const PUSHED_HOLD_MS: Ms = 40;
pub(crate) const HOLD_LATENCY_COUNT: Ms = 3;
/// For this long only forwarders that pushed a bundle are asked, because any other holder would have to forward it.
pub(crate) const PUSHER_HOLD_MS: Ms = 900;
/// Holds and claim timeouts grow by this multiple of the bundles' lateness on a congested channel.
pub(crate) const BACKLOG_FACTOR: f64 = 1.0;
/// Without pressure, holds elapse faster by this fraction, because an early request costs little.
pub(crate) const UNCONGESTED_HOLD_SPEEDUP: f64 = 0.7;
/// A node ignores listed items for this long after it joins, because newer runs supersede them.
pub(crate) const JOIN_QUIET_MS: Ms = 1700;
/// So it does with what returning units list in the first moments of a heal, and it forwards none of
/// their earlier bundles from this age on.
pub(crate) const HEAL_QUIET_MS: Ms = 300;
pub const MIN_OUTDATED_AGE_MS: Ms = 600;
/// A sender that is silent for this long and this many frame times is no longer sending.
pub(crate) const IDLE_MS: Ms = 60;
pub const IDLE_FRAME_COUNT: f64 = 6.0;
/// The longest that a neighbour's claim to be sending delays a request.
pub(crate) const MAX_HOLD_MS: Ms = 400;
/// What full pressure adds to that.
pub(crate) const PRESSURE_HOLD_MS: f64 = 400.0;
/// A listener's longest backoff before a request on an uncongested channel.
pub(crate) const BACKOFF_MS: Ms = 120;
/// A listener's backoff grows by this many frame times, and at full pressure by this many channel
/// delays, so that one answer suppresses the other requests.
pub(crate) const BACKOFF_FRAME_COUNT: f64 = 5.0;
pub(crate) const BACKOFF_DELAY_FACTOR: f64 = 5.0;
/// It shrinks by this multiple of the unsensed loss, because few others then lack the same item.
pub(crate) const INDEPENDENT_BACKOFF_FACTOR: f64 = 1.4;
/// The least time between two requests, besides the round trip.
pub const RETRY_MS: Ms = 60;
/// How often overheard requests for an item delay the node's own.
pub(crate) const MAX_DEFERRAL_COUNT: u8 = 5;
/// After this many requests for one item, the other holders are preferred.
pub(crate) const ITEM_ATTEMPT_COUNT: u8 = 5;
/// After this many requests for one item, a request is flagged as repeated.
pub const OPEN_REQUEST_COUNT: u8 = 4;
/// Above this unsensed loss, a listener is alone with its losses. Unless the pressure is high, it
/// flags a request after this many, skips the backoff, and retries after this long.
pub const INDEPENDENT_LOSS: f64 = 0.12;
pub(crate) const URGENT_REQUEST_COUNT: u8 = 2;
pub(crate) const URGENT_RETRY_MS: Ms = 35;
/// Its longest backoff until then.
pub(crate) const INDEPENDENT_BACKOFF_MS: Ms = 60;
/// A sender is unreliable when this many items that it alone listed have not arrived.
pub(crate) const MAX_UNFULFILLED_COUNT: u8 = 8;
/// With this many it is a suspect: the last choice as a collector or a holder.
pub(crate) const LIAR_UNFULFILLED_COUNT: u8 = 32;
/// A false claim adds 2 to a peer's score, and a confirmed one takes 1. From this score on
/// the peer is a suspect.
pub(crate) const WITHHOLDING_SCORE: i8 = 8;
pub(crate) const MAX_WITHHOLDING_SCORE: i8 = 40;
/// Besides the forwarders, about this many neighbours ask for an item that no reliable sender lists.
pub(crate) const PROBER_COUNT: u64 = 4;
/// A requester's budget at one holder, in seconds of the whole stream: the burst, and the rate.
pub const ANSWER_BURST_S: f64 = 0.8;
pub(crate) const MIN_ANSWER_RATE: f64 = 0.3;
/// The rate rises while it stays within this share of the channel.
pub(crate) const ANSWER_SHARE: f64 = 0.01;
/// That share grows by this fraction of what the predicted load is below the limit.
pub const IDLE_ANSWER_FRACTION: f64 = 0.1;
pub(crate) const IDLE_LOAD_SHARE: f64 = 0.5;
/// Any holder but the nearest charges this many times as much.
pub const FARTHER_HOLDER_COST: f64 = 3.0;
/// A unit that asks within this rate and burst, of all holders together, is exempt from the limits on copies.
pub(crate) const OCCASIONAL_REQUEST_RATE_HZ: f64 = 2.0;
pub(crate) const OCCASIONAL_REQUEST_COUNT: f64 = 16.0;
/// A request for more items than this counts as several.
pub(crate) const USUAL_REQUEST_ITEM_COUNT: f64 = 4.0;
/// The rate grows by this multiple of the unsensed loss. It is higher in a flood, which has every name.
pub(crate) const LOSS_REQUEST_RATE_HZ: f64 = 15.0;
pub(crate) const FLOOD_REQUEST_RATE_HZ: f64 = 10.0;
/// After this many unanswered requests a node signs its next, which has an allowance of its own.
pub(crate) const UNSIGNED_REQUEST_COUNT: u32 = 6;
pub(crate) const SIGNED_REQUEST_RATE_HZ: f64 = 0.5;
pub(crate) const SIGNED_REQUEST_COUNT: f64 = 8.0;
/// Only the nearest holder adds to this many copies of an item, or to as many as fit the share.
pub(crate) const MIN_COPY_COUNT: usize = 2;
pub(crate) const COPY_SHARE: f64 = 0.04;

// Records, silent units and forks.

/// A certificate fits one fragment.
pub const FRAGMENT_BYTES: usize = 720;
/// An item sent this recently may still be on its way to the requester.
pub const RESEND_GUARD_MS: Ms = 200;
/// Silent heads wait this long after a silent unit returns: at most so long in a row, and at most
/// that share of the time. A unit whose first key request is lost returns a second later, and its
/// bundle takes up to a slot.
pub(crate) const CONVERGENCE_MS: Ms = 1500;
pub(crate) const MAX_CONVERGENCE_MS: Ms = 3000;
pub(crate) const CONVERGENCE_SHARE: f64 = 0.25;

// Admission and verification.

/// A frame older than this is a replay or useless.
pub const FRAME_AGE_MS: Ms = 1500;
/// Signature checks a second for a sender in the forwarder set. Each budget of checks holds this many.
pub const CHECK_RATE_HZ: f64 = 120.0;
pub const UNSELECTED_CHECK_RATE_HZ: f64 = 40.0;
/// How long it tags them for a unit that claims to be flooded. That outlasts one lost run.
pub(crate) const FLOOD_CLAIM_MS: Ms = 4500;
pub(crate) const TAG_INTERVAL_MS: Ms = 280;
/// A sender signs every frame while this many units claim to be flooded, and for this long after a
/// pause, when few listeners have one of its tokens.
pub(crate) const MIN_FLOOD_CLAIM_COUNT: usize = 12;
pub(crate) const ANCHOR_MS: Ms = 500;
/// After a round of broadcasts, most listeners have a token.
pub(crate) const SETTLED_TAG_INTERVAL_MS: Ms = 800;
/// Tags wait for a frame with room for this many.
pub(crate) const MIN_TAGGED_COUNT: usize = 250;
/// After a check it pauses for this multiple of what the check took beyond its estimate and the margin, up to the limit.
pub(crate) const VERIFY_PAUSE_FACTOR: Ms = 6;
pub const VERIFY_MARGIN_MS: Ms = 5;
pub const MAX_VERIFY_PAUSE_MS: Ms = 350;
/// The pause ends this long, and three usual lags, before a waiting run is late.
pub(crate) const VERIFY_RESERVE_MS: Ms = 150;
/// How long a listener lets frames wait, so that they share one wake-up.
pub const RECEIVE_DELAY_MS: Ms = 15;
