# Three faults of the fixes for zones, ADS-B and landings

**Found by** a model that did not write the code, on unchanged processes with mock receivers, autopilots and TAK clients. The last two had worked in 0.5.0.

## Two zones were one alert in TAK

Each zone had its own alert, but its CoT uid named only the kind and the unit. So a second drop zone raised nothing new at a client. The uid now ends with the zone's id.
An alert from a log of 0.5.0 is cancelled under its old uid. Test: `each_zone_has_its_own_id_and_an_alert_of_0_5_0_keeps_its_id`.

## Prompt ADS-B lines counted as late

Every aircraft vanished after the receiver's clock was corrected to slightly ahead of the host's, and with lines that have a constant time. Agreement with the host counted from one side only, and a time that
never changes was taken for a growing delay. Tests: `corrected_receiver_clock_may_be_slightly_ahead_of_the_hosts`, `constant_time_gives_no_delay`.
**Open:** a clock that is slewed back, or that stops later, looks like a slow link until it agrees with the host's.

## A pause in the flare read as a crash

The gentle descent was timed by arrival, so a backlog counted as no time, and a stalled sample as seconds. It is now timed by the autopilot's uptime.
Test: `gentle_descent_is_timed_by_the_autopilot_and_not_by_its_arrival`.
