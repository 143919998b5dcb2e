# A fix whose time was refused cleared the own alert

Found by a model that did not write the code, on unchanged nodes. It was a regression of [an earlier fix](own-alerts-without-signing.md).

- **Symptom:** A receiver jumped an hour and 3 km. Its crew's `inside_burned_ground` ended on its own node, and the map moved it.
- **Cause:** The unsigned fix superseded the entry before its time was judged.
- **Fix:** A fix dated over 3 s from the node's time of reading only raises alerts beside the entry, and is not in the status.
- **Test:** `fix_whose_time_is_refused_clears_no_alert`.
