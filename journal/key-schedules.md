# Time and key changes

| problem | choice | rejected |
| --- | --- | --- |
| Epochs that waited in a buffer set the first time 6.5 s back. | Two epochs count only if they arrive at least 3/4 of their interval apart. | A read time from the driver: a stopped process reads late too. Always waiting for a second epoch: a node whose GNSS comes late then misses one update (27 late pairs in a 10-unit test). So the neighbours' time still confirms one epoch, but within 50 ms instead of 1.5 s, and only after votes that span 1 s. |
| A certificate with a future first slot retired the old key at once. | The directory follows GNSS time, and without it takes the newest key. | Following the neighbours' time, with which replays could bring a stolen key back. |
| A restart before that slot lost the old key. | The state directory keeps the identity that signed last. | A second file name, which needs a step from the operator and a writable `/etc`. |
| A node with an empty disk sent positions on a replaced hop key for 3 s. | It signs nothing until one whole fallback window has passed: at most 1.9 s. | Waiting to hear a peer on the key. The revoked device is such a peer, and its revocation was on the lost disk. |
| `rotate` left a lost device with the hop key. | It replaces the hop key, unless the unit was revoked. | |

A wrong guess: making the unit's own key follow a corrected time was not enough. The test on running nodes still failed,
because the node had also taken a scheduled hop key 30 minutes early. Such a change is now undone, unless a peer was heard on the key.

`regressions/no-gnss-at-boot.toml` is not a fault of time. Under `aggregate`, 28,525 pairs are late with or without the wall
clocks' step, 49,600 without the step and the replayer, and none once every node has GNSS. The relays fill the channel while the drones have no position.

The default hop key delay fell from 2 minutes to 15 s, so a record file will often be submitted late. In `sim` of `aggregate`
with 140 units and 40% jamming, a key that was 5 s overdue at submission made no pair late on seeds 1 to 3. Its p99 was 332, 305
and 303 ms, against 314, 324 and 314 ms for a key submitted 12 s early. This was not measured with 600 units.
