# An upgrade lost a revoked crew's last position

Found by a model that did not write the code, on real processes. The crew's position and its alert were gone from every node, although the history had them.

**Cause.** 937a18a stored no picture, and no bundle under a retired key was ever shown.

**Fix.** A unit without any entry gets its last update from before the boot, flagged with its trust and as from before the restart. Such a key still moves no entry.

**Test.** `revoked_unit_keeps_its_last_position_without_a_stored_picture`.
