//! The ground truth: what the harness did and measured.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::Context;
use firemesh_types::{
    FeedEvent, FrameType, GnssEpoch, HopKey, KeyId, MessageBody, Report, Slot, UnitId, UnitRole,
    UpdateHash,
};
use serde::{Deserialize, Serialize};

use super::chunk::{ChunkReader, ChunkWriter, decode_items};
use super::{AirFrame, HarnessMicros, get_record_directory};

/// Appends [`TruthEvent`]s to one part of the record. The checker sorts all parts by time, so
/// events may be pushed in any order; events of one instant keep their order.
pub struct TruthWriter {
    file: ChunkWriter,
    buffer: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TruthEvent {
    /// Every node's true metres east and north, indexed by `UnitId`, started or not. Record them
    /// whenever the channel's positions change, or once per GNSS epoch if motion is continuous.
    Positions(Vec<[f32; 2]>),
    /// The epoch that the node was handed. Without this event, the node had no fix in that slot.
    GnssEpoch {
        unit: UnitId,
        epoch: GnssEpoch,
    },
    /// The process with this [`super::FeedWriter`] `boot_index` started.
    Started {
        unit: UnitId,
        boot_index: u32,
        disk: DiskMode,
    },
    Killed {
        unit: UnitId,
    },
    Paused {
        unit: UnitId,
    },
    Resumed {
        unit: UnitId,
    },
    /// No frame crosses between nodes with different `sides[unit]`. Partitions may overlap.
    PartitionStarted {
        partition_id: u32,
        sides: Vec<u8>,
    },
    PartitionEnded {
        partition_id: u32,
    },
    GnssLost {
        unit: UnitId,
    },
    GnssRestored {
        unit: UnitId,
    },
    ClockStepped {
        unit: UnitId,
        offset_ms: i64,
    },
    /// The node is not honest, for the whole run. `behavior` is the scenario's name for it.
    RogueStarted {
        unit: UnitId,
        behavior: String,
    },
    RogueEnded {
        unit: UnitId,
    },
    /// The rogue sent this much misbehaviour since its last such event.
    RogueSent {
        unit: UnitId,
        frame_count: u64,
        byte_count: u64,
    },
    /// The node was handed `new_key`, and a thief holds the unit's previous key.
    KeyRotated {
        new_key: KeyId,
    },
    /// The authority revoked `keys` and issued hop key `hop_key_epoch`, through node `via`.
    Revoked {
        keys: Vec<KeyId>,
        via: UnitId,
        hop_key_epoch: u32,
    },
    /// A rogue or thief signed an update that is in no feed's `Made`. A repetition is harmless.
    /// The checker works out which signed updates conflict.
    Signed(SignedUpdate),
    /// The channel handed `recipients` a frame that a rogue labelled with this update, and that
    /// they would act on if they held no conflicting update. An update that a node shows needs no label.
    Delivered {
        key: KeyId,
        sequence: Slot,
        hash: UpdateHash,
        recipients: Vec<UnitId>,
    },
    /// The radio hops by this key from now on. Needed only in runs with a keyed jammer.
    RadioKeyed {
        unit: UnitId,
        key: HopKeyDigest,
    },
    /// The keyed jammer at `jammer_index` of the header holds this key.
    JammerKeyed {
        jammer_index: u32,
        key: HopKeyDigest,
    },
    /// The frames of one type that went on air since the last such event, about once a second.
    /// `bit_count` includes the frame overhead.
    Airtime {
        frame_type: FrameType,
        frame_count: u64,
        bit_count: u64,
        busy_micros: u64,
    },
    /// One process's CPU time since it started, and its peak resident memory.
    Resources {
        unit: UnitId,
        boot_index: u32,
        cpu_micros: u64,
        peak_rss_bytes: u64,
    },
    /// The harness's worst lag, and the frames that it dropped, since its last such event.
    HarnessLag {
        lag_micros: u64,
        dropped_frame_count: u64,
    },
    /// A bound on the difference between one machine's clock and the harness's.
    ClockOffsetBound {
        bound_micros: u64,
    },
    /// One node's `/v1/picture` was compared with its feed. Any mismatch breaks the run.
    SpotCheck {
        unit: UnitId,
        entry_count: u32,
        mismatches: Vec<String>,
    },
    /// The harness broke, or a scripted rogue or event never took effect. The exit status is 2.
    HarnessFailure(String),
    /// Describes the start or end of an outage that the scenario did not order, such as a machine's.
    UnscriptedOutage(String),
    /// How many radios sent a [`FrameType::Relay`] frame within the last second.
    Relaying {
        radio_count: u32,
    },
    /// Terrain puts `unit` and each of `others` out of each other's range, for the whole run.
    LinksBlocked {
        unit: UnitId,
        others: Vec<UnitId>,
    },
    /// The node receives nothing from now on, and still transmits.
    ReceptionLost {
        unit: UnitId,
    },
    ReceptionRestored {
        unit: UnitId,
    },
    Frame(Box<AirFrame>),
    /// Beside each [`TruthEvent::Airtime`] on an external medium: the receptions at the transmitters'
    /// neighbours, and those that the medium lost before any jamming or fading.
    Collisions {
        frame_type: FrameType,
        offered_count: u64,
        lost_count: u64,
    },
    RoleCertified {
        unit: UnitId,
        role: UnitRole,
    },
    /// The node's user asked it to send an emergency, an order or an acknowledgement.
    MessageRequested {
        unit: UnitId,
        body: MessageBody,
    },
    BackhaulLost {
        unit: UnitId,
    },
    BackhaulRestored {
        unit: UnitId,
    },
}

/// The state of a node's disk when its process starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskMode {
    Intact,
    PowerLoss,
    Old,
    /// Also a node's first start.
    Empty,
}

