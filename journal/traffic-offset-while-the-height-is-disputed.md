# Traffic reports put a level drone far below the autopilot

Found by a model that did not write the code, on unchanged nodes with mock autopilots.

- **Symptom:** After a 60 m step of the autopilot's estimate, a drone at the same level was reported 60 m below for 23 s, and with an offset of 110 m for good.
  A descending drone whose own receiver was 1.2 s late got all traffic 9 m too low.
- **Cause:** The offset to the estimate came only from fixes with a height, and there is none while the two sources disagree. It also paired a fix with the estimate of the time of reading.
- **Fix:** While they disagree, either may be right, so each drone is reported as near to the autopilot's level as one of them allows. A step of the estimate is removed whole once it
  has lasted 20 s. A receiver's fix is paired with the estimate at its own time.
- **Cost:** Meanwhile an autopilot may avoid a drone that is above or below it by up to the disputed difference.
- **Tests:** `traffic_is_nearest_to_the_own_level_while_the_height_is_disputed`, `step_of_the_estimate_is_disputed_and_then_removed_whole`, `late_fix_is_paired_with_the_estimate_at_its_own_time`.
