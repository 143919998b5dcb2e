# The end of a 2D fix was signed as a climb

Found by a model tester, with gpsd 3.22 and unchanged nodes.

- **Symptom:** A drone climbed 48 m while its receiver held its height, and the first 3D fix then had a climb of 48 m/s, or 240 m/s at 5 Hz.
- **Cause:** gpsd takes the held height for measured, and derives the rate from it.
- **Fix:** After an epoch without a height, the next height's rate from gpsd is replaced by the mean of the measured heights, or is unknown.
- **Cost:** A measured rate is lost for that one epoch too.
- **Test:** `climb_that_gpsd_derives_from_a_held_height_is_not_signed`.
