# A message that the rate refused never crossed the backhaul

- **Found by:** models that did not write the code, on real processes of 0.5.0.
- **How it showed:** A restarted hub or gateway dropped confirmed orders for good, and a restarted crew got them at one a second. After twelve presses, the next emergency never reached the post, which gave an all-clear.
  A node that held more messages than a deaf neighbour gave one without that neighbour's zone.
- **Cause:** Loading the disk used up the rate, receivers limited emergencies that signers did not, and the backhaul took a refusal for success and never compared its sets.
- **Fix:** Only a message from a neighbour costs rate, and a receiver's burst is a whole quota above the signer's. An emergency needs none while its key has under four open, and the cancellations bound that flood.
  Each end of a backhaul sends a summary every second. The XOR of the two checksums ignores records that both have gained, so one that recurs after 1.5 s draws an inventory even under steady traffic.
  Those summaries withhold the all-clear, and so does a neighbour that holds fewer messages and gains none for 5 s.
- **Tests:** `a_lasting_difference_draws_an_inventory_and_withholds_the_all_clear`, `restarted_node_takes_a_whole_quota_and_the_signers_burst_at_once`, `emergency_needs_no_rate_while_few_of_its_key_are_open`,
  `running_node_lags_beside_a_neighbour_that_holds_fewer_and_gains_none`, and the [model](quotas-displaced-messages-in-force.md).
- **What failed:** With one emergency in 10 s at receivers, 2 of 280 seeds of the model needed over 120 s to agree after bursts of a hundred presses. Receivers now earn one in 2 s.

**Cost.** The backhaul has a new message, so it does not connect to 0.5.0. A relay that cannot receive keeps its neighbours `catching_up` from the next emergency, order, zone or duty state on.
