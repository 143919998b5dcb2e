# A flood could raise the cadence to four fixes for 20 s

- **Found by:** a trace of `flood-600`, whose p99 was 2.1 s in some runs and 1.7 s in others.
- **Cause:** Congestion adds a fix only to a cadence of up to one second. That increase stayed for its whole hold, also after the flood had raised the predicted cadence to three.
  A run then had 1.5 s to arrive.
- **Fix:** The increase applies only while the predicted cadence is at most one second.
- **Test:** `congestion_adds_no_fix_once_the_predicted_cadence_has_risen`.
