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

**Regression**, found by a model that tested the fix on running nodes: 27 m of barometric drift removed the height, so a drone
300 m above another counted as level. Between 25 m and 100 m of difference, the receiver's height is now signed, unless a second
receiver confirms the estimate (`drifted_height_estimate_is_replaced_by_the_receivers_height`). The height steps by 25 m at the lower
limit, and a receiver's height error in that range is signed, as it is from NMEA.
