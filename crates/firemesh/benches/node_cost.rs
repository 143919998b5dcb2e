//! Measures what a large fleet costs one `firemesh node` process, without running the fleet.
//!
//! A simulation records what a sample of its nodes receive. Real processes then receive the same
//! in real time, with this program as their hub. Nobody hears what they send, so the work that
//! their own frames would cause is that of the recorded nodes.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::Parser;
use firemesh_harness::scenario::{Overrides, Scenario};
use firemesh_harness::sim::{SimOptions, simulate};
use firemesh_node::clock::{read_monotonic_clock, read_wall_clock_ms};
use firemesh_node::radio::stand_in::StandInConfig;
use firemesh_node::radio::stand_in::wire::{FromNode, MessageReader, ToNode, append_message};
use firemesh_proto::ProtocolKind;
use firemesh_proto::{Boot, Input, Output, Protocol};
use firemesh_types::{FeedEvent, KeyId, Monotonic, ProtocolStatus, RadioProfile, UnixMs};
use serde::{Deserialize, Serialize};
use tempfile::{NamedTempFile, TempDir};

/// As under `firemesh run`.
const BATCH_INTERVAL: Duration = Duration::from_millis(5);
/// With fewer of the fleet's updates shown, a process has not done a node's work.
const MIN_SHOWN_FRACTION: f64 = 0.8;

#[derive(Parser)]
struct Arguments {
    /// A scenario in which no node restarts.
    #[arg(default_value = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/incident-600.toml"))]
    scenario: PathBuf,
    #[arg(long, default_value_t = 45)]
    duration_s: u64,
    /// The time before the measurement begins.
    #[arg(long, default_value_t = 25)]
    warmup_s: u64,
    /// How many nodes to record, evenly spaced over the roster.
    #[arg(long, default_value_t = 10)]
    sample_count: usize,
    #[arg(long, default_value_t)]
    protocol: ProtocolKind,
    /// Keeps the recording in this file, and reuses it if it exists.
    #[arg(long)]
    recording: Option<PathBuf>,
    /// The builds to compare. They run at the same time.
    #[arg(long, default_value = env!("CARGO_BIN_EXE_firemesh"))]
    executable: Vec<PathBuf>,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Serialize, Deserialize)]
struct Recording {
    identity: Vec<u8>,
    roster: Vec<u8>,
    profile: RadioProfile,
    wall_clock_ms: UnixMs,
    /// Encoded [`ToNode`] messages, each with its time since the boot.
    inputs: Vec<(Duration, Vec<u8>)>,
}

struct Recorder {
    protocol: Box<dyn Protocol>,
    boot_time: Monotonic,
    recordings: Arc<Mutex<Vec<Recording>>>,
    index: usize,
}

struct Node<'a> {
    process: Child,
    socket: UnixStream,
    reader: MessageReader,
    remaining_inputs: &'a [(Duration, Vec<u8>)],
    shown_count: u64,
    _directory: TempDir,
}

/// Totals since the start of a process, by name.
type Counters = BTreeMap<String, f64>;

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let overrides = Overrides {
        seed: None,
        duration_s: Some(arguments.duration_s as f64),
    };
    let scenario = Scenario::load(&arguments.scenario, overrides)?;
    let update_rate_hz = scenario.get_node_count() as f64 * scenario.report_rate_hz;
    let recordings: Vec<Recording> = match &arguments.recording {
        Some(path) if path.exists() => postcard::from_bytes(&fs::read(path)?)?,
        path => {
            let recordings = record_nodes(scenario, &arguments)?;
            if let Some(path) = path {
                fs::write(path, postcard::to_stdvec(&recordings)?)?;
            }
            recordings
        }
    };
    let mut nodes = Vec::new();
    for executable in &arguments.executable {
        for recording in &recordings {
            nodes.push(Node::start(executable, arguments.protocol, recording)?);
        }
    }
    let start = Instant::now();
    let [before, after] = [arguments.warmup_s, arguments.duration_s].map(|end_s| {
        replay_until(&mut nodes, start, Duration::from_secs(end_s))?;
        (nodes.iter().map(Node::read_counters)).collect::<anyhow::Result<Vec<_>>>()
    });
    let (before, after) = (before?, after?);
    let interval_s = (arguments.duration_s - arguments.warmup_s) as f64;
    for (index, executable) in arguments.executable.iter().enumerate() {
        let range = index * recordings.len()..(index + 1) * recordings.len();
        let (mut mean_rates, mut cpu_rates, mut rss_mib_max) = (Counters::new(), Vec::new(), 0f64);
        for index in range {
            let get_rate = |name: &str| (after[index][name] - before[index][name]) / interval_s;
            for name in before[index].keys() {
                *mean_rates.entry(name.clone()).or_default() +=
                    get_rate(name) / recordings.len() as f64;
            }
            cpu_rates.push(get_rate("cpu_ms"));
            rss_mib_max = rss_mib_max.max(nodes[index].read_peak_rss_mib()?);
        }
        mean_rates.retain(|_, rate| *rate >= 0.05);
        println!("{}: peak RSS {rss_mib_max:.1} MiB", executable.display());
        println!("  each node's cpu_ms a second: {cpu_rates:.1?}");
        println!("  mean a second: {mean_rates:.2?}");
        ensure!(
            mean_rates.get("shown") >= Some(&(MIN_SHOWN_FRACTION * update_rate_hz)),
            "the nodes showed under {MIN_SHOWN_FRACTION} of {update_rate_hz} updates a second"
        );
    }
    Ok(())
}

