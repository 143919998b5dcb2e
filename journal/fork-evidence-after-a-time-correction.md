# Fork evidence after a time correction

Found by a model that did not write the code. A clone and its original ran in two partitions whose receivers were 18 s ahead. After the correction and a restart, the heal marked nobody.

**Cause.** History younger than ten times the jump left the disk, because a later boot would have offered its bundles as heads without a shift.

**Fix.** Those segments stay, and a mark is appended to each. A later boot loads a marked segment for the fork search, and takes no head from it.

**Cost.** 18 bytes for each segment.

**Open.** Bundles whose slots have not come at the correction are still dropped. Coverage, notices and admission all refuse future slots, so that no entry can be frozen.

**Tests.** `fork_from_before_a_correction_is_marked_after_a_restart`, `marked_segment_supplies_no_head`, and the expected failure `fork_in_slots_that_have_not_come_is_marked_after_a_correction`.
