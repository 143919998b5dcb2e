# The fill read complete with history missing

**Found** by models that did not write the code, on real processes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A post that filled past its limit lost the newest minutes and kept older ones | The fill fetches the newest first, and the archive removed in the order of arrival | Filled segments go by slot, merged with the others. The status says from when the disk had room | `filled_segments_are_removed_by_slot_among_the_others`, `full_archive_is_not_refilled_with_what_it_removes` |
| On a nearly full disk the fill deleted what it fetched | The same removal ended the fill | It is not complete while a lack of room has cut it short | `lack_of_free_space_removes_segments_and_spares_the_newest_alerts` has the archive's part |
| A power loss 15 s after the fill emptied every filled file | They were renamed without a sync | Each is synced, and then the directory | `filled_segment_is_synced_before_it_gets_its_name` |
| A window that the hub failed to read for 3 s was missing for good | A failed window counted as done | It stays pending, and is asked for after the others | `window_that_the_peer_failed_to_read_is_fetched_later` |
| Behind a hub with `history.fill_hours = 0`, a post lacked a whole outage | A hub that does not fill reported that it had nothing left to fill | A hub with other peers reports that it is filling if it is asked for more hours than it fills | `post_is_not_complete_behind_a_hub_that_does_not_fill` |
| A node that gained the command role by `SIGHUP` filled nothing | The role was read once, at the start | The fill reads it from the node's state | `node_fills_from_the_time_that_it_has_the_command_role` |

**Rejected.** Ordering all files by slot would let a wrong clock decide which of the node's own files is lost. Removing all filled files first would drop yesterday's outage and keep last week.

**Cost.** Two syncs for each filled file. A file that a peer can never read, or a hub with a shorter horizon, keeps the post from reading complete. That is true, and the row `History` says so.
