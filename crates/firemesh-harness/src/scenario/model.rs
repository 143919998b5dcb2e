//! The keys of a scenario file, with their meanings and defaults.

use std::collections::BTreeSet;

use firemesh_channel::{ChannelConfig, Elevation, Position};
use firemesh_check::record::{BackhaulRole, FarPairs, NodeKind, Promise};
use firemesh_node::radio::udp::PACKET_OVERHEAD_BYTES;
use firemesh_types::{RadioProfile, UnitRole};
use serde::{Deserialize, Serialize};

/// What an IP radio's `frame_overhead_bytes` includes for IP, UDP and encryption.
const NOMINAL_PACKET_OVERHEAD_BYTES: u16 = 57;
/// That, and an Ethernet header.
const IP_FRAME_OVERHEAD_BYTES: u16 = NOMINAL_PACKET_OVERHEAD_BYTES + 14;
const MAIN_NET_NAME: &str = "main";

/// Coordinates are metres `[east, north]` from `origin_deg`. Times are seconds from the moment at
/// which all nodes have started.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    /// Required.
    pub name: String,
    /// A base file, relative to this one. Each top-level key here replaces the base's whole value.
    /// Always `None` once the scenario is loaded.
    pub extends: Option<String>,
    /// Fixes keys, layout, motion, loss and selection. Default: 1.
    pub seed: u64,
    /// Required, and at most one day.
    pub duration_s: f64,
    /// Deadlines apply to updates made after it. Default: 10.
    pub warmup_s: f64,
    /// Promises that are reported and do not affect the exit status.
    pub informational: Vec<Promise>,
    /// From 0.1 to 20. Default: 2.
    pub report_rate_hz: f64,
    /// Latitude and longitude. Default: `[39.9, -121.2]`.
    pub origin_deg: [f64; 2],
    /// The standard deviation of each fix on each of three axes. Velocity has no noise. Default:
    /// 0.5.
    pub gnss_noise_m: f64,
    /// Each wall clock is off by a uniform draw within this. Default: 50.
    pub clock_skew_ms: f64,
    /// Whether simulated nodes sign health reports, as daemons always do. Default: false.
    pub health_reports: bool,
    /// With `far_deadline_s`. Nodes are told neither. Default: 3 s for every pair.
    pub near_m: Option<f64>,
    /// Replaces the 3 s for units that are over `near_m` apart at the update's fix.
    pub far_deadline_s: Option<f64>,
    pub channel: ChannelSection,
    pub backhaul: BackhaulSection,
    #[serde(rename = "group")]
    pub groups: Vec<Group>,
    #[serde(rename = "jammer")]
    pub jammers: Vec<Jammer>,
    #[serde(rename = "rogue")]
    pub rogues: Vec<Rogue>,
    #[serde(rename = "event")]
    pub events: Vec<Event>,
}

/// The `[channel]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ChannelSection {
    /// Default: 2,500,000.
    pub bitrate_bps: u32,
    /// Default: 16, or 71 for an IP radio.
    pub frame_overhead_bytes: Option<u16>,
    /// Default: 1,200.
    pub max_frame_bytes: u16,
    /// Default: 50.
    pub frequency_count: u32,
    /// A keyed hash of the dwell's index selects the frequency. A frame stays on that of its first
    /// dwell, and a radio hears it only if its own key gave the same one. Default: 10.
    pub dwell_ms: u16,
    /// Drawn on top of jamming, for each frame and receiver. Default: 0.
    pub fading_loss: f64,
    /// Ranges are horizontal, and positions change at each GNSS epoch. Default: 1,500.
    pub range_ground_ground_m: f64,
    /// Default: 6,000.
    pub range_air_ground_m: f64,
    /// Default: 15,000.
    pub range_air_air_m: f64,
    /// Lets two frames overlap if no radio is in range of both transmitters. The frame whose turn
    /// has come reserves its area, so short-range radios cannot block a drone. Default: false.
    pub spatial_reuse: bool,
    /// The probability that terrain blocks a pair, both ways and for the whole run. Default: 0.
    pub blocked_link_fraction: f64,
    pub radio: RadioKind,
    /// Each frame reaches each node after its own uniform draw in this range, so frames can overtake
    /// each other. Default: `[0, 0]`.
    pub latency_ms: [f64; 2],
    /// After that latency, all nodes get their frames together at this interval, as with Wi-Fi power
    /// saving. Default: 0, for no batching.
    pub batch_interval_ms: f64,
}

