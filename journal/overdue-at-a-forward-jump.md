# A forward jump of the time raises overdue alerts

Open. Found by a model tester, and reproduced on running nodes whose receivers all jumped by 60 s.

- **Symptom:** When a node adopts the jump, units that it has just heard are `overdue` until their next updates, and `is_clearing` for 3 s more. No alert is lost.
- **Cause:** Their positions have the earlier time, and read too old by the jump.
- **Rejected:** Timing the alert by the monotonic clock would delay a true one where the node alone was behind, and the alert would contradict the entry's age. It was not built.
- **Test:** `forward_jump_of_the_time_makes_no_unit_overdue`, an expected failure.
