# The upgrade deleted a hub's history

**Found** by a model that did not write the code, on real processes.

**Symptom.** Before 0.5.0 a node without a receiver archived nothing, so its history lay outside `history.max_disk_mib`. The first start of 0.5.0 archived it and deleted all beyond the limit.
The package restarts the node at an upgrade, so nobody could act on the changelog's warning.

**Fix.** The first start on a directory of version 1 to 3 with more segments in use than a node keeps stores the history's size in `archive-allowance`, before it raises the version. The limit rises by that size,
and a nearly full disk does not reduce the archive below it. So the old history leaves only as any other does: oldest first, once `max_disk_mib` more have been stored. The restart is harmless now, and stays.

**Rejected.** Refusing to start would take a hub off the air in the middle of a fire. Pinning the old files for ever would leave a hole between them and the oldest new ones.

**Cost.** Such a node keeps its larger archive until `archive-allowance` is deleted or the incident changes.

**Test.** `history_that_an_earlier_release_kept_beyond_the_limit_outlasts_the_upgrade`.

## The alert log went first

A second model found that the old release had numbered only its alert log, so the newest alerts and messages counted as older than every segment. The allowance also holds the number after the old segments,
and no alert file is removed before them. Test: `alert_log_of_an_earlier_release_outlasts_the_segments_of_its_time`.
