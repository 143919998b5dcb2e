# A kill just after an alert's end left it in TAK clients

Found by a model tester, on unchanged nodes.

- **Symptom:** A UDP client listed an emergency for good, if the node was killed within a second of the alert's end.
- **Cause:** The end is logged at once and cancelled up to 1 s later, and [a restart](cot-alerts-across-a-restart.md) cancelled only alerts without a logged end.
- **Fix:** A restart also cancels the alerts that ended within 5 s of the log's last entry, or at an unknown time.
- **Cost:** A restart can repeat cancellations that had been sent. One is still lost if the next boot logs another alert and is killed too before it can judge (`cancellation_outlasts_two_quick_kills`, an expected failure).
- **Test:** `cancellation_that_a_kill_prevented_is_sent_after_the_restart`.
