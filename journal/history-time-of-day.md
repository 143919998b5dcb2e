# `history` read a time of day as a duration

Found by a model tester, with the unchanged command.

- **Symptom:** `--to 14:30:00` exported up to 14.5 hours before the end, and exited 0.
- **Cause:** jiff's format for durations includes `HH:MM:SS`.
- **Fix:** A duration with a colon is refused, with the message that names both formats.
- **Test:** `time_of_day_is_no_duration`.
