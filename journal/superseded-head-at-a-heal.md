# A superseded head was sent at a heal

**Found** by CI, when a change of the random stream made `nodes_that_restart_at_a_heal_are_sent_no_superseded_head` fail.

**Cause.** Two units fall silent during a partition, and restart as it heals. They ask a holder of the other side for silent heads before they sign again. That holder sent the bundle from before the
partition, 30 ms before it asked for the newer one itself. One bundle of three updates was wasted, and no promise was broken.

**Fix.** For 1.5 s after the pause that follows a return, a holder sends no head while a third node's digest is ahead of its own.

**Cost.** A liar that is always ahead delays such answers by those 1.5 s. A holder that has heard no digest of the other side can still send an old head.

**Test.** That test.
