//! `firemesh sweep`: simulates random scenarios, and keeps those that fail.

use std::fs;
use std::panic::{catch_unwind, resume_unwind};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use anyhow::Context;
use firemesh_check::record::get_record_directory;
use firemesh_harness::scenario::{Overrides, Scenario};
use firemesh_harness::sim::{SimOptions, simulate};
use firemesh_proto::ProtocolKind;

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
    /// Scenarios that run at once [default: one for each core].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=256))]
    jobs: Option<u16>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Passed,
    /// No promise was broken, but a scripted rogue or event never took effect.
    Incomplete,
    Failed,
}

pub fn run_sweep(arguments: SweepArguments) -> anyhow::Result<ExitCode> {
    let outcomes = run_seeds(&arguments)?;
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

/// Uses plain threads, because a rayon worker that waits for a simulation's pool takes the next seed meanwhile.
fn run_seeds(arguments: &SweepArguments) -> anyhow::Result<Vec<Outcome>> {
    let next_seed = AtomicU64::new(arguments.first_seed.into());
    let end_seed = u64::from(arguments.first_seed) + u64::from(arguments.count);
    let job_count = match arguments.jobs {
        Some(count) => count.into(),
        None => thread::available_parallelism()?.get(),
    };
    let run_worker = || {
        std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed))
            .take_while(|seed| *seed < end_seed)
            .map(|seed| run_seed(seed, arguments))
            .collect::<anyhow::Result<Vec<_>>>()
            .inspect_err(|_| next_seed.store(end_seed, Ordering::Relaxed))
    };
    thread::scope(|scope| {
        let workers: Vec<_> = (0..job_count).map(|_| scope.spawn(run_worker)).collect();
        let mut outcomes = Vec::new();
        for worker in workers {
            outcomes.extend(worker.join().unwrap_or_else(|panic| resume_unwind(panic))?);
        }
        Ok(outcomes)
    })
}

fn run_seed(seed: u64, arguments: &SweepArguments) -> anyhow::Result<Outcome> {
    let directory = arguments.output.join(format!("seed-{seed}"));
    let path = directory.join("scenario.toml");
    fs::create_dir_all(&directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    fs::write(&path, Scenario::generate(seed).to_toml()?)?;
    let protocol = arguments.protocol;
    let (outcome, summary) = match catch_unwind(|| simulate_file(&path, protocol, &directory)) {
        Ok(result) => result.with_context(|| path.display().to_string())?,
        Err(_) => (Outcome::Failed, "panicked".into()),
    };
    if outcome == Outcome::Passed {
        fs::remove_dir_all(&directory)?;
    } else {
        // The record is large, and `firemesh sim` makes it again from the scenario.
        fs::remove_dir_all(get_record_directory(&directory))?;
        println!("{}: {summary}", path.display());
    }
    Ok(outcome)
}

/// Reads the scenario back from `path`, so that `firemesh sim` replays exactly this run.
fn simulate_file(
    path: &Path,
    protocol: ProtocolKind,
    directory: &Path,
) -> anyhow::Result<(Outcome, String)> {
    let scenario = Scenario::load(path, Overrides::default())?;
    simulate(scenario, SimOptions::new(protocol, Some(1)), directory)?;
    let report = firemesh_check::check_and_write(directory)?;
    let violations: Vec<String> = (report.promises.iter())
        .filter(|(_, result)| result.violations > 0)
        .map(|(promise, result)| format!("{promise:?} {} of {}", result.violations, result.checked))
        .collect();
    Ok(if !violations.is_empty() {
        (
            Outcome::Failed,
            format!("violations: {}", violations.join(", ")),
        )
    } else if report.get_exit_status() != 0 {
        (Outcome::Incomplete, report.harness.failures.join("; "))
    } else {
        (Outcome::Passed, String::new())
    })
}
