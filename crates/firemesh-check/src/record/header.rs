//! The facts of a run that do not change while it lasts.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

use anyhow::{Context, ensure};
use firemesh_types::{MAX_UNIT_COUNT, UnixMs};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::{HEADER_NAME, RECORD_VERSION, get_record_directory};

const MAX_DURATION_S: f64 = 1e6;
/// The checker holds about 250 bytes for each update.
const MAX_UPDATE_COUNT: f64 = 1e8;

/// Which nodes are ever rogue or revoked follows from the [`super::TruthEvent`]s, because a
/// scenario can select them by their airtime.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Header {
    pub scenario: String,
    pub mode: Mode,
    pub protocol: String,
    pub seed: u64,
    /// Scenario time 0: the moment at which all nodes have started.
    pub start_unix_ms: UnixMs,
    pub duration_s: f64,
    pub warmup_s: f64,
    pub informational: Vec<Promise>,
    /// The time between GNSS epochs, which are at the multiples of it in Unix time.
    pub slot_length_ms: u32,
    pub clock_skew_ms: f64,
    pub range_ground_ground_m: f64,
    pub range_air_ground_m: f64,
    pub range_air_air_m: f64,
    pub fading_loss: f64,
    /// `None` in the records of version 0.2.
    pub channel: Option<Channel>,
    /// `None` gives every pair 3 s.
    pub far_pairs: Option<FarPairs>,
    pub jammers: Vec<Jammer>,
    /// Indexed by `UnitId`. Thieves' radios are not nodes.
    pub nodes: Vec<Node>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    Run,
    Sim,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Authenticity,
    Monotonicity,
    Delivery,
    Accountability,
    Overload,
    Messages,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub callsign: String,
    pub group: String,
    pub kind: NodeKind,
    /// It is in no other node's first roster.
    #[serde(default)]
    pub is_enrolled_late: bool,
    /// The range in which the constant delay of its fixes was drawn.
    #[serde(default)]
    pub source_delay_ms: [f64; 2],
    /// `None` without a radio.
    #[serde(default = "get_default_net_index")]
    pub net_index: Option<usize>,
    /// `None` without a second radio.
    #[serde(default)]
    pub second_net_index: Option<usize>,
    pub backhaul: Option<BackhaulRole>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BackhaulRole {
    /// Connects only to hubs, as behind NAT.
    Client,
    Hub,
}

impl Node {
    pub(crate) fn iter_net_indexes(&self) -> impl Iterator<Item = usize> {
        self.net_index.into_iter().chain(self.second_net_index)
    }

    pub(crate) fn shares_net(&self, other: &Self) -> bool {
        (self.iter_net_indexes())
            .any(|index| [other.net_index, other.second_net_index].contains(&Some(index)))
    }
}

fn get_default_net_index() -> Option<usize> {
    Some(0)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeKind {
    Crew,
    Drone,
    /// Has a drone's ranges.
    Repeater,
    /// Has a drone's ranges.
    Aircraft,
    /// Has a crew's ranges and no GNSS. It is an observer and no origin.
    Viewer,
}

/// Units that are over `near_m` apart at an update's fix have `deadline_s` in place of 3 s.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FarPairs {
    pub near_m: f64,
    pub deadline_s: f64,
}

