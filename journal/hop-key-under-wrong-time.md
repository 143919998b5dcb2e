# A hop key that arrived under a wrong time

- **Found by:** a model that read the code for twins of an early key change, which other models had shown on running processes.
- **Cause:** A key that arrives overdue waits 1.5 s for the neighbours, and that time replaced its activation time. After a correction, the
  node waited for the wrong future. Also, any new record made an early change final, as did a poll whose 16 bits of time agreed by chance.
- **Fix:** The wait is kept apart, and ends with a step back. Only a signed GNSS time makes a change final, and steps ahead do not count towards it.
- **Left:** Two nodes that start on one future time confirm each other's change. They cannot tell its correction from a spoofer who sets the time back
  to make them use a revoked device's key.
- **Test:** `hop_key_that_arrives_under_a_wrong_time_is_used_from_its_own`, `early_hop_key_is_undone_after_a_jump_that_two_nodes_shared`, and the expected failure
  `early_hop_key_is_undone_after_two_nodes_started_on_a_wrong_time`.
