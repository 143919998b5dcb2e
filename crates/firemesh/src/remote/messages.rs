//! The commands that make a running node sign a message.

use std::process::ExitCode;

use anyhow::{Context, bail};
use clap::{ArgGroup, Args, Subcommand};
use firemesh_node::api::messages::Messages;
use firemesh_node::api::{
    AssignmentRequest, DutyRequest, MessageIds, OrderRequest, Picture, TextRequest,
};
use firemesh_types::{DutyState, MessageBody, UnitId};
use serde::Serialize;
use serde_json::json;

use super::message_display::format_messages;
use super::{NodeClient, ShowArguments, find_unit, parse_response, print_text, show_resource};

#[derive(Subcommand)]
pub enum MessageCommand {
    /// Raise or cancel an emergency.
    #[command(subcommand)]
    Emergency(EmergencyCommand),
    /// Set the duty state of the node's unit or, with the command role, of others.
    Duty(DutyArguments),
    /// Send an order. It needs the command role.
    Order(OrderArguments),
    /// Send a text to command.
    Text(TextArguments),
    /// Acknowledge an emergency, an order or a text.
    Acknowledge(AcknowledgeArguments),
    /// Move units to a division, or name one. It needs the command role.
    Assign(AssignArguments),
    /// Show emergencies, orders and texts, with their receipts. Exits 1 while an emergency is open.
    Messages(ShowArguments),
}

#[derive(Subcommand)]
pub enum EmergencyCommand {
    /// Raise an emergency for the node's unit. It stays until it is cancelled.
    Raise {
        /// What has happened, in up to 200 bytes. It needs no quotes.
        text: Vec<String>,
        #[command(flatten)]
        client: NodeClient,
    },
    /// Cancel a unit's open emergencies. Another unit's need the command role.
    Cancel {
        /// The unit's callsign, name or id [default: the node's unit].
        unit: Option<String>,
        #[command(flatten)]
        client: NodeClient,
    },
}

#[derive(Args)]
pub struct Selection {
    /// A unit's callsign, name or id. May be repeated.
    #[arg(long = "unit", value_name = "UNIT")]
    units: Vec<String>,
    /// Every unit of this division. May be repeated.
    #[arg(long = "division", value_name = "DIVISION")]
    divisions: Vec<String>,
}

#[derive(Args)]
pub struct DutyArguments {
    /// on_duty, landed, off_shift or released.
    #[arg(value_parser = parse_duty_state)]
    state: DutyState,
    #[command(flatten)]
    selection: Selection,
    #[command(flatten)]
    client: NodeClient,
}

#[derive(Args)]
#[command(group(ArgGroup::new("addressees").required(true).multiple(true).args(["units", "divisions", "everyone"])))]
pub struct OrderArguments {
    /// Up to 200 bytes.
    #[arg(required = true)]
    text: Vec<String>,
    #[command(flatten)]
    selection: Selection,
    /// Every unit but repeaters and revoked ones.
    #[arg(long)]
    everyone: bool,
    /// The order that this one replaces.
    #[arg(long, value_name = "ID")]
    supersedes: Option<String>,
    #[command(flatten)]
    client: NodeClient,
}

#[derive(Args)]
pub struct TextArguments {
    /// Up to 200 bytes.
    #[arg(required = true)]
    text: Vec<String>,
    #[command(flatten)]
    client: NodeClient,
}

#[derive(Args)]
pub struct AcknowledgeArguments {
    /// The message's id, or its first digits, as `firemesh messages` shows them.
    id: String,
    #[command(flatten)]
    client: NodeClient,
}

#[derive(Args)]
#[command(group(ArgGroup::new("change").required(true).multiple(true).args(["division", "name"])))]
pub struct AssignArguments {
    /// A unit's callsign, name or id. May be repeated.
    #[arg(long = "unit", value_name = "UNIT", required = true)]
    units: Vec<String>,
    /// The units' new division, or "" for none.
    #[arg(long)]
    division: Option<String>,
    /// The unit's new name, or "" to withdraw it. Its certified callsign stays.
    #[arg(long)]
    name: Option<String>,
    #[command(flatten)]
    client: NodeClient,
}

