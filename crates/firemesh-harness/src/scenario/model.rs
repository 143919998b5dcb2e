//! The keys of a scenario file, with their defaults. `docs/scenarios.md` explains each.

use firemesh_channel::{ChannelConfig, Position};
use firemesh_check::record::Promise;
use firemesh_types::{RadioProfile, UnitKind};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    /// Always `None` once the scenario is loaded.
    pub extends: Option<String>,
    pub seed: u64,
    pub duration_s: f64,
    pub warmup_s: f64,
    pub informational: Vec<Promise>,
    pub report_rate_hz: f64,
    pub origin_deg: [f64; 2],
    pub gnss_noise_m: f64,
    pub clock_skew_ms: f64,
    pub channel: ChannelSection,
    #[serde(rename = "group")]
    pub groups: Vec<Group>,
    #[serde(rename = "jammer")]
    pub jammers: Vec<Jammer>,
    #[serde(rename = "rogue")]
    pub rogues: Vec<Rogue>,
    #[serde(rename = "event")]
    pub events: Vec<Event>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ChannelSection {
    pub bitrate_bps: u32,
    pub frame_overhead_bytes: u16,
    pub max_frame_bytes: u16,
    pub frequency_count: u32,
    pub dwell_ms: u16,
    pub fading_loss: f64,
    pub range_ground_ground_m: f64,
    pub range_air_ground_m: f64,
    pub range_air_air_m: f64,
    pub spatial_reuse: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    pub name: String,
    pub kind: UnitKind,
    pub count: usize,
    pub layout: Layout,
    #[serde(default)]
    pub speed_mps: f64,
    #[serde(default = "get_default_roam_m")]
    pub roam_m: f64,
    pub altitude_m: Option<f64>,
    #[serde(default)]
    pub start_s: f64,
    #[serde(default)]
    pub enrolled: Enrolment,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "shape", rename_all = "snake_case", deny_unknown_fields)]
pub enum Layout {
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
    #[default]
    Random,
    Sweep,
    Burst,
    Keyed,
}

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
pub enum Action {
    #[default]
    Kill,
    Pause,
    Partition,
    ClockStep,
    GnssLoss,
    RotateKey,
    Revoke,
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
            clock_skew_ms: 50.0,
            channel: ChannelSection::default(),
            groups: Vec::new(),
            jammers: Vec::new(),
            rogues: Vec::new(),
            events: Vec::new(),
        }
    }
}

impl ChannelSection {
    pub fn to_config(&self) -> ChannelConfig {
        ChannelConfig {
            radio: RadioProfile {
                bitrate_bps: self.bitrate_bps,
                frame_overhead_bytes: self.frame_overhead_bytes,
                max_frame_bytes: self.max_frame_bytes,
                dwell_ms: self.dwell_ms,
                has_send_reports: true,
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
            frame_overhead_bytes: config.radio.frame_overhead_bytes,
            max_frame_bytes: config.radio.max_frame_bytes,
            frequency_count: config.frequency_count,
            dwell_ms: config.radio.dwell_ms,
            fading_loss: config.fading_loss,
            range_ground_ground_m: config.range_ground_ground_m,
            range_air_ground_m: config.range_air_ground_m,
            range_air_air_m: config.range_air_air_m,
            spatial_reuse: config.spatial_reuse,
        }
    }
}

impl Group {
    pub fn get_altitude_m(&self) -> f64 {
        self.altitude_m.unwrap_or(match self.kind {
            UnitKind::Crew => 0.0,
            UnitKind::Drone => 100.0,
        })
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
