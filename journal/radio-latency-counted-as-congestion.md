# A radio's latency counted as congestion

- **Found by** a model that delayed the datagrams of real nodes. With 50 to 100 ms, a fork across a partition of 20 s was never marked. With 80 to 140 ms and 40% loss, five crews in a chain missed 10% of their deadlines.
- **Cause.** A small fleet took 3 ms of delay for a full channel. It then could not afford a notice, and spaced its frames and repeats by the delay.
- **Fix.** On an IP radio, up to 200 ms of delay is no queue while both the predicted and the heard load are under 25%. That allowance falls to 0 at 50%. Round trips still use the whole delay.
- **Cost.** A light fleet yields later to other traffic on its radio. The chain offers 430 kbit/s, as it does without latency.
- **Open.** Four hops of 80 to 140 ms at 40% loss still miss 0.05% of the deadlines. Above 50% load, latency cannot be told from a queue.
- **Tests.** `fork_is_marked_on_a_radio_with_latency`, `a_chain_on_a_radio_with_latency_keeps_the_deadline`. Real nodes then marked the fork 0.3 s after the heal, in both of two runs.