fn record_nodes(scenario: Scenario, arguments: &Arguments) -> anyhow::Result<Vec<Recording>> {
    let recordings = Arc::new(Mutex::new(Vec::new()));
    let stride = scenario.get_node_count().div_ceil(arguments.sample_count);
    let (protocol_kind, shared_recordings) = (arguments.protocol, Arc::clone(&recordings));
    let start_protocol = move |boot: Boot| -> Box<dyn Protocol> {
        let protocol = protocol_kind.start(boot.clone());
        if boot.identity.certificate.key.unit.to_index() % stride != stride / 2 {
            return protocol;
        }
        let mut recordings = shared_recordings.lock().unwrap();
        recordings.push(Recording {
            identity: boot.identity.encode().to_vec(),
            roster: boot.roster.encode(),
            profile: boot.radio,
            wall_clock_ms: boot.wall_clock_ms,
            inputs: Vec::new(),
        });
        Box::new(Recorder {
            protocol,
            boot_time: boot.now,
            recordings: Arc::clone(&shared_recordings),
            index: recordings.len() - 1,
        })
    };
    let options = SimOptions {
        factory: Arc::new(start_protocol),
        ..SimOptions::new(protocol_kind, Some(4))
    };
    simulate(scenario, options, tempfile::tempdir()?.path())?;
    Ok(std::mem::take(&mut recordings.lock().unwrap()))
}

fn replay_until(nodes: &mut [Node], start: Instant, end: Duration) -> anyhow::Result<()> {
    while start.elapsed() < end {
        let tick_index = start.elapsed().div_duration_f64(BATCH_INTERVAL) as u32 + 1;
        std::thread::sleep((BATCH_INTERVAL * tick_index).saturating_sub(start.elapsed()));
        for node in &mut *nodes {
            node.exchange_messages(start.elapsed())?;
        }
    }
    Ok(())
}

impl<'a> Node<'a> {
    /// Returns once the process is ready.
    fn start(
        executable: &Path,
        protocol: ProtocolKind,
        recording: &'a Recording,
    ) -> anyhow::Result<Self> {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
        let mut identity_file = NamedTempFile::new_in(&directory)?;
        identity_file.write_all(&recording.identity)?;
        identity_file.persist(directory.path().join("identity.key"))?;
        fs::write(directory.path().join("roster.bin"), &recording.roster)?;
        let stand_in = toml::to_string(&toml::Table::from_iter([(
            "radio".to_string(),
            toml::Value::try_from(BTreeMap::from([(
                "stand_in",
                StandInConfig {
                    is_absent: false,
                    wall_clock_offset_ms: recording.wall_clock_ms - read_wall_clock_ms(),
                    tracks_synced_writes: false,
                    profile: recording.profile,
                },
            )]))?,
        )]))?;
        let config_path = directory.path().join("node.toml");
        let config = format!("protocol = '{protocol}'\napi.listen = '127.0.0.1:0'\n{stand_in}");
        fs::write(&config_path, config)?;
        let (socket, node_socket) = UnixStream::pair()?;
        let process = (Command::new(executable)
            .args(["node", "--config"])
            .arg(config_path))
        .stdin(OwnedFd::from(node_socket))
        .stderr(Stdio::null())
        .spawn()?;
        let mut reader = MessageReader::default();
        while reader.take_message::<FromNode>()?.is_none() {
            std::thread::sleep(BATCH_INTERVAL);
            reader
                .read_from(&socket)
                .context("the node did not start")?;
        }
        Ok(Self {
            process,
            socket,
            reader,
            remaining_inputs: &recording.inputs,
            shown_count: 0,
            _directory: directory,
        })
    }

