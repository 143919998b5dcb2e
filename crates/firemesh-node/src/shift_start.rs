//! A unit that is switched on long after it was stood down is on duty again.

use firemesh_types::{DutyState, MessageBody, MessageId, UnixMs};

use crate::shared::NodeState;

/// An earlier start is a restart within the same rest.
const MIN_REST_MS: UnixMs = 3_600_000;

#[derive(Default)]
pub(crate) struct ShiftStart {
    /// The id of the unit's duty state on the disk at the start, if any. `None` before the first call.
    stored_id: Option<Option<MessageId>>,
}

impl ShiftStart {
    /// Without it, yesterday's end of shift would hide today's silence. Call it first once the stored messages are shown.
    pub fn find_return_to_duty(&mut self, state: &NodeState) -> Option<MessageBody> {
        let duty = state.messages.get_duty(state.own_unit);
        let stored_id = *(self.stored_id).get_or_insert(duty.map(|(shown, _)| shown.message.id));
        let (shown, duty) = duty?;
        let start_ms = state.get_gnss_time_ms(state.started_at)?;
        let has_rested = match shown.message.time_ms.filter(|time_ms| *time_ms <= start_ms) {
            Some(time_ms) => start_ms.saturating_sub(time_ms) >= MIN_REST_MS,
            // It precedes the start by an unknown time, since its own is missing or was ahead.
            None => stored_id == Some(shown.message.id),
        };
        let body = MessageBody::Duty {
            unit: state.own_unit,
            state: DutyState::OnDuty,
        };
        (matches!(duty, DutyState::OffShift | DutyState::Released) && has_rested).then_some(body)
    }
}

#[cfg(test)]
mod tests {
    use firemesh_types::{KeyId, Message, ShownMessage, TimeBase, Trust, UnitId};

    use super::*;

    /// `rest_ms` is from the message's time to the start. Unless `is_stored`, the message follows the start.
    fn is_returning(duty: DutyState, rest_ms: Option<UnixMs>, is_stored: bool) -> bool {
        let (unit, time_base) = (UnitId(0), TimeBase { offset_micros: 0 });
        let (mut state, mut shift_start) = (NodeState::new(unit, 500), ShiftStart::default());
        state.time_base = Some(time_base);
        if !is_stored {
            shift_start.find_return_to_duty(&state);
        }
        let message = Message {
            id: MessageId::MIN,
            key: KeyId { unit, epoch: 0 },
            time_ms: rest_ms.map(|rest_ms| time_base.to_unix_ms(state.started_at) - rest_ms),
            serial: 0,
            body: MessageBody::Duty { unit, state: duty },
        };
        let trust = Trust::Trusted;
        (state.messages).insert_message(&ShownMessage { message, trust });
        shift_start.find_return_to_duty(&state).is_some()
    }

    #[test]
    fn only_a_start_after_an_hour_of_rest_ends_it() {
        for is_stored in [false, true] {
            assert!(is_returning(
                DutyState::OffShift,
                Some(MIN_REST_MS),
                is_stored
            ));
            assert!(is_returning(
                DutyState::Released,
                Some(MIN_REST_MS),
                is_stored
            ));
            assert!(!is_returning(
                DutyState::OffShift,
                Some(MIN_REST_MS - 1),
                is_stored
            ));
            assert!(!is_returning(
                DutyState::Landed,
                Some(MIN_REST_MS),
                is_stored
            ));
            assert!(!is_returning(
                DutyState::OnDuty,
                Some(MIN_REST_MS),
                is_stored
            ));
        }
    }

    #[test]
    fn next_start_ends_one_without_a_time_or_from_the_future() {
        for rest_ms in [None, Some(-1000)] {
            assert!(is_returning(DutyState::OffShift, rest_ms, true));
            assert!(!is_returning(DutyState::OffShift, rest_ms, false));
        }
    }
}
