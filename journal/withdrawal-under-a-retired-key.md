# A withdrawal under a retired key

**Problem.** Command withdraws a safety zone, and that key is revoked or replaced before another command node has the withdrawal. Nodes took nothing more from the key, so one that was away kept the zone.
Witnesses even passed the zone on without its withdrawal. No node can tell this withdrawal from one that a thief signs after the revocation. The options were reasoned, and the last is tested.

| Option | Verdict |
| --- | --- |
| Take every such withdrawal | A thief who reaches the mesh removes every safety zone, again and again. |
| Take it for 30 s after the node learns of the key change | Nodes then differ for good, and reconcile without end. |
| Compare the zone's time with the revocation's | A revocation has no time, and released ones cannot get one. |
| A witness signs that it took the withdrawal in time | A thief alone gains nothing. But it needs a nested message, and a contention among hundreds of witnesses. Not built. |
| **The zone lists the retired keys that its signer knows, and any other key's withdrawal counts** | Chosen. It depends only on the two messages, so nodes agree. It takes one byte, and 2 to 5 for each retired command key. |

**Cost.** A thief with a hop key can now remove, once, each safety zone from before the revocation. He could do so until the revocation anyway, and a missing safety zone is the lesser harm.

**Orders stay open.** The same rule would let that thief replace an evacuation order with a text of his own, and neither of the two errs on the safe side. They need the witness's signature.

## The deletion in TAK

A revocation removed the key's safety zones from the node, so it could not send their deletion to a client that connected later. It now keeps them in `state/messages` until their expiry, neither shown nor shared.
A list of its own in the CoT output would have needed another file, and could miss a zone at a kill. Reading the message log at each start would have needed every signature verified again.
