# Every node published notices during a blackout

Found by rerunning `jam-surge-600` after both sides began to search for forks: 77,950 pairs were late when its 8 s of total jamming ended, and none before that change.

**Cause.** One node's notice silences the others' backoffs. In a blackout none arrives, so about 1,000 coverages and tips were published, each counted as
done although nobody heard it. Those still live when the jamming ended took the channel from the updates.

**Fix.** The backoffs of coverages and tips stand still while the node has heard no broadcast for 1 s.

**Cost.** A node that hears nobody publishes later.

**Failed attempt.** Publishing nothing above 60% loss. The estimate of the loss does not rise while no frame arrives.

**Test.** `jam-surge-600` in CI's matrix.
