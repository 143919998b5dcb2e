//! Sets a drone's duty state from its autopilot.

use std::io;
use std::thread;
use std::time::Duration;

use firemesh_interop::mavlink::FlightPhase;
use firemesh_types::{DutyState, MessageBody, MessageRefusal, UnitId};

use super::Autopilot;
use crate::essential_thread::spawn_essential_thread;
use crate::handle::NodeHandle;
use crate::warning::ThrottledWarning;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A key may replace one message in this time.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) fn start_duty_updates(autopilot: Autopilot, node: NodeHandle) -> io::Result<()> {
    let update_duty = move || {
        let (mut handled_phase, mut warning) = (None, ThrottledWarning::default());
        loop {
            thread::sleep(POLL_INTERVAL);
            let (unit, is_airborne, duty) = node.read_state(|state| {
                let own = state
                    .units
                    .get(state.own_unit.to_index())
                    .and_then(Option::as_ref);
                let is_airborne = own.is_some_and(|own| own.profile.kind.is_airborne());
                let duty = state
                    .messages
                    .get_duty(state.own_unit)
                    .map(|(_, duty)| duty);
                (state.own_unit, is_airborne, duty)
            });
            let Some(phase) = autopilot.get_flight_phase().filter(|_| is_airborne) else {
                continue;
            };
            let is_new = handled_phase.as_ref() != Some(&phase);
            let bodies = select_messages(unit, &phase, is_new, duty);
            if !bodies.is_empty()
                && let Err(refusal) = node.send_messages(bodies)
                // The node spreads what its disk does not take, so a repeat would be a second text.
                && !matches!(refusal, MessageRefusal::NotSaved(_))
            {
                warning.print(format_args!("cannot sign the autopilot's state: {refusal}"));
                thread::sleep(RETRY_INTERVAL);
                continue;
            }
            handled_phase = Some(phase);
        }
    };
    spawn_essential_thread("flight-duty", update_duty)
}

/// An armed vehicle is on duty whatever a person has set. On the ground, the person decides.
///
/// Arming always signs a state, so that a node which restarts in a wreck does not take it for parked.
fn select_messages(
    unit: UnitId,
    phase: &FlightPhase,
    is_new_phase: bool,
    duty: Option<DutyState>,
) -> Vec<MessageBody> {
    let set_duty = |state| vec![MessageBody::Duty { unit, state }];
    match (phase, duty) {
        (FlightPhase::Armed, Some(DutyState::OnDuty)) => Vec::new(),
        (FlightPhase::Armed, _) => set_duty(DutyState::OnDuty),
        _ if !is_new_phase => Vec::new(),
        (FlightPhase::Landed, None | Some(DutyState::OnDuty)) | (FlightPhase::Parked, None) => {
            set_duty(DutyState::Landed)
        }
        (FlightPhase::Landed | FlightPhase::Parked, _) => Vec::new(),
        (FlightPhase::Down(cause), _) => vec![MessageBody::Text {
            text: format!("Down, and may have crashed: {cause}. It stays on duty."),
        }],
    }
}
