# A late source lowered ages at a start

Found with real processes by a model that did not write the code. For about 3 s after a start, a node read all ages too low by its source's delay.

**Cause.** The delay is measured after 2 s of votes, because the first neighbours need not be a majority.

**Fix.** Until then, the time for ages follows the majority of those that have voted, from the frame that shows it. The time for signing and admission still waits.

**Regression**, found the same way. A node whose receiver had fallen silent kept its first neighbour's lead, since only an epoch lowered that time. Each poll now does.

**Cost.** If the first neighbour that is heard is ahead, ages read up to 1.5 s too old until others vote. Before any neighbour is heard, nothing shows the delay.

**Tests.** `late_source_lowers_no_age_after_a_restart`, `late_source_lowers_no_age_at_a_first_start` and `node_with_a_silent_receiver_does_not_keep_its_first_neighbours_lead`.
