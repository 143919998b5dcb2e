//! The firemesh command line.

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// Exit status for bad input or a broken harness. Status 1 means that a check failed.
const EXIT_BAD_INPUT: u8 = 2;

/// A signed, fresh picture of every crew and drone over a jammed radio mesh.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {}
}

#[allow(unreachable_code)]
fn main() -> ExitCode {
    run_command(Arguments::parse().command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(EXIT_BAD_INPUT)
    })
}
