//! The requests that make the node sign a message.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::rejection::PathRejection;
use axum::extract::{DefaultBodyLimit, FromRequest, Path, Request, State};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use firemesh_log::fold_callsign;
use firemesh_types::{
    DutyState, MessageBody, MessageId, MessageRefusal, ReceiptState, UnitId, UnitKind,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::context::Context;
use super::error::{ApiError, UNSAVED_STATUS};
use super::snapshot::Snapshot;
use crate::handle::Command;

/// Holds the id of every unit.
const MAX_BODY_BYTES: usize = 64 * 1024;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
pub(super) const EMERGENCY_PATH: &str = "/v1/emergencies";

pub(super) type SharedContext = State<Arc<Context>>;
pub(super) type Reply = Result<Json<MessageIds>, ApiError>;

/// The node has these messages on its disk.
#[derive(Debug, Serialize, Deserialize)]
pub struct MessageIds {
    pub ids: Vec<String>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TextRequest {
    pub text: String,
}

/// Without `units` or `divisions` it is for the node's own unit.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DutyRequest {
    pub state: DutyState,
    pub units: Option<Vec<UnitId>>,
    pub divisions: Option<Vec<String>>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OrderRequest {
    pub text: String,
    pub units: Vec<UnitId>,
    pub divisions: Vec<String>,
    pub everyone: bool,
    pub supersedes: Option<String>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AssignmentRequest {
    pub units: Vec<UnitId>,
    pub division: Option<String>,
    pub name: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct EmptyRequest {}

/// Which units a division's name selects. They differ after the retirement of a key that has assigned one.
#[derive(Clone, Copy)]
enum Membership {
    /// Without the units that a compromised key has moved, since those may work elsewhere.
    Shown,
    /// For a message that no unit of the division may miss.
    Possible,
}

/// No HTML form can send JSON's content type, so another site cannot post without a CORS preflight.
pub(super) struct JsonBody<T, const MAX_BYTES: usize = MAX_BODY_BYTES>(pub T);

impl<T: DeserializeOwned, S: Send + Sync, const MAX_BYTES: usize> FromRequest<S>
    for JsonBody<T, MAX_BYTES>
{
    type Rejection = ApiError;

    async fn from_request(mut request: Request, state: &S) -> Result<Self, ApiError> {
        DefaultBodyLimit::max(MAX_BYTES).apply(&mut request);
        match timeout(BODY_TIMEOUT, Json::from_request(request, state)).await {
            Ok(Ok(Json(body))) => Ok(Self(body)),
            Ok(Err(rejection)) if rejection.status() == StatusCode::PAYLOAD_TOO_LARGE => {
                let message = format!("the body is over the limit of {MAX_BYTES} bytes");
                Err(ApiError(rejection.status(), message))
            }
            Ok(Err(rejection)) => Err(ApiError(rejection.status(), rejection.body_text())),
            Err(_) => {
                let message = format!("the body took over {BODY_TIMEOUT:?}");
                Err(ApiError(StatusCode::REQUEST_TIMEOUT, message))
            }
        }
    }
}

impl From<MessageRefusal> for ApiError {
    fn from(refusal: MessageRefusal) -> Self {
        use MessageRefusal::*;
        let status = match refusal {
            TooLong { .. }
            | InvalidCharacter(..)
            | Empty(_)
            | InvalidShape(_)
            | InvalidTraffic
            | UnknownUnit(_) => StatusCode::UNPROCESSABLE_ENTITY,
            AlreadySuperseded(_) => StatusCode::UNPROCESSABLE_ENTITY,
            UnknownMessage(_) => StatusCode::NOT_FOUND,
            NoCommandRole(_) | NotAddressed(_) | RetiredKey | Outranked => StatusCode::FORBIDDEN,
            TooFrequent { .. } | UnreceivedTexts(_) | TooManyOrders(..) | TooManyZones(_) => {
                StatusCode::TOO_MANY_REQUESTS
            }
            NotSaved(_) => UNSAVED_STATUS,
            NoTime | DisputedTime | Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self(status, refusal.to_string())
    }
}

pub(super) fn build_router() -> Router<Arc<Context>> {
    Router::new()
        .route(EMERGENCY_PATH, post(raise_emergency))
        .route("/v1/emergencies/{id}/cancellation", post(cancel_emergency))
        .route(
            "/v1/messages/{id}/acknowledgement",
            post(acknowledge_message),
        )
        .route("/v1/duty", post(set_duty))
        .route("/v1/orders", post(send_order))
        .route("/v1/texts", post(send_text))
        .route("/v1/assignments", post(assign_units))
}

async fn raise_emergency(
    State(context): SharedContext,
    JsonBody(request): JsonBody<TextRequest>,
) -> Reply {
    let text = clean_text(&request.text);
    send_messages(&context, vec![MessageBody::Emergency { text }]).await
}

/// Ends the unit's earlier emergencies too, because its button may have been pressed many times.
/// A later one stays, because the user may not have seen it.
async fn cancel_emergency(
    State(context): SharedContext,
    id: Result<Path<String>, PathRejection>,
    _: JsonBody<EmptyRequest>,
) -> Reply {
    let (id, board) = (parse_id(&id?)?, context.node.get_message_board());
    let emergency = (board
        .iter_emergencies()
        .find(|shown| shown.message.id == id))
    .ok_or(MessageRefusal::UnknownMessage(id))?;
    let ids = (board.iter_earlier_emergencies(&emergency.message)).map(|other| other.id);
    let bodies = (ids.chain([id])).map(|target| MessageBody::Cancellation {
        target,
        on_behalf_of: None,
    });
    send_messages(&context, bodies.collect()).await
}

async fn acknowledge_message(
    State(context): SharedContext,
    id: Result<Path<String>, PathRejection>,
    _: JsonBody<EmptyRequest>,
) -> Reply {
    let (message, state) = (parse_id(&id?)?, ReceiptState::Acknowledged);
    send_messages(&context, vec![MessageBody::Receipt { message, state }]).await
}

async fn set_duty(
    State(context): SharedContext,
    JsonBody(request): JsonBody<DutyRequest>,
) -> Reply {
    let snapshot = Snapshot::capture(&context.node);
    let units = match (request.units, request.divisions) {
        (None, None) => BTreeSet::from([snapshot.own_unit]),
        (units, divisions) => {
            let divisions = divisions.unwrap_or_default();
            let membership = match request.state.is_stood_down() {
                true => Membership::Shown,
                false => Membership::Possible,
            };
            select_units(
                &snapshot,
                &units.unwrap_or_default(),
                &divisions,
                membership,
            )?
        }
    };
    let state = request.state;
    let bodies = (units.into_iter()).map(|unit| MessageBody::Duty { unit, state });
    send_messages(&context, bodies.collect()).await
}

async fn send_order(
    State(context): SharedContext,
    JsonBody(request): JsonBody<OrderRequest>,
) -> Reply {
    let snapshot = Snapshot::capture(&context.node);
    let mut addressees = select_units(
        &snapshot,
        &request.units,
        &request.divisions,
        Membership::Possible,
    )?;
    let everyone = snapshot.units.iter().filter(|_| request.everyone);
    addressees.extend(everyone.map(|unit| unit.profile.unit));
    let can_answer = |id: &UnitId| {
        *id != snapshot.own_unit
            && !snapshot.revoked_units.contains(id)
            && (snapshot.find_unit(*id)).is_some_and(|unit| unit.profile.kind != UnitKind::Repeater)
    };
    addressees.retain(|id| request.units.contains(id) || can_answer(id));
    let supersedes = request.supersedes.as_deref().map(parse_id).transpose()?;
    if let Some(earlier) = supersedes.and_then(|id| snapshot.messages.get_message(id))
        && let MessageBody::Order {
            addressees: earlier,
            ..
        } = &earlier.message.body
        && let Some(unit) = earlier
            .iter()
            .find(|unit| !addressees.contains(unit) && can_answer(unit))
    {
        return Err(refuse_request(format!(
            "the order to supersede is also for unit {unit}, which would be left without one"
        )));
    }
    let body = MessageBody::Order {
        text: clean_text(&request.text),
        addressees: addressees.into_iter().collect(),
        supersedes,
    };
    send_messages(&context, vec![body]).await
}

async fn send_text(
    State(context): SharedContext,
    JsonBody(request): JsonBody<TextRequest>,
) -> Reply {
    let text = clean_text(&request.text);
    send_messages(&context, vec![MessageBody::Text { text }]).await
}

async fn assign_units(
    State(context): SharedContext,
    JsonBody(request): JsonBody<AssignmentRequest>,
) -> Reply {
    let snapshot = Snapshot::capture(&context.node);
    let units = select_units(&snapshot, &request.units, &[], Membership::Shown)?;
    if request.division.is_none() && request.name.is_none() {
        return Err(refuse_request(
            "the request has neither a division nor a name".to_owned(),
        ));
    }
    let name = request.name.as_deref().map(str::trim);
    if let Some(name) = name.filter(|name| !name.is_empty()) {
        check_name(&snapshot, &units, name)?;
    }
    let mut bodies = Vec::new();
    for unit in units {
        bodies.extend(request.division.as_deref().map(|division| {
            let division = division.trim().to_owned();
            MessageBody::Division { unit, division }
        }));
        bodies.extend(
            name.map(str::to_owned)
                .map(|name| MessageBody::Name { unit, name }),
        );
    }
    send_messages(&context, bodies).await
}

/// Two units under one name would send help to the wrong one.
fn check_name(snapshot: &Snapshot, units: &BTreeSet<UnitId>, name: &str) -> Result<(), ApiError> {
    if units.len() > 1 {
        return Err(refuse_request(format!(
            "a name is for one unit, and units has {}",
            units.len()
        )));
    }
    let folded_name = fold_callsign(name);
    let mut profiles = snapshot.units.iter().map(|unit| &unit.profile);
    let competitor = profiles.find(|profile| {
        let names = [
            Some(&*profile.callsign),
            snapshot.messages.get_name(profile.unit),
        ];
        !units.contains(&profile.unit)
            && (names.into_iter().flatten()).any(|name| fold_callsign(name) == folded_name)
    });
    competitor.map_or(Ok(()), |profile| {
        Err(refuse_request(format!(
            "unit {} is already called {name:?}",
            profile.unit
        )))
    })
}

/// Refuses a division without a unit, which is probably misspelled.
fn select_units(
    snapshot: &Snapshot,
    units: &[UnitId],
    divisions: &[String],
    membership: Membership,
) -> Result<BTreeSet<UnitId>, ApiError> {
    if let Some(unit) = units.iter().find(|id| snapshot.find_unit(**id).is_none()) {
        return Err(MessageRefusal::UnknownUnit(*unit).into());
    }
    let mut selected = BTreeSet::from_iter(units.iter().copied());
    let folded_divisions =
        BTreeSet::from_iter(divisions.iter().map(|name| fold_callsign(name.trim())));
    let mut empty_divisions = folded_divisions.clone();
    for unit in &snapshot.units {
        let (board, id) = (&snapshot.messages, unit.profile.unit);
        let unit_divisions = match membership {
            Membership::Shown if board.is_division_disputed(id) => Vec::new(),
            Membership::Shown => Vec::from_iter(unit.get_division(board)),
            Membership::Possible => unit.list_possible_divisions(board),
        };
        for division in unit_divisions.into_iter().map(fold_callsign) {
            if folded_divisions.contains(&division) {
                empty_divisions.remove(&division);
                selected.insert(id);
            }
        }
    }
    match empty_divisions.first() {
        Some(division) => Err(refuse_request(format!(
            "no unit is in the division {division:?}"
        ))),
        None => Ok(selected),
    }
}

pub(super) async fn send_messages(context: &Context, bodies: Vec<MessageBody>) -> Reply {
    if bodies.is_empty() {
        return Err(MessageRefusal::Empty("the list of units").into());
    }
    let ids = (context.wait_for_reply(|reply| Command::SendMessages { bodies, reply })).await??;
    let ids = ids.iter().map(MessageId::to_string).collect();
    Ok(Json(MessageIds { ids }))
}

/// Browsers and Windows end lines with a carriage return too.
fn clean_text(text: &str) -> String {
    text.trim().replace("\r\n", "\n")
}

pub(super) fn parse_id(text: &str) -> Result<MessageId, ApiError> {
    (text.parse()).map_err(|message| ApiError(StatusCode::BAD_REQUEST, message))
}

pub(super) fn refuse_request(message: String) -> ApiError {
    ApiError(StatusCode::UNPROCESSABLE_ENTITY, message)
}
