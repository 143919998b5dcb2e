# gpsd's derived climb rate passed for a measured one

Found by a model that did not write the code, with gpsd 3.22 and unchanged nodes.

- **Symptom:** A drone that descended at 3 m/s, with heights in whole metres at 10 Hz, was `live` with a climb of zero.
- **Cause:** NMEA has no climb rate, so gpsd derives one from two consecutive heights, and does not say so.
- **Fix:** A rate that equals the step between two heights in whole metres, under 1 s apart, is replaced by the mean over 2 s, as on a direct link.
- **Test:** `climb_that_gpsd_derives_from_two_fast_epochs_is_replaced`.

A model that tested the fix found that it first replaced the right rate of finer heights too, by one that lags, and that gpsd 3.22 repeats a u-blox receiver's first rate for good.
A rate that has not changed for 2 s and is 0.5 m/s from the heights' is now replaced as well. Test: `climb_of_gpsd_counts_at_once_unless_it_is_frozen`.

**Regression,** found by another model: a measured rate that was exactly constant while the height stepped was taken for a frozen one, so a step of 12 m read as 6 m/s for 2 s.
A rate now counts as frozen only once the heights have contradicted it in two consecutive seconds, which one step does not, and then until it changes.
**Cost:** the first climb after gpsd has frozen a rate shows up to 1 s later. A receiver that sends no rate still has a step read as a climb, since it sends the same as one that climbs.
Tests: `height_step_through_gpsd_is_no_climb`, `frozen_climb_of_gpsd_is_replaced_in_a_slow_descent_and_at_any_report_interval`.
