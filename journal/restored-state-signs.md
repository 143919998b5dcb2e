# A restored state directory got an honest unit marked

**Found** by a model that did not write the code, on running nodes.

**Symptom.** A replacement device had keys from `rotate --at` and a backup of the old device's state. Started early, it signed with the old key, as did the old device.

**Cause.** The state directory keeps the last identity, so that a node which restarts before a scheduled rotation can still sign. Any copy of the directory could use it.

**Fix.** The stored identity is bound to the inode and birth time of `state/version`, which a copy does not share.

**Cost.** A directory that is restored to its own device before the rotation does not sign until then. A block-level image still counts as the original.

**Test.** `replacement_with_a_restored_state_directory_does_not_sign_with_the_old_key`. Its first form also passed without the fix, because a starting node
briefly reads `key_retired`. It now watches for 10 s.
