//! An honest node with a disk in memory, whose requests are answered at once.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use firemesh_log::{Identity, VerdictCache};
use firemesh_proto::{Boot, Input, Output, Protocol, ProtocolKind, StateFile, StoredState};
use firemesh_types::{FeedEvent, LinkId, Monotonic, RadioProfile};

use crate::fleet::{FLEET, START_MS};

/// Most inputs begin with the same honest updates, which are then verified once.
static VERDICT_CACHE: LazyLock<VerdictCache> = LazyLock::new(VerdictCache::new);

pub type Disk = BTreeMap<StateFile, Vec<u8>>;

pub struct Node {
    pub protocol: Box<dyn Protocol>,
    pub disk: Disk,
    pub sent_frames: Vec<Vec<u8>>,
    pub feed: Vec<FeedEvent>,
    pub refused_bundle_count: usize,
}

impl Node {
    pub fn boot(kind: ProtocolKind, identity: &Arc<Identity>, now: Monotonic, disk: Disk) -> Self {
        let read_file = |file| disk.get(&file).cloned().unwrap_or_default();
        let history_segments = disk.keys().filter_map(|file| match file {
            StateFile::History(segment) => Some(*segment),
            _ => None,
        });
        let seed = format!("{:?} {}", identity.certificate.key, now.micros);
        let protocol = kind.start(Boot {
            identity: identity.clone(),
            roster: FLEET.roster.clone(),
            radio: RadioProfile::default(),
            may_relay: true,
            seed: blake3::hash(seed.as_bytes()).into(),
            now,
            wall_clock_ms: START_MS + now.micros as i64 / 1000,
            stored: StoredState {
                counter: read_file(StateFile::Counter),
                records: read_file(StateFile::Records),
                heads: read_file(StateFile::Heads),
                messages: read_file(StateFile::Messages),
                history_segments: history_segments.collect(),
                picture: Vec::new(),
            },
        });
        Self {
            protocol,
            disk,
            sent_frames: Vec::new(),
            feed: Vec::new(),
            refused_bundle_count: 0,
        }
    }

    pub fn handle_input(&mut self, now: Monotonic, input: Input<'_>) {
        let mut outputs = Vec::new();
        self.protocol.handle_input(now, input, &mut outputs);
        self.handle_outputs(now, outputs);
    }

    pub fn poll(&mut self, now: Monotonic) {
        let mut outputs = Vec::new();
        self.protocol.poll(now, &mut outputs);
        self.handle_outputs(now, outputs);
    }

    fn handle_outputs(&mut self, now: Monotonic, outputs: Vec<Output>) {
        let mut replies = Vec::new();
        for output in outputs {
            let input = match output {
                Output::Transmit { frame, .. } => {
                    assert!(frame.len() <= RadioProfile::default().max_frame_bytes.into());
                    self.sent_frames.push(frame);
                    Input::FramesSent(LinkId::PRIMARY, 1)
                }
                Output::Store { file, bytes } => {
                    self.disk.insert(file, bytes);
                    Input::Stored {
                        file,
                        is_durable: true,
                    }
                }
                Output::Load(file) => Input::Loaded {
                    file,
                    bytes: self.disk.get(&file).map_or(&[], Vec::as_slice),
                },
                Output::Verify { job_id, job, .. } => {
                    let verdicts = job.run_cached(&VERDICT_CACHE);
                    self.refused_bundle_count +=
                        verdicts.iter().filter(|verdict| verdict.is_err()).count();
                    Input::Verified { job_id, verdicts }
                }
                Output::Append { file, bytes } => {
                    self.disk.entry(file).or_default().extend(bytes);
                    continue;
                }
                Output::Remove(file) => {
                    self.disk.remove(&file);
                    continue;
                }
                Output::Feed(event) => {
                    self.feed.push(event);
                    continue;
                }
                _ => continue,
            };
            self.protocol.handle_input(now, input, &mut replies);
        }
        if !replies.is_empty() {
            self.handle_outputs(now, replies);
        }
    }
}