/// The `[backhaul]` table: one IP network, to which each machine has an access link of its own.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BackhaulSection {
    /// Default: 80.
    pub round_trip_ms: f64,
    /// A round trip is longer by a draw up to this. Default: 60.
    pub jitter_ms: f64,
    /// Of packets, each way. Default: 0.01.
    pub loss: f64,
    /// Each way, for a client. A hub has 100 times that. Default: 1,000,000.
    pub bitrate_bps: u32,
}

impl Default for BackhaulSection {
    fn default() -> Self {
        Self {
            round_trip_ms: 80.0,
            jitter_ms: 60.0,
            loss: 0.01,
            bitrate_bps: 1_000_000,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RadioKind {
    /// Holds 32 frames, the one on air included, and tells its node when each has left the air.
    #[default]
    Hopping,
    /// Holds 1,000 frames and tells its node nothing, so the node runs the UDP radio's pacer.
    Ip,
}

/// A `[[group]]` table. A fleet has at most 8,192 units.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    pub name: String,
    pub kind: NodeKind,
    pub count: usize,
    pub layout: Layout,
    /// Units move on straight legs between random waypoints. Default: 0.
    #[serde(default)]
    pub speed_mps: f64,
    /// The waypoints' largest distance from the start. Default: 300.
    #[serde(default = "get_default_roam_m")]
    pub roam_m: f64,
    /// Default: 100 for the kinds with a drone's ranges, and otherwise 0.
    pub altitude_m: Option<f64>,
    /// A later group joins with empty disks.
    #[serde(default)]
    pub start_s: f64,
    /// Each unit starts later by a uniform draw up to this.
    #[serde(default)]
    pub start_spread_s: f64,
    #[serde(default)]
    pub enrolled: Enrolment,
    /// Each unit's fixes arrive late by a constant that is drawn in this range. Default: `[0, 0]`.
    #[serde(default)]
    pub source_delay_ms: [f64; 2],
    pub role: Option<UnitRole>,
    /// The net of each radio, up to two, or `[]` for none. Each net is a channel with the settings of
    /// `[channel]`, its own airtime and the same jammers. Default: `["main"]`.
    pub nets: Option<Vec<String>>,
    pub backhaul: Option<BackhaulRole>,
}

/// Selected by the key `shape`. Units are distributed uniformly.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "shape", rename_all = "snake_case", deny_unknown_fields)]
pub enum Layout {
    /// A uniform angle, and one uniform offset within half the width added to both radii.
    Ellipse {
        center_m: Position,
        radii_m: [f64; 2],
        #[serde(default)]
        width_m: f64,
    },
    Disc {
        center_m: Position,
        radius_m: f64,
    },
    Rectangle {
        center_m: Position,
        size_m: [f64; 2],
    },
    /// Evenly spaced, ends included.
    Line {
        from_m: Position,
        to_m: Position,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Enrolment {
    #[default]
    Roster,
    /// Certified by the authority, but in no other node's roster.
    Late,
}

/// A `[[jammer]]` table. A frame that starts on a jammed frequency is lost at every receiver within
/// `radius_m` of `center_m`. By default it acts everywhere and for the whole run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Jammer {
    pub pattern: Pattern,
    pub loss: Option<f64>,
    pub period_ms: Option<f64>,
    #[serde(default)]
    pub start_s: f64,
    pub end_s: Option<f64>,
    pub center_m: Option<Position>,
    pub radius_m: Option<f64>,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
pub enum Pattern {
    /// A fresh share `loss` of the frequencies in each dwell.
    #[default]
    Random,
    /// A block of that share, which moves by one frequency in each dwell.
    Sweep,
    /// Every frequency for that share of each `period_ms` (default 1,000). The seed sets the phase.
    Burst,
    /// The frequency of the hop key in use at the start of the run. `loss` is ignored.
    Keyed,
}

/// A `[[rogue]]` table: `count` (default 1) nodes misbehave, by default for the whole run. No node
/// is selected twice. Random rogues are drawn before the run, so no event takes one for an honest
/// node. `docs/rogues.md` explains each behaviour and its keys.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rogue {
    pub group: String,
    #[serde(default = "get_default_rogue_count")]
    pub count: usize,
    #[serde(default)]
    pub select: Selection,
    pub behavior: BehaviorKind,
    #[serde(default)]
    pub start_s: f64,
    pub end_s: Option<f64>,
    pub rate_hz: Option<f64>,
    pub junk: Option<Junk>,
    pub airtime: Option<bool>,
    pub audience: Option<usize>,
    pub across_partition: Option<bool>,
    pub fraction: Option<f64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Selection {
    #[default]
    Random,
    /// The nodes with most airtime in the last 5 s.
    Busiest,
}

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::Display,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum BehaviorKind {
    #[default]
    Flood,
    Replay,
    Forge,
    Equivocate,
    Fork,
    Blackhole,
    Censor,
    Pollute,
    Leech,
    FloodMessages,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
pub enum Junk {
    Random,
    Spoofed,
    Unknown,
    Signed,
    #[default]
    Mixed,
}

/// An `[[event]]` table, for `count` (default: all) nodes of `group`. Every action but `revoke`
/// selects among honest nodes that are neither killed nor paused. If there are fewer than `count`
/// it takes those, and if there are none the run is invalid.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
    pub at_s: f64,
    pub action: Action,
    pub group: Option<String>,
    pub count: Option<usize>,
    pub select: Option<Selection>,
    pub duration_s: Option<f64>,
    pub disk: Option<DiskMode>,
    pub sides: Option<Vec<Vec<String>>>,
    pub offset_ms: Option<i64>,
    pub to: Option<Vec<String>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Action {
    /// With `duration_s` the node restarts, on `disk`. Its identity and roster survive.
    #[default]
    Kill,
    /// Stops the process for `duration_s`. Its inputs wait for it.
    Pause,
    /// No frame crosses between `sides`, which are lists of groups, for `duration_s`. The groups
    /// that are not named form one more side.
    Partition,
    /// Moves the wall clock by `offset_ms`, for `duration_s` or permanently.
    ClockStep,
    /// No position and no GNSS time for `duration_s`.
    GnssLoss,
    /// The node gets newly certified keys. A thief's radio beside it continues with the old key and
    /// a false position.
    RotateKey,
    /// Revokes the nodes, rogues first, and issues a hop key that takes effect 12 s later. The
    /// records enter at the first honest running node.
    Revoke,
    /// The node receives nothing for `duration_s`, and still transmits.
    Deafen,
    /// The node loses its backhaul for `duration_s`.
    BackhaulOutage,
    /// The node's user raises an emergency.
    Emergency,
    /// The node, which has the command role, sends 200 bytes of text to the groups in `to`. Each
    /// addressee's user acknowledges it 2 s after the node shows it.
    Order,
}

/// What a killed node finds on its disk when it restarts.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
pub enum DiskMode {
    #[default]
    Intact,
    /// Unsynced writes are lost.
    PowerLoss,
    /// A copy from 20 s before the kill.
    Old,
    Empty,
}

impl Scenario {
    pub fn get_node_count(&self) -> usize {
        self.groups.iter().map(|group| group.count).sum()
    }

    /// Returns the time between GNSS epochs, which is also the incident's slot length.
    pub fn get_slot_ms(&self) -> u32 {
        (1000.0 / self.report_rate_hz).round() as u32
    }

    pub fn get_far_pairs(&self) -> Option<FarPairs> {
        let (near_m, deadline_s) = self.near_m.zip(self.far_deadline_s)?;
        Some(FarPairs { near_m, deadline_s })
    }

    /// Returns `None` for a group without a radio.
    pub fn find_net_index(&self, group_index: usize) -> Option<usize> {
        Some(self.to_net_index(self.groups[group_index].get_net_name()?))
    }

    pub fn find_second_net_index(&self, group_index: usize) -> Option<usize> {
        Some(self.to_net_index(self.groups[group_index].get_second_net_name()?))
    }

    /// Nets are numbered in the order in which the groups name them.
    fn to_net_index(&self, name: &str) -> usize {
        let names = (self.groups.iter()).flat_map(|group| {
            group
                .get_net_name()
                .into_iter()
                .chain(group.get_second_net_name())
        });
        BTreeSet::from_iter(names.take_while(|other| *other != name)).len()
    }

    pub fn find_group_index(&self, name: &str) -> Option<usize> {
        self.groups.iter().position(|group| group.name == name)
    }
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            name: String::new(),
            extends: None,
            seed: 1,
            duration_s: 0.0,
            warmup_s: 10.0,
            informational: Vec::new(),
            report_rate_hz: 2.0,
            origin_deg: [39.9, -121.2],
            gnss_noise_m: 0.5,
            health_reports: false,
            clock_skew_ms: 50.0,
            near_m: None,
            far_deadline_s: None,
            channel: ChannelSection::default(),
            backhaul: BackhaulSection::default(),
            groups: Vec::new(),
            jammers: Vec::new(),
            rogues: Vec::new(),
            events: Vec::new(),
        }
    }
}

impl ChannelSection {
    /// Returns what the channel charges for each frame. An IP radio gets a credit for the bytes by
    /// which the UDP radio's packets are shorter than nominal, up to the whole overhead.
    pub fn get_frame_overhead_bytes(&self) -> u16 {
        match self.radio {
            RadioKind::Hopping => {
                (self.frame_overhead_bytes).unwrap_or(RadioProfile::default().frame_overhead_bytes)
            }
            RadioKind::Ip => (self.frame_overhead_bytes.unwrap_or(IP_FRAME_OVERHEAD_BYTES))
                .saturating_sub(NOMINAL_PACKET_OVERHEAD_BYTES - PACKET_OVERHEAD_BYTES),
        }
    }

    /// Returns what a node knows of its radio. An IP radio hides its dwell, as the UDP radio does.
    pub fn to_node_profile(&self) -> RadioProfile {
        let mut profile = self.to_config().radio;
        if self.radio == RadioKind::Ip {
            profile.dwell_ms = RadioProfile::default().dwell_ms;
        }
        profile
    }

    pub fn to_config(&self) -> ChannelConfig {
        ChannelConfig {
            radio: RadioProfile {
                bitrate_bps: self.bitrate_bps,
                frame_overhead_bytes: self.get_frame_overhead_bytes(),
                max_frame_bytes: self.max_frame_bytes,
                dwell_ms: self.dwell_ms,
                has_send_reports: self.radio == RadioKind::Hopping,
            },
            frequency_count: self.frequency_count,
            fading_loss: self.fading_loss,
            range_ground_ground_m: self.range_ground_ground_m,
            range_air_ground_m: self.range_air_ground_m,
            range_air_air_m: self.range_air_air_m,
            spatial_reuse: self.spatial_reuse,
        }
    }
}

impl Default for ChannelSection {
    fn default() -> Self {
        let config = ChannelConfig::default();
        Self {
            bitrate_bps: config.radio.bitrate_bps,
            frame_overhead_bytes: None,
            max_frame_bytes: config.radio.max_frame_bytes,
            frequency_count: config.frequency_count,
            dwell_ms: config.radio.dwell_ms,
            fading_loss: config.fading_loss,
            range_ground_ground_m: config.range_ground_ground_m,
            range_air_ground_m: config.range_air_ground_m,
            range_air_air_m: config.range_air_air_m,
            spatial_reuse: config.spatial_reuse,
            blocked_link_fraction: 0.0,
            radio: RadioKind::default(),
            latency_ms: [0.0; 2],
            batch_interval_ms: 0.0,
        }
    }
}

impl Group {
    pub fn get_net_name(&self) -> Option<&str> {
        (self.nets.as_ref()).map_or(Some(MAIN_NET_NAME), |names| {
            names.first().map(String::as_str)
        })
    }

    pub fn get_second_net_name(&self) -> Option<&str> {
        Some(self.nets.as_ref()?.get(1)?)
    }

    pub fn get_altitude_m(&self) -> f64 {
        self.altitude_m.unwrap_or(match self.get_elevation() {
            Elevation::Ground => 0.0,
            Elevation::Air => 100.0,
        })
    }

    pub fn get_elevation(&self) -> Elevation {
        match self.kind.has_air_ranges() {
            true => Elevation::Air,
            false => Elevation::Ground,
        }
    }
}

impl Jammer {
    pub fn get_period_ms(&self) -> f64 {
        self.period_ms.unwrap_or(1000.0)
    }
}

impl Rogue {
    /// Returns the junk rate of the whole entry.
    pub fn get_rate_hz(&self) -> f64 {
        self.rate_hz.unwrap_or(20_000.0)
    }

    pub fn get_fraction(&self) -> f64 {
        self.fraction.unwrap_or(0.1)
    }
}

fn get_default_roam_m() -> f64 {
    300.0
}

fn get_default_rogue_count() -> usize {
    1
}
