# `revoke` chose its hop key time before it had the lock

Seen by a model that tested the operator's tools.

- **Symptom:** Behind a long enrolment, `authority revoke` printed a hop key time in the past, which left no time to spread the key.
- **Cause:** The 15 s counted from the command's start.
- **Fix:** They count from the lock, as those of `rotate` do.
- **Test:** `hop_key_time_of_a_revocation_counts_from_the_lock`.
