# What a node signs for a TAK client

**Problem.** An ATAK 911 that was sent to a node vanished. But CoT has no authentication, a connection may lead to a bridge or server with many users, and the node's own output contains emergencies.
A false emergency sends rescuers to the wrong unit. A false cancellation stops them.

ATAK's `EmergencyManager` sends a beacon once, as `b-a-o-tbl`, `-pan`, `-opn` or `-c`, with the device in a `p-p` link. Its cancellation has only the beacon's `uid` and the callsign.

| Option | Result |
| --- | --- |
| Input is off until a device is configured | The 911 still vanishes wherever nobody has set it up |
| Listen to the multicast group | Every node on the network would sign every user's 911 |
| Sign whatever a TCP client sends | Behind a bridge, each user's 911 is shown at this unit's position |
| Refuse a connection once it has named two devices | Built first. A user who shares another's marker might lose the own 911. |
| **A connection speaks for the first device that it names** | Chosen. ATAK names itself first. A bridge's first user counts as the unit, with that user's callsign in the text; `input_from` excludes a bridge. |

**Cancellation.** A table from beacons to emergencies would be lost with the disk. Instead the emergency's text ends in 32 bits of the hash of the beacon's `uid`, and comes back from the mesh.
So a client cancels only a beacon whose `uid` it knows, and never an emergency from the map. Matching the callsign was rejected, because the node sends that to every client.

**Loops.** Alerts and chat carry `<__firemesh/>`. The `uid` prefix alone would miss another node's output under another prefix.

**Acknowledgement.** ATAK's read receipts exist only for direct chat, and mean that a window was open. A reply of `ACK` and a code needs a person, and cannot hit an order that arrived during the typing.

Tests: `firemesh-interop/tests/cot_input.rs`, `firemesh/tests/field/emergencies.rs`, and PyTAK in `tests/field`. None has run against ATAK itself.

**Duty states and orders** cannot be set over CoT: an unauthenticated stand-down would end a missing crew's alarm, and an order needs the command role's token.