/// The fields of `FeedEvent::Made`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedUpdate {
    pub key: KeyId,
    pub sequence: Slot,
    pub hash: UpdateHash,
    pub report: Report,
    pub previous: Option<(Slot, UpdateHash)>,
}

/// Tells hop keys apart without storing them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HopKeyDigest(u32);

impl SignedUpdate {
    /// Returns `None` for any event but `Made`.
    pub fn from_event(event: &FeedEvent) -> Option<Self> {
        match *event {
            FeedEvent::Made {
                key,
                sequence,
                hash,
                report,
                previous,
            } => Some(Self {
                key,
                sequence,
                hash,
                report,
                previous,
            }),
            _ => None,
        }
    }
}

impl From<&HopKey> for HopKeyDigest {
    fn from(key: &HopKey) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(&key.0) as u32)
    }
}

impl TruthWriter {
    /// Creates the part named `part`, which must be unique in the run, such as a machine's name.
    pub fn create(output_directory: &Path, part: &str) -> io::Result<Self> {
        Ok(Self {
            file: ChunkWriter::create(Self::get_path(output_directory, part))?,
            buffer: Vec::new(),
        })
    }

    pub fn get_path(output_directory: &Path, part: &str) -> PathBuf {
        get_record_directory(output_directory).join(format!("truth-{part}.bin"))
    }

    pub fn push(&mut self, time: HarnessMicros, event: &TruthEvent) -> io::Result<()> {
        postcard::to_io(&(time, event), &mut self.buffer).map_err(io::Error::other)?;
        if self.buffer.len() >= ChunkWriter::TARGET_BYTES {
            self.flush()?;
        }
        Ok(())
    }

    /// Writes the buffered events. Call it before the writer is dropped.
    pub fn flush(&mut self) -> io::Result<()> {
        self.file.append(&[&self.buffer])?;
        self.buffer.clear();
        Ok(())
    }
}

/// Passes every event of every part to `visit`, in the order of the file names, and returns the
/// names of the parts that end torn.
pub(crate) fn read_truth(
    output_directory: &Path,
    mut visit: impl FnMut(HarnessMicros, TruthEvent) -> anyhow::Result<()>,
) -> anyhow::Result<Vec<String>> {
    let directory = get_record_directory(output_directory);
    let mut names = Vec::new();
    for entry in fs::read_dir(&directory)? {
        names.extend(entry?.file_name().into_string());
    }
    names.retain(|name| name.starts_with("truth-") && name.ends_with(".bin"));
    names.sort();
    let mut torn_names = Vec::new();
    for name in names {
        let path = directory.join(&name);
        let mut read_part = || {
            let mut reader = ChunkReader::open(&path)?;
            while let Some(payload) = reader.read_chunk()? {
                decode_items(payload, &mut visit)?;
            }
            anyhow::Ok(reader.is_torn())
        };
        if read_part().with_context(|| format!("cannot read {}", path.display()))? {
            torn_names.push(name);
        }
    }
    Ok(torn_names)
}
