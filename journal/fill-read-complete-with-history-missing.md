# The fill read complete with history missing

**Found** by two models that did not write the code, on real processes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A post that filled past its limit lost the newest minutes and kept older ones | The fill fetches the newest first, and the archive removed in the order of arrival | Filled segments go by slot, merged with the others. The status says from when the disk had room | `filled_segments_are_removed_by_slot_among_the_others`, `full_archive_is_not_refilled_with_what_it_removes` |
| A window that the hub failed to read for 3 s was missing for good | A failed window counted as done | It stays pending, and is asked for after the others | `window_that_the_peer_failed_to_read_is_fetched_later` |
| Behind a hub with `history.fill_hours = 0`, a post lacked a whole outage | A hub that does not fill reported that it had nothing left to fill | A hub with other peers reports that it is filling if it is asked for more hours than it fills | `post_is_not_complete_behind_a_hub_that_does_not_fill` |
| A node that gained the command role by `SIGHUP` filled nothing | The role was read once, at the start | The fill reads it from the node's state | `node_fills_from_the_time_that_it_has_the_command_role` |

**Rejected.** Ordering all files by slot would let a wrong clock decide which of the node's own files is lost. Removing all filled files first would drop yesterday's outage and keep last week.

**Cost.** A file that a peer can never read, or a hub with a shorter horizon, keeps the post from reading complete. That is true, and the row `History` says so.
