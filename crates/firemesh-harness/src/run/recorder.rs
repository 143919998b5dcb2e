//! The threads that write the record, so that a slow disk never stalls the arbiter.

use std::collections::btree_map::{BTreeMap, Entry};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, Sender};

use anyhow::Context;
use firemesh_check::record::{FeedWriter, HarnessMicros, TruthEvent, TruthWriter};
use firemesh_types::{FeedEvent, Monotonic, UnitId};

use super::clock::MachineClock;
use super::messages::{ProcessId, Report};
use super::node_list::{NodeEntry, write_node_list};
use super::priority::{Urgency, raise_priority};
use super::worker::Worker;

/// Takes the reports of all hubs. Dropping it completes the feed files.
pub struct ReportRouter {
    node_count: usize,
    feed_workers: Vec<Worker<FeedBatch>>,
    /// The arbiter empties it on every tick.
    arbiter: Sender<RoutedReport>,
}

pub struct RoutedReport {
    pub machine_index: usize,
    pub clock: MachineClock,
    pub report: Report,
}

/// The arbiter's own output.
pub enum ArbiterOutput {
    Truth(Vec<(HarnessMicros, TruthEvent)>),
    NodeList(Vec<NodeEntry>),
    /// A line for standard error.
    Progress(String),
}

struct FeedBatch {
    process: ProcessId,
    time: HarnessMicros,
    node_clock: Monotonic,
    events: Vec<u8>,
}

/// The number of events grows with the square of the number of nodes.
const NODES_PER_FEED_WORKER: usize = 300;

impl ReportRouter {
    /// Returns the router, and the reports that are not feeds.
    pub fn start(
        output_directory: &Path,
        node_count: usize,
    ) -> std::io::Result<(Self, Receiver<RoutedReport>)> {
        let (arbiter, reports) = mpsc::channel();
        let start_worker = |_| {
            let (output_directory, arbiter) = (output_directory.to_owned(), arbiter.clone());
            Worker::start("recorder", move |batches| {
                raise_priority(Urgency::Feeds);
                if let Err(error) = write_feeds(&output_directory, batches) {
                    send_failure(&arbiter, &error.context("cannot record a feed"));
                }
            })
        };
        let feed_workers = (0..node_count.div_ceil(NODES_PER_FEED_WORKER))
            .map(start_worker)
            .collect::<Result<_, _>>()?;
        Ok((
            Self {
                node_count,
                feed_workers,
                arbiter,
            },
            reports,
        ))
    }

    /// `clock` is the clock of the machine that made `report`.
    pub fn route_report(&self, machine_index: usize, clock: MachineClock, report: Report) {
        match report {
            // The other radios are thieves.
            Report::Feed { process, .. } if process.radio >= self.node_count => {}
            Report::Feed {
                process,
                time,
                events,
            } => {
                let worker = &self.feed_workers[process.radio % self.feed_workers.len()];
                worker.send_message(FeedBatch {
                    process,
                    time: clock.to_harness_time(time),
                    node_clock: time,
                    events,
                });
            }
            report => {
                _ = self.arbiter.send(RoutedReport {
                    machine_index,
                    clock,
                    report,
                })
            }
        }
    }
}

/// Starts the thread for the arbiter's output. Its first error ends it and arrives in the receiver.
pub fn start_output_writer(
    output_directory: &Path,
) -> std::io::Result<(Worker<ArbiterOutput>, Receiver<anyhow::Error>)> {
    let truth = TruthWriter::create(output_directory, "run")?;
    let (error_sender, errors) = mpsc::channel();
    let output_directory = output_directory.to_owned();
    let worker = Worker::start("output", move |outputs| {
        if let Err(error) = write_outputs(output_directory, truth, outputs) {
            let _ = error_sender.send(error);
        }
    })?;
    Ok((worker, errors))
}

fn write_outputs(
    output_directory: PathBuf,
    mut truth: TruthWriter,
    outputs: Receiver<ArbiterOutput>,
) -> anyhow::Result<()> {
    const TRUTH_CONTEXT: &str = "cannot record the ground truth";
    for output in outputs {
        match output {
            ArbiterOutput::Truth(events) => {
                events
                    .iter()
                    .try_for_each(|(time, event)| truth.push(*time, event))
                    .context(TRUTH_CONTEXT)?;
            }
            ArbiterOutput::NodeList(entries) => write_node_list(&output_directory, &entries)?,
            ArbiterOutput::Progress(line) => eprintln!("{line}"),
        }
    }
    truth.flush().context(TRUTH_CONTEXT)
}

fn write_feeds(output_directory: &Path, batches: Receiver<FeedBatch>) -> anyhow::Result<()> {
    let mut writers = BTreeMap::<ProcessId, (FeedWriter, HarnessMicros)>::new();
    for FeedBatch {
        process,
        time,
        node_clock,
        events,
    } in batches
    {
        let (writer, last_time) = match writers.entry(process) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let unit = UnitId(process.radio as u16);
                entry.insert((
                    FeedWriter::create(output_directory, unit, process.boot_index)?,
                    time,
                ))
            }
        };
        // A new estimate of a machine's clock offset must not reorder a feed.
        *last_time = time.max(*last_time);
        for event in postcard::from_bytes::<Vec<FeedEvent>>(&events)? {
            writer.push(*last_time, node_clock, &event)?;
        }
    }
    Ok(writers
        .values_mut()
        .try_for_each(|(writer, _)| writer.flush())?)
}

fn send_failure(arbiter: &Sender<RoutedReport>, error: &anyhow::Error) {
    let report = Report::Failure(format!("{error:#}"));
    let _ = arbiter.send(RoutedReport {
        machine_index: 0,
        clock: MachineClock::default(),
        report,
    });
}
