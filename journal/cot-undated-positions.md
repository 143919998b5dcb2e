# CoT dated stored positions with the present

- **Found by:** a model that did not write the code, on running processes. After a restart without a fix, a 35 s old position had
  the current `time`. Alerts never gave an age.
- **Cause:** An unknown age counted as zero.
- **Fix:** Such an event has its fix's time, and an alert's remarks give the position's age. An untrusted unit now loses any
  configured affiliation, not only "friend".
- **Test:** `cot_event_of_unknown_age_keeps_its_fix_time_and_any_untrusted_type_its_doubt`.
