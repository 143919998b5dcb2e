# A radio's latency counted as congestion

- **Found by** a model that delayed the datagrams of real nodes. With 50 to 100 ms, a fork across a partition of 20 s was never marked. With 80 to 140 ms and 40% loss, five crews in a chain missed 10% of their deadlines.
- **Cause.** A small fleet took 3 ms of delay for a full channel. It then could not afford a notice, and spaced its frames and repeats by the delay.
- **Fix.** On an IP radio under half load, the least transit time of any frame is latency if it is 15 to 150 ms, and as much again is jitter. Round trips still use the whole delay.
  While the picture is on time there, congestion also adds nothing to the cost of a notice.
- **Failed attempt.** An allowance of 200 ms whenever little airtime was heard. A second model found that it hid real queues: on a radio slower than configured, and in a fleet of several hops, the channel filled and never drained.
  A third found the same with the allowance for jitter, on such a radio with 120 ms of latency: 31 to 43% late. So a delay of 40 ms beyond the allowance now ends it for a minute, which left up to 1.4%, against 0.3% without any.
- **Cost.** A light fleet yields later to other traffic on its radio. The chain offers 430 kbit/s, as it does without latency.
- **Open.** Jitter above the latency, and any above 50% load, still counts as a queue. A latency that begins after the start is learned at 0.5 ms a second. Small fleets now also have [a least transit time for each sender](constant-delay-throttled-small-fleets.md).
- **Tests.** `fork_is_marked_on_a_radio_with_latency`, `a_chain_on_a_radio_with_latency_keeps_the_deadline`. The failed attempts have `a_delay_that_some_frames_lack_counts_as_congestion` and `after_a_queue_no_delay_counts_as_latency`.
