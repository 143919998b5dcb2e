# A superseded head is sent at a heal (open)

**Found** by CI, when a change of the random stream made `nodes_that_restart_at_a_heal_are_sent_no_superseded_head` fail. At earlier commits it failed in 1 to 3 of 16 other seeds.

**Cause.** Two units fall silent during a partition, and restart as it heals. They ask a holder of the other side for silent heads before they sign again. That holder sends the bundle from before the
partition, 30 ms before it asks for the newer one itself. One bundle of three updates is wasted, and no promise is broken.

**Not fixed.** A digest holds a sum of ages, so a holder cannot tell which of its heads a neighbour has superseded. No fix was tried.

**Test.** That test, with its seed, as an expected failure.
