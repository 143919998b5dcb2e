# A small fleet is late on the UDP radio (open)

**Found** by CI: the 15-unit black box passed in one run and failed `delivery` in the next. Eleven more runs all failed.

| Delays of over 50 ms in the checker's forwarder | Runs | Late, of 53,000 checks | Greatest age |
| --- | --- | --- | --- |
| 2, at commit 676bcc7 | 1 | 0 | 1.8 s |
| 0 and 3, at 193dbf8 on two and four cores | 2 | 1 and 39 | 4.8 s |
| 40, at 193dbf8 | 1 | 25 | 7.0 s |
| About 200, of up to 280 ms, at five commits from 36e9d37 to 193dbf8 | 9 | 98 to 439 | 13 s |

Two of the last nine also failed `silent_units`. No other check failed in any run.

**Cause, not traced.** A node estimates an IP radio's queue from its neighbours' delays, so it probably takes these for congestion and sends less. That does not explain
the runs without delays, which were late between 24 and 28 s. Whether those are a regression since 676bcc7 is unknown, because it has one such run.

**Failed attempt.** Pinning the checker to a few cores removed most delays, but not the late updates.

**Not fixed.** CI runs the check unchanged, prints its result, and accepts up to 3% of failures in those two checks alone.

**Review.** A model that did not write this found that `silent_units` also counted a unit that disappears, so that now counts under `monotonicity`, which binds.
The 3% has no limit on an age, and includes deadlines that were missed after a stall of the checker.
