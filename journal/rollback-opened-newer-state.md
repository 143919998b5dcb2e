# The first release opened a newer state directory

- **Found by:** a model tester, on real processes.
- **Symptom:** After a downgrade to 937a18a, a marked key read `live`, and a silent crew in burned ground had no alert.
- **Cause:** Proofs, heads and history have version 2, but `state/version` stayed at 1. That release took those files for damage.
- **Fix:** A node writes 2 at its start, which that release refuses. It writes in place, because the stored identity is bound to that file's inode.
- **Cost:** A downgrade needs an empty state directory.
- **Test:** `first_release_refuses_a_directory_that_this_one_has_opened`.
