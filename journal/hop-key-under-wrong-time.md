# A hop key that arrived under a wrong time

- **Found by:** a model that read the code for twins of an early key change, which other models had shown on running processes.
- **Cause:** A key that arrives overdue waits 1.5 s for the neighbours, and that time replaced its activation time. After a correction, the
  node waited for the wrong future. Also, any new record made an early change final, as did a poll whose 16 bits of time agreed by chance.
- **Fix:** The wait is kept apart, and ends with a step back. Only a signed GNSS time makes a change final, and steps ahead do not count towards it.
- **Twin:** Two nodes that start on one future time confirm each other's change. A step back now undoes a confirmed change if the system clock has
  the new time within 2.6 s. The cost: a spoofer who outvotes the peers and hits the time of a slow system clock can do the same.
- **Left:** With wrong system clocks too, the correction gives the same inputs as a spoofer who sets the time back to make the nodes use a revoked
  device's key. One needs the earlier key and the other must not get it, so the key stays.
- **Test:** `hop_key_that_arrives_under_a_wrong_time_is_used_from_its_own`, `early_hop_key_is_undone_after_a_jump_that_two_nodes_shared`,
  `early_hop_key_is_undone_after_two_nodes_started_on_a_wrong_time`, and its twin with wrong system clocks as an expected failure.
