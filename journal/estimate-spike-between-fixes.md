# The start of a spike in an autopilot's estimate was signed

Found by a model tester, on unchanged nodes with a mock autopilot.

- **Symptom:** An estimate jumped by 40 m in height or 80 m sideways, and the drone was `live` there until the receiver's next fix, up to 0.5 s later.
  A sideways jump then stayed as the last position of a drone that read `no_fix`.
- **Cause:** Only the first estimate after each GPS_RAW_INT was [compared with it](diverged-autopilot-estimate.md), and the later ones inherited its result.
- **Fix:** Every estimate is compared with the latest fix. The tolerance grows with the way flown, by the autopilot's uptime too, because a stalled link
  delivers several estimates at once. Only the first is a sample of the drift.
- **Cost:** It caused [a false `no_fix`](false-no-fix-in-acceleration.md). A spike within the tolerances, 25 m sideways and 20 m in height, is still signed.
- **Tests:** `spike_of_the_estimate_between_two_receiver_fixes_is_not_signed`, `fast_flight_between_two_receiver_fixes_is_no_spike`.

A model tester showed on real processes that a spike with a matching speed was still signed, since the tolerance followed the peak speed. A speed now counts only as far as 2 g can have
brought it from the previous estimate's, in both axes. Tests: `spike_with_a_speed_that_explains_it_is_not_signed`, `height_spike_with_a_climb_that_explains_it_is_not_signed`.
