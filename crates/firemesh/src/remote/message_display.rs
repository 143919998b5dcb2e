//! Emergencies, orders and texts as text for a terminal.

use firemesh_node::api::messages::{Assignment, Emergency, Messages, Order, Signature, Text};
use firemesh_node::api::{Picture, to_variant_name};
use firemesh_types::{Trust, UnitId};

use super::display::escape_controls;

pub(super) const SHORT_ID_LENGTH: usize = 8;

/// A heading and its labelled details. Empty details are left out.
type Block = (String, Vec<(&'static str, String)>);

pub fn format_messages(messages: &Messages, picture: &Picture) -> String {
    let (open, cancelled): (Vec<_>, Vec<_>) =
        (messages.emergencies.iter()).partition(|emergency| emergency.cancelled_by.is_none());
    let describe = |emergency| describe_emergency(emergency, picture);
    let blocks = (open.into_iter().map(describe))
        .chain(
            messages
                .orders
                .iter()
                .map(|order| describe_order(order, messages, picture)),
        )
        .chain(messages.texts.iter().map(describe_text))
        .chain(cancelled.into_iter().map(describe));
    let mut lines = Vec::new();
    for (heading, details) in blocks {
        lines.push(heading);
        let details = details.into_iter().filter(|(_, value)| !value.is_empty());
        lines.extend(details.map(|(label, value)| format!("  {label}: {value}")));
    }
    if lines.is_empty() {
        return "No emergency, order or text.".to_owned();
    }
    // A line feed in a text must not start a line that reads as another message.
    let lines = lines
        .iter()
        .map(|line| escape_controls(&line.replace(['\n', '\t'], " ")));
    Vec::from_iter(lines).join("\n")
}

/// Is empty for a unit that is on duty, and has no role, division or name.
pub fn format_assignment(assignment: &Assignment) -> String {
    let stand_down = (assignment.duty_set_by.as_ref()).filter(|_| assignment.duty.is_stood_down());
    let duty = to_variant_name(&assignment.duty);
    let parts = [
        assignment.name.as_ref().map(|name| format!("named {name}")),
        assignment.role.as_ref().map(to_variant_name),
        (assignment.division.as_ref()).map(|division| format!("division {division}")),
        stand_down.map(|signature| format!("{duty}, set by {}", format_signature(signature))),
    ];
    escape_controls(&Vec::from_iter(parts.into_iter().flatten()).join("; "))
}

fn describe_emergency(emergency: &Emergency, picture: &Picture) -> Block {
    let mut canceller = format_signatures(emergency.cancelled_by.as_slice());
    if let Some(unit) = emergency.cancelled_on_behalf_of {
        canceller += &format!(", on behalf of {}", format_units(&[unit], picture));
    }
    let (title, acknowledgers) = match (&emergency.cancelled_by, &emergency.acknowledged_by[..]) {
        (None, []) => ("EMERGENCY", "nobody yet".to_owned()),
        (None, signatures) => ("EMERGENCY", format_signatures(signatures)),
        (Some(_), signatures) => ("Cancelled emergency", format_signatures(signatures)),
    };
    let details = vec![
        ("text", emergency.text.clone()),
        ("acknowledged by", acknowledgers),
        ("cancelled by", canceller),
    ];
    (
        format_heading(title, &emergency.id, &emergency.signed_by),
        details,
    )
}

fn describe_order(order: &Order, messages: &Messages, picture: &Picture) -> Block {
    let own_unit = messages.own_id;
    let is_unanswered =
        order.not_received.contains(&own_unit) || order.received.contains(&own_unit);
    let title = match &order.superseded_by {
        Some(id) if messages.orders.iter().all(|other| other.id != *id) => {
            "SUPERSEDED, ASK COMMAND: order"
        }
        Some(_) => "Superseded order",
        None if order.disputed_by.is_some() => "MAY BE SUPERSEDED, ASK COMMAND: order",
        None if is_unanswered => "ORDER TO ACKNOWLEDGE",
        None => "Order",
    };
    let format_id = |id: &Option<String>| id.as_deref().map_or("", shorten_id).to_owned();
    let details = vec![
        ("text", order.text.clone()),
        ("supersedes", format_id(&order.supersedes)),
        ("superseded by", format_id(&order.superseded_by)),
        (
            "disputed by",
            format_signatures(order.disputed_by.as_slice()),
        ),
        ("no receipt", format_units(&order.not_received, picture)),
        ("received", format_units(&order.received, picture)),
        ("acknowledged", format_units(&order.acknowledged, picture)),
    ];
    (format_heading(title, &order.id, &order.signed_by), details)
}

fn describe_text(text: &Text) -> Block {
    let details = vec![
        ("text", text.text.clone()),
        ("received by", format_signatures(&text.received_by)),
        ("acknowledged by", format_signatures(&text.acknowledged_by)),
    ];
    (format_heading("Text", &text.id, &text.signed_by), details)
}

fn format_heading(title: &str, id: &str, signature: &Signature) -> String {
    format!(
        "{title} {} from {}",
        shorten_id(id),
        format_signature(signature)
    )
}

fn shorten_id(id: &str) -> &str {
    id.get(..SHORT_ID_LENGTH).unwrap_or(id)
}

pub(super) fn format_signature(signature: &Signature) -> String {
    let time = signature.time.as_deref().unwrap_or("an unknown time");
    let text = format!("{} at {time}", signature.callsign);
    match signature.trust {
        Trust::Trusted => text,
        trust => format!("{text} (its key is {})", to_variant_name(&trust)),
    }
}

fn format_signatures(signatures: &[Signature]) -> String {
    Vec::from_iter(signatures.iter().map(format_signature)).join("; ")
}

fn format_units(units: &[UnitId], picture: &Picture) -> String {
    let format_unit = |unit: &UnitId| {
        (picture.find_callsign(*unit)).map_or(format!("unit {unit}"), str::to_owned)
    };
    Vec::from_iter(units.iter().map(format_unit)).join(", ")
}
