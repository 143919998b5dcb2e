# Exports hid what they lacked, and called an honest one forged

**Found** by models that did not write the code, on real processes. The last two rows were found by reading.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `history --messages` for the time of an accident had no emergency | It selected by the time of arrival, which was the reconnection | Either time selects. An undated message counts for any time before its arrival | `message_is_selected_by_either_of_its_times` |
| `history --alerts` before the node's first start had no row and no gap | Only times between segments were gaps | The ends of the range count | `alert_export_lists_the_times_before_the_first_start_and_after_the_last_stop` |
| No gap was listed after the last position | The record ended with it | It ends at the export | `time_since_the_last_stored_position_is_a_gap` |
| After 2 s of a full disk, an export verified as "forged or damaged" | The next append followed a torn entry, or lacked the header | The next append first truncates the file, and restores the header | `failed_appends_cost_only_their_own_entries` |
| The export of a wrong directory exited 0 | A directory without an `incident` file was accepted | It needs a node's file, and contents or a name of this incident | `directory_of_no_node_or_of_another_incident_is_refused` |
| A rotation during a slow export made it `invalid` | The records were read first, and later entries needed newer ones | It copies each file only as far as it went before the records were read | `entries_that_arrive_during_a_slow_export_are_left_out` |
| A gap read `no_fix` although the device had positions in it | Under 10 s of missing updates did not count | The updates without a fix must reach the gap's end | `gap_whose_last_updates_are_missing_is_not_for_lack_of_a_fix` |
| GPX left out an emergency without a position, with exit status 0 | A waypoint needs one | It counts them, and exits 1 | `gpx_export_fails_for_an_alert_without_a_position` |
| A hung disk could drop a segment's header, or messages behind positions | One limit covered all waiting appends | A file's first waiting append is kept, and messages have their own limit | `full_queue_keeps_the_start_of_a_segment_and_the_messages` |
| An interrupted `history --output` left a short file, and `incident export` a hidden one | The first wrote in place | Both rename a visible `partial-*` | `failed_write_leaves_no_file` |

The time of an export is the history's end plus the age of its last file. The system clock itself may be wrong by years on a device without a clock battery.

**Cost.** The export of a node that has stopped gives every unit a last gap. A copy that does not keep modification times ends with its last position, as before.
Segments that an earlier release has damaged still count as damaged.
