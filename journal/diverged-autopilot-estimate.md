# An estimate that had left its receiver was live

Found by models that did not write the code, with mock sources against unchanged nodes.

- **Symptom:** GLOBAL_POSITION_INT held still while GPS_RAW_INT moved. The drone was `live`, 282 m wrong, and raised no
  alert.
- **Cause:** Only the fix type of GPS_RAW_INT was read.
- **Fix:** Each receiver fix is compared with the next estimate. Beyond 25 m plus the way flown since the fix, there is
  no fix, or no height if only that differs.
- **Cost:** A receiver glitch that the estimator rightly rejects also reads `no_fix`, because nothing shows which of the
  two is right.
- **Tests:** `estimate_counts_only_in_the_dimensions_in_which_it_agrees_with_the_receiver`.
