# A new unit that could not receive was never shown

Found on real processes by a model that did not write the code.

- **Symptom:** A unit was enrolled after the others had started, and its receiver did not work. Neither its position nor its emergency arrived in 55 s.
- **Cause:** Its own roster has its certificate, so it sent that only after it had heard a request or a digest. The others dropped all its frames.
- **Fix:** A node that has held an unconfirmed message or other record of its own for 10 s without receiving a broadcast, and whose head no neighbour has returned, sends its certificate unasked, every 4 s after the first few (K8).
- **A failed attempt:** A timeout from the start made a whole fleet send certificates while it waited for its first fix. `fleet_that_waits_for_its_first_fix_sends_no_certificates` showed that.
- **Taken back:** Signed runs sufficed at first, which also showed a unit without a message. In `ip-power-on-600`, one crew hears no broadcast for 10 s after its start, and so sent its certificate. Seeds 1 to 5 then went from
  2,710; 0; 574; 0; 0 late pairs to 14,439; 0; 574; 0; 0, above the limit of their total. Requiring a silent radio gave 13,470. It is probably noise, but no limit rises and no timeout is searched for a seed. It can return once the drones' start has room.
- **Test:** `a_new_unit_that_cannot_receive_is_shown_with_its_emergency`.
- **Cost:** A node that is alone with a message sends one more frame every 4 s.
- **What remains:** A unit without a message is not shown (`a_new_unit_that_cannot_receive_is_shown_without_a_message`). If the unit has no time either, its certificate arrives and its emergency does not. That was not traced. The expected failure is `the_emergency_of_a_new_unit_without_reception_and_time_arrives`.
