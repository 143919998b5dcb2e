# Orders and zones under a wrong time

**Problem.** A node that is alone cannot know that its time is wrong. Its order under a time that was a day behind expired unseen, and its zone ended early or late. The options were reasoned, and the last is tested.

| Option | Verdict |
| --- | --- |
| Refuse to sign while alone | Command could prepare nothing out of range. |
| Sign without a time | An order would never expire, and a zone has no expiry without one. |
| Sign a new message, and withdraw the old one | The id that the user was given is gone, and receipts start again. |
| Correct every own message at each jump | A spoofer of one receiver could move the expiry of zones that all nodes hold correctly. |
| **A signed correction outside the id, until a neighbour confirms the time** | Chosen. It takes about 6 bytes, and changes nothing for a node with neighbours. |

**Wrong guess.** The first test also required the true expiry from a node whose receiver and system clock both stay ahead. No neighbour outvotes such a node, and the only evidence is its neighbours' frames,
which may be replays. Acting on them would let a replay end a drop zone early. That zone ends late until the receiver recovers, and the node shows a time conflict.

**A restart** keeps a message provisional only while it is dated under the node's own time. Otherwise the repair of the receiver would shift it a second time.

**A power cycle** first ended the correction, because only the system clock measures the jump, and it may have stopped or been set. A model that tested the fix noted that this is how a user repairs a receiver.
A jump forward now counts if the system clock agrees with the new time, and a jump back if the message is dated in the future. If both clocks were wrong, nothing measures the error.
