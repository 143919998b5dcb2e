# Outside checks of 0.5.0 and of its fixes

Model-labelled. Each check was made by a model that wrote none of that code, on unchanged processes, with a control that left the trigger out. Devices and TAK peers were mocks. The machine was heavily loaded.
Each repaired bug has its own file, and each open one a [known issue](../docs/known-issues.md).

## Checks of 0.5.0

| Part | Finds | What held |
| --- | --- | --- |
| The core | 7 | Four load runs of 18 to 29 nodes, with 46 power losses and 79 one-way faults, had no false position and no honest mark. Two have no usable check of their end. Eleven forks were marked within 7 s. |
| Clients and connectors | 13, and 13 smaller ones | Six load runs with 925 requests broke no age, sequence or message state |
| The operator's tools | 17 | 127 killed starts during changes of the incident lost nothing |

## Checks of the fixes

| Part | Finds | Repaired |
| --- | --- | --- |
| Retired keys and gossip | 3 | 3 |
| TAK and zones | 6 | 4 |
| History, authority and unit lists | 3 | 2 |
| Map, ADS-B and landings | 6 | 4 |
| Time and backhaul | 4 | 2, and 2 in part |
| The message store | 6 | 2, and 1 in part |
| One-way links | 4 | 1 |

Most of these were regressions of the fixes. **No further model has tried to break the repairs**, or reviewed the tests that they changed. Gossip ran among real processes over one hop only, and no run is known to have caused an inverted link report.

## The 200 cases

Of the 200 cases that 0.5.0 fails, 188 passed in the last run, and 185 in the one before. Eight of the twelve failures await [witnesses](retired-keys-design.md). The others are two late or missing marks, an abandoned rotation and an older position after a restart.
In the run before, one more case failed, which is repaired, and two could not set themselves up: one for the binary's file name, and `command_gets_each_text_as_chat` because texts were missing, as they were again when it ran alone. Of the 182 earlier cases the same 171 pass.

## Leads that nobody has traced

- In three of four runs with revocations, nodes disagreed a minute later about a revoked key's hazard, and once about an open emergency.
- With rotations drawn, the model of messages passed 19 of 24 seeds on an intermediate build. Its seed 1652 once showed a text's receipt reverting.
- Under load, texts and their receipts took up to 39 s, against 10 s.
- An alert picks a unit's newest emergency by key first, so an old device's later one may hide behind an acknowledged one.
- A thief's assignment displaces that key's true division, so an order to that division may omit the crew after the revocation.
- After an upgrade from 0.5.0, one unit went from `not_received` to `received` on one order. Probably it signed a receipt that had been lost.
- With a stride of 2, 4 or 10, receipts that repeat every 4 s may never ride a global run.
- The CoT output does not seem to wait for the picture's write, so a kill could take back one update.
- A label point outside its polygon may become a safety zone, and `zone import --dry-run` does not list the zones that it would withdraw.
- A radio whose `listen` is the host's address binds every address for multicast, which may collide with a second socket.
- A rollback of a whole fleet to 0.4.0 forgot a revocation, once.
- At 320 px, the map's Acknowledge button covers part of a long order.
- `thinned-imports-146` fails under plain `sim`, with 0.5.0 too.
