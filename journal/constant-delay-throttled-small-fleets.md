# A constant delay throttled small fleets

- **Found by** a model tester, twice, on real processes and an idle channel. Receivers with output delays of 50 to 450 ms, on a radio with 50 to 80 ms of
  latency, left one unit unseen for 13 to 25 s. A latency of 150 ms or more left six crews in direct range up to 29 s old.
- **Cause.** A sender's clock offset started at 10 ms and rose by at most 2 ms a second, so the rest of its transit time counted as a queue. The
  [allowance for latency](radio-latency-counted-as-congestion.md) took one least transit time over all senders, which includes the differences of their
  clocks, and was zero outside 15 to 150 ms. The estimate of the radio's queue then dropped most uplinks.
- **Fix.** In a small fleet under half load (a roster under 80, or under 20 units heard of a roster of up to 200), each sender's own least transit time is no queue, [up to 400 ms](full-buffer-counted-as-latency.md). It is kept in monotonic time, so a
  correction of the node's clock does not change it. An increase of over 40 ms that stays within 25 ms for 2 s and 8 frames becomes the new least time.
  Round trips still use the whole delay. Radios with send reports, and fleets at over half load, are unchanged.
- **Cost.** A node that first hears a sender during a standing queue takes that wait for latency, until a faster frame arrives.
- **Open.** An increase of the latency delays updates until it is learned. Four hops of 200 ms at 40% loss take up to 4 s. Large fleets keep the
  old estimate, because they hear each sender rarely. Without the limit on the roster, nodes of `ip-power-on-600` that heard few units took its queue for latency.
- **Tests.** `units_with_different_receiver_delays_on_a_radio_with_latency_keep_the_deadline`, `one_hop_with_a_long_latency_keeps_the_deadline`,
  `a_fleet_recovers_from_a_latency_increase`, `six_units_of_a_roster_of_100_with_a_long_latency_keep_the_deadline`.

Late samples on real processes, in one run of 40 s each. The nodes were configured for 2.5 Mbit/s. The rows with a rate have one shared queue at that
rate, which earlier attempts hid, and 20% loss unless stated.

| Crews | Radio | Samples | Before | After |
| --- | --- | --- | --- | --- |
| 6, one hop, mixed receivers | 80 ms, 40% loss | 2,400 | 329 | 0 |
| 4, chain, mixed receivers | 50 ms, 30% loss | 960 | 54 | 0 |
| 6, one hop | 200 ms, 40% loss | 2,400 | 400 | 0 |
| 6, one hop | 300 ms, 40% loss | 2,400 | 1,149 | 0 |
| 4, chain | 200 ms, no loss | 960 | 96 | 0 |
| 6, one hop | 0 ms, then 200 ms, 20% loss | 2,400 | 225 | 17 |
| 6, one hop | 100 kbit/s | 2,400 | 0 | 0 |
| 6, one hop | 100 kbit/s, 120 ms | 2,400 | 147 | 0 |
| 5, chain | 300 kbit/s, 120 ms | 1,600 | 92 | 0 |
| 5, chain | 150 kbit/s, 50 ms, a buffer of 300 ms | 1,600 | 17 | 4 |
| 10, three hops, three restarts | 300 kbit/s, 50 ms | 7,200 | 0 and 5 in two runs | 6 |
| 12, one hop | 120 kbit/s, a buffer of 150 ms | 10,560 | 0 | 0 |
| 8, four hops | A fall to 130 kbit/s, a buffer of 200 ms | 4,480 | 256 | 193 |
| 8, chain | 150 kbit/s, 30% loss, a buffer of 500 ms | 4,480 | 1,908 | 1,740 |
| 20, four hops | 300 kbit/s | 30,400 | 3,334 | 2,665 |
