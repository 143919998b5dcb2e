# Three fixes had no test that failed without them

**Found** by a model that wrote none of them. It reverted 48 rules of recent fixes one by one, and ran their tests. The others each had a test that failed.

| Fix | Why no test failed | Test now |
| --- | --- | --- |
| [Heads behind a radio's latency](silent-heads-behind-radio-latency.md) | A later fix took its test's 100 ms out of the congestion. | `a_missing_head_counts_under_congestion_only_on_an_idle_channel` |
| [Fetched positions in the picture file](fetched-position-lost-at-a-restart.md) | Its test called the file directly, and not through the event loop. | `fetched_last_position_of_a_revoked_unit_survives_a_restart`, on real processes |
| [Traffic while the height is disputed](traffic-offset-while-the-height-is-disputed.md) | Its tests covered the decoder and the offset, and not the report. | `level_drone_is_reported_level_after_a_step_of_the_estimate`, on real processes |

Each new test fails with its fix reverted. The measurement of a receiver's delay, which that last fix also added, has no test. Only its use has one.

**Failed attempt.** The first test for the heads ran the mesh with 200 ms of latency, and passed by chance. Of ten latencies from 150 to 300 ms, two to four missed the 10 s with the fix, depending on the commit, and all ten without it.
That is [another bug](radio-latency-counted-as-congestion.md), so the test now sets the congestion itself.
