# A restart cancelled CoT alerts that the node never sent

Found by a model that did not write the code, on unchanged nodes. It was a regression of [an earlier fix](cot-alerts-across-a-restart.md).

- **Symptom:** A node whose `alert_kinds` left out burned ground cancelled another node's active alert at their common client.
- **Cause:** Logged alerts of every kind counted as sent, and only the configured kinds as active.
- **Fix:** The same filter applies to both.
- **Test:** `restart_cancels_no_alert_of_a_kind_that_is_not_sent`.
