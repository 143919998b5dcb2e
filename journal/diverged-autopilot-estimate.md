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
300 m above another counted as level.

- **Failed attempt:** The receiver's height was signed from 25 m of difference. A model that tested this found that the step hid a
  conflict between drones that had drifted by 24 m and 26 m, and that ADSB_VEHICLE gave a false spacing.
- **Second attempt:** The estimate was signed unchanged up to 100 m of difference, and beyond that no height was.
  Between two drones without a height, ADSB_VEHICLE has the
  receiving autopilot's own (`fix_without_a_height_takes_the_autopilots`).
- **Cost:** A height error of up to 100 m on one drone alone was signed, and could hide a conflict. [That is fixed](drifted-height-signed.md).
