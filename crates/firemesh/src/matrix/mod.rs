//! `firemesh matrix`: simulates scenarios with several seeds and protocols, and prints one table.

mod row;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Write};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::{Mutex, PoisonError};
use std::time::Instant;

use anyhow::{Context, ensure};
use firemesh_check::record::get_record_directory;
use firemesh_harness::scenario::{Overrides, Scenario};
use firemesh_harness::sim::SimOptions;
use firemesh_proto::ProtocolKind;

use self::row::{Row, RowWriter, format_table, read_rows};
use crate::batch::BatchArguments;

const MAX_SEED_COUNT: u64 = 10_000;

#[derive(clap::Args)]
pub struct MatrixArguments {
    /// The scenario files (TOML).
    #[arg(value_name = "SCENARIO", required_unless_present = "merge")]
    scenarios: Vec<PathBuf>,
    /// Seeds and ranges of seeds, such as 1-10,21 [default: each scenario's own seed].
    #[arg(long, value_name = "LIST", value_delimiter = ',', value_parser = parse_seed_range)]
    seeds: Vec<RangeInclusive<u64>>,
    /// The protocols to run, separated by commas.
    #[arg(long = "protocol", value_name = "NAME", value_delimiter = ',', default_values_t = [ProtocolKind::default()])]
    protocols: Vec<ProtocolKind>,
    /// Replaces each scenario's duration.
    #[arg(long, value_name = "N")]
    duration_s: Option<f64>,
    #[command(flatten)]
    batch: BatchArguments,
    /// Threads for each simulation.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=256))]
    threads: u16,
    /// Keeps each run's reports in DIR/SCENARIO-PROTOCOL-SEED.
    #[arg(long, value_name = "DIR")]
    output: Option<PathBuf>,
    /// Keeps each run's record too.
    #[arg(long, requires = "output")]
    keep_records: bool,
    /// Writes each row to FILE as its run ends. Only shard 0 writes the header.
    #[arg(long, value_name = "FILE")]
    csv: Option<PathBuf>,
    /// Runs nothing, and prints the table of these CSV files.
    #[arg(long, value_name = "FILE", num_args = 1.., exclusive = true)]
    merge: Vec<PathBuf>,
}

struct Task {
    /// The scenario's file name, without its extension.
    name: String,
    scenario: Scenario,
    protocol: ProtocolKind,
}

/// The exit status is 1 if any run's is, and otherwise 2, 3 or 0 in the same way.
pub fn run_matrix(arguments: MatrixArguments) -> anyhow::Result<ExitCode> {
    let mut rows = run_tasks(&arguments)?;
    for path in &arguments.merge {
        rows.extend(read_rows(path).with_context(|| format!("cannot read {}", path.display()))?);
    }
    ensure!(
        arguments.merge.is_empty() || !rows.is_empty(),
        "the files of --merge hold no row"
    );
    rows.sort_by_key(|row| (row.scenario.clone(), row.protocol.clone(), row.seed));
    io::stdout().write_all(format_table(&rows).as_bytes())?;
    let statuses = rows.iter().map(|row| row.exit_status);
    Ok(ExitCode::from(
        statuses.filter(|&status| status != 0).min().unwrap_or(0),
    ))
}

fn run_tasks(arguments: &MatrixArguments) -> anyhow::Result<Vec<Row>> {
    let tasks = list_tasks(arguments)?;
    let has_header = arguments.batch.shard.index == 0;
    let writer = (arguments.csv.as_deref())
        .map(|path| RowWriter::create(path, has_header).map(Mutex::new))
        .transpose()?;
    arguments.batch.run_tasks(tasks.len() as u64, |index| {
        let row = run_task(&tasks[index as usize], arguments)?;
        eprintln!("{}", row.format_progress());
        if let Some(writer) = &writer {
            (writer.lock().unwrap_or_else(PoisonError::into_inner)).write_row(&row)?;
        }
        Ok(row)
    })
}

/// The longest runs come first, which balances both the shards and the jobs.
fn list_tasks(arguments: &MatrixArguments) -> anyhow::Result<Vec<Task>> {
    let overrides = Overrides {
        seed: None,
        duration_s: arguments.duration_s,
    };
    let (mut tasks, mut names) = (Vec::new(), BTreeSet::new());
    for path in &arguments.scenarios {
        let scenario = Scenario::load(path, overrides)?;
        let name = path.file_stem().unwrap_or_default().display().to_string();
        ensure!(
            names.insert(name.clone()),
            "two scenarios have the file name {name:?}"
        );
        let mut seeds: BTreeSet<u64> = arguments.seeds.iter().cloned().flatten().collect();
        if seeds.is_empty() {
            seeds.insert(scenario.seed);
        }
        for (index, &protocol) in arguments.protocols.iter().enumerate() {
            ensure!(
                !arguments.protocols[..index].contains(&protocol),
                "--protocol names {protocol} twice"
            );
            tasks.extend(seeds.iter().map(|&seed| Task {
                name: name.clone(),
                scenario: Scenario {
                    seed,
                    ..scenario.clone()
                },
                protocol,
            }));
        }
    }
    tasks.sort_by_key(|Task { scenario, .. }| {
        Reverse(scenario.get_node_count().pow(2) as u64 * scenario.duration_s as u64)
    });
    Ok(tasks)
}

fn run_task(task: &Task, arguments: &MatrixArguments) -> anyhow::Result<Row> {
    let (protocol, seed) = (task.protocol, task.scenario.seed);
    let run_name = format!("{}-{protocol}-{seed}", task.name);
    let temporary_directory;
    let directory = match &arguments.output {
        Some(output) => output.join(&run_name),
        None => {
            temporary_directory = tempfile::tempdir()?;
            temporary_directory.path().to_owned()
        }
    };
    let start = Instant::now();
    let options = SimOptions::new(protocol, Some(arguments.threads.into()));
    let report = arguments
        .batch
        .simulate_and_check(task.scenario.clone(), options, &directory)
        .context(run_name)?;
    if !arguments.keep_records {
        fs::remove_dir_all(get_record_directory(&directory))?;
    }
    Ok(Row {
        scenario: task.name.clone(),
        protocol: protocol.to_string(),
        seed,
        wall_time_s: start.elapsed().as_secs(),
        ..Row::from_report(report.as_ref())
    })
}

fn parse_seed_range(text: &str) -> Result<RangeInclusive<u64>, String> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let parse = || {
        let (first, last): (u64, u64) = (first.trim().parse().ok()?, last.trim().parse().ok()?);
        (last.checked_sub(first)? < MAX_SEED_COUNT).then_some(first..=last)
    };
    parse().ok_or_else(|| {
        format!("expected a seed, or FIRST-LAST with at most {MAX_SEED_COUNT} seeds")
    })
}
