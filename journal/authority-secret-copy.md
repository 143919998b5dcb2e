# A kill left the authority's seed in a hidden file

**Found** by a model that did not write the code, with the case `crash_leaves_secret_copy`.

**Symptom.** After a kill during a save, `.tmpXXXXXX` held the seed, and later commands kept it.

**Cause.** The temporary file had a random name, which nothing could find again.

**Fix.** Its name is `authority.key.uncommitted`, and every command removes it under the lock. It costs nothing.

**Test.** `killed_command_leaves_no_usable_output_and_no_copy_of_the_secret`.
