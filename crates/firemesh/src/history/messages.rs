//! The rows of `firemesh history --messages`.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use firemesh_interop::time::try_format_time;
use firemesh_interop::zone::ZoneGeometry;
use firemesh_node::api::to_variant_name;
use firemesh_node::history::{HistoryReader, PointTrust};
use firemesh_types::{Message, MessageBody, UnitId, UnitSet, UnixMs};
use serde::Serialize;

pub const MESSAGE_COLUMNS: &str = "time,signed_time,kind,callsign,state,units,text,message_id,refers_to,key_epoch,trust,\
    expiry_time,radius_m,geometry";

#[derive(Serialize)]
pub struct MessageRow {
    /// When this node first showed it.
    time: Option<String>,
    signed_time: Option<String>,
    kind: &'static str,
    callsign: String,
    state: Option<String>,
    /// The addressees, the units of a tally, or the unit that it is about or on behalf of.
    units: String,
    text: Option<String>,
    message_id: String,
    refers_to: Option<String>,
    key_epoch: u16,
    trust: PointTrust,
    /// The last three are a zone's.
    expiry_time: Option<String>,
    radius_m: Option<f64>,
    geometry: Option<ZoneGeometry>,
}

/// With `unit`, it keeps the messages that the unit signed or that name it, and the answers to its own.
pub fn list_message_rows(
    reader: &HistoryReader,
    messages: &[(Option<UnixMs>, Message)],
    unit: Option<UnitId>,
    times_ms: &RangeInclusive<UnixMs>,
) -> Vec<MessageRow> {
    let callsigns = BTreeMap::from_iter(
        reader
            .list_units()
            .into_iter()
            .map(|unit| (unit.unit, unit.callsign)),
    );
    let format_unit = |unit: &UnitId| {
        callsigns
            .get(unit)
            .cloned()
            .unwrap_or(format!("unit {unit}"))
    };
    let signers = BTreeMap::from_iter(
        messages
            .iter()
            .map(|(_, message)| (message.id, message.key.unit)),
    );
    let mut rows = Vec::new();
    for (time_ms, message) in messages {
        if !is_in_range(*time_ms, message.time_ms, times_ms) {
            continue;
        }
        let body = &message.body;
        let (text, refers_to) = match body {
            MessageBody::Division { division: text, .. } | MessageBody::Name { name: text, .. } => {
                (Some(&**text), None)
            }
            MessageBody::Order { supersedes, .. } => (body.get_text(), *supersedes),
            MessageBody::Zone(zone) => (Some(&*zone.name), None),
            _ => (body.get_text(), body.get_target()),
        };
        let zone = body.get_zone();
        let (geometry, radius_m) = zone
            .map(|zone| ZoneGeometry::from_shape(&zone.shape))
            .unzip();
        let answered_unit = body.get_target().and_then(|id| signers.get(&id).copied());
        for (kind, state, units) in describe_body(body) {
            let is_concerned = |unit| {
                message.key.unit == unit || answered_unit == Some(unit) || units.contains(&unit)
            };
            if unit.is_none_or(is_concerned) {
                rows.push(MessageRow {
                    time: time_ms.and_then(try_format_time),
                    signed_time: message.time_ms.and_then(try_format_time),
                    kind,
                    callsign: format_unit(&message.key.unit),
                    state,
                    units: Vec::from_iter(units.iter().map(format_unit)).join("; "),
                    text: text.map(str::to_owned),
                    message_id: message.id.to_string(),
                    refers_to: refers_to.map(|id| id.to_string()),
                    key_epoch: message.key.epoch,
                    trust: reader.get_trust(message.key),
                    expiry_time: zone.and_then(|zone| try_format_time(zone.expiry_ms)),
                    radius_m: radius_m.flatten(),
                    geometry: geometry.clone(),
                });
            }
        }
    }
    rows
}

/// A message belongs to the time of its signature, and to the time at which it arrived. An undated
/// one may have been signed at any time before it arrived.
fn is_in_range(
    shown_ms: Option<UnixMs>,
    signed_ms: Option<UnixMs>,
    times_ms: &RangeInclusive<UnixMs>,
) -> bool {
    match signed_ms {
        Some(signed_ms) => [signed_ms]
            .iter()
            .chain(&shown_ms)
            .any(|time_ms| times_ms.contains(time_ms)),
        None => shown_ms.is_none_or(|shown_ms| shown_ms >= *times_ms.start()),
    }
}

/// Returns the kind, the state and the units of each row. A tally has a row for each state.
fn describe_body(body: &MessageBody) -> Vec<(&'static str, Option<String>, Vec<UnitId>)> {
    let list_units = |units: &UnitSet| Vec::from_iter(units.iter());
    vec![match body {
        MessageBody::Emergency { .. } => ("emergency", None, Vec::new()),
        MessageBody::Cancellation { on_behalf_of, .. } => {
            ("cancellation", None, Vec::from_iter(*on_behalf_of))
        }
        MessageBody::Receipt { state, .. } => ("receipt", Some(to_variant_name(state)), Vec::new()),
        MessageBody::Duty { unit, state } => ("duty", Some(to_variant_name(state)), vec![*unit]),
        MessageBody::Order { addressees, .. } => ("order", None, list_units(addressees)),
        MessageBody::Supersession { .. } => ("supersession", None, Vec::new()),
        MessageBody::Zone(zone) => ("zone", Some(to_variant_name(&zone.kind)), Vec::new()),
        MessageBody::Traffic(_) => ("traffic", None, Vec::new()),
        MessageBody::Text { .. } => ("text", None, Vec::new()),
        MessageBody::Division { unit, .. } => ("division", None, vec![*unit]),
        MessageBody::Name { unit, .. } => ("name", None, vec![*unit]),
        MessageBody::Tally {
            received,
            acknowledged,
            ..
        } => {
            let lists = [("received", received), ("acknowledged", acknowledged)].into_iter();
            return (lists.filter(|(_, units)| !units.is_empty()))
                .map(|(state, units)| ("tally", Some(state.to_owned()), list_units(units)))
                .collect();
        }
    }]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn message_is_selected_by_either_of_its_times() {
        for (shown_ms, signed_ms, expected) in [
            (Some(90), Some(15), true),
            (Some(15), Some(5), true),
            (None, Some(15), true),
            (Some(90), None, true),
            (None, None, true),
            (Some(5), None, false),
            (Some(90), Some(80), false),
        ] {
            let is_selected = is_in_range(shown_ms, signed_ms, &(10..=20));
            assert_eq!(is_selected, expected, "{shown_ms:?} {signed_ms:?}");
        }
    }
}
