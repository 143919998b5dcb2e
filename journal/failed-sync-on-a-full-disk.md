# One failed sync on a full disk stopped signing

Found by a model that did not write the code, on real processes. The node read `storage_failed` for as long as the disk was full.

**Cause.** After an error the counter was only ever replaced by a new file, which needs free space.

**Fix.** If there is none, the node writes the last confirmed copy again, and then overwrites the other, as it does at a start.

**Test.** `counter_recovers_from_a_failed_sync_on_a_full_disk`.
