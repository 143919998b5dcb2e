# An autopilot's dead reckoning stayed live

Found by a model tester, on unchanged nodes with a mock autopilot.

- **Symptom:** A drone stayed `live` while GPS_RAW_INT repeated a stalled receiver's last fix, or reported a 3D fix with zero satellites.
- **Cause:** Each message renewed the fix's 2.5 s, and [the rule on satellites](fix-without-satellites.md) left MAVLink out.
- **Fix:** A message that has a time and equals that receiver's previous one is ignored, also across a reconnection. Zero satellites are no fix once the receiver has counted some.
- **Cost:** A source that gives a constant time other than zero, and never changes another field, has no fix.
- **Tests:** `repeated_receiver_fix_confirms_estimates_no_longer_than_a_single_one`, `fix_without_satellites_is_none_from_an_autopilot_that_counts_them`.
