# Ordinary devices, and the target scenarios

**Problem.** Every scenario had radios without latency, prompt receivers and units that hear. Four real nodes behind Wi-Fi power saving were 20% late, and no
simulation could show it. The target scenarios were described, but their files were missing, so they were reconstructed. None was changed after its first run.

## Readings that were open

| Question | Chosen | Rejected |
| --- | --- | --- |
| Phase of batches | One for all radios, as with an access point's beacon and in the case that failed. Each hop then waits almost a whole interval. | One for each radio, which halves the mean wait. |
| Latency | Drawn for each frame and receiver in steps of at most 1 ms, so that receivers share a delivery. Frames can overtake each other. | One draw for each frame, which hides reordering. |
| When a conflicting update is delivered | When the node gets it, after latency and batching. | At the end of its airtime, which would start the 10 s early. |
| Limit on an age with late sources | It grows by the width of the observer's own group. A viewer has no source, and gets the widest. | The widest for all, which would excuse a prompt node for its neighbours' delays. |
| A deaf origin | It has a one-way link into each component with a neighbour, and joins none of them. Jamming breaks that link as any other. | Ignoring the jamming at its position, by which deafness would add obligations. |
| Far pairs | The distance at the fix selects the deadline. The path must hold until that deadline. | A path for 3 s only, which would demand delivery over a path that has gone. |

The checker is compared with a direct evaluation on 60 random records with deaf nodes and far pairs. For `demo-60` and three regression scenarios, the feeds, the
truth and `report.json` were byte-identical to 95abf6d's, and its records gave the same report. No node serves `age_max_ms` yet, so its bound is not checked.

## First runs

Seed 1, one run each, on a busy machine. The live path is 95abf6d's in all of them. The last two have the envelope of 9 bytes. No safety promise failed.

| Scenario | Late | p50, p99 | Airtime | Memory | Notes |
| --- | --- | --- | --- | --- | --- |
| `field-devices-600` | 35.4% | 2.5 s, never | 73% | 3.3 GB | The three crews that are deaf from the start are late in 127,416 pairs each, which is nearly all of theirs. They explain only 1.4% of the late pairs. |
| `ip-blackbox-600` | 6.5% | 1.7 s, 8.1 s | 85% | 3.1 GB | The lost original was reported at 2.3 to 5.9%. Silent units miss their 10 s too. |
| `ip-terrain-600` | 23.9% | 2.3 s, 7.5 s | 99% | 3.2 GB | The original was reported at 25%. |
| `no-aircraft-600` | 85.9% | never | 98% | 1.3 GB | With the far deadline of 15 s. Within 1 km, p99 is 7.6 s. |
| `large-fire-1200` | 25.7% | 2.3 s, 11 s | 93% | 10.7 GB | The largest phase of late pairs: a lost bundle 35%, a lost uplink 22%, a pull 17%. |
| `wide-fire-2500`, 15 s | 56.3% | 3.4 s, never | 479%, with reuse | 19 GB | Only four slots are judged, soon after the start. Pulls 43%, the nodes' queues 37%. Within 1 km, p99 is 2.6 s. |

`wide-fire-2500` costs 1,060 processor seconds for those 15 s. A run of 20 s ran out of a limit of 20 GB, so the whole 120 s has not been run.

`sweep --devices`, seeds 1 to 24, passes 3 times. The other 21 break only `delivery` and `overload`, some at 15% airtime and without a deaf node.
