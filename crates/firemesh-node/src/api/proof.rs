//! A unit's equivocation proof, as a file and as a description.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use firemesh_interop::time::try_format_time;
use firemesh_log::{HashedUpdate, Proof, Scheme};
use firemesh_types::{KeyId, Slot, UnitId};
use serde::{Deserialize, Serialize};

use super::context::Context;
use super::error::ApiError;
use super::track::Point;
use crate::handle::Command;
use crate::tracks::TrackPoint;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Parameters {
    /// Defaults to the unit's newest marked key.
    key_epoch: Option<u16>,
}

#[derive(Serialize)]
pub(super) struct ProofDescription {
    id: UnitId,
    key_epoch: u16,
    updates: [UpdateDescription; 2],
}

#[derive(Serialize)]
struct UpdateDescription {
    sequence: Slot,
    /// The start of the slot that `sequence` numbers.
    time: Option<String>,
    hash: String,
    previous_sequence: Option<Slot>,
    previous_hash: Option<String>,
    position: Option<Point>,
}

pub(super) async fn get_proof(
    State(context): State<Arc<Context>>,
    id: Result<Path<UnitId>, PathRejection>,
    parameters: Result<Query<Parameters>, QueryRejection>,
) -> Result<impl IntoResponse, ApiError> {
    let (key, file) = export_proof(&context, id?.0, parameters?.key_epoch).await?;
    let disposition = format!(
        "attachment; filename=\"unit-{}-key-{}.proof\"",
        key.unit, key.epoch
    );
    Ok(([(header::CONTENT_DISPOSITION, disposition)], file))
}

pub(super) async fn describe_proof(
    State(context): State<Arc<Context>>,
    id: Result<Path<UnitId>, PathRejection>,
    parameters: Result<Query<Parameters>, QueryRejection>,
) -> Result<Json<ProofDescription>, ApiError> {
    let (key, file) = export_proof(&context, id?.0, parameters?.key_epoch).await?;
    let make_error = |cause| {
        ApiError(
            StatusCode::INTERNAL_SERVER_ERROR,
            format!("cannot verify the proof: {cause}"),
        )
    };
    let authority_public_key = (context.node.read_state(|state| state.authority_public_key))
        .ok_or_else(|| make_error("the authority's public key is unknown".to_owned()))?;
    // The protocol holds only proofs of its own scheme.
    let proof = Proof::verify_exported(&file, &authority_public_key, &Scheme::ALL)
        .map_err(|error| make_error(error.to_string()))?;
    let slot_ms = proof.certificate().slot_ms;
    let updates = (proof.get_conflicting_updates()).map(|update| describe_update(update, slot_ms));
    Ok(Json(ProofDescription {
        id: key.unit,
        key_epoch: key.epoch,
        updates,
    }))
}

async fn export_proof(
    context: &Context,
    id: UnitId,
    key_epoch: Option<u16>,
) -> Result<(KeyId, Vec<u8>), ApiError> {
    let make_not_found_error = || {
        let key = key_epoch.map_or_else(String::new, |epoch| format!("key epoch {epoch} of "));
        ApiError(
            StatusCode::NOT_FOUND,
            format!("this node holds no proof against {key}unit {id}"),
        )
    };
    let key = context.node.read_state(|state| {
        let keys = state.marked_keys.iter().copied();
        keys.filter(|key| key.unit == id && key_epoch.is_none_or(|epoch| epoch == key.epoch))
            .max()
    });
    let key = key.ok_or_else(make_not_found_error)?;
    let file = context
        .request_reply(|reply| Command::ExportProof { key, reply })
        .await?;
    Ok((key, file.ok_or_else(make_not_found_error)?))
}

fn describe_update(hashed: &HashedUpdate, slot_ms: u32) -> UpdateDescription {
    let update = hashed.update();
    UpdateDescription {
        sequence: update.slot,
        time: (update.slot.checked_mul(slot_ms.into()))
            .and_then(|time_ms| try_format_time(time_ms.try_into().ok()?)),
        hash: hex::encode(hashed.hash()),
        previous_sequence: update.previous.map(|link| link.slot),
        previous_hash: update.previous.map(|link| hex::encode(link.hash)),
        position: update
            .report
            .fix
            .map(|fix| TrackPoint::new(fix, hashed.key().epoch).into()),
    }
}
