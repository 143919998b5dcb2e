//! What `firemesh sweep` and `firemesh matrix` share: many simulations, split into shards and jobs.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::Path;
use std::str::FromStr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use firemesh_check::Report;
use firemesh_harness::scenario::Scenario;
use firemesh_harness::sim::{SimOptions, simulate_on_medium};

use crate::sim::MediumArguments;

#[derive(clap::Args)]
pub struct BatchArguments {
    /// Simulations that run at once [default: one for each core].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=256))]
    jobs: Option<u16>,
    /// Runs only share I of N, with I from 0. The N shares together are the whole.
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    pub shard: Shard,
    #[command(flatten)]
    medium: MediumArguments,
}

#[derive(Clone, Copy)]
pub struct Shard {
    pub index: u64,
    count: u64,
}

impl FromStr for Shard {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (index, count) = text.split_once('/')?;
            let (index, count): (u32, u32) = (index.parse().ok()?, count.parse().ok()?);
            (index < count).then_some(Self {
                index: index.into(),
                count: count.into(),
            })
        };
        parse().ok_or("expected I/N with I from 0 to N - 1, such as 0/4")
    }
}

impl BatchArguments {
    /// Calls `run_task` with each of this shard's indexes below `task_count`, and returns the
    /// results in no fixed order. The first error stops the batch.
    ///
    /// Uses plain threads, because a rayon worker that waits for a simulation's pool takes the
    /// next task meanwhile.
    pub fn run_tasks<Output: Send>(
        &self,
        task_count: u64,
        run_task: impl Fn(u64) -> anyhow::Result<Output> + Sync,
    ) -> anyhow::Result<Vec<Output>> {
        let next_index = AtomicU64::new(self.shard.index);
        let job_count = match self.jobs {
            Some(count) => count.into(),
            None => thread::available_parallelism()?.get(),
        };
        let run_worker = || {
            std::iter::repeat_with(|| next_index.fetch_add(self.shard.count, Ordering::Relaxed))
                .take_while(|&index| index < task_count)
                .map(&run_task)
                .collect::<anyhow::Result<Vec<_>>>()
                .inspect_err(|_| next_index.store(task_count, Ordering::Relaxed))
        };
        thread::scope(|scope| {
            let workers: Vec<_> = (0..job_count).map(|_| scope.spawn(run_worker)).collect();
            let mut outputs = Vec::new();
            for worker in workers {
                outputs.extend(worker.join().unwrap_or_else(|panic| resume_unwind(panic))?);
            }
            Ok(outputs)
        })
    }

    /// Writes the record and the reports to `directory`. Returns `None` if the simulation panicked.
    pub fn simulate_and_check(
        &self,
        scenario: Scenario,
        options: SimOptions,
        directory: &Path,
    ) -> anyhow::Result<Option<Report>> {
        let run = || {
            simulate_on_medium(
                scenario,
                options,
                self.medium.to_options().as_ref(),
                directory,
            )?;
            firemesh_check::check_and_write(directory)
        };
        catch_unwind(AssertUnwindSafe(run)).ok().transpose()
    }
}

/// Lists each broken clause with its count, as in `delivery.late_update=12`.
pub fn format_violations(report: &Report) -> String {
    let clauses = report.promises.iter().flat_map(|(promise, result)| {
        (result.violations_by_clause.iter())
            .map(|(clause, count)| format!("{}.{}={count}", promise.get_name(), clause.get_name()))
    });
    clauses.collect::<Vec<_>>().join(" ")
}
