# A node on a slow disk never signed

Found by a model that did not write the code, on real processes whose syncs took 3 s.

**Cause.** A reservation reached 2.5 s past its request, so it had run out when its write ended.

**Fix.** After a write of over 1 s, the next reservation is longer by twice that time, for writes of up to 10 s.

**Cost.** On such a disk a restart silences the unit for as long, 8.5 s at 3 s a write.

**Test.** `every_slot_can_be_signed_on_a_disk_whose_writes_take_seconds`.

**Follow-up.** A model that tested the fix found that one stalled sync made a restart in the next 20 s silent for 21 s. A fast write now shortens the reservation again.
An isolated slow sync has [another fix](stalled-sync-paused-signing.md). Test: `one_stalled_write_does_not_lengthen_the_silence_of_a_later_restart`.
