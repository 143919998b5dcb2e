//! Which messages a request for zones becomes.

use std::collections::BTreeSet;

use axum::http::StatusCode;
use firemesh_interop::zone::is_generic_name;
use firemesh_types::{MessageBody, MessageId, MessageRefusal, ShownMessage, Zone, ZoneKind};
use serde::{Deserialize, Serialize};

use super::error::ApiError;
use crate::zones::{ZoneView, compute_drawing_tag, is_same_zone, make_withdrawal};

/// Marks a request's zones as those of a file, which may be older than what the mesh holds.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ZoneImport {
    /// Identifies the file, and the selection from it.
    pub source: String,
    #[serde(default)]
    pub restores_withdrawn: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SavedZones {
    /// Of the signed zones in the request's order, and then of the withdrawals.
    pub ids: Vec<String>,
    /// The imported zones that are not signed, because they were withdrawn.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub omitted_indexes: Vec<usize>,
    /// The zones that are withdrawn, because the import has another shape under their name.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub moved_ids: Vec<String>,
}

/// The messages to sign, and the response without its `ids`.
pub(super) type ZonePlan = (Vec<MessageBody>, SavedZones);

/// Refuses a zone that was renewed meanwhile under another id, because the user would take its renewal for withdrawn.
pub(super) fn plan_withdrawal(view: &ZoneView, id: MessageId) -> Result<ZonePlan, ApiError> {
    let zone = (view.board.get_zone(id)).ok_or(MessageRefusal::UnknownMessage(id))?;
    if view.board.get_cancellation(id).is_some()
        && let Some((renewal, _)) = view.iter_zones().find(|(_, held)| is_same_zone(held, zone))
    {
        let message = format!(
            "the zone was renewed meanwhile, and is in effect as {}; withdraw that",
            renewal.message.id
        );
        return Err(ApiError(StatusCode::CONFLICT, message));
    }
    Ok((vec![make_withdrawal(id)], SavedZones::default()))
}

/// Each of `requests` is a zone and the id that it replaces.
pub(super) fn plan_zones(
    view: &ZoneView,
    requests: Vec<(Zone, Option<MessageId>)>,
    import: Option<&ZoneImport>,
) -> Result<ZonePlan, ApiError> {
    let file_tag =
        import.and_then(|import| compute_drawing_tag(&format!("file:{}", import.source)));
    let (held_zones, mut saved) = (view.iter_zones(), SavedZones::default());
    let (mut zones, mut replaced_ids) = (Vec::<Zone>::new(), BTreeSet::new());
    for (index, (mut zone, replaces)) in requests.into_iter().enumerate() {
        if import.is_some_and(|import| !import.restores_withdrawn) && view.is_withdrawn(&zone, None)
        {
            saved.omitted_indexes.push(index);
            continue;
        }
        let renewed = Vec::from_iter(
            (held_zones.clone())
                .filter(|(shown, held)| view.is_own(shown) && is_same_zone(held, &zone)),
        );
        replaced_ids.extend(renewed.iter().map(|(shown, _)| shown.message.id));
        // With another tag it could not keep its id.
        zone.drawing_tag = renewed
            .first()
            .map_or(file_tag, |(_, held)| held.drawing_tag);
        if let Some(id) = replaces {
            let replaced = (view.board.get_zone(id)).ok_or(MessageRefusal::UnknownMessage(id))?;
            // A client's repeat of its drawing would undo a changed zone that had its tag.
            if is_same_zone(replaced, &zone) {
                zone.drawing_tag = replaced.drawing_tag.or(zone.drawing_tag);
            }
            if view.board.get_cancellation(id).is_none() {
                replaced_ids.insert(id);
            } else if !held_zones
                .clone()
                .any(|(_, held)| is_same_zone(held, &zone))
            {
                // A repeated request would have found its own zone in effect.
                return Err(ApiError(
                    StatusCode::CONFLICT,
                    format!(
                        "zones[{index}]: the zone that it replaces was withdrawn or changed meanwhile"
                    ),
                ));
            }
        }
        zones.push(zone);
    }
    if zones.is_empty() {
        let message = "each of the zones was withdrawn; to sign them again, import with --restore";
        return Err(ApiError(StatusCode::CONFLICT, message.to_owned()));
    }
    let is_moved = |(shown, held): &(&ShownMessage, &Zone)| {
        let has_same_name = |zone: &Zone| {
            zone.kind == held.kind && zone.name.to_lowercase() == held.name.to_lowercase()
        };
        // Two files may each number their spot fires from 1, and a fire does not move.
        let is_same_item = held.drawing_tag == file_tag
            || held.kind != ZoneKind::SpotFire && !is_generic_name(&held.name);
        import.is_some()
            && view.may_withdraw(shown)
            && is_same_item
            && zones.iter().any(has_same_name)
            && !zones.iter().any(|zone| is_same_zone(zone, held))
    };
    for (shown, _) in held_zones.filter(is_moved) {
        saved.moved_ids.push(shown.message.id.to_string());
        replaced_ids.insert(shown.message.id);
    }
    let bodies = (zones.into_iter().map(|zone| MessageBody::Zone(zone.into())))
        .chain(replaced_ids.into_iter().map(make_withdrawal));
    Ok((bodies.collect(), saved))
}
