# `submit` confirmed records that were not on disk

Found by a model that did not write the code, on real processes. A kill right after exit 0 lost the revocation or perimeter everywhere.

**Cause.** The node replied before it had requested the store, and no status showed a store that failed.

**Fix.** The reply waits for the first store of the records after the submission. If that fails or takes over 15 s, `submit` exits 2 with the
cause. `has_unsaved_state` is set in the status, and the map has a banner, while records or heads cannot be saved.

**Cost.** `submit` takes one write longer.

**Tests.** `submit_succeeds_only_once_the_records_are_on_disk` and `waiter_gets_the_outcome_of_the_first_store_after_it`.
