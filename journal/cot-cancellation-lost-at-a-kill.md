# A kill just after an alert's end left it in TAK clients

Found by a model tester, on unchanged nodes.

- **Symptom:** A UDP client listed an emergency for good, if the node was killed within a second of the alert's end.
- **Cause:** The end is logged at once and cancelled up to 1 s later, and [a restart](cot-alerts-across-a-restart.md) cancelled only alerts without a logged end.
- **Fix:** A restart also cancels each ended alert unless the same boot logged another entry over 5 s later. Each entry names its boot.
- **A first fix** compared with the log's last entry, whichever boot wrote it. A second kill after another alert then lost the cancellation (`cancellation_outlasts_two_quick_kills`).
- **Cost:** A restart repeats cancellations that had been sent: each boot's last ones, and all that 0.4.0 logged.
- **Test:** `cancellation_that_a_kill_prevented_is_sent_after_the_restart`.
