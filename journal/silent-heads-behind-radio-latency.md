# A radio's latency kept a node from asking for silent heads

Found by a model-written test of real nodes. With 50 ms of latency on an idle channel, a restarted node got a silent crew's
last position after 26 to 41 s, and with 100 ms not within 60 s.

**Cause.** Congestion is measured as delay, so constant latency reads as a congestion of 30. Heads were requested only below 1.2,
and a request cost the square of the congestion.

**Fix.** If the predicted load is under half of the channel and the live units are on time, heads are requested at any congestion, from the
budget of urgent records. Such congestion does not raise the estimate of running units either.

**Cost.** None measured. Latency still reads as congestion elsewhere, and raises the cadence.

**Test.** `a_restarted_node_fetches_a_silent_head_through_a_radio_with_latency`, `a_missing_head_counts_under_congestion_only_on_an_idle_channel`.
