# One epoch moved the clock

Found by models that did not write the code, with real processes. One epoch that was 1 s ahead cut its unit off for up to 20 s. At a
leap second half of all samples read `no_fix`. A serial line that fell behind dragged the clock with it.

**Cause.** `GnssClock` took any offset within 1.5 s at once, and kept the maximum of two 10 s windows. `OwnLog` judged a fix's
recency by its time, and not by its arrival.

**Fix.** Two epochs advance the clock by at most 250 ms, and it falls back by at most 500 ppm. Any other change is a step: three
epochs with one offset over 5 s, which a growing delay never gives. A fix is current for 1.5 s after it arrives, and its age stays its own.
`Peers` forgets a sender's lead once it is corrected, which otherwise read as congestion for minutes.

**Cost.** An epoch over 250 ms ahead is dropped, so a source that suddenly becomes that much prompter has no fix for up to 5 s.

**Tests.** `common::clock::tests`, and in `firemesh-proto/tests/time/delays.rs`: `one_early_epoch_costs_only_its_fix`,
`leap_second_keeps_every_unit_live` and `growing_delay_lowers_no_age`.
