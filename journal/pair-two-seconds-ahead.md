# A pair that was 2 s ahead was cut off without a warning

Found with real processes by a model tester. Two nodes whose receivers lacked two leap seconds started beside five correct ones. Neither side saw the other. The pair read `signing`
with no flag, and gave an all-clear.

**Cause.** Frames are refused from 1.5 s, but counted as votes for the node's time up to 2.6 s, since they may have waited for the air.

**Fix.** Such a frame is a first agreement only if the system clock supports the node's time. A node that this leaves in a small minority sends a [challenge](time-challenge.md).
An answer is no older than its round trip, so no wait explains a time further behind.

**Cost.** A group of up to four whose system clocks do not confirm its time sends challenges if it has only ever heard late frames of the others.

**Tests.** `nodes_that_start_2_s_ahead_are_outvoted`, `frames_that_wait_2_s_for_the_air_outvote_no_pair_with_slow_wall_clocks`.

## It then stopped a correct pair

Found with real processes by a model tester. Three receivers were 1 to 1.4 s late, and the radio's latency made their answers over 1.5 s old. Two prompt nodes without clock batteries stopped signing.

**Fix.** A majority that is up to 2.6 s behind outvotes a node only if it is still 1.5 s behind after its shortest round trip is added. **Test.** `late_majority_on_a_radio_with_latency_stops_no_correct_pair`.

**Cost.** A pair that is 2 s ahead goes on signing if the latency is 0.5 s or more. A majority that is over 1.5 s off still stops a correct pair without batteries:
`three_cold_receivers_stop_no_correct_pair_without_clock_batteries` and `three_receivers_that_are_1700_ms_behind_stop_no_correct_pair` are expected failures.

## Open

The same tester found that a pair which is 1 s ahead is shown 1 s too young (`two_nodes_that_are_1_s_ahead_understate_no_age`). Its repeated runs look like timely ones. The pair sees what prompt
nodes see beside late receivers, which must follow it (`late_majority_accepts_a_prompt_peer`). Only a system clock that is exact to a fraction of a second tells them apart, and none is assumed.

**Open.** A model tester showed on real processes that a pair 1.7 s ahead gets no warning at 250 ms of latency, since the round trip is added to the limit. No further fix was tried.
Test: `pair_that_is_1700_ms_ahead_on_a_radio_with_latency_reports_the_conflict`, an expected failure.
