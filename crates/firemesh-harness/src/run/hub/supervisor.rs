//! The thread that starts, signals, measures and reaps one machine's node processes.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::{self, File};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};

use super::ReportSink;
use super::api_port::ApiPort;
use super::directories::{NodeDirectories, NodeDirectory};
use crate::director::StartCommand;
use crate::run::messages::{HubSetup, ProcessId, Report};
use crate::run::worker::Worker;
use crate::scenario::DiskMode;

/// Dropping it kills every node.
pub(super) struct Supervisor {
    worker: Worker<Vec<(usize, ProcessCommand)>>,
}

pub(super) enum ProcessCommand {
    Start(StartCommand, NodeLinks),
    SnapshotDisk { event_index: usize },
    Kill { disk: DiskMode, event_index: usize },
    Pause,
    Resume,
    ReplaceIdentity(Vec<u8>),
}

pub(super) struct NodeLinks {
    /// It becomes the node's standard input.
    pub socket: UnixStream,
    /// Of a second radio. It becomes the standard output.
    pub second_socket: Option<UnixStream>,
    /// The `[backhaul]` table.
    pub backhaul: Option<toml::Table>,
}

struct ProcessTable {
    setup: HubSetup,
    executable: PathBuf,
    directories: NodeDirectories,
    processes: BTreeMap<usize, Process>,
    api_ports: BTreeMap<usize, ApiPort>,
    /// Copying is slow, so it must not delay a kill.
    snapshots: Worker<(NodeDirectory, usize)>,
    report: ReportSink,
}

struct Process {
    id: ProcessId,
    child: Child,
}

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Each poll measures this share of the processes.
const POLLS_PER_MEASUREMENT: usize = 20;

impl Supervisor {
    pub fn start(
        setup: HubSetup,
        executable: &Path,
        directories: NodeDirectories,
        report: ReportSink,
    ) -> anyhow::Result<Self> {
        directories
            .prepare_run(&setup)
            .context("cannot prepare the node directories")?;
        let report_failure = Arc::clone(&report);
        let snapshots = Worker::start(
            "snapshots",
            move |requests: Receiver<(NodeDirectory, usize)>| {
                for (directory, event_index) in requests {
                    if let Err(error) = directory.snapshot_disk(event_index) {
                        report_failure(Report::Failure(format!(
                            "cannot copy a state directory: {error}"
                        )));
                    }
                }
            },
        )?;
        let table = ProcessTable {
            setup,
            executable: executable.to_owned(),
            directories,
            processes: BTreeMap::new(),
            api_ports: BTreeMap::new(),
            snapshots,
            report,
        };
        // A node's parent-death signal follows the thread that started it, so it is always this one.
        let worker = Worker::start("supervisor", |batches| table.serve_commands(&batches))?;
        Ok(Self { worker })
    }

    pub fn send_commands(&self, commands: Vec<(usize, ProcessCommand)>) {
        self.worker.send_message(commands);
    }
}

impl ProcessTable {
    fn serve_commands(mut self, batches: &Receiver<Vec<(usize, ProcessCommand)>>) {
        let (mut next_poll, mut poll_index) = (Instant::now(), 0);
        loop {
            match batches.recv_timeout(next_poll.saturating_duration_since(Instant::now())) {
                Ok(commands) => self.run_commands(commands),
                Err(RecvTimeoutError::Timeout) => {
                    next_poll = Instant::now() + POLL_INTERVAL;
                    poll_index = (poll_index + 1) % POLLS_PER_MEASUREMENT;
                    self.reap_exited_processes();
                    let processes = self.processes.values().skip(poll_index);
                    (processes.step_by(POLLS_PER_MEASUREMENT))
                        .for_each(|process| process.report_resources(&self.report));
                }
                Err(RecvTimeoutError::Disconnected) => break,
            }
        }
        self.reap_exited_processes();
        self.processes
            .values()
            .for_each(|process| process.kill(&self.report));
    }

    fn run_commands(&mut self, commands: Vec<(usize, ProcessCommand)>) {
        // All kills of an event come before the first slow disk change.
        for (radio, command) in &commands {
            if let (ProcessCommand::Kill { .. }, Some(process)) =
                (command, self.processes.get(radio))
            {
                process.kill(&self.report);
            }
        }
        for (radio, command) in commands {
            if let Err(error) = self.run_command(radio, command) {
                (self.report)(Report::Failure(format!("node {radio}: {error:#}")));
            }
        }
    }

