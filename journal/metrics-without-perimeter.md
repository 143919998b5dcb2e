# The metrics counted no crews in burned ground without a perimeter

- **Found by:** a model that did not write the code, on running processes. `firemesh_alerts{kind="inside_burned_ground"}` was 0.
- **Cause:** Only the incomplete reasons suppressed a zero, and a missing perimeter is none.
- **Fix:** The two kinds have no zero sample without a perimeter, and `alerts_complete` is 0, as its help text says.
- **Test:** `metrics_count_no_burned_ground_alerts_without_a_perimeter`.
