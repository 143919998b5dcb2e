//! What signed messages contribute to the alerts.

use firemesh_alerts::StandDown;
use firemesh_types::{MessageId, ReceiptState, Trust, UnitId};
use serde::{Deserialize, Serialize};

use crate::messages::MessageBoard;
use crate::shared::NodeState;

/// The newest open emergency of a unit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EmergencyDetails {
    pub message_id: String,
    pub text: String,
    /// Callsigns, those with the command role first, and at most [`MAX_CALLSIGN_COUNT`].
    pub acknowledged_by: Vec<String>,
    pub acknowledgement_count: usize,
}

/// Bounds an alert's size. `/v1/messages` has all.
const MAX_CALLSIGN_COUNT: usize = 3;

impl EmergencyDetails {
    pub(super) fn build(state: &NodeState, id: MessageId) -> Self {
        let text = (state.messages.get_message(id)).and_then(|shown| shown.message.body.get_text());
        let units = list_acknowledging_units(state, id);
        Self {
            message_id: id.to_string(),
            text: text.unwrap_or_default().to_owned(),
            acknowledged_by: (units.iter().take(MAX_CALLSIGN_COUNT))
                .map(|&unit| state.get_callsign(unit).to_owned())
                .collect(),
            acknowledgement_count: units.len(),
        }
    }
}

/// Returns the other units that have acknowledged `id` under a trusted key, command first.
pub(crate) fn list_acknowledging_units(state: &NodeState, id: MessageId) -> Vec<UnitId> {
    let author = (state.messages.get_message(id)).map(|shown| shown.message.key.unit);
    let mut units = Vec::from_iter(
        (state.messages.iter_receipts(id))
            .filter(|(shown, state)| {
                *state == ReceiptState::Acknowledged && shown.trust == Trust::Trusted
            })
            .map(|(shown, _)| shown.message.key.unit)
            .filter(|&unit| Some(unit) != author),
    );
    units.sort_by_key(|&unit| !state.has_command_role(unit));
    units
}

/// Returns the open emergencies by unit, and each unit's newest last.
pub(super) fn list_open_emergencies(board: &MessageBoard) -> Vec<(UnitId, MessageId)> {
    let mut messages = Vec::from_iter(board.iter_open_emergencies().map(|shown| &shown.message));
    messages.sort_by_key(|message| (message.key, message.serial));
    Vec::from_iter(
        messages
            .iter()
            .map(|message| (message.key.unit, message.id)),
    )
}

/// A stand-down under a key that is no longer trusted ends no alarm, because a thief may have signed it.
pub(crate) fn find_stand_down(board: &MessageBoard, unit: UnitId) -> Option<StandDown> {
    let (shown, state) = board.get_duty(unit)?;
    (state.is_stood_down() && shown.trust == Trust::Trusted).then_some(StandDown {
        time_ms: shown.message.time_ms,
    })
}
