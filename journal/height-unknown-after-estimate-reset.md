# The height was unknown after an autopilot reset its estimate

Found by a model that did not write the code, on an unchanged node with a mock autopilot.

- **Symptom:** An estimate that was 60 m high became right, and the drone had no height for 20 s.
- **Cause:** A sample was compared only with the old drift.
- **Fix:** The drift starts over, as [at a start](height-error-at-the-start.md), if the estimate steps by 10 m more than the receiver's height, which stays within 10 m, between two samples.
  A difference near zero then counts at once.
- **Rejected:** Accepting any difference near zero would sign a receiver's error that equals the drift.
- **Test:** `agreement_after_a_drift_counts_only_if_the_estimate_moved`.

**Regression**, found by a model that tested the fix: the steps were first measured from the last accepted sample, so in a climb a receiver's error passed for a reset.
A spike of the estimate also restarted the 20 s, so the drift from before a reset now returns with the estimate.
Tests: `receiver_error_against_a_climb_is_no_reset_of_the_estimate`, `spikes_of_a_drifted_estimate_cost_only_their_own_heights`.
