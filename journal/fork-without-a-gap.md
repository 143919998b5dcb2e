# A fork that left no gap stayed unmarked

- **Found by:** reading the code. In virtual time, a clone that one side heard during a partition of 0.9 s on a busy channel was never marked.
- **Cause:** The search began only at a gap of two runs, or at a bundle without a second sender. One lost run is no gap. On a busy channel only small bundles
  were published, and a colluder can be the second sender.
- **Fix:** The test no longer depends on how a branch was hidden. At a fixed interval one member publishes fingerprints of its recent bundles, and whoever holds another publishes tips of it.
  Of two conflicting runs the author holds one at most, so one at least gets a tip. The author rotates, each slot is in two inventories, and none silences another.
- **Failed attempt:** After a heal, the first inventory asked for 2,000 tips of the other side. Slots in which a node lacks the author are now left to the search of that gap.
- **Cost:** A notice of about 200 bytes every 2 s at 600 units. `incident-600` (40 s, seed 1) passes with 62.5% airtime, against 62.6%, and needs no tips.
  Late pairs of `hard-heal-600` in seeds 1 to 5, in thousands: 70, 2, 14, 14 and 43 before, and 102, 74, 7, 3 and 7 after. The slowest mark took 7.1 s, against 4.8 s.
- **Test:** `fork_of_one_run_is_marked_when_each_side_of_a_partition_holds_a_branch`, `fork_in_large_bundles_at_two_listeners_is_marked_on_a_busy_channel`.
  Both put the branches into the nodes' histories directly.

## Under congestion

Every node then holds other bundles, and the channel has no room for their tips, so inventories pause. A congested listener now answers the inventory of a steady author
(`an_inventory_is_answered_under_congestion`). Below 50% load, the skipped slots get inventories afterwards, at twice real time, which marks the fork after its deadline
(`fork_during_heavy_loss_is_marked_afterwards`).

## Open

- **A busy channel** gets no late inventories (`fork_during_heavy_loss_is_marked_afterwards_on_a_busy_channel`). By estimate, 10 s of congestion at 600 units would need 30 s of tips, which every node must compare.
- **Colluding authors** list both branches, so neither holder publishes a tip (`an_inventory_that_lists_both_branches_draws_a_tip`). A salt does not help, since the author knows both bundles.
  Authors that nobody can predict would, at the cost of more notices in the steady state. That was not tried.
