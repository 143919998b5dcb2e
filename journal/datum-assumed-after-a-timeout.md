# A datum that was not repeated counted as WGS 84

These were the recorded costs of [an earlier fix](datum-never-expired.md). Models that did not write the code showed the second on running nodes.

- **Symptom:** A NAD27 receiver that declared its datum once was `live` and 80 m off from 65 s on. One that was set to WGS 84 and stopped sending DTM
  was as far off for 65 s.
- **Cause:** A timeout chose between two explanations of a missing DTM, and the offsets held until then.
- **Fix:** Only evidence ends another datum: a declaration, or a jump of the positions by the declared offsets that no declaration follows for 65 s.
  The offsets end at that jump, after 65 s, and at a gap of over 3 s, which could hide the jump. Until there is evidence, the positions are refused.
- **Cost:** A receiver that is replaced, or repaired without such a jump, and that declares nothing has no fix until `state/other-datum` is deleted and the node restarted.
  The warning says so. A receiver on another datum has no fix after an outage until its next DTM. A jump by under 20 m is not detected.
- **A twin:** Each reconnection restarted the 65 s, so a link that reopened more often never got a fix. The wait after a jump now continues.
- **Still open:** Until its first DTM, a receiver on another datum sends the same bytes as one on WGS 84 that never sends a DTM. Only a wait of over 30 s at every
  first start could tell them apart.
- **Tests:** `datum_that_is_not_repeated_never_counts_as_wgs84`, `receiver_that_is_set_to_wgs84_loses_its_offsets_at_once`, `offsets_do_not_outlast_an_outage` and
  `wait_for_a_datum_continues_across_reconnections`. They replace `datum_that_is_no_longer_declared_expires_on_an_open_link`, which required the wrong position, as
  did one row of `positions_await_the_datum_after_a_reconnection`.

Another model found that a datum in gpsd's reports outlasted the receiver's repair. The same evidence now ends it.
