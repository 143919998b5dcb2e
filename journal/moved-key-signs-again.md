# A device signs with a key that was moved off it (open)

- **Found by:** a model tester, on real processes.
- **Symptom:** `identity.key` was moved to a spare, and `state/` stayed. The first device later got the file of a `rotate --at`, and signed with the old key beside the spare. Every node marked the unit until that time.
- **Cause:** `state/` [keeps the identity](scheduled-rotation-gaps.md), so that a unit whose file is replaced early can sign until the scheduled time. The manual did not say that it is a copy.
- **Not fixed:** The device's files are the same as after an ordinary installation while it was off. Two rules were considered, and not built:
  - Using the copy only if a running node saw the new file would silence each device that is updated while off.
  - Yielding to a live run under that key would let a thief who started first stay trusted, where the key is now marked. It also fails out of range.
- **Test:** `identity_that_was_moved_away_is_not_restored`, an expected failure.
