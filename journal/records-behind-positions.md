# Emergencies and key changes waited behind positions

Found by models that did not write the code, in random fleets and on a chain of 93 units.

## Problem

On a channel past capacity, an emergency took over 20 s across six hops, and a revoked key stayed trusted past its 10 s. A trace of the chain showed that a record had one path:

- Each forwarder pushes it once. The sets disagree under overload, so the node that joins two hops was often not on duty, and pushed nothing.
- The repair needs a digest, a request and an answer, each lost at 40% and each waiting behind positions. One hop took from 1 to 9 s, with 14 requests.

## Fix

Rule R12 adds a path that needs no forwarder set, outbox or round trip: under congestion about two holders in each neighbourhood repeat the record in direct frames, at growing intervals. It is the Trickle algorithm (RFC 6206), with a chance in place of the listening period, because a radio's queue hides the others' copies.

| Option | Result |
| --- | --- |
| Three copies, a chance that doubles in silence, and intervals that a differing summary resets | Every emergency in time, but 23 to 39% more late positions in two fleets, and more late key changes in two seeds of `sweep-91017` |
| Two copies, and neither of those | As good for records, at little cost. But ten rotations in `crash-600` made 50,747 pairs late, and seed 3 of the sweep 122. Both have none without it. The records had spread in 0.3 s, and the copies fell into a short queue. |
| Agreeing summaries count as copies | Seed 3 passes, and `crash-600` has 16,144 |
| Nothing while the picture is fresh | `crash-600` passes. Emergencies are late in three of five seeds, because a node does not count the units that are over 5 s old. |
| **Keys only while the picture is not fresh, and emergencies under any congestion** | Chosen |

The constants are those of the second trial, on seeds 1 to 4. These are seeds 101 to 110 in `sim`, with the runs that break a clause and their violations. The second option had run on them too, and changed nothing. The fleets named `sweep-` are random ones, as `firemesh sweep` draws them.

| Fleet | Clause | 31072b54 | Now | Late positions |
| --- | --- | --- | --- | --- |
| The chain, three emergencies | `late_message` | 10 runs, 1,476 | None | −2% |
| The chain, three revocations | `key_change_not_learned` | 7 runs, 817 | None | +19% |
| `sweep-91017` | `key_change_not_learned` | 10 runs, 2,717 | 5 runs, 72 | 0% |
| | `hop_key_not_adopted` | 6 runs, 159 | None | |
| `sweep-91062` | Any of keys | None | None | +3% |
| `sweep-92064` | `key_change_not_learned` | 7 runs, 144 | 2 runs, 23 | +1% |
| | `hop_key_not_adopted` | 3 runs, 39 | 1 run, 4 | |
| | `conflict_not_marked` | 5 runs, 162 | 5 runs, 89 | |
| `sweep-92088` | `key_change_not_learned` | 4 runs, 230 | 1 run, 1 | +2% |

The tests are `emergencies_cross_six_hops_of_an_overloaded_slow_channel_in_time`, which was an expected failure on one seed, and `revocations_cross_…`. 31072b54 fails each on all four of their seeds.

`hard-heal-600` has rotations in a partition, so its five seeds moved: 47,722; 4,765; 57,212; 3,998; 5,470 late pairs, against 35,324; 150,729; 35,187; 3,788; 44,835. That build has the other fixes of 0.6.0 too, and the fall is probably noise.

## Open

- In `sweep-91017`, uplinks take 70% of the channel, and each of 143 radios gets 500 bytes a second. Gossip cannot lower that load.
- Proofs, orders and hop keys of over four chunks have no second path. A direct frame carries no proof, because its check is too slow for an unknown sender.
- Forty emergencies at once are still late.
