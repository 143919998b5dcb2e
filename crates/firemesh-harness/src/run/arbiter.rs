//! Drives the director on the real clock.
//!
//! On each tick it replays the nodes' outputs at the times at which the hubs read them, so batching delays a frame
//! only on its way to the receivers, by half a tick on average.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Receiver;
use std::thread;
use std::time::Duration;

use anyhow::{bail, ensure};
use firemesh_check::record::{HarnessMicros, TruthEvent};
use firemesh_types::{HopKey, UnitId};

use super::clock::MachineClock;
use super::machines::{Machines, Transition};
use super::messages::{ProcessId, Report};
use super::node_list::NodeEntry;
use super::recorder::{ArbiterOutput, RoutedReport};
use super::worker::Worker;
use crate::director::{Director, NodeOutput};
use crate::scenario::DiskMode;

pub struct Arbiter<'a> {
    pub director: Director,
    /// `None` once the nodes have been killed.
    pub machines: Option<Machines>,
    pub reports: Receiver<RoutedReport>,
    pub output: Worker<ArbiterOutput>,
    pub output_errors: Receiver<anyhow::Error>,
    pub clock: MachineClock,
    pub tick_interval: Duration,
    pub is_interrupted: &'a AtomicBool,
    /// Each node's entry, and the boot index that its `pid` belongs to.
    pub nodes: Vec<(NodeEntry, Option<u32>)>,
    pub progress: Progress,
}

#[derive(Default)]
pub struct Progress {
    /// Time 0, once all nodes have started.
    start_time: Option<HarnessMicros>,
    truth: Vec<(HarnessMicros, TruthEvent)>,
    published_nodes: Vec<NodeEntry>,
    /// Since the last truth event, and since the last progress line.
    max_lags: [Duration; 2],
    dropped_frame_count: u64,
    /// Frames that nodes sent while their machine was out of reach.
    discarded_frame_count: u64,
    /// The keys that each process has told its radio to load later.
    scheduled_keys: BTreeMap<ProcessId, Vec<(HarnessMicros, HopKey)>>,
}

const STARTUP_TIMEOUT_MICROS: i64 = 120_000_000;
const RECORD_INTERVAL: Duration = Duration::from_millis(250);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// The supervisor notices an exit within this time.
const EXIT_DELAY: Duration = Duration::from_millis(250);

