# A receiver's height error after an outage was signed

Found by a model that did not write the code, on unchanged nodes. It was a regression of [an earlier fix](drifted-height-signed.md).

- **Symptom:** After 3 s without the link, or a loss of the fix, a receiver read 60 m high, and its drone was `live` there without a conflict.
  A rejected error, or a reset of the estimate, left the height 20 m off when both sources were right again.
- **Cause:** The drift expired with the receiver's status and restarted from one sample, and rejected samples moved it.
- **Fix:** The drift outlasts outages and reconnections, and a sample counts for at most 1 s. Rejected samples move only a candidate, which is adopted if they last.
  The corrected height always lies between the two sources.
- **See also:** [the same at a start](height-error-at-the-start.md).
- **Tests:** `receiver_error_after_an_outage_leaves_the_height_unknown`, `height_is_right_as_soon_as_both_sources_agree`.
