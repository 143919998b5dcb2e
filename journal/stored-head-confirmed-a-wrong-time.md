# A stored head confirmed a wrong time

A model tester once saw an outvoted node show a 6.6 s old position as live. It repeats in virtual time when a node boots with its receiver and system clock 6 s behind.

**Cause.** The slot of a stored head had just come under that time. Its runs were shown as live, over newer stored entries, and their fixes counted as peers that share
the time. The node was then no longer outvoted, and signed.

**Fix.** While the time is in doubt, a stored head that seems recent, or of this boot, stays on disk and is not loaded. The first version skipped it
under an undisputed time too, which lost it. `stored_history_holds_verifiable_updates_of_every_other_running_unit` showed that.

**Cost.** None under a true time, since a stored silent head is 5 s older than the boot. A node that [hears no peer](../docs/known-issues.md#2-wrong-or-missing-positions) can still take stored runs for new, if its error is within 2 s of its outage.

**Test.** `stored_head_is_neither_live_nor_a_vote_after_a_boot_that_is_behind`.