    fn exchange_messages(&mut self, elapsed: Duration) -> anyhow::Result<()> {
        let (mut batch, mut sent_count) = (Vec::new(), 0);
        self.reader.read_from(&self.socket)?;
        while let Some(message) = self.reader.take_message()? {
            match message {
                FromNode::Transmit { .. } => sent_count += 1,
                FromNode::Feed { events, .. } => {
                    let events: Vec<FeedEvent> = postcard::from_bytes(events)?;
                    let is_shown = |event: &&FeedEvent| matches!(event, FeedEvent::Shown(_));
                    self.shown_count += events.iter().filter(is_shown).count() as u64;
                }
                _ => {}
            }
        }
        let due_count = (self.remaining_inputs).partition_point(|(time, _)| *time <= elapsed);
        for (_, bytes) in self.remaining_inputs.split_off(..due_count).unwrap() {
            let mut message = postcard::from_bytes(bytes)?;
            if let ToNode::Gnss { read_at, .. } = &mut message {
                *read_at = read_monotonic_clock();
            }
            append_message(&mut batch, &message);
        }
        if sent_count > 0 {
            append_message(&mut batch, &ToNode::FramesSent(sent_count));
        }
        Ok(self.socket.write_all(&batch)?)
    }

    /// The scheduler's run time covers user and kernel mode.
    fn read_counters(&self) -> anyhow::Result<Counters> {
        let mut counters = Counters::from([("shown".into(), self.shown_count as f64)]);
        for thread in fs::read_dir(format!("/proc/{}/task", self.process.id()))? {
            let path = thread?.path();
            let statistics = fs::read_to_string(path.join("schedstat"))?;
            let fields = Vec::from_iter(statistics.split_whitespace());
            let cpu_ms = fields[0].parse::<f64>()? / 1e6;
            let name = match path.ends_with(self.process.id().to_string()) {
                true => "protocol".into(),
                false => fs::read_to_string(path.join("comm"))?,
            };
            *counters.entry("cpu_ms".into()).or_default() += cpu_ms;
            *counters.entry(format!("{}_ms", name.trim())).or_default() += cpu_ms;
            *counters.entry("time_slices".into()).or_default() += fields[2].parse::<f64>()?;
        }
        Ok(counters)
    }

    fn read_peak_rss_mib(&self) -> anyhow::Result<f64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.process.id()))?;
        let mut words = (status.split_whitespace()).skip_while(|word| *word != "VmHWM:");
        Ok(words.nth(1).context("no VmHWM")?.parse::<f64>()? / 1024.0)
    }
}

impl Drop for Node<'_> {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// It has no receive delay, so that each frame is recorded when it arrives.
impl Protocol for Recorder {
    fn handle_input(&mut self, now: Monotonic, input: Input<'_>, outputs: &mut Vec<Output>) {
        let message = match input {
            Input::Frame(_, frame) => Some(ToNode::Frame(frame)),
            Input::Dwell(_, index) => Some(ToNode::Dwell(index)),
            Input::Gnss { epoch, .. } => Some(ToNode::Gnss {
                epoch,
                read_at: now,
            }),
            _ => None,
        };
        if let Some(message) = message {
            let bytes = postcard::to_stdvec(&message).unwrap();
            let inputs = &mut self.recordings.lock().unwrap()[self.index].inputs;
            inputs.push((now - self.boot_time, bytes));
        }
        self.protocol.handle_input(now, input, outputs);
    }

    fn poll(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> Monotonic {
        self.protocol.poll(now, outputs)
    }

    fn get_status(&self, now: Monotonic) -> ProtocolStatus {
        self.protocol.get_status(now)
    }

    fn export_proof(&self, key: KeyId) -> Option<Vec<u8>> {
        self.protocol.export_proof(key)
    }
}
