# A full disk lost new records, and the history was never synced

Found by a model that read the code and the manual's limits. On a full disk, new proofs, revocations, hop keys and perimeters were not saved.
A power loss could lose any amount of history and of the alert log.

**Cause.** An atomic replacement needs room for a second copy. Nothing synced appended files.

**Fix.** The file `reserve` holds that room and 128 KiB more. It is removed when a store finds the disk full, and filled again afterwards.
The history is synced with the picture, every 4 s, and the alert log at each change.

**Cost.** That space, and two more syncs in 4 s. Another program can take the freed space first. The status then reports the failed store.

**Tests.** `records_are_stored_on_a_disk_that_has_filled_since_the_start` and `history_is_synced_with_the_picture`.

**Follow-up.** A model that tested the fix used up the reserve with one enrolment of 140 units, because growth costs twice, and the failed copy kept the space. The spare room is
now 1 MiB, allocated without writes, and a failed copy is emptied. Test: `reserve_holds_an_enrollment_of_600_units_and_survives_a_failed_store`.

**Regression.** Two models that tested the larger reserve found that it took all of a nearly full disk before the first counter existed, so a new node with under
1 MiB free never signed. The counter now uses the reserve too (`first_counter_gets_the_space_of_the_reserve`).
