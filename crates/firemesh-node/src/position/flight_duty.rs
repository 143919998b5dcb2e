//! Sets a drone's duty state from its autopilot.

use std::io;
use std::thread;
use std::time::Duration;

use firemesh_interop::mavlink::FlightPhase;
use firemesh_types::{DutyState, MessageBody, Monotonic, UnitId};

use super::Autopilot;
use crate::clock::read_monotonic_clock;
use crate::essential_thread::spawn_essential_thread;
use crate::handle::NodeHandle;
use crate::warning::ThrottledWarning;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// After a refusal.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A key earns one duty state in this time, and may sign nine at once.
const DUTY_INTERVAL: Duration = Duration::from_secs(10);
/// `landed` waits while more states than this are unearned, so that `on_duty` never has to.
const MAX_USED_COUNT: u32 = 6;

pub(crate) fn start_duty_updates(autopilot: Autopilot, node: NodeHandle) -> io::Result<()> {
    let update_duty = move || {
        let (mut selector, mut warning) = (DutySelector::default(), ThrottledWarning::default());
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
            let mut updated = selector.clone();
            // The node spreads a message whether or not its disk takes it.
            if let Some(body) = updated.select_message(read_monotonic_clock(), unit, phase, duty)
                && let Err(refusal) = node.sign_messages(vec![body], drop)
            {
                warning.print(format_args!("cannot sign the autopilot's state: {refusal}"));
                thread::sleep(RETRY_INTERVAL);
                continue;
            }
            selector = updated;
        }
    };
    spawn_essential_thread("flight-duty", update_duty)
}

#[derive(Clone, Default)]
struct DutySelector {
    phase: Option<FlightPhase>,
    /// The vehicle has landed, or was at rest before an arming, and `landed` is not signed yet.
    is_landed_due: bool,
    /// When the key has earned back the states that were signed here.
    refill_at: Monotonic,
}

impl DutySelector {
    /// An armed vehicle is on duty whatever a person has set. On the ground, the person decides.
    ///
    /// Arming always signs a state, so that a node which restarts in a wreck does not take it for
    /// parked. An arming without a flight undoes only that state, so a downed drone stays on duty.
    fn select_message(
        &mut self,
        now: Monotonic,
        unit: UnitId,
        phase: FlightPhase,
        duty: Option<DutyState>,
    ) -> Option<MessageBody> {
        let is_new_phase = self.phase.replace(phase.clone()).as_ref() != Some(&phase);
        let state = match phase {
            FlightPhase::Armed if duty == Some(DutyState::OnDuty) => return None,
            FlightPhase::Armed => {
                self.is_landed_due = true;
                DutyState::OnDuty
            }
            FlightPhase::Down(cause) => {
                self.is_landed_due = false;
                return is_new_phase.then(|| MessageBody::Text {
                    text: format!("Down, and may have crashed: {cause}. It stays on duty."),
                });
            }
            FlightPhase::Landed | FlightPhase::Parked | FlightPhase::Unmoved => {
                self.is_landed_due |=
                    is_new_phase && (phase == FlightPhase::Landed || duty.is_none());
                self.is_landed_due &= !duty.is_some_and(DutyState::is_stood_down);
                if !self.is_landed_due || self.refill_at - now > DUTY_INTERVAL * MAX_USED_COUNT {
                    return None;
                }
                self.is_landed_due = false;
                DutyState::Landed
            }
        };
        self.refill_at = now.max(self.refill_at) + DUTY_INTERVAL;
        Some(MessageBody::Duty { unit, state })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Drone {
        selector: DutySelector,
        duty: Option<DutyState>,
        now: Monotonic,
        signed_count: u32,
    }

    impl Drone {
        /// Returns the duty state after a second of `phase`.
        fn report_phase(&mut self, phase: FlightPhase) -> Option<DutyState> {
            self.now = self.now + Duration::from_secs(1);
            let body = (self.selector).select_message(self.now, UnitId(0), phase, self.duty);
            if let Some(MessageBody::Duty { state, .. }) = body {
                (self.duty, self.signed_count) = (Some(state), self.signed_count + 1);
            }
            self.duty
        }
    }

    #[test]
    fn arming_without_a_flight_restores_the_state_before_it() {
        let mut drone = Drone::default();
        drone.report_phase(FlightPhase::Armed);
        assert_eq!(
            drone.report_phase(FlightPhase::Unmoved),
            Some(DutyState::Landed)
        );
        drone.report_phase(FlightPhase::Armed);
        drone.report_phase(FlightPhase::Down(String::new()));
        for _restart in 0..2 {
            drone.report_phase(FlightPhase::Armed);
            assert_eq!(
                drone.report_phase(FlightPhase::Unmoved),
                Some(DutyState::OnDuty)
            );
            drone.selector = DutySelector::default();
        }
    }

    #[test]
    fn repeated_arming_stays_within_the_rate_and_ends_as_landed() {
        let mut drone = Drone::default();
        for _ in 0..100 {
            assert_eq!(
                drone.report_phase(FlightPhase::Armed),
                Some(DutyState::OnDuty)
            );
            let earned_count = (drone.now - Monotonic::default()).as_secs() / 10;
            assert!(u64::from(drone.signed_count) <= 9 + earned_count);
            drone.report_phase(FlightPhase::Unmoved);
        }
        assert!(
            (0..30).any(|_| drone.report_phase(FlightPhase::Unmoved) == Some(DutyState::Landed))
        );
    }
}
