# Prompt nodes saw almost nobody beside three late receivers

- **Found by:** a model tester, on real processes. It was a regression of [the constant part of the delay](constant-delay-throttled-small-fleets.md).
- **Symptom:** With 600 ms of latency and three receivers that were 1 s late, a prompt node showed a late unit as `not_heard` in 25 of 25 samples.
- **Probable cause:** The prompt nodes drop the late nodes' frames as stale, and only the throttled fleet got the picture across. This was not traced.
- **Fix:** [The cap of 400 ms](full-buffer-counted-as-latency.md). The unit is live in 24 and 25 of 25 samples, against none (two runs each).
- **Test:** `a_constant_delay_of_a_second_reduces_the_load` covers the cap. No test has this fleet.
