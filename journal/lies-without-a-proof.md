# Lies that no proof can show

Both were found by reading the code. Neither can be marked without marking honest keys.

- **Two stories on alternate slots.** Each slot has one update. An honest unit whose receiver jumps between two places signs the same bytes, and loss can hand
  each listener one half. A rule that marks the liar marks that unit. It is a [consistent liar](../docs/threat-model.md#false-positions), and `suspect` where both stories arrive.
  Test: `an_honest_signer_can_sign_two_stories_on_alternate_slots`.
- **A false checkpoint with a missing run.** A true digest depends on the missing run's hash, so without that run it cannot be told from a random one. A liar can withhold a run from everybody,
  which is how an honest lost uplink looks. If each run did reach some node, fetching them would give a proof. That is not built: it costs a request for each honest loss, and a liar
  avoids it by withholding. Such a checkpoint shows no false position. Test: `a_false_checkpoint_is_found_by_one_of_two_nodes_that_each_lack_a_run`, an expected failure.