impl Arbiter<'_> {
    /// Waits for every machine, starts the first nodes, and sets time 0 once all are ready.
    pub fn start_fleet(&mut self) -> anyhow::Result<()> {
        while self.get_machines().count_absent_machines() > 0 {
            let now = self.wait_during_startup()?;
            for (machine_index, transition) in self.get_machines().poll_transitions(now) {
                self.print_line(format!("machine {machine_index} {transition}"));
            }
            self.get_machines().send_commands(now, std::iter::empty())?;
        }
        let deadline = self.clock.read_time() + STARTUP_TIMEOUT_MICROS;
        loop {
            let now = self.wait_during_startup()?;
            if let Some((machine_index, _)) = self.get_machines().poll_transitions(now).first() {
                bail!("machine {machine_index} stopped answering before the run started");
            }
            self.handle_reports(now)?;
            self.send_commands(now)?;
            let is_starting = |(entry, boot_index): &&(NodeEntry, _)| {
                *boot_index != self.director.get_boot_index(entry.id)
            };
            let starting_count = self.nodes.iter().filter(is_starting).count();
            if starting_count == 0 {
                let start_unix_ms = self.clock.read_time() / 1000;
                self.director.begin(start_unix_ms);
                self.progress.start_time = Some(start_unix_ms * 1000);
                return self.write_record();
            }
            ensure!(
                now < deadline,
                "{starting_count} nodes did not start within {} s",
                STARTUP_TIMEOUT_MICROS / 1_000_000
            );
        }
    }

    /// Runs until the scenario's end or an interrupt, and returns the time that it reached.
    pub fn run_scenario(&mut self) -> anyhow::Result<Duration> {
        let end = self.director.get_end_time();
        let (mut elapsed, mut next_record, mut next_progress) =
            (Duration::ZERO, RECORD_INTERVAL, PROGRESS_INTERVAL);
        while elapsed < end && !self.is_interrupted.load(Ordering::Relaxed) {
            // A tick falls on each GNSS epoch and scripted step, so that these are not delayed.
            let due = (elapsed + self.tick_interval).min(self.director.get_next_step_time());
            let due_time = self.to_harness_time(due);
            thread::sleep(convert_micros(due_time - self.clock.read_time()));
            let now = self.clock.read_time();
            elapsed = self.to_scenario_time(now).max(due).min(end);

            self.handle_reports(now)?;
            self.director.advance(elapsed);
            for (machine_index, transition) in self.get_machines().poll_transitions(now) {
                self.apply_transition(machine_index, transition);
            }
            self.send_commands(due_time)?;
            if elapsed >= next_record {
                next_record = elapsed + RECORD_INTERVAL;
                self.write_record()?;
            }
            if elapsed >= next_progress {
                next_progress += PROGRESS_INTERVAL;
                self.print_progress(elapsed);
            }
        }
        Ok(elapsed)
    }

    /// Kills the nodes, then calls `flush_feeds`, and completes the ground truth.
    pub fn finish(mut self, flush_feeds: impl FnOnce()) -> anyhow::Result<()> {
        let now = self.clock.read_time();
        self.director.finish();
        if self.progress.discarded_frame_count > 0 {
            self.print_line(format!(
                "discarded {} frames that nodes sent while their machine was out of reach",
                self.progress.discarded_frame_count
            ));
        }
        self.write_record()?;
        if self
            .machines
            .take()
            .is_some_and(|machines| !machines.finish())
        {
            self.record_failure("a machine did not send its last reports".into())?;
        }
        flush_feeds();
        self.handle_reports(now)?;
        self.write_record()?;
        drop(self.output);
        self.output_errors.try_recv().map_or(Ok(()), Err)
    }

    pub fn list_nodes(&self) -> &[NodeEntry] {
        &self.progress.published_nodes
    }

    fn wait_during_startup(&self) -> anyhow::Result<HarnessMicros> {
        ensure!(
            !self.is_interrupted.load(Ordering::Relaxed),
            "interrupted before the run started"
        );
        thread::sleep(self.tick_interval);
        Ok(self.clock.read_time())
    }

    fn send_commands(&mut self, due_time: HarnessMicros) -> std::io::Result<()> {
        let machines = self.machines.as_mut().expect("the run has not finished");
        machines.send_commands(due_time, self.director.drain_commands())
    }

    fn handle_reports(&mut self, now: HarnessMicros) -> anyhow::Result<()> {
        let mut outputs = Vec::new();
        self.progress.scheduled_keys.retain(|process, loads| {
            let due_loads = loads.extract_if(.., |(time, _)| *time <= now);
            outputs
                .extend(due_loads.map(|(time, key)| (time, *process, NodeOutput::LoadHopKey(key))));
            !loads.is_empty()
        });
        while let Ok(report) = self.reports.try_recv() {
            outputs.extend(self.handle_report(now, report)?);
        }
        if self.machines.is_some() {
            // Stable, so that the outputs of one node keep their order.
            outputs.sort_by_key(|&(time, ..)| time);
            for (time, process, output) in outputs {
                self.director.advance(
                    self.to_scenario_time(time.min(now))
                        .min(self.director.get_end_time()),
                );
                if self.is_current(process) {
                    self.director
                        .handle_output(Duration::ZERO, process.radio, output);
                }
            }
        }
        Ok(())
    }

    /// Returns the report if it is an output for the director.
    fn handle_report(
        &mut self,
        now: HarnessMicros,
        routed: RoutedReport,
    ) -> anyhow::Result<Option<(HarnessMicros, ProcessId, NodeOutput)>> {
        let RoutedReport {
            machine_index,
            clock,
            report,
        } = routed;
        match report {
            Report::Output {
                process,
                time,
                output,
            } => {
                let time = clock.to_harness_time(time);
                self.record_lag(machine_index, time, convert_micros(now - time), 0);
                // A cut-off machine's nodes keep running, and its link delivers their backlog at once.
                if matches!(output, NodeOutput::Transmit { .. })
                    && !self.is_present_since(machine_index, time)
                {
                    self.discard_frame(process);
                    return Ok(None);
                }
                return Ok(Some((time, process, output)));
            }
            Report::Datagram { time, datagram } => {
                let time = clock.to_harness_time(time);
                if self.is_present_since(machine_index, time) {
                    self.director
                        .send_datagram(self.to_scenario_time(time), datagram);
                }
            }
            Report::HopKeySchedule { process, loads } => {
                let loads =
                    (loads.into_iter()).map(|(time, key)| (clock.to_harness_time(time), key));
                self.progress
                    .scheduled_keys
                    .insert(process, loads.collect());
            }
            Report::Lag {
                tick,
                lag,
                dropped_frame_count,
            } => self.record_lag(machine_index, tick.harness_time, lag, dropped_frame_count),
            Report::Ready {
                process,
                pid,
                api_address,
            } => {
                if let Some((entry, boot_index)) = self.nodes.get_mut(process.radio) {
                    (entry.pid, entry.api_url) = (Some(pid), Some(format!("http://{api_address}")));
                    *boot_index = Some(process.boot_index);
                }
            }
            Report::Exited { process, failure } if self.is_current(process) => {
                self.handle_exit(now, process.radio, failure)?
            }
            Report::Resources {
                process,
                cpu_time,
                peak_rss_bytes,
            } => {
                self.record_for_node(now, process, |unit| TruthEvent::Resources {
                    unit,
                    boot_index: process.boot_index,
                    cpu_micros: cpu_time.as_micros() as u64,
                    peak_rss_bytes,
                });
            }
            Report::SpotCheck {
                process,
                entry_count,
                mismatches,
            } => {
                self.record_for_node(now, process, |unit| TruthEvent::SpotCheck {
                    unit,
                    entry_count,
                    mismatches,
                });
            }
            Report::Failure(cause) => self.record_failure(cause)?,
            Report::Exited { .. } | Report::Feed { .. } => {}
        }
        Ok(None)
    }

    fn handle_exit(
        &mut self,
        now: HarnessMicros,
        radio: usize,
        failure: Option<String>,
    ) -> anyhow::Result<()> {
        match failure {
            Some(failure) => self.record_failure(format!("node {radio} ended with {failure}"))?,
            None => self.record_outage(format!(
                "node {radio} was killed from outside, and counts as killed"
            )),
        }
        if radio < self.nodes.len() {
            let since = self.to_scenario_time(now).saturating_sub(EXIT_DELAY);
            self.director.lose_node(since, radio, DiskMode::Intact);
        }
        Ok(())
    }

    fn apply_transition(&mut self, machine_index: usize, transition: Transition) {
        self.record_outage(format!("machine {machine_index} {transition}"));
        for node in self.get_machines().list_nodes(machine_index) {
            match transition {
                Transition::Silent { since } => self
                    .director
                    .suspend_node(self.to_scenario_time(since), node),
                Transition::Lost { since, disk } => {
                    self.director
                        .lose_node(self.to_scenario_time(since), node, disk)
                }
                Transition::Present => self.director.restore_node(node),
            }
        }
    }

    /// The delays of a machine that was out of reach are its outage, not lag.
    fn record_lag(
        &mut self,
        machine_index: usize,
        time: HarnessMicros,
        lag: Duration,
        dropped_frame_count: u64,
    ) {
        let has_started = self
            .progress
            .start_time
            .is_some_and(|start_time| time >= start_time);
        if has_started && self.is_present_since(machine_index, time) {
            self.progress.max_lags = self.progress.max_lags.map(|max_lag| max_lag.max(lag));
            self.progress.dropped_frame_count += dropped_frame_count;
        }
    }

    fn discard_frame(&mut self, process: ProcessId) {
        if self.machines.is_some() && self.is_current(process) {
            self.progress.discarded_frame_count += 1;
            self.director.discard_frame(process.radio);
        }
    }

    /// Records nothing for a thief's radio.
    fn record_for_node(
        &mut self,
        now: HarnessMicros,
        process: ProcessId,
        create_event: impl FnOnce(UnitId) -> TruthEvent,
    ) {
        if process.radio < self.nodes.len() {
            self.progress
                .truth
                .push((now, create_event(UnitId(process.radio as u16))));
        }
    }

    /// Before time 0 there is no record, so the failure is an error.
    fn record_failure(&mut self, cause: String) -> anyhow::Result<()> {
        ensure!(self.progress.start_time.is_some(), cause);
        self.print_line(format!("harness failure: {cause}"));
        self.progress
            .truth
            .push((self.clock.read_time(), TruthEvent::HarnessFailure(cause)));
        Ok(())
    }

    fn write_record(&mut self) -> anyhow::Result<()> {
        let now = self.clock.read_time();
        let progress = &mut self.progress;
        let mut truth = std::mem::take(&mut progress.truth);
        truth.extend(self.director.drain_truth());
        let lag = TruthEvent::HarnessLag {
            lag_micros: std::mem::take(&mut progress.max_lags[0]).as_micros() as u64,
            dropped_frame_count: std::mem::take(&mut progress.dropped_frame_count),
        };
        truth.push((now, lag));
        let bound_micros = self
            .machines
            .as_ref()
            .and_then(Machines::get_clock_error_bound_micros);
        truth.extend(
            bound_micros.map(|bound_micros| (now, TruthEvent::ClockOffsetBound { bound_micros })),
        );
        self.output.send_message(ArbiterOutput::Truth(truth));

        for (entry, boot_index) in &mut self.nodes {
            entry.rogue = self.director.is_rogue(entry.id);
            if *boot_index != self.director.get_boot_index(entry.id) {
                (entry.pid, entry.api_url) = (None, None);
            }
        }
        let entries = self.nodes.iter().map(|(entry, _)| entry);
        if entries.clone().ne(&progress.published_nodes) {
            progress.published_nodes = entries.cloned().collect();
            self.output
                .send_message(ArbiterOutput::NodeList(progress.published_nodes.clone()));
        }
        self.output_errors.try_recv().map_or(Ok(()), Err)
    }

    fn print_progress(&mut self, elapsed: Duration) {
        let lag = std::mem::take(&mut self.progress.max_lags[1]);
        self.print_line(format!(
            "{:4.0} of {:.0} s: {} of {} nodes up, harness lag at most {} ms",
            elapsed.as_secs_f64(),
            self.director.get_end_time().as_secs_f64(),
            self.list_nodes()
                .iter()
                .filter(|entry| entry.pid.is_some())
                .count(),
            self.nodes.len(),
            lag.as_millis()
        ));
    }

    fn record_outage(&mut self, description: String) {
        let now = self.clock.read_time();
        let time_s = self.to_scenario_time(now).as_secs_f64();
        self.print_line(format!("{time_s:6.1} s: {description}"));
        self.progress
            .truth
            .push((now, TruthEvent::UnscriptedOutage(description)));
    }

    fn print_line(&self, line: String) {
        self.output.send_message(ArbiterOutput::Progress(line));
    }

    fn is_present_since(&self, machine_index: usize, time: HarnessMicros) -> bool {
        self.machines
            .as_ref()
            .is_some_and(|machines| machines.is_present_since(machine_index, time))
    }

    fn is_current(&self, process: ProcessId) -> bool {
        self.director.get_boot_index(process.radio) == Some(process.boot_index)
    }

    fn get_machines(&mut self) -> &mut Machines {
        self.machines.as_mut().expect("the run has not finished")
    }

    /// Returns zero for any time before time 0.
    fn to_scenario_time(&self, time: HarnessMicros) -> Duration {
        convert_micros(
            self.progress
                .start_time
                .map_or(0, |start_time| time.saturating_sub(start_time)),
        )
    }

    fn to_harness_time(&self, time: Duration) -> HarnessMicros {
        self.progress.start_time.unwrap_or_default() + time.as_micros() as i64
    }
}

/// Saturates at zero.
fn convert_micros(micros: i64) -> Duration {
    Duration::from_micros(micros.max(0) as u64)
}
