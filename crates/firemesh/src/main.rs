//! The firemesh command line.

mod authority;
mod check;
mod inspect;
mod perimeter_input;
mod proof;
mod sim;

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
enum Command {
    /// Run a scenario in one process on virtual time.
    Sim(sim::SimArguments),
    /// Rebuild the reports of a run from its record.
    Check(check::CheckArguments),
    /// Issue and withdraw an incident's keys, offline.
    #[command(subcommand)]
    Authority(authority::AuthorityCommand),
    /// Show how a receiver's log or a perimeter file is read.
    #[command(subcommand)]
    Inspect(inspect::InspectCommand),
    /// Handle proofs that a key signed conflicting updates.
    #[command(subcommand)]
    Proof(proof::ProofCommand),
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Sim(arguments) => sim::run_sim(arguments),
        Command::Check(arguments) => check::check_directory(&arguments.output_directory),
        Command::Authority(command) => authority::run_authority_command(command),
        Command::Inspect(command) => inspect::run_inspect_command(command),
        Command::Proof(command) => proof::run_proof_command(command),
    }
}

fn main() -> ExitCode {
    run_command(Arguments::parse().command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(EXIT_BAD_INPUT)
    })
}
