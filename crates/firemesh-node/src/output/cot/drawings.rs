//! What the node signs for a client's drawing.

use std::net::IpAddr;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use firemesh_interop::cot::CotDrawing;
use firemesh_types::{MessageBody, MessageRefusal, ShownMessage, Trust, Zone, ZoneKind};

use super::source::EventSource;
use crate::zones::{
    ZoneView, compute_drawing_tag, is_same_zone, make_withdrawal, read_signing_time_ms,
};

/// The tags of the drawings whose store has no outcome yet. A client takes its zone's return for
/// a confirmation, so that waits.
#[derive(Clone, Default)]
pub(super) struct UnsavedDrawings(Arc<Mutex<Vec<Weak<Option<u32>>>>>);

impl UnsavedDrawings {
    pub fn list_tags(&self) -> Vec<u32> {
        let tags = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        Vec::from_iter(tags.iter().filter_map(|tag| *tag.upgrade()?))
    }

    /// `tag` is listed until the result is dropped.
    fn add_tag(&self, tag: Option<u32>) -> Arc<Option<u32>> {
        let (tag, mut tags) = (
            Arc::new(tag),
            self.0.lock().unwrap_or_else(PoisonError::into_inner),
        );
        tags.retain(|tag| tag.strong_count() > 0);
        tags.push(Arc::downgrade(&tag));
        tag
    }
}

/// Makes the zone that came from the drawing `uid` follow it. `drawing` is `None` for a deletion.
/// Signs nothing if the mesh has the zone already.
pub(super) fn sign_drawing(
    source: &EventSource,
    client: IpAddr,
    uid: &str,
    drawing: Option<&CotDrawing>,
    on_store: impl FnOnce(Result<(), MessageRefusal>) + Send + 'static,
) -> Result<(), String> {
    let drawing_tag = compute_drawing_tag(uid);
    // A simplification is slow, so it precedes the lock.
    let zone = drawing.and_then(|drawing| {
        let zone = convert_drawing(source, client, drawing, drawing.find_kind()?);
        Some(zone.map(|(zone, now_ms)| {
            (
                Zone {
                    drawing_tag,
                    ..zone
                },
                now_ms,
            )
        }))
    });
    let view = ZoneView::open(&source.handle);
    // Another node may have renewed it.
    let current =
        Vec::from_iter((view.iter_zones()).filter(|(_, held)| held.drawing_tag == drawing_tag));
    let describe_refusal = |cause: String| match current.is_empty() {
        true => cause,
        false => format!("{cause}. Its earlier version STAYS in effect"),
    };
    let zone = zone.transpose().map_err(describe_refusal)?;
    let is_unchanged = |held: &Zone| {
        zone.as_ref()
            .is_some_and(|(zone, _)| is_same_zone(held, zone))
    };
    // ATAK can send a drawing again every minute, which must neither use the quota nor undo a withdrawal.
    let is_fresh = |(shown, held): &(&ShownMessage, &Zone)| {
        is_unchanged(held)
            && shown.trust == Trust::Trusted
            && (zone.as_ref())
                .is_some_and(|(zone, now_ms)| held.expiry_ms > zone.expiry_ms.midpoint(*now_ms))
    };
    let fresh_id = current
        .iter()
        .find(|held| is_fresh(held))
        .map(|(shown, _)| shown.message.id);
    match (&zone, drawing) {
        (None, Some(_)) if current.is_empty() => {
            return Err("its name starts with no kind of zone, such as \"Spot fire\"".to_owned());
        }
        (None, None) if current.is_empty() => {
            return Err(
                "no zone in effect comes from that drawing; withdraw others on the node's map"
                    .to_owned(),
            );
        }
        (Some((zone, _)), _) if current.is_empty() && view.is_withdrawn(zone, drawing_tag) => {
            return Err("it was withdrawn; change it or draw it again".to_owned());
        }
        _ => {}
    }
    let outdated = (current.iter()).filter(|(shown, held)| {
        Some(shown.message.id) != fresh_id && (view.is_own(shown) || !is_unchanged(held))
    });
    let (withdrawn, kept): (Vec<_>, Vec<_>) = outdated
        .map(|(shown, _)| *shown)
        .partition(|shown| view.may_withdraw(shown));
    let new_zone = zone.filter(|_| fresh_id.is_none());
    let bodies = Vec::from_iter(
        (new_zone
            .map(|(zone, _)| MessageBody::Zone(zone.into()))
            .into_iter())
        .chain(
            withdrawn
                .iter()
                .map(|shown| make_withdrawal(shown.message.id)),
        ),
    );
    if !bodies.is_empty() {
        let unsaved_tag = source.unsaved_drawings.add_tag(drawing_tag);
        let on_store = move |result| {
            on_store(result);
            drop(unsaved_tag);
        };
        (source.handle.sign_messages(bodies, on_store))
            .map_err(|refusal| describe_refusal(refusal.to_string()))?;
    }
    match kept.first() {
        Some(shown) => Err(source.handle.read_state(|state| {
            let signer = state.get_callsign(shown.message.key.unit);
            format!(
                "the version that {signer} has signed STAYS in effect; ask command to withdraw it"
            )
        })),
        None => Ok(()),
    }
}

/// Also returns the time from which the zone's lifetime counts.
fn convert_drawing(
    source: &EventSource,
    client: IpAddr,
    drawing: &CotDrawing,
    kind: ZoneKind,
) -> Result<(Zone, i64), String> {
    if !kind.is_hazard() && !source.safety_zones_from.contains(&client) {
        return Err(format!("{client} is not in output.cot.safety_zones_from"));
    }
    let now_ms = read_signing_time_ms(&source.handle).map_err(|refusal| refusal.to_string())?;
    let zone = Zone {
        kind,
        name: drawing.format_name(),
        shape: drawing.to_shape(kind).map_err(|error| error.to_string())?,
        expiry_ms: now_ms + i64::from(kind.get_default_lifetime_s()) * 1000,
        drawing_tag: None,
        excluded_keys: Vec::new(),
    };
    Ok((zone, now_ms))
}
