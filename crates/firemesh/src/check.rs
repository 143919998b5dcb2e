//! `firemesh check`: judge the record of a run.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct CheckArguments {
    /// The output directory of `run` or `sim`.
    #[arg(value_name = "DIR")]
    pub output_directory: PathBuf,
    /// Also prints the frames of N pairs: the slowest, a sample of the late ones, then other slow ones.
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=1000))]
    pub trace_late: u16,
}

/// Writes the reports, prints the verdict, and returns the exit status that it implies.
pub fn check_directory(output_directory: &Path) -> anyhow::Result<ExitCode> {
    check_and_trace(output_directory, 0)
}

/// As [`check_directory`], and first prints the frames of `traced_count` slow pairs.
pub fn check_and_trace(output_directory: &Path, traced_count: u16) -> anyhow::Result<ExitCode> {
    let (report, traces) = firemesh_check::check_and_trace(output_directory, traced_count.into())?;
    io::stdout().write_all((traces + &report.format_verdict()).as_bytes())?;
    Ok(ExitCode::from(report.get_exit_status()))
}
