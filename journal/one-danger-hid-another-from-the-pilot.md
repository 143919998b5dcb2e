# One danger hid another from the pilot

**Found by** models that did not write the code, on unchanged processes of 0.5.0 with mock autopilots.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Inside a no-fly zone of 5 km, no text named a drop zone | One text, for the deepest zone | One for each kind, inside and ahead | `zone_hides_neither_another_kind_nor_one_ahead` |
| An ADS-B aircraft 550 m away hid an enrolled helicopter until the collision | Enrolled ones counted only without an ADS-B conflict | Each source has its own limit, and all are ranked together | `adsb_conflict_hides_neither_an_enrolled_aircraft_nor_a_doubtful_drone` |
| Ten `landed` drones took all ten reports from a passing one | They ranked as measured conflicts | They follow every conflict | `resting_drone_does_not_displace_a_flying_one_in_conflict` |
| A hovering helicopter was hidden before takeoff | The filter of parked drones ignored the kind | It takes an aircraft only if that is stood down | `hovering_helicopter_is_not_taken_for_a_parked_drone` |
| A drone or an ADS-B aircraft in conflict left the reports once it was 4 s late, as when its reporter failed | Autopilots drop or misread an older report | Until 10 s, it is reported at its predicted position | `late_drone_is_reported_at_its_predicted_position_only_while_in_conflict` |

A ranking with one winner was rejected for the texts: ADS-B is not authenticated, so a false track could always win.

**Changed test.** The old position in `trusted_conflicts_rank_ahead_of_untrusted_drones_and_old_positions_are_left_out` is now 10.5 s old, not 4.5 s, because that drone is in conflict.

**Cost.** Up to five texts about traffic and four about zones in 5 s, where there was one of each. A prediction is wrong if the other unit has turned, and the text "lost" still says so.
