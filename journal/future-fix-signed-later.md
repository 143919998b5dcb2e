# A fix with a future date was signed once that date had come

Found by two models that did not write the code, on unchanged nodes. The fix in single-fix-after-a-start.md caused it.

- **Symptom:** A unit's last fix was dated 20 s ahead, and its later epochs had the true time and no fix. It signed updates without a position, and 20 s later that fix, which read 20 s too young everywhere.
- **Cause:** The last read fix was kept with the receiver's date, and only postponed while that lay ahead.
- **Fix:** It is kept with its monotonic read time. If its date lies after that, it gets the read time, less the source's delay. So the position also survives a step back.
- **Tests:** `single_future_fix_keeps_its_true_age`, `last_fix_of_an_abandoned_time_keeps_its_true_age`.
