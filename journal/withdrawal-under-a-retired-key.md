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

**Orders differ.** The same rule would let that thief replace an evacuation order with a text of his own, and neither of the two errs on the safe side. They need the witness's signature.

## Orders

| Option | Verdict |
| --- | --- |
| Every order under a retired key lapses | A lost command device would end an evacuation order. |
| A witness passes the later order on, and nodes show it | A stolen key and any second device could then give orders after the revocation. |
| **A witness signs a supersession that carries the later order as evidence, and nodes show only that the earlier one is replaced** | Chosen. That pair can only mark orders whose own key is retired. Any other it can only mark as disputed, under the witness's name. |

Witnesses wait 3 s for the successor key's own repeat, and then 1.5 s × ln(1 + a hash modulo the fleet's size). So one or two sign, without use of the random generator.
**Cost.** The crew must ask for the new text. At first only command nodes spoke for an order under a trusted key. A model that tested the fix showed that it then stood unflagged after a shift change, so others now dispute it.

The expected failure required the later order, or the removal of the earlier one. It now requires the supersession, and that the later order is not shown.

## A thief's cancellation

Two tests had the same inputs and opposite results: one required that a revoked command key's cancellation stays, and the expected failure that it ends. A revocation has no time of theft.

| Option | Verdict |
| --- | --- |
| Keep it | A crew in danger has no alarm. |
| A flag or a time for `revoke` | It needs a new record, and the operator rarely knows when a device was taken. |
| Reopen all | A drill of last week raises hundreds of alarms. |
| **Reopen emergencies of the last 24 hours and hazard zones, after a revocation or a mark** | Chosen. Stand-downs already follow that rule. A plain rotation keeps its cancellations. |

The time is the emergency's own, which the thief cannot choose. Witnesses wait 5 s after a rotation, because its certificate can overtake the revocation.
**Cost.** After the loss of a command device, someone must cancel that day's emergencies again.
`cancellation_outlasts_the_revocation_of_its_signer` required the unsafe result. Two tests with its assertions replace it, for a rotation and for an emergency of an earlier day.

## The deletion in TAK

A revocation removed the key's safety zones from the node, so it could not send their deletion to a client that connected later. It now keeps them in `state/messages` until their expiry, neither shown nor shared.
A list of its own in the CoT output would have needed another file, and could miss a zone at a kill. Reading the message log at each start would have needed every signature verified again.
