# The upgrade gave an all-clear if the old node stopped between two segments

- **Found by:** a model tester, on real processes.
- **Symptom:** [Retired units without a position](upgrade-loses-old-retired-positions.md) were not overdue at a node that 937a18a had left with 186 segments.
- **Cause:** That release removes segments down to 186, and creates the next up to 2 s later. Only 187 counted as a full history.
- **Fix:** 186 count as full.
- **Test:** `retired_unit_is_overdue_if_the_earlier_release_stopped_between_two_segments`.
