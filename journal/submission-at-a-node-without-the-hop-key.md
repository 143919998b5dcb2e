# Submissions stayed at a node that could not unwrap the hop key

- **Found by:** a model that tested the operator's tools. The node's scheduled keys were not installed, so a later hop key locked it out. `submit` exited 0 there, and no other node got the revocation or the perimeter.
- **Cause:** Only a retired key, or a lack of GNSS time, made a node offer its records on the fallback key.
- **Fix:** A node that holds a hop key which it cannot unwrap does so too. A refusal would not do, because the submission itself can bring that key.
- **Cost:** Revoked devices can read that perimeter. After a restart the node keeps the perimeter until it has its new keys.
- **Test:** `submissions_leave_a_node_that_cannot_unwrap_the_hop_key`.
