//! `firemesh check`: judge the record of a run.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use firemesh_check::TraceSelection;

#[derive(clap::Args)]
pub struct CheckArguments {
    /// The output directory of `run` or `sim`.
    #[arg(value_name = "DIR")]
    output_directory: PathBuf,
    /// Also prints the frames of N pairs: the slowest, a sample of the late ones, then other slow ones.
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=1000))]
    trace_late: u16,
    /// Prints only pairs whose fix was made from this second of the scenario on.
    #[arg(
        long,
        value_name = "SECONDS",
        default_value_t = 0.0,
        requires = "trace_late"
    )]
    trace_from_s: f64,
    /// Prints only pairs whose fix was made before this second of the scenario.
    #[arg(long, value_name = "SECONDS", requires = "trace_late")]
    trace_until_s: Option<f64>,
}

pub fn run_check(arguments: CheckArguments) -> anyhow::Result<ExitCode> {
    let selection = TraceSelection {
        count: arguments.trace_late.into(),
        fix_times_s: arguments.trace_from_s..arguments.trace_until_s.unwrap_or(f64::INFINITY),
    };
    check_and_trace(&arguments.output_directory, &selection)
}

/// Writes the reports, prints the verdict, and returns the exit status that it implies.
pub fn check_directory(output_directory: &Path) -> anyhow::Result<ExitCode> {
    check_and_trace(output_directory, &TraceSelection::default())
}

fn check_and_trace(
    output_directory: &Path,
    selection: &TraceSelection,
) -> anyhow::Result<ExitCode> {
    let (report, traces) = firemesh_check::check_and_trace(output_directory, selection)?;
    io::stdout().write_all((traces + &report.format_verdict()).as_bytes())?;
    Ok(ExitCode::from(report.get_exit_status()))
}
