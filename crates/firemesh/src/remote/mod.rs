//! The commands that talk to a running node through its API.

mod alerts;
mod client;
pub mod display;
mod fleet;
mod message_display;
mod messages;
mod zones;

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use clap::Args;
use firemesh_node::alerts::AlertReport;
use firemesh_node::api::{MAX_RECORD_FILE_BYTES, Picture};
use firemesh_node::submission::SubmitReceipt;
use firemesh_types::UnitId;
use serde::de::DeserializeOwned;

pub use self::client::NodeClient;
pub use self::messages::{MessageCommand, run_message_command};
pub use self::zones::{ZoneCommand, run_zone_command};
use crate::io::{ignore_broken_pipe, read_file_prefix};
use crate::unit_name;

const EXIT_ALERTS_UNKNOWN: u8 = 3;

#[derive(Args)]
pub struct ShowArguments {
    /// Print the API's JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: NodeClient,
}

#[derive(Args)]
pub struct ProofExportArguments {
    /// The unit's callsign or id.
    unit: String,
    /// The file to create.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The epoch of the marked key [default: the newest].
    #[arg(long, value_name = "EPOCH")]
    key_epoch: Option<u16>,
    #[command(flatten)]
    client: NodeClient,
}

#[derive(Args)]
pub struct SubmitArguments {
    /// A record file that `firemesh authority` wrote.
    file: PathBuf,
    #[command(flatten)]
    client: NodeClient,
}

pub fn show_status(arguments: &ShowArguments) -> anyhow::Result<ExitCode> {
    show_resource(arguments, "/v1/status", |status| {
        Ok(display::format_status(status))
    })?;
    Ok(ExitCode::SUCCESS)
}

pub fn show_picture(arguments: &ShowArguments) -> anyhow::Result<ExitCode> {
    show_resource(arguments, "/v1/picture", |picture| {
        let report = parse_response(&arguments.client.get("/v1/alerts")?)?;
        let mut lines = vec![display::format_picture(picture, &report)];
        lines.extend(alerts::list_limitations(&report));
        Ok(lines.join("\n"))
    })?;
    Ok(ExitCode::SUCCESS)
}

pub fn show_fleet(arguments: &ShowArguments) -> anyhow::Result<ExitCode> {
    show_resource(arguments, "/v1/fleet", |fleet| {
        Ok(fleet::format_fleet(fleet))
    })?;
    Ok(ExitCode::SUCCESS)
}

pub fn show_alerts(arguments: &ShowArguments) -> anyhow::Result<ExitCode> {
    let report: AlertReport = show_resource(arguments, "/v1/alerts", |report| {
        Ok(alerts::format_alerts(report))
    })?;
    Ok(match report.alerts.as_deref() {
        None => ExitCode::from(EXIT_ALERTS_UNKNOWN),
        Some([]) => ExitCode::SUCCESS,
        Some(_) => ExitCode::FAILURE,
    })
}

pub fn export_proof(arguments: &ProofExportArguments) -> anyhow::Result<ExitCode> {
    let ProofExportArguments {
        unit,
        output,
        key_epoch,
        client,
    } = arguments;
    let id = find_unit(&parse_response(&client.get("/v1/picture")?)?, unit)?;
    let query = key_epoch.map_or_else(String::new, |epoch| format!("?key_epoch={epoch}"));
    let proof = client.get(&format!("/v1/units/{id}/proof{query}"))?;
    let mut file =
        File::create_new(output).with_context(|| format!("cannot create {}", output.display()))?;
    if let Err(error) = file.write_all(&proof).and_then(|()| file.sync_all()) {
        let _ = fs::remove_file(output);
        bail!("cannot write {}: {error}", output.display());
    }
    print_text(&format!(
        "Wrote the proof against unit {id} to {}",
        output.display()
    ))
}

pub fn submit_records(arguments: &SubmitArguments) -> anyhow::Result<ExitCode> {
    let name = arguments.file.display();
    let records = read_file_prefix(&arguments.file, MAX_RECORD_FILE_BYTES)
        .with_context(|| format!("cannot read {name}"))?;
    ensure!(
        records.len() <= MAX_RECORD_FILE_BYTES,
        "{name} is over the limit of {MAX_RECORD_FILE_BYTES} bytes"
    );
    let response = arguments
        .client
        .post_records(&records)
        .with_context(|| format!("cannot submit {name}"))?;
    let receipt: SubmitReceipt = parse_response(&response)?;
    print_text(&match receipt.new_record_count {
        0 => format!("No effect: the node already holds every record of {name}"),
        count => format!("Records verified and handed to the mesh: {count}"),
    })
}

/// Prints the resource and returns it.
fn show_resource<T: DeserializeOwned>(
    arguments: &ShowArguments,
    path: &str,
    format: impl FnOnce(&T) -> anyhow::Result<String>,
) -> anyhow::Result<T> {
    let response = arguments.client.get(path)?;
    let resource = parse_response(&response)?;
    print_text(&if arguments.json {
        String::from_utf8(response)?
    } else {
        format(&resource)?
    })?;
    Ok(resource)
}

pub fn parse_response<T: DeserializeOwned>(response: &[u8]) -> anyhow::Result<T> {
    serde_json::from_slice(response)
        .context("the response is not from this version of the firemesh API")
}

fn find_unit(picture: &Picture, name: &str) -> anyhow::Result<UnitId> {
    let callsigns = (picture.iter_assignments()).map(|(id, callsign, _)| (id, callsign, id));
    let names = (picture.iter_assignments())
        .filter_map(|(id, _, assignment)| Some((id, assignment.name.as_deref()?)));
    unit_name::find_named_unit(callsigns, names, name)
}

pub fn print_text(text: &str) -> anyhow::Result<ExitCode> {
    ignore_broken_pipe(writeln!(io::stdout(), "{text}"))?;
    Ok(ExitCode::SUCCESS)
}
