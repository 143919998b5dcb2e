# A node that was away keeps a retired unit's earlier position (open)

- **Found by:** a model that tested the operator's tools.
- **Symptom:** A crew walked into burned ground while a node was out of range or off, fell silent, and was revoked or rotated. That node kept the earlier position for good, and raised no alert.
- **Cause:** A returning node gets the record before the heads, and a retired key moves no entry.
- **Failed attempt (ed855b5, undone):** For 30 s after the record, a node that may have been away fetched a later head from a trusted neighbour, up to the slot of the record's arrival, and showed it flagged.
  That gave the alert. But it broke the promise that nothing is newly shown under a key that the node knows to be retired:
  - In a random load test with a plain `revoke` and a heal, 15 running nodes replaced their entry under the revoked key.
  - A node took [a position signed 44 s after the revocation](position-signed-after-a-revocation-in-the-roster.md).
  - An insider with the key could feign the return, and choose the position at any node for 30 s.
- **Rejected:** A limit by the record's signed time of issue. It needs a new record format, and a thief can sign any earlier slot, for good.
- **Tests:** `node_that_was_away_gets_the_last_position_of_a_revoked_unit` and five like it in `retired_keys.rs`, which are expected failures.
