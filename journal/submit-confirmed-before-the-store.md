# `submit` confirmed records that were not on disk

Found by a model that did not write the code, on real processes. A kill right after exit 0 lost the revocation or perimeter everywhere.

**Cause.** The node replied before it had requested the store, and no status showed a store that failed.

**Fix.** The reply waits for the first store of the records after the submission. If that fails or takes over 15 s, `submit` exits 2 with the
cause. `has_unsaved_state` is set in the status, and the map has a banner, while records or heads cannot be saved.

**Cost.** `submit` takes one write longer.

**Tests.** `submit_succeeds_only_once_the_records_are_on_disk` and `waiter_gets_the_outcome_of_the_first_store_after_it`.

## A later failure was the test's

In one CI run of six, the first test's restarted node showed the revoked unit as trusted.

- **Wrong guesses:** a lost record, or an API that starts before the stored records apply. Every store holds all records, the API's thread starts after the first poll, and the test alone passed 200 of 200 runs, 25 at a time on five cores.
- **Cause.** Each node of the field tests took the next value of one byte as its loopback address, and the tests had grown past 256 nodes: `ss` showed the hosts 255, 0 and 1 in one run. A late test could so get the address of an early one that still ran.
  Its node then exits, and the other test's node answers, with the same callsigns and no revocation. The failed run's log is gone, so this is inferred.
- **Fix.** A test process reserves a /16 subnet, and a node counts as started only once its own log says so. `hosts_stay_distinct_beyond_one_byte` and `node_whose_address_is_taken_is_not_mistaken_for_the_other` test both.
