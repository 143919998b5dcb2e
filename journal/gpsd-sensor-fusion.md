# A receiver with sensor fusion had no fix through gpsd

Found by a model that did not write the code, on unchanged nodes. It was a regression of [an earlier fix](gpsd-held-height.md).

- **Symptom:** A u-blox receiver in its binary protocol, with GNSS and dead reckoning combined, read `no_fix` for good, and its crew got no alert.
- **Cause:** gpsd 3.22 makes up sentences for a binary receiver, and gives that state the GGA quality "estimated", which withdrew the fix.
- **Fix:** Sentences do not withdraw a report of status 6. The test also showed that they withdrew nothing before their own first fix, which they now do.
- **Test:** `gpsd_fix_with_sensor_fusion_outranks_the_gga_that_gpsd_makes_up`.
