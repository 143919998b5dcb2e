# Sentences at different rates lost the velocity, the height or the fix

Found by models that did not write the code, with mock sources against unchanged nodes.

- **Symptom:** With GGA at 10 Hz and RMC at 1 Hz no fix had a velocity, so head-on drones got 2 s of warning. With GGA
  every 5 s, half of the updates read `no_fix`.
- **Cause:** After three epochs without a sentence, an epoch was emitted before that sentence could arrive, and its late
  arrival made the next three epochs wait in vain.
- **Fix:** The height and the velocity are parts with their own schedules. An epoch waits only for a part that is due in
  it, and takes any other from the latest sentence, for up to 2 s. A carried height moves with the climb rate. A carried
  "no fix", or two positions 50 m apart in one epoch, is no fix.
- **Cost:** A velocity can be 2 s older than its position. A sentence that is due and lost still delays its epoch until
  the next. Emitting an epoch twice was rejected: two different fixes would have one time.
- **Tests:** `sentences_at_different_rates_make_complete_fixes_without_delay`,
  `height_and_velocity_expire_after_two_seconds`, `receiver_that_contradicts_itself_has_no_fix`.
