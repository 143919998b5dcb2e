# A new unit that could not receive was never shown

Found on real processes by a model that did not write the code.

- **Symptom:** A unit was enrolled after the others had started, and its receiver did not work. Neither its position nor its emergency arrived in 55 s.
- **Cause:** Its own roster has its certificate, so it sent that only after it had heard a request or a digest. The others dropped all its frames.
- **Fix:** A node that has signed runs or a message for 10 s without receiving a broadcast, and whose head no neighbour has returned, sends its certificate unasked, every 4 s after the first few (K8).
- **A failed attempt:** A timeout from the start made a whole fleet send certificates while it waited for its first fix. `fleet_that_waits_for_its_first_fix_sends_no_certificates` showed that.
- **Test:** `a_new_unit_that_cannot_receive_is_shown_with_its_emergency`.
- **Cost:** A node that starts alone sends one more frame every 4 s.
- **What remains:** If the unit has no time either, its certificate arrives and its emergency does not. That was not traced. The expected failure is `the_emergency_of_a_new_unit_without_reception_and_time_arrives`.