    fn run_command(&mut self, radio: usize, command: ProcessCommand) -> anyhow::Result<()> {
        let directory = self.directories.get_node_directory(radio);
        let send_signal = |signal| {
            self.processes
                .get(&radio)
                .map(|process| process.send_signal(signal))
        };
        match command {
            ProcessCommand::Start(start, links) => {
                let child = self
                    .spawn_node(radio, &start, links)
                    .context("cannot start it")?;
                let id = ProcessId {
                    radio,
                    boot_index: start.boot_index,
                };
                self.processes.insert(radio, Process { id, child });
            }
            ProcessCommand::SnapshotDisk { event_index } => {
                self.snapshots.send_message((directory, event_index))
            }
            ProcessCommand::Kill { disk, event_index } => {
                self.processes.remove(&radio);
                directory
                    .apply_disk_mode(disk, event_index)
                    .context("cannot change its disk")?;
            }
            ProcessCommand::Pause => _ = send_signal(Signal::STOP),
            ProcessCommand::Resume => _ = send_signal(Signal::CONT),
            ProcessCommand::ReplaceIdentity(identity) => {
                directory
                    .write_identity(&identity)
                    .context("cannot write its identity")?;
                send_signal(Signal::HUP);
            }
        }
        Ok(())
    }

    fn spawn_node(
        &mut self,
        radio: usize,
        start: &StartCommand,
        links: NodeLinks,
    ) -> anyhow::Result<Child> {
        let directory = self.directories.get_node_directory(radio);
        let api_port = match self.api_ports.entry(radio) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(directory.reserve_api_port()?),
        };
        let config_path = directory.provision_node(&self.setup, start, api_port, links.backhaul)?;
        let log = File::options()
            .create(true)
            .append(true)
            .open(directory.get_log_path())?;
        Ok(Command::new(&self.executable)
            .args(["node", "--config"])
            .arg(config_path)
            .stdin(OwnedFd::from(links.socket))
            .stdout(
                (links.second_socket).map_or(Stdio::null(), |socket| OwnedFd::from(socket).into()),
            )
            .stderr(log)
            // Ctrl-C then reaches only the launcher, which measures the nodes before it kills them.
            .process_group(0)
            .spawn()?)
    }

    fn reap_exited_processes(&mut self) {
        self.processes.retain(|&radio, process| {
            let Ok(Some(status)) = process.child.try_wait() else {
                return true;
            };
            let log_path = self.directories.get_node_directory(radio).get_log_path();
            (self.report)(Report::Exited {
                process: process.id,
                failure: describe_failure(status, &log_path),
            });
            false
        });
    }
}

impl Process {
    fn kill(&self, report: &ReportSink) {
        self.report_resources(report);
        self.send_signal(Signal::KILL);
    }

    fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal)
            .expect("a child exists until it is reaped");
    }

    /// Reports nothing for a process that has exited.
    fn report_resources(&self, report: &ReportSink) {
        let measure = || {
            let process = procfs::process::Process::new(self.child.id() as i32).ok()?;
            let statistics = process.stat().ok()?;
            let tick_count = statistics.utime + statistics.stime;
            Some(Report::Resources {
                process: self.id,
                cpu_time: Duration::from_micros(
                    tick_count * 1_000_000 / procfs::ticks_per_second(),
                ),
                peak_rss_bytes: process.status().ok()?.vmhwm? * 1024,
            })
        };
        measure().into_iter().for_each(&**report);
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Both succeed for a child that has already exited.
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

/// Returns `None` if the process was ended from outside.
fn describe_failure(status: ExitStatus, log_path: &Path) -> Option<String> {
    if [Signal::KILL, Signal::TERM]
        .iter()
        .any(|signal| status.signal() == Some(signal.as_raw()))
    {
        return None;
    }
    let log = fs::read_to_string(log_path).unwrap_or_default();
    let lines: Vec<_> = log.lines().collect();
    let last_lines = lines[lines.len().saturating_sub(3)..].join(" ");
    Some(format!(
        "{status}; {} ends with: {last_lines}",
        log_path.display()
    ))
}
