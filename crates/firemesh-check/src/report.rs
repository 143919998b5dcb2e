//! The contents of `report.json`.

use std::collections::BTreeMap;

use firemesh_types::{FrameType, Slot};
use serde::Serialize;
use strum::{EnumCount, EnumIter};

use crate::Clause;
use crate::record::{Mode, Promise};

/// How an infinite latency is written.
pub const INFINITE_MS: u64 = 1_000_000_000;

/// Times named `time_s` are scenario seconds. A figure is `None` if nothing was there to measure.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    /// The program and its version. It comes first, to identify the file.
    pub generator: &'static str,
    pub scenario: String,
    pub mode: Mode,
    pub protocol: String,
    pub seed: u64,
    pub node_count: usize,
    pub duration_s: f64,
    /// Every promise that is not informational held, `delivery` was tested, and the harness did not fail.
    pub passed: bool,
    pub promises: BTreeMap<Promise, PromiseReport>,
    /// Over all pairs, rounded up to 1 ms. Percentiles above 8 s are up to 0.03% too high.
    pub latency_ms: Option<Percentiles>,
    /// The same without the limit on loss, so that a run at 50% loss has a figure.
    pub latency_all_pairs_ms: Option<Percentiles>,
    /// Over pairs within 1 km of each other.
    pub latency_near_ms: Option<Percentiles>,
    /// Over such pairs of two drones.
    pub latency_near_drones_ms: Option<Percentiles>,
    /// Over pairs of two drones within 200 m of each other.
    pub latency_close_drones_ms: Option<Percentiles>,
    /// Over pairs without a unit of `enrolled = "late"`.
    pub latency_rostered_ms: Option<Percentiles>,
    /// From the start of each deadline of the `messages` promise, over the connected observers.
    pub latency_messages_ms: BTreeMap<MessageKind, Percentiles>,
    /// Over the sample of `traced_pairs`, with each phase summed over a pair's hops. Both are `None`
    /// for a record without frames.
    pub latency_phases_ms: Option<BTreeMap<Phase, Distribution>>,
    pub traced_pairs: Option<TracedPairs>,
    /// Pairs, as a share of those in which both nodes are honest and running. A share of none is 0.
    pub connected_pair_fraction: f64,
    /// The share of all pairs of running honest nodes, connected or not, that met 3 s.
    pub on_time_fraction: f64,
    /// The share of pairs in which the observer received that very update.
    pub exact_delivery_fraction: f64,
    /// The longest time to a mark, from when both conflicting updates are delivered and the nodes
    /// are connected.
    pub detection_ms_max: Option<u64>,
    pub heal: Heal,
    pub airtime: Airtime,
    pub topology: Topology,
    /// Of honest nodes, with CPU time from the start of the run. `None` under `sim`.
    pub node: Option<NodeResources>,
    pub harness: Harness,
    pub late_pairs: LatePairs,
    pub rogues: Vec<Rogue>,
    pub timeline: Vec<TimelineSecond>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct PromiseReport {
    /// For `delivery`, the pairs.
    pub checked: u64,
    pub violations: u64,
    pub informational: bool,
    pub violations_by_clause: BTreeMap<Clause, u64>,
    /// For each clause, the earliest violation and up to nine from other seconds and origins.
    pub examples: Vec<Example>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Example {
    pub clause: Clause,
    pub time_s: f64,
    pub origin: Option<usize>,
    pub observer: usize,
    pub sequence: Option<Slot>,
    pub cause: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Percentiles {
    pub p50: u64,
    pub p99: u64,
    pub p999: u64,
    pub max: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Distribution {
    #[serde(flatten)]
    pub percentiles: Percentiles,
    pub p90: u64,
    pub mean: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum MessageKind {
    Emergency,
    Order,
    Receipt,
    Acknowledgement,
}

/// A part of a pair's latency. A pair's phases sum to its latency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, EnumCount, EnumIter)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// From the fix until the slot of the origin's next run that went on air.
    Signature,
    /// From the slot of a run that no bundle carried until that of the next run.
    LostUplink,
    /// The same for a run that was bundled, and that the observer did not show before a later one.
    LostBundle,
    /// From the run's slot until the origin hands its first uplink to the radio.
    UplinkTurn,
    /// That frame's time in the radio's queue and on air.
    UplinkAir,
    /// From then until an uplink first reaches the collector.
    UplinkRepeats,
    /// From then until the collector hands a bundle to its radio, or shows the run itself.
    CollectorHold,
    /// From a forwarder's verification of the bundle until it first hands it to its radio.
    NodeQueue,
    /// That frame's time in the radio's queue.
    RadioQueue,
    /// That frame's time on air.
    Air,
    /// From then until a repeat or parity of the same sender reaches the next node.
    Repeats,
    /// In place of `NodeQueue` and `Repeats`, if the frame that ends them follows a request.
    Pull,
    /// From a bundle's arrival until a forwarder or the observer has verified it. That includes the
    /// radio's latency, the batching of received frames and the wait for the processor.
    Verification,
    /// From a bundle's arrival at the first gateway of its net until a node of another has verified it.
    Backhaul,
    /// What no honest frame explains, such as an update that a rogue replayed.
    Untraced,
}

/// The pairs whose frames were followed. A hash of each pair decides whether it is one of them, and
/// a pair that was never shown is not.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct TracedPairs {
    /// The size of the uniform sample: one pair in 512, or about 4,096 pairs if that is more.
    pub count: usize,
    /// Of that sample.
    pub latency_ms: Distribution,
    pub hop_count_mean: f64,
    /// The slowest 1% of that sample.
    pub slowest_percent: SlowPairs,
    /// A uniform sample of up to 4,096 late pairs.
    pub late: Option<SlowPairs>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SlowPairs {
    pub traced_count: usize,
    pub min_latency_ms: u64,
    /// The largest phase of a pair is never `Signature`, which the signing interval fixes.
    pub fraction_by_largest_phase: BTreeMap<Phase, f64>,
    pub mean_ms_by_phase: BTreeMap<Phase, f64>,
}

/// What bytes on air achieved. The causes up to `Lost` divide the frames with live data: uplinks,
/// bundles within the deadline, and their parity. The others include their own overhead and losses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum AirtimeCause {
    /// An uplink that reached a node which had had no copy of it.
    Uplink,
    /// A bundle that did so.
    Bundle,
    /// Parity that reached a node which had had no copy of one of its bundles.
    Parity,
    /// A repeat or parity that reached only nodes which had had a copy.
    NeedlessRepeat,
    /// A forwarder's first copy to reach any node, which reached only such nodes.
    NeedlessForwarding,
    /// The channel's overhead and the headers of the frames with those five.
    FrameOverhead,
    FrameSignature,
    /// Live data that reached no node, with its overhead.
    Lost,
    /// A bundle past its deadline, such as a silent unit's last.
    OldBundle,
    Notice,
    Record,
    /// Requests for hop keys and certificates, and time challenges.
    KeyRequest,
    /// Polls, receipts and acknowledgements.
    Poll,
    Digest,
    /// Requests. Their answers are bundles and parity.
    Pull,
    /// The frames of misbehaviour and of thieves.
    Rogue,
    Other,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Heal {
    /// From the end of a partition until every connected node shows a new update of every connected
    /// origin that has a fix.
    pub convergence_ms_max: Option<u64>,
    /// Updates over 10 s old that honest nodes sent after a heal, apart from heads, aggregates that
    /// carry one, and proofs. An origin's head is its newest update that another honest node has
    /// shown.
    pub stale_updates_sent: Option<u64>,
}

/// Frame overhead is included.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Airtime {
    pub utilization: f64,
    pub bits_per_second_by_frame_type: BTreeMap<FrameType, u64>,
    pub utilization_by_frame_type: BTreeMap<FrameType, f64>,
    /// Sums to `utilization`. `None` for a record without frames.
    pub utilization_by_cause: Option<BTreeMap<AirtimeCause, f64>>,
    /// `None` for a record without frames.
    pub radio_time_fraction: Option<RadioTime>,
    /// The share of the receptions in range that an external medium lost. `None` without one.
    pub collision_loss_by_frame_type: Option<BTreeMap<FrameType, f64>>,
}

/// The shares of the run in which a node's radio sends, and in which it only holds frames.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct RadioTime {
    pub on_air: NodeShares,
    pub waiting: NodeShares,
}

/// Percentiles over the nodes.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct NodeShares {
    pub p50: f64,
    pub p90: f64,
    pub max: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Topology {
    /// The mean number of radios that relayed within a second, after the warm-up.
    pub relay_count: Option<f64>,
    /// The diameter of the graph of links at the end of the warm-up.
    pub hop_count: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct NodeResources {
    pub cpu_cores_mean: f64,
    pub cpu_cores_max: f64,
    pub rss_mib_max: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Harness {
    /// The longest time from a tick until its frames were in the nodes' sockets, or from reading a
    /// node's frame until the arbiter had it. Over 250 ms is a failure.
    pub lag_ms_max: u64,
    /// The hub never waits for a node. It drops the frames of one that has 1 MiB unread.
    pub dropped_frames: u64,
    /// The largest possible error between two machines' clocks, with 0.8 ms for drift.
    pub clock_offset_bound_ms: Option<f64>,
    /// Once a second, each hub compares one node's `/v1/picture` with its feed: key, sequence
    /// number, trust, position, altitude, fix time and age. A difference is a failure.
    pub spot_checks: u64,
    /// Lost machines and nodes killed from outside. The checker excuses their nodes meanwhile.
    pub unscripted_outages: Vec<String>,
    /// Files of the record whose tail was lost.
    pub torn_files: Vec<String>,
    /// Why the run proves nothing. Any item makes the exit status 2.
    pub failures: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct LatePairs {
    pub count: u64,
    pub fraction: f64,
    /// The same for the pairs within 1.5 km.
    pub local_count: u64,
    pub local_fraction: f64,
    pub top_origins: Vec<LateNode>,
    pub top_observers: Vec<LateNode>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct LateNode {
    pub id: usize,
    pub callsign: String,
    pub count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Rogue {
    pub id: usize,
    pub behavior: String,
    pub start_s: f64,
    pub frames_sent: u64,
    pub bytes_sent: u64,
}

/// The pairs whose update was made in one second of the run. Percentiles are up to 3% too high.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct TimelineSecond {
    pub time_s: usize,
    pub pairs: u64,
    pub late_pairs: u64,
    /// Those of them within 1.5 km.
    pub local_late_pairs: u64,
    pub p50_ms: u64,
    pub p99_ms: u64,
    pub max_ms: u64,
}

impl Report {
    /// Returns 0 if every promise held, 1 if one did not, 2 if the harness failed, and 3 if
    /// nothing was broken but `delivery` had no checks.
    pub fn get_exit_status(&self) -> u8 {
        let is_broken = |promise: &PromiseReport| promise.violations > 0 && !promise.informational;
        if !self.harness.failures.is_empty() {
            2
        } else if self.promises.values().any(is_broken) {
            1
        } else if self.promises[&Promise::Delivery].checked == 0 {
            3
        } else {
            0
        }
    }
}
