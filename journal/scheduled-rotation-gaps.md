# A scheduled rotation could silence a running unit

**Found** by a model that did not write the code, on running nodes.

**Symptom.** A unit read `key_retired` until the scheduled time, in two ways.

1. A second `rotate --at` was scheduled behind a pending one, and both files were installed. The node holds one waiting key, so it lacked the first when that took effect.
2. The new file was installed early, and then `state/`, which held the only copy of the old key, was lost.

**Fix for 1.** The authority refuses the second rotation, and names the pending time. An earlier time, or none, still works. The cost is that an operator must wait to plan the next one.
The test is `rotation_cannot_be_scheduled_behind_a_pending_one`.

**2 is open.** The device has no valid secret left, and the authority keeps none. A fix needs a second identity file, or a new key that is valid at once.
Neither was built. `unit_that_loses_its_state_signs_until_its_scheduled_rotation` is an expected failure.
