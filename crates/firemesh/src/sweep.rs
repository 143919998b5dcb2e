//! `firemesh sweep`: simulates random scenarios, and keeps those that fail.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use firemesh_check::Report;
use firemesh_check::record::get_record_directory;
use firemesh_harness::scenario::{Overrides, Scenario};
use firemesh_harness::sim::SimOptions;
use firemesh_proto::ProtocolKind;

use crate::batch::{BatchArguments, format_violations};

#[derive(clap::Args)]
pub struct SweepArguments {
    /// The seed of the first scenario.
    #[arg(long, value_name = "N", default_value_t = 1)]
    first_seed: u32,
    /// The number of scenarios.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    count: u32,
    /// The directory for each failure's scenario and report.
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// The protocol that every node runs.
    #[arg(long, value_name = "NAME", default_value_t)]
    protocol: ProtocolKind,
    /// Draws fleets of 300 to 600 units, in place of 20 to 150.
    #[arg(long)]
    large: bool,
    /// Puts each scenario on IP radios, with latency, batching, late sources, deaf nodes and more kinds.
    #[arg(long)]
    devices: bool,
    #[command(flatten)]
    batch: BatchArguments,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Passed,
    /// No promise was broken, but a scripted rogue or event never took effect, or no pair was connected.
    Incomplete,
    Failed,
}

pub fn run_sweep(arguments: SweepArguments) -> anyhow::Result<ExitCode> {
    let outcomes = arguments.batch.run_tasks(arguments.count.into(), |index| {
        run_seed(u64::from(arguments.first_seed) + index, &arguments)
    })?;
    let [passed_count, incomplete_count, failed_count] =
        [Outcome::Passed, Outcome::Incomplete, Outcome::Failed].map(|expected| {
            outcomes
                .iter()
                .filter(|&&outcome| outcome == expected)
                .count()
        });
    println!("{passed_count} passed, {incomplete_count} incomplete, {failed_count} failed");
    Ok(ExitCode::from(u8::from(failed_count > 0)))
}

fn run_seed(seed: u64, arguments: &SweepArguments) -> anyhow::Result<Outcome> {
    let directory = arguments.output.join(format!("seed-{seed}"));
    let path = directory.join("scenario.toml");
    fs::create_dir_all(&directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let mut generated = match arguments.large {
        true => Scenario::generate_large(seed),
        false => Scenario::generate(seed),
    };
    if arguments.devices {
        generated = generated.add_field_devices();
    }
    fs::write(&path, generated.to_toml()?)?;
    // Read back from the file, so that `firemesh sim` replays exactly this run.
    let scenario = Scenario::load(&path, Overrides::default())?;
    let options = SimOptions::new(arguments.protocol, Some(1));
    let report = arguments
        .batch
        .simulate_and_check(scenario, options, &directory)
        .with_context(|| path.display().to_string())?;
    let (outcome, summary) = report.map_or((Outcome::Failed, "panicked".into()), |report| {
        judge_report(&report)
    });
    if outcome == Outcome::Passed {
        fs::remove_dir_all(&directory)?;
    } else {
        // The record is large, and `firemesh sim` makes it again from the scenario.
        fs::remove_dir_all(get_record_directory(&directory))?;
        println!("{}: {summary}", path.display());
    }
    Ok(outcome)
}

fn judge_report(report: &Report) -> (Outcome, String) {
    let violations = format_violations(report);
    match report.get_exit_status() {
        _ if !violations.is_empty() => (Outcome::Failed, format!("violations: {violations}")),
        0 => (Outcome::Passed, String::new()),
        3 => (Outcome::Incomplete, "delivery had no checks".into()),
        _ => (Outcome::Incomplete, report.harness.failures.join("; ")),
    }
}
