//! `firemesh incident`: the whole history of a node in one signed file.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use firemesh_interop::time::try_format_time;
use firemesh_node::api::to_variant_name;
use firemesh_node::config::NodeConfig;
use firemesh_node::credentials::read_identity_and_roster;
use firemesh_node::history::export::{
    ExportError, ExportReport, GapCause, UnitReport, verify_export, write_export,
};
use firemesh_types::{UnitId, UnitKind, UnixMs};
use serde::Serialize;

use super::formats::write_csv;
use super::gaps::{compute_length_ms, describe_times};
use crate::io::{create_complete_file, find_new_parent, ignore_broken_pipe};
use crate::proof::parse_public_key;

const GAP_COLUMNS: &str = "callsign,id,from,to,duration_s,cause";

#[derive(clap::Subcommand)]
pub enum IncidentCommand {
    /// Write all that a node has stored to one file without secrets, signed with its key.
    Export {
        /// The file to create.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// The node's configuration, which names its identity, roster and state directory.
        #[arg(long, value_name = "FILE", default_value = "node.toml")]
        config: PathBuf,
    },
    /// Check an export offline, and list each unit's gaps. Exits 0 if it is valid and 1 if it is not.
    Verify {
        /// A file written by `firemesh incident export`.
        file: PathBuf,
        /// The 64 hexadecimal digits that `firemesh authority public-key` prints.
        #[arg(long, value_name = "KEY", value_parser = parse_public_key)]
        authority: [u8; 32],
        /// The CSV file to create, with every gap.
        #[arg(long, value_name = "FILE")]
        gaps: Option<PathBuf>,
        /// The directory to create for `firemesh history --extracted`.
        #[arg(long, value_name = "DIRECTORY")]
        extract: Option<PathBuf>,
    },
}

#[derive(Serialize)]
struct GapRow<'a> {
    callsign: &'a str,
    id: UnitId,
    from: Option<String>,
    to: Option<String>,
    duration_s: UnixMs,
    cause: GapCause,
}

pub fn run_incident_command(command: IncidentCommand) -> anyhow::Result<ExitCode> {
    match command {
        IncidentCommand::Export { output, config } => {
            export_incident(&NodeConfig::load(&config)?, &output)
        }
        IncidentCommand::Verify {
            file,
            authority,
            gaps,
            extract,
        } => verify_incident(&file, &authority, gaps.as_deref(), extract.as_deref()),
    }
}

/// It only copies, because the node has verified all of it, and may be a slow device.
fn export_incident(config: &NodeConfig, path: &Path) -> anyhow::Result<ExitCode> {
    let (identity, roster) = read_identity_and_roster(&config.identity_file, &config.roster_file)?;
    let state_directory = &config.state_directory;
    let digest = create_complete_file(path, 0o600, |file| {
        let mut output = BufWriter::new(file);
        let digest = write_export(state_directory, &roster, &identity, &mut output)?;
        output.flush().map(|()| digest)
    })
    .with_context(|| {
        format!(
            "cannot export {} to {}",
            state_directory.display(),
            path.display()
        )
    })?;
    let [authority, digest] = [roster.incident.authority_public_key, digest].map(hex::encode);
    writeln!(
        io::stdout(),
        "Authority     {authority}\nDigest        {digest}"
    )?;
    eprintln!("`firemesh incident verify` checks the file, and lists its gaps.");
    Ok(ExitCode::SUCCESS)
}

fn verify_incident(
    path: &Path,
    authority: &[u8; 32],
    gaps_path: Option<&Path>,
    extraction_path: Option<&Path>,
) -> anyhow::Result<ExitCode> {
    let describe_error = || format!("cannot verify {}", path.display());
    let input = BufReader::new(File::open(path).with_context(describe_error)?);
    gaps_path.map(find_new_parent).transpose()?;
    let directory = (extraction_path)
        .map(|path| anyhow::Ok(tempfile::tempdir_in(find_new_parent(path)?)?))
        .transpose()
        .context("cannot extract")?;
    let report = match verify_export(input, authority, directory.as_ref().map(AsRef::as_ref)) {
        Err(ExportError::Invalid(cause)) => {
            writeln!(io::stdout(), "invalid: {cause}")?;
            return Ok(ExitCode::FAILURE);
        }
        result => result.with_context(describe_error)?,
    };
    if let Some((directory, path)) = directory.zip(extraction_path) {
        fs::rename(&directory, path)
            .with_context(|| format!("cannot create {}", path.display()))?;
    }
    if let Some(path) = gaps_path {
        write_gaps(path, &report.units)
            .with_context(|| format!("cannot create {}", path.display()))?;
    }
    let is_authentic = report.bundles.invalid == 0 && report.invalid_message_count == 0;
    ignore_broken_pipe(print_report(&report, authority, is_authentic))?;
    Ok(ExitCode::from(u8::from(!is_authentic)))
}

