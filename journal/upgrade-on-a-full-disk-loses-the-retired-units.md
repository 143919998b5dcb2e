# After an upgrade on a full disk, a restart ended the overdue alerts (partly open)

- **Found by:** a model tester, on real processes.
- **Cause:** The list of retired units could not be stored, and the next start took the trimmed history of 186 segments for complete.
- **Fix:** [186 count as full](upgrade-all-clear-between-segments.md), so the next start computes the list again. In the tester's case the alerts lasted through two restarts.
- **Failed attempt:** Storing the list with the reserve's space. 937a18a leaves no reserve, so the store still failed.
- **Second fix:** Only a start repeated the store, and the history of version 1 could have expired by then. The running node now repeats it every 2 s.
  Test: `list_is_stored_once_a_full_disk_has_room_and_outlasts_the_history`.
- **Open:** The alerts end at a restart if the disk has been full from the upgrade until then, and that history has expired.
