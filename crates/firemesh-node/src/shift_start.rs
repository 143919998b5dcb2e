//! A unit that is switched on long after it was stood down is on duty again.

use firemesh_types::{DutyState, MessageBody, UnixMs};

use crate::shared::NodeState;

/// An earlier start is a restart within the same rest.
const MIN_REST_MS: UnixMs = 3_600_000;

/// Without it, yesterday's end of shift would hide today's silence.
pub(crate) fn find_return_to_duty(state: &NodeState) -> Option<MessageBody> {
    let (shown, duty) = state.messages.get_duty(state.own_unit)?;
    let rest_ms =
        (state.get_gnss_time_ms(state.started_at)?).saturating_sub(shown.message.time_ms?);
    let body = MessageBody::Duty {
        unit: state.own_unit,
        state: DutyState::OnDuty,
    };
    (matches!(duty, DutyState::OffShift | DutyState::Released) && rest_ms >= MIN_REST_MS)
        .then_some(body)
}

#[cfg(test)]
mod tests {
    use firemesh_types::{KeyId, Message, MessageId, ShownMessage, TimeBase, Trust, UnitId};

    use super::*;

    #[test]
    fn only_a_start_after_an_hour_of_rest_ends_it() {
        let is_returning = |duty, rest_ms: UnixMs| {
            let (unit, time_base) = (UnitId(0), TimeBase { offset_micros: 0 });
            let mut state = NodeState::new(unit, 500);
            state.time_base = Some(time_base);
            let message = Message {
                id: MessageId::MIN,
                key: KeyId { unit, epoch: 0 },
                time_ms: Some(time_base.to_unix_ms(state.started_at) - rest_ms),
                serial: 0,
                body: MessageBody::Duty { unit, state: duty },
            };
            let trust = Trust::Trusted;
            (state.messages).insert_message(&ShownMessage { message, trust });
            find_return_to_duty(&state).is_some()
        };
        assert!(is_returning(DutyState::OffShift, MIN_REST_MS));
        assert!(is_returning(DutyState::Released, MIN_REST_MS));
        assert!(!is_returning(DutyState::OffShift, MIN_REST_MS - 1));
        assert!(!is_returning(DutyState::Landed, MIN_REST_MS));
        assert!(!is_returning(DutyState::OnDuty, MIN_REST_MS));
    }
}
