# A receiver's height error at a node's start was signed

A recorded limit of [an earlier fix](height-error-after-an-outage.md), reproduced by a model on an unchanged node with a mock autopilot.

- **Symptom:** The receiver's first fixes read 60 m high, and the drone was `live` there, although its estimate was right.
- **Cause:** The first difference between the two sources counted as the estimate's drift.
- **Fix:** A first difference of over 20 m must last 20 s, like a later one. A sample near zero ends the wait, and an outlier pauses it (`outliers_do_not_restart_the_wait_for_a_first_difference`).
- **Cost:** A drone whose estimate has drifted that far has no height for 20 s after its node starts.
- **Tests:** `receiver_error_at_the_start_leaves_the_height_unknown`. `drift_of_the_height_estimate_is_removed_without_a_step` and
  `median_of_two_receivers_and_the_estimate_is_signed` required the old result in the first epoch, and now require no height until 20 s and the same height then.
