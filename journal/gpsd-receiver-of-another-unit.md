# Another unit's receiver on the same gpsd could be signed

Found by a model that read the manual.

- **Symptom:** Without `device`, the first receiver with a 3D fix was read, wherever it was.
- **Cause:** The order of fixes says nothing about whose receiver it is.
- **Fix:** A receiver on the network is read only if it is the only one. While two attached receivers disagree by over
  100 m, neither is read. Both cases warn, and outlast a reconnection.
- **Cost:** Such a setup has no position until `device` is set.
- **Tests:** `gpsd_receiver_that_may_be_another_units_is_not_read`.
