# The upgrade loses a position that was retired over 31 minutes before (open)

- **Found by:** a model tester, on real processes.
- **Symptom:** Two crews fell silent in burned ground under 937a18a, and were revoked and rotated. After a later upgrade they had no position and no alert. If another unit
  had fallen silent earlier, they were shown where they were at that moment, with that position's true age.
- **Cause:** That release stores no head under a retired key. [The history has it](upgrade-lost-a-revoked-unit.md) for 31 minutes. The older position is from the other unit's stored bundle.
- **Not fixable:** The last position is on no disk. The older one cannot be told from the last one of a unit that fell silent together with the other, so hiding it would lose true ones.
- **Test:** `revoked_unit_keeps_its_last_position_on_a_disk_of_the_previous_release`, an expected failure.