fn write_gaps(path: &Path, units: &[UnitReport]) -> io::Result<()> {
    let rows = units.iter().flat_map(|unit| {
        unit.gaps.iter().map(|gap| GapRow {
            callsign: &unit.profile.callsign,
            id: unit.profile.unit,
            from: try_format_time(gap.times_ms[0]),
            to: try_format_time(gap.times_ms[1]),
            duration_s: compute_length_ms(&gap.times_ms) / 1000,
            cause: gap.cause,
        })
    });
    create_complete_file(path, 0o666, |file| write_csv(GAP_COLUMNS, rows, file))
}

fn print_report(report: &ExportReport, authority: &[u8; 32], is_authentic: bool) -> io::Result<()> {
    let mut output = io::stdout().lock();
    let verdict = match is_authentic {
        true => {
            "valid: the file is as its exporter signed it, and its positions and messages are authentic"
        }
        false => {
            "invalid: the file is as its exporter signed it, but holds forged or damaged entries, which count as gaps"
        }
    };
    writeln!(output, "{verdict}")?;
    let mut print_row = |name: &str, value: String| writeln!(output, "{name:<14}{value}");
    let (exporter, bundles) = (&report.exporter, report.bundles);
    let trust = to_variant_name(&report.exporter_trust);
    let (unit, epoch) = (exporter.key.unit, exporter.key.epoch);
    print_row("Authority", hex::encode(authority))?;
    print_row(
        "Exporter",
        format!(
            "{:?} (id {unit}), key epoch {epoch}, {trust}",
            exporter.callsign
        ),
    )?;
    print_row("Digest", hex::encode(report.digest))?;
    print_row(
        "Time",
        report.times_ms.map_or("none".to_owned(), describe_times),
    )?;
    print_row("Certificates", report.certificate_count.to_string())?;
    print_row(
        "Bundles",
        format!(
            "{} authentic ({} by signature, the others by checkpoint), {} of an abandoned time, {} invalid, {} unreadable",
            bundles.authentic,
            bundles.signature_checked,
            bundles.abandoned,
            bundles.invalid,
            bundles.unreadable
        ),
    )?;
    print_row(
        "Messages",
        format!(
            "{} authentic, {} invalid",
            report.message_count, report.invalid_message_count
        ),
    )?;
    let losses = report.alert_losses;
    let lost_count = losses.expired.count.saturating_add(losses.unwritten.count);
    print_row(
        "Alert log",
        format!(
            "{} entries; up to {lost_count} entries or messages are lost",
            report.alert_count
        ),
    )?;
    for key in &report.marked_keys {
        let (unit, epoch) = (key.unit, key.epoch);
        print_row(
            "Proof",
            format!("key epoch {epoch} of unit {unit} signed conflicting updates"),
        )?;
    }
    let gap_lines = Vec::from_iter(report.units.iter().filter_map(describe_gaps));
    print_row(
        "Units",
        format!(
            "{}, of which {} have gaps",
            report.units.len(),
            gap_lines.len()
        ),
    )?;
    gap_lines
        .into_iter()
        .try_for_each(|line| print_row("Gaps", line))
}

fn describe_gaps(unit: &UnitReport) -> Option<String> {
    let callsign = &unit.profile.callsign;
    let Some([_, last_ms]) = unit.times_ms else {
        return (unit.profile.kind != UnitKind::Viewer)
            .then(|| format!("{callsign:?}: no position at all"));
    };
    let lengths_ms = unit.gaps.iter().map(|gap| compute_length_ms(&gap.times_ms));
    let (longest_ms, longest) = lengths_ms.clone().zip(&unit.gaps).max_by_key(|gap| gap.0)?;
    Some(format!(
        "{callsign:?}: {}, of {} s in all; longest {} s {}; last position {}",
        unit.gaps.len(),
        lengths_ms.fold(0, UnixMs::saturating_add) / 1000,
        longest_ms / 1000,
        describe_times(longest.times_ms),
        try_format_time(last_ms).unwrap_or("?".to_owned()),
    ))
}
