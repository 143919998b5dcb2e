# The first release opened a newer state directory

- **Found by:** a model tester, on real processes.
- **Symptom:** After a downgrade to 937a18a, a marked key read `live`, and a silent crew in burned ground had no alert.
- **Cause:** Proofs, heads and history have version 2, but `state/version` stayed at 1. That release took those files for damage.
- **Fix:** A node writes 2 at its start, which that release refuses. It writes in place, because the stored identity is bound to that file's inode.
- **Cost:** A downgrade needs an empty state directory.
- **Test:** `earlier_releases_refuse_a_directory_that_this_one_has_opened`.

## The same between 0.3.0 and 0.4.0

Both wrote 2. In one run, three units that 0.3.0 had enrolled ran 0.4.0 for 40 s with an open emergency, and one then started 0.3.0. It opened the directory and showed no emergency.
Its `history` had 36 of a unit's 40 positions, because bundles with a health report were unreadable to it, and none of the emergency's alert. So 0.4.0 writes 3, and no other file needs a conversion.
The fixture `v3` pins the messages, the zones, the log, the bundles' extension and the export. It has no filled segment and no message from a peer's history.