/// What the report states of the channel. No promise depends on it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Channel {
    pub bitrate_bps: u32,
    pub frame_overhead_bytes: u16,
    pub is_ip_radio: bool,
    pub blocked_link_fraction: f64,
    #[serde(default)]
    pub latency_ms: [f64; 2],
    #[serde(default)]
    pub batch_interval_ms: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Jammer {
    pub pattern: JammerPattern,
    pub loss: f64,
    /// In scenario time.
    pub start_s: f64,
    /// `None` means until the end.
    pub end_s: Option<f64>,
    /// `None` covers every node.
    pub area: Option<JammerArea>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JammerPattern {
    Random,
    Sweep,
    /// Jams during `[first_burst_s + k * period, + loss * period)` of scenario time, for every
    /// integer `k`, between the jammer's start and end.
    Burst {
        period_ms: f64,
        first_burst_s: f64,
    },
    /// Its key is in [`super::TruthEvent::JammerKeyed`].
    Keyed,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct JammerArea {
    /// East and north.
    pub center_m: [f64; 2],
    pub radius_m: f64,
}

#[derive(Serialize, Deserialize)]
struct HeaderFile<Content> {
    version: u8,
    header: Content,
}

impl Header {
    /// Writes or replaces the header. A run that ends early rewrites it with its true duration.
    pub fn write(&self, output_directory: &Path) -> io::Result<()> {
        let file = HeaderFile {
            version: RECORD_VERSION,
            header: self,
        };
        let path = get_record_directory(output_directory).join(HEADER_NAME);
        fs::write(path, serde_json::to_vec_pretty(&file)?)
    }

    /// It is at least 1.
    pub(crate) fn count_nets(&self) -> usize {
        let indexes = self.nodes.iter().flat_map(Node::iter_net_indexes);
        BTreeSet::from_iter(indexes).len().max(1)
    }

    pub(crate) fn read(output_directory: &Path) -> anyhow::Result<Self> {
        let path = get_record_directory(output_directory).join(HEADER_NAME);
        let parse = || {
            let bytes = fs::read(&path)?;
            let version = serde_json::from_slice::<HeaderFile<IgnoredAny>>(&bytes)?.version;
            ensure!(
                version == RECORD_VERSION,
                "record version is {version}, expected {RECORD_VERSION}"
            );
            let header = serde_json::from_slice::<HeaderFile<Self>>(&bytes)?.header;
            header.validate()?;
            Ok(header)
        };
        parse().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Refuses the values that would overflow the checker's arithmetic or exhaust its memory.
    fn validate(&self) -> anyhow::Result<()> {
        let node_count = self.nodes.len();
        ensure!(
            (1..=MAX_UNIT_COUNT).contains(&node_count),
            "nodes has {node_count} items, expected 1 to {MAX_UNIT_COUNT}"
        );
        ensure!(self.slot_length_ms > 0, "slot_length_ms is 0");
        ensure!(
            (0..1 << 46).contains(&self.start_unix_ms),
            "start_unix_ms {} is out of range",
            self.start_unix_ms
        );
        let far_deadline_s = self.far_pairs.map_or(0.0, |far| far.deadline_s);
        for (name, value) in [
            ("duration_s", self.duration_s),
            ("warmup_s", self.warmup_s),
            ("far_pairs.deadline_s", far_deadline_s),
        ] {
            ensure!(
                (0.0..=MAX_DURATION_S).contains(&value),
                "{name} is {value}, expected 0 to {MAX_DURATION_S}"
            );
        }
        let update_count =
            self.duration_s * 1000.0 / f64::from(self.slot_length_ms) * node_count as f64;
        ensure!(
            update_count <= MAX_UPDATE_COUNT,
            "the run has {update_count:.0} updates, expected at most {MAX_UPDATE_COUNT}"
        );
        Ok(())
    }
}

impl NodeKind {
    pub fn has_air_ranges(self) -> bool {
        matches!(self, Self::Drone | Self::Repeater | Self::Aircraft)
    }

    /// Only a node with a position source is an origin.
    pub fn has_position_source(self) -> bool {
        self != Self::Viewer
    }
}

impl Promise {
    pub const ALL: [Self; 6] = [
        Self::Authenticity,
        Self::Monotonicity,
        Self::Delivery,
        Self::Accountability,
        Self::Overload,
        Self::Messages,
    ];

    /// Returns the promise's key in scenario files and reports.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Authenticity => "authenticity",
            Self::Monotonicity => "monotonicity",
            Self::Delivery => "delivery",
            Self::Accountability => "accountability",
            Self::Overload => "overload",
            Self::Messages => "messages",
        }
    }
}
