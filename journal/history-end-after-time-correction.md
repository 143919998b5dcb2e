# A corrected time left the history's end in the future

Found by a model that did not write the code, on running nodes.

- **Symptom:** After a receiver had been an hour ahead, `history --from 20s` was empty for a live unit, and a full export ended with wrongly dated positions.
- **Cause:** The segments of the wrong time move to the archive, and the end was the highest slot of any segment.
- **Fix:** The end comes from the segments in use. Without `--to`, later positions are counted in a warning and left out.
- **Second symptom:** Once the wrong time had come, its positions were exported among the true ones.
- **Fix:** A confirmed jump back [marks the segments](fork-evidence-after-a-time-correction.md) with its slot. An export leaves out their later bundles, and counts them. The jump may
  have been the error, so a return cancels the marks, and `--include-abandoned` ignores them.
- **Open:** Earlier positions keep their signed dates, since leaving them out would cost 30 minutes of history for a correction of 2 s.
- **Third symptom:** Segments that had expired before the correction had no mark, so a wrong time of over 30 minutes was exported. A model read this in the code.
- **Fix:** The correction archives a segment that holds only its mark, which covers all archive files with a lower number.
- **Cost:** If the jump was the error and ends during a power cycle, all history after the jump's slot needs `--include-abandoned`, where it was the last 30 minutes.
- **Open:** A model tester found on real processes that this also holds after a second step back, or a return that is 2 s off, since only a return to the last abandoned time cancels marks.
  Sparing the archive when the system clock supports the abandoned time was not built. A clock that shared the error would let wrong dates out with no warning, whereas these rows are counted and
  can be exported. `return_after_two_steps_back_undoes_the_marks_of_the_first` is the expected failure.
- **Fourth symptom:** `--from` skipped up to 10 s of positions if a segment of another time began just before it. An export now reads each segment that may have been open then.
- **Tests of these two:** `archived_positions_of_a_time_that_was_ahead_stay_out_after_its_correction` on real processes, `mark_in_the_archive_covers_the_earlier_files_until_it_is_undone`,
  `segment_of_another_time_hides_none_that_was_open_at_the_start_of_a_range`.
- **Tests:** `positions_of_a_time_that_was_ahead_do_not_end_the_history`, `positions_of_a_time_that_was_ahead_stay_out_once_that_time_has_come`,
  `segments_are_marked_at_a_step_back_and_a_return_undoes_the_marks`, and the expected failure `positions_dated_before_a_correction_do_not_keep_its_error`.
