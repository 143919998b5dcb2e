//! `firemesh proof`: evidence that a key signed two conflicting updates.

mod verify;

use std::process::ExitCode;

use clap::Subcommand;

pub use self::verify::parse_public_key;

#[derive(Subcommand)]
pub enum ProofCommand {
    /// Save a running node's proof against a unit.
    Export(crate::remote::ProofExportArguments),
    /// Check an exported proof offline. Exits 0 if it is valid and 1 if it is not.
    Verify(verify::VerifyArguments),
}

pub fn run_proof_command(command: ProofCommand) -> anyhow::Result<ExitCode> {
    match command {
        ProofCommand::Export(arguments) => crate::remote::export_proof(&arguments),
        ProofCommand::Verify(arguments) => verify::verify_proof(&arguments),
    }
}
