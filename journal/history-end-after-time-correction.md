# A corrected time left the history's end in the future

Found by a model that did not write the code, on running nodes.

- **Symptom:** After a receiver had been an hour ahead, `history --from 20s` was empty for a live unit, and a full export ended with wrongly dated positions.
- **Cause:** The segments of the wrong time move to the archive, and the end was the highest slot of any segment.
- **Fix:** The end comes from the segments in use. Without `--to`, later positions are counted in a warning and left out.
- **Open:** Once the wrong time has come, its positions are exported among the true ones. The archive's order shows that the time went back, and not which of
  the two times was right, so hiding or deleting those segments would lose true history after a receiver that was behind.
- **Tests:** `positions_of_a_time_that_was_ahead_do_not_end_the_history`, and the expected failure
  `positions_of_a_time_that_was_ahead_stay_out_once_that_time_has_come`.
