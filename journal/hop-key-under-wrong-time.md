# A hop key that arrived under a wrong time

- **Found by:** a model that read the code for twins of an early key change, which other models had shown on running processes.
- **Cause:** A key that arrives overdue waits 1.5 s for the neighbours, and that time replaced its activation time. After a correction, the
  node waited for the wrong future. Also, any new record made an early change final, as did a poll whose 16 bits of time agreed by chance.
- **Fix:** The wait is kept apart, and ends with a step back. Only a signed GNSS time makes a change final, and steps ahead do not count towards it.
- **Left:** Two nodes that start on one future time confirm each other's change. Their correction gives the same inputs as a whole fleet's, and as a spoofer
  who sets the time back to make the nodes use a revoked device's key. One needs the earlier key and the others must not get it. A [challenge](time-challenge.md) shows which key most neighbours use.
  The key still stays if the system clock was ahead too, because a spoofer then lacks only a majority that has restarted under its time.
- **Failed attempt:** Undoing a confirmed change if the system clock has the new time. A model that did not write the code showed on real processes that a fleet's
  correction then cut off its nodes without GNSS time, and that a spoofer who hit a slow system clock let a revoked device read positions.
- **Test:** `hop_key_that_arrives_under_a_wrong_time_is_used_from_its_own`, `early_hop_key_is_undone_after_a_jump_that_two_nodes_shared`,
  `fleet_keeps_its_hop_key_after_a_correction`, and `early_hop_key_is_undone_although_the_wall_clocks_were_ahead_too` as an expected failure.
