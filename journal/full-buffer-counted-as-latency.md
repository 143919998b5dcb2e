# A full buffer counted as latency

- **Found by:** a model tester, on real processes. It was a regression of [the constant part of the delay](constant-delay-throttled-small-fleets.md).
- **Symptom:** After other traffic had held a queue at 990 ms, 16 crews kept it full for 10 to 20 s more.
- **Cause:** A full tail-drop buffer has a constant delay, so the fleet did not reduce its load.
- **Fix:** The part of a peer's delay above 400 ms counts as a queue. In the 10 s after that traffic, 19 and 25% of samples were late, against 49 and 56% (two runs each).
- **Failed attempt:** The same cap on the percentile over the peers had no effect, because that is already limited to 300 ms.
- **Cost:** A true latency above 400 ms throttles the fleet again. One hop without loss keeps the deadline at 600 ms, but not at 800 ms. While the other traffic lasts, 66% of samples are late, against 35%.
- **Open:** A buffer of up to 400 ms can still pass for latency. That was not measured.
- **Tests:** `a_constant_delay_of_a_second_reduces_the_load`, and the expected failure `one_hop_with_a_latency_of_800_ms_keeps_the_deadline`.
