# A missed hop key needed a common clock

- **Found by:** models that did not write the code, on running processes. Under `aggregate`, a receiver that was 130 ms late, a system clock
  that was 3 s off, or a key of five chunks kept a node out for good. `rotating` passed those cases by its unrequested offers, but a node
  without GNSS that was handed an overdue key kept it to itself, and heard nobody.
- **Cause:** Requests were sent and answered only in each node's own fallback window, and only just after a start. A node without time
  stayed on the one key that its wall clock selected.
- **Fix:** The UDP radio sends every record and key request under the fallback key, and a request is answered at once. A node asks whenever it
  hears nothing, cannot decrypt, or is told of a later epoch. Without time it tries each key that it holds, and asks from the first that it lacks.
- **Twin:** On a hopping radio, a group with one link to the mesh took over 10 s in 4 of 20 seeds. Nodes now name their epoch
  while a unit is silent, and it did so in none of 40.
- **Cost:** Those announcements take up to 0.5% of the channel. A revoked device can read every certificate that is sent alone, not only some.
- **Failed attempt:** Asking after 3 s without an authentic frame, or on a suspected wrong key, added requests to overloaded and starting fleets.
- **Test:** In `records/rejoin.rs`, `node_without_gnss_finds_the_hop_key_with_any_wall_clock`, `request_of_an_unknown_unit_is_answered_at_any_time`,
  `overdue_hop_key_spreads_from_a_starting_node_that_missed_the_last` and `running_group_recovers_the_hop_key_over_one_link`.
