# ADS-B tracks were lost or misdated

**Found by** models that did not write the code, on unchanged processes of 0.5.0, with mocks that follow readsb, dump1090 and ArduPilot.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| 200 transponders on the ground evicted a helicopter 220 m away | The full table kept the lowest entries | Entries without a track go first, then the farthest and highest | `full_table_keeps_a_near_helicopter_beside_a_far_airport` |
| A departing helicopter was hidden for 10 s | readsb leaves the ground flag empty, and the last one stayed | Types 3 and 4 are airborne | `airborne_position_ends_the_ground_state_and_an_altitude_of_zero_is_unknown` |
| An aircraft at 0 m raised no conflict | dump1090 writes 0 for an altitude that it cannot decode | It is unknown | The same |
| A default ArduCopter gave no traffic | Nothing requested ADSB_VEHICLE | A request every 10 s, at 25 Hz, because `send_adsb_vehicle` sends one aircraft in each interval | `traffic_is_requested_from_an_autopilot_that_is_heard_and_again_later` |
| A lost aircraft read 0.8 s old, and was 5 s old | ArduPilot repeats a report with its first `tslc` | A moving aircraft's equal position ages from its first copy | `repeated_report_of_a_moving_aircraft_ages_from_its_first_copy` |
| A backlog of 25 s read as fresh, if it grew gradually or lasted 2 s | Each line became the reference | The least delayed line stays the reference, and the status names the delay | `gradual_and_lasting_delays_count_until_the_receivers_time_is_the_hosts` |
| An undefined emitter type dropped the report | The library refuses the message | The unread field is cleared before parsing | `aircraft_of_an_undefined_emitter_type_is_read` |
| Another vehicle's report on a shared link kept the aircraft from the own autopilot | Any sender counted as the own | Only the own system id does | `other_vehicles_traffic_is_reported_to_the_own_autopilot` |

**A delay or a step of the receiver's clock.** A reconnection would settle it, but not behind a relay that keeps the backlog. So a step needs evidence: the times go back, they agree with the host's clock in some zone,
or the delay appeared under an empty sky and has not shrunk in 2 s.

**Changed test.** `backlog_keeps_its_age_and_a_step_of_the_receivers_clock_hides_no_aircraft` rounds ages up, because the reference now allows for a drift of 0.1%.

**Cost.** ArduPilot also sends the node's own reports back, up to 25 of 50 bytes a second.

**Open.** A delay that begins under an empty sky and stays, or that a new connection starts with, is not seen. A broken antenna looks like an empty sky.
