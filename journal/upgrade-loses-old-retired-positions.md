# The upgrade loses a retired unit's position that is over 31 minutes old

- **Found by:** a model tester, on real processes.
- **Symptom:** Two crews fell silent in burned ground under 937a18a, and were revoked and rotated. After a later upgrade they had no position, and the list of alerts was empty. If another unit
  had fallen silent earlier, they were shown where they were at that moment, flagged, overdue and with that position's true age.
- **Cause:** That release stores no head under a retired key. [The history has it](upgrade-lost-a-revoked-unit.md) for 31 minutes. In the first case its `heads` file
  held only the version byte before the upgrade. The older position is from the other unit's stored bundle.
- **Fix of the all-clear:** The first start on a full history of version 1 stores which units have a retired key. Each is `overdue` while it has no entry, as it would be with its position.
- **Cost:** One more file. The alert's age counts from 31 minutes at each start, so it is a lower bound. A unit that was retired before the upgrade and never used is overdue too.
- **Tests:** `retired_unit_whose_position_may_have_expired_is_overdue_also_after_a_restart`, `retired_unit_that_a_complete_history_lacks_is_not_overdue`.

## Open

The last position is on no disk. The older one cannot be told from the last one of a unit that fell silent together with the other. Hiding it was rejected: in the tester's runs
it alone raised the burned ground alerts of three crews that fell silent within 5 s of a fourth. Test: `revoked_unit_keeps_its_last_position_on_a_disk_of_the_previous_release`, an expected failure.
