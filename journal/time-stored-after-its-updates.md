# Updates reached the disk before their time did

- **Found by:** not recorded. It was a gap in [the stored time](restart-after-a-time-that-was-ahead.md).
- **Symptom:** A node stopped within 6 s of a start or of a jump ahead. After a correction, its stored updates read too young.
- **Cause:** Entries reach the picture file at once, and the record of the time waited for the next store of the silent heads.
- **Fix:** A new time's record is stored at once, with the heads as they were last stored.
- **Cost:** One more write of `heads` when a time begins.
- **Test:** `time_is_stored_with_its_first_updates`.
