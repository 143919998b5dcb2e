# A CoT alert outlasted the node's restart

Found by a model that did not write the code, and reproduced on unchanged nodes.

- **Symptom:** Two drones parted while the node was down for 15 s, and its UDP client never got the conflict's cancellation. ATAK lists an alert even after
  its stale time. Alerts that the stored positions raise again were cancelled.
- **Cause:** Only memory held what had been sent.
- **Fix:** The UDP output reads the uncleared alerts from the alert log. Once the node can judge and has heard their units, it cancels those that are not active,
  and each "Alerts may be missing".
- **Cost:** One read of the alert log for each start with a UDP destination. An alert that the log lacks is not cancelled.
- **Test:** `alert_that_ended_while_the_node_was_down_is_cancelled`.
