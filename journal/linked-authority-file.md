# A linked authority file was replaced by a plain copy

**Found** by a model that did not write the code, with the case `authority_key_symlink`.

**Symptom.** With `authority.key` linked to encrypted storage, a command put the secret on the plain disk, and the link's target went stale.

**Cause.** The atomic replacement renamed over the link.

**Fix.** The link is resolved first. The lock, the temporary file and the replacement are in the target's directory, so two links to one file also share a lock.

**Cost.** That directory must be writable.

**Test.** `change_reaches_the_target_of_a_linked_authority_file`.
