# A missing unit was taken for a resting one

**Found by** models that did not write the code, on unchanged processes of 0.5.0 with mock autopilots and receivers.

## `landed` needed no evidence

**How it showed.** The node signed `landed`, so the drone was never `overdue`, after a parachute descent, a fall during 6 s of silence, a fall with a disarming 10 s later, a descent of 4.5 m/s into the ground,
a far landing after a restart, and an arming attempt at a crash site. A normal landing read "may have crashed" after a restart in flight, and with a separate receiver.

**Cause.** A landing was any disarming without a bad sample in its last 5 s, within 300 m of the first armed position that the process had seen.

**Fix.** A sign of a crash now stands until the vehicle has descended gently under power. Waiting clears nothing. The signs are a reported failure, a descent over 3 m/s, a descent while disarmed, a stop of over 2 g,
motion during a silence, a late first position, and a restart. The takeoff is a position on the ground, and is stored for the flight. An arming without motion only restores the state before it. The node requests the position itself.
ArduCopter's `parachute_release` sends an INFO text and disarms, so the descent is the evidence and not the text.

The first version required 5 s of gentle descent after any sign, and took two mock landings with 3 s for crashes. A pilot's flare is as short, so a sign in the motion needs 2 s, and a reported failure still 5 s.

**Tests.** `sign_of_a_crash_outlasts_any_time_until_the_disarming`, `descent_during_a_silence_is_no_landing`, `restart_in_flight_measures_from_the_stored_takeoff_or_from_none`, `arming_without_motion_is_no_landing`, `flight_whose_first_position_is_at_its_end_is_not_unmoved`,
`arming_without_a_flight_restores_the_state_before_it`, `landed_state_and_position_are_requested_only_while_they_are_missing`. The tests' vehicle now starts on the ground and climbs, where it had been armed at one height.

**Cost.** A hard or belly landing sends command a text. **Open.** A descent under 3 m/s into trees or water near the takeoff is a landing in every message. The thresholds have met no real autopilot.

## An armed drone read `landed` for up to 11 s

The thread waited for the disk, or `landed` had used up the rate. It now waits for no disk, and `landed` waits while under three states of the rate are left. Test: `repeated_arming_stays_within_the_rate_and_ends_as_landed`.

## A stood-down drone flew without alerts

One position decided, so a hover or an unknown velocity counted as rest. Each node now ends the stand-down once two successive intervals of 3 s show flight, until the state is set again.
Test: `flight_ends_a_stand_down_until_it_is_set_again`. **Cost:** a powered drone on a truck counts as flown. **Open:** a node that has not seen the flight, as after a restart, takes the hover for rest.

## A restart ended `overdue` for a silent crew that never had a fix

Its notices were only in memory. The node now stores those units, and they are overdue from its next start until they report or are stood down. Test: `unit_without_a_fix_is_overdue_after_a_restart`.
