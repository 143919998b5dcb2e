# An alert of a kind that was removed from `alert_kinds` was never cancelled

A lead of a model that did not write the code, reproduced on running nodes.

- **Symptom:** A node sent an emergency, and restarted without that kind in `alert_kinds`. A UDP client listed the emergency for good.
- **Cause:** A restart cancelled only logged alerts of the kinds that are configured now, so as not to cancel another node's active one.
- **Fix:** A logged alert of any other kind is cancelled too, once it has ended.
- **Cost:** After a restart, a node can send three cancellations of an ended alert that it never sent.
- **Test:** `alert_of_a_kind_that_is_no_longer_sent_is_cancelled`.
