//! `firemesh proof verify`: the offline check of an exported proof.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, bail};
use clap::Args;
use firemesh_log::{
    DecodeError, HashedUpdate, Incident, MAX_EXPORTED_PROOF_BYTES, Proof, ProofError, Scheme,
    is_conflict,
};
use hex::FromHex;
use jiff::Timestamp;

use crate::io::read_file_prefix;

#[derive(Args)]
pub struct VerifyArguments {
    /// A file written by `firemesh proof export`.
    file: PathBuf,
    /// The 64 hexadecimal digits that `firemesh authority public-key` prints.
    #[arg(long, value_name = "KEY", value_parser = parse_public_key)]
    authority: [u8; 32],
    /// Also accept the seals of the archived `half-aggregate` protocol.
    #[arg(long)]
    allow_half_aggregate: bool,
}

/// Exits 0 for a valid proof, 1 for an invalid one, and 2 for a file that is not a proof.
pub fn verify_proof(arguments: &VerifyArguments) -> anyhow::Result<ExitCode> {
    let describe_error = || format!("cannot read {}", arguments.file.display());
    let bytes =
        read_file_prefix(&arguments.file, MAX_EXPORTED_PROOF_BYTES).with_context(describe_error)?;
    let mut stdout = io::stdout();
    let schemes: &[Scheme] = match arguments.allow_half_aggregate {
        true => &Scheme::ALL,
        false => &[Scheme::Aggregate, Scheme::Ed25519],
    };
    let proof = match Proof::verify_exported(&bytes, &arguments.authority, schemes) {
        Ok(proof) => proof,
        Err(ProofError::WrongScheme) => bail!(
            "{} has a half-aggregate seal, which is checked only with --allow-half-aggregate",
            arguments.file.display()
        ),
        Err(ProofError::Decode(error)) if !matches!(error, DecodeError::InvalidSignature(_)) => {
            return Err(error).with_context(describe_error);
        }
        Err(error) => {
            writeln!(stdout, "invalid: {error}")?;
            return Ok(ExitCode::FAILURE);
        }
    };
    let (certificate, key) = (proof.certificate(), proof.key());
    writeln!(
        stdout,
        "valid: key epoch {} of unit {} ({:?}) signed two conflicting updates",
        key.epoch, key.unit, certificate.callsign
    )?;
    let incident = Incident::new(arguments.authority, certificate.slot_ms);
    let [first, second] = proof.get_conflicting_updates();
    for update in [first, second] {
        writeln!(stdout, "  {}", describe_update(&incident, update))?;
    }
    if !is_conflict(first, second) {
        writeln!(
            stdout,
            "  the checkpoint in slot {} does not match the runs that the key signed up to slot {}",
            second.slot(),
            first.slot()
        )?;
    }
    Ok(ExitCode::SUCCESS)
}

pub fn parse_public_key(text: &str) -> Result<[u8; 32], hex::FromHexError> {
    FromHex::from_hex(text.trim())
}

fn describe_update(incident: &Incident, hashed: &HashedUpdate) -> String {
    let update = hashed.update();
    let time = Timestamp::from_millisecond(incident.to_start_ms(update.slot))
        .map_or("time out of range".to_owned(), |time| time.to_string());
    let position = update.report.fix.map_or("no position".to_owned(), |fix| {
        let fix = fix.to_gnss_fix();
        format!("at {:.5},{:.5}", fix.latitude_deg, fix.longitude_deg)
    });
    let link = update.previous.map_or("no link".to_owned(), |link| {
        format!(
            "links to slot {} hash {}",
            link.slot,
            hex::encode(link.hash)
        )
    });
    let (slot, hash) = (update.slot, hex::encode(hashed.hash()));
    format!("slot {slot} ({time}) hash {hash}, {position}, {link}")
}
