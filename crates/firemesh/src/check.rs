//! `firemesh check`: judge the record of a run.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct CheckArguments {
    /// The output directory of `run` or `sim`.
    #[arg(value_name = "DIR")]
    pub output_directory: PathBuf,
}

/// Writes the reports, prints the verdict, and returns the exit status that it implies.
pub fn check_directory(output_directory: &Path) -> anyhow::Result<ExitCode> {
    let report = firemesh_check::check_and_write(output_directory)?;
    io::stdout().write_all(report.format_verdict().as_bytes())?;
    Ok(ExitCode::from(report.get_exit_status()))
}