pub fn run_message_command(command: MessageCommand) -> anyhow::Result<ExitCode> {
    match command {
        MessageCommand::Emergency(EmergencyCommand::Raise { text, client }) => {
            let text = text.join(" ");
            let body = MessageBody::Emergency { text: text.clone() };
            if let Err(refusal) = body.validate() {
                post_request(&client, "/v1/emergencies", &TextRequest::default())?;
                bail!("the emergency is raised, but without its text: {refusal}");
            }
            post_request(&client, "/v1/emergencies", &TextRequest { text })
        }
        MessageCommand::Emergency(EmergencyCommand::Cancel { unit, client }) => {
            cancel_emergency(&client, unit.as_slice())
        }
        MessageCommand::Duty(DutyArguments {
            state,
            selection,
            client,
        }) => {
            let request = DutyRequest {
                state,
                units: Some(find_units(&client, &selection.units)?)
                    .filter(|units| !units.is_empty()),
                divisions: Some(selection.divisions).filter(|divisions| !divisions.is_empty()),
            };
            post_request(&client, "/v1/duty", &request)
        }
        MessageCommand::Order(arguments) => {
            let (client, supersedes) = (&arguments.client, arguments.supersedes.as_deref());
            let request = OrderRequest {
                text: arguments.text.join(" "),
                units: find_units(client, &arguments.selection.units)?,
                divisions: arguments.selection.divisions,
                everyone: arguments.everyone,
                supersedes: supersedes.map(|id| expand_id(client, id)).transpose()?,
            };
            post_request(client, "/v1/orders", &request)
        }
        MessageCommand::Text(TextArguments { text, client }) => {
            let text = text.join(" ");
            post_request(&client, "/v1/texts", &TextRequest { text })
        }
        MessageCommand::Acknowledge(AcknowledgeArguments { id, client }) => {
            let path = format!("/v1/messages/{}/acknowledgement", expand_id(&client, &id)?);
            post_request(&client, &path, &json!({}))
        }
        MessageCommand::Assign(arguments) => {
            let request = AssignmentRequest {
                units: find_units(&arguments.client, &arguments.units)?,
                division: arguments.division,
                name: arguments.name,
            };
            post_request(&arguments.client, "/v1/assignments", &request)
        }
        MessageCommand::Messages(arguments) => {
            let messages: Messages = show_resource(&arguments, "/v1/messages", |messages| {
                let picture = parse_response(&arguments.client.get("/v1/picture")?)?;
                Ok(format_messages(messages, &picture))
            })?;
            let has_emergency =
                (messages.emergencies.iter()).any(|item| item.cancelled_by.is_none());
            Ok(ExitCode::from(u8::from(has_emergency)))
        }
    }
}

fn cancel_emergency(client: &NodeClient, names: &[String]) -> anyhow::Result<ExitCode> {
    let messages: Messages = parse_response(&client.get("/v1/messages")?)?;
    let unit = (find_units(client, names)?.pop()).unwrap_or(messages.own_id);
    let newest = (messages.emergencies.iter())
        .find(|item| item.signed_by.unit_id == unit && item.cancelled_by.is_none())
        .with_context(|| format!("this node knows of no open emergency of unit {unit}"))?;
    let path = format!("/v1/emergencies/{}/cancellation", newest.id);
    post_request(client, &path, &json!({}))
}

pub(super) fn post_request(
    client: &NodeClient,
    path: &str,
    request: &impl Serialize,
) -> anyhow::Result<ExitCode> {
    let MessageIds { ids } = parse_response(&client.post_json(path, request)?)?;
    print_text(&match &ids[..] {
        [id] => format!("Saved and handed to the mesh: {id}"),
        _ => format!("Saved and handed to the mesh: {} messages", ids.len()),
    })
}

pub(super) fn find_units(client: &NodeClient, names: &[String]) -> anyhow::Result<Vec<UnitId>> {
    if names.is_empty() {
        return Ok(Vec::new());
    }
    let picture: Picture = parse_response(&client.get("/v1/picture")?)?;
    names.iter().map(|name| find_unit(&picture, name)).collect()
}

fn expand_id(client: &NodeClient, prefix: &str) -> anyhow::Result<String> {
    let messages: Messages = parse_response(&client.get("/v1/messages")?)?;
    let mut ids = Vec::from_iter(messages.emergencies.into_iter().map(|item| item.id));
    ids.extend(messages.orders.into_iter().map(|item| item.id));
    ids.extend(messages.texts.into_iter().map(|item| item.id));
    ids.retain(|id| !prefix.is_empty() && id.starts_with(&prefix.to_lowercase()));
    match <[String; 1]>::try_from(ids) {
        Ok([id]) => Ok(id),
        Err(ids) => bail!(
            "{} of this node's messages have an id that starts with {prefix:?}",
            ids.len()
        ),
    }
}

fn parse_duty_state(text: &str) -> serde_json::Result<DutyState> {
    serde_json::from_value(text.to_lowercase().replace(['-', ' '], "_").into())
}
