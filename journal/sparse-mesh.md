# A mesh of crews alone

`no-aircraft-600` had 73% of its pairs late at a far deadline of 15 s, most far units were never shown, and 2 to 4% of the pairs within 1.5 km were late. [An earlier attempt](thinning.md#crews-alone) changed no far age.
The goal was exit 0. **It is not reached.** Far units now have an age of about 16 s, and near ones are nearly all on time.

Unless stated, figures are single `sim` runs of 42 to 72 s on seed 2501, which was used for tuning. [The manual](../docs/large-fires.md#without-drones-or-repeaters) has the final ones. The two false starts below are CI's own seeds.

## Why thinning did not hold

The forwarder set is a function of the whole picture, and only a working set completes the picture. Each node had a third of it, so sets differed, and 95% of the channel carried bundles that died within a few hops.
Two further rules kept it so: a bundle was dropped after 2.6 s, and so was one whose units had all been silent, as if a heal had just superseded it.

## The floor

The channel carries 312 kB/s, a frame costs 51 bytes, and it is sent 1.67 times. The ring is 28 hops across.

| Traffic | Arithmetic | Floor | Measured |
| --- | --- | --- | --- |
| Uplinks | 300 a second × 121 bytes × 1.67 | 19% | 21% |
| Polls, digests and local bundles | 60 collectors | About 5% | About 12% |
| One picture, merged by region | 7.2 kB × 59 senders × 1.67, in full frames | 2.4 s of the channel | About 8 s |

So a period of 4 s and 120 ms a hop would fit, and 15 s is not ruled out by arithmetic. What stands in the way is the last row. A bundle has about 90 senders, sums that overlap carry some runs twice, and frames are half full.
The period must therefore be 20 s, and a hop takes about 280 ms. Where the ring has a gap, a bundle needs up to 18 s for the long way round.

A model of the geometry alone, on four layouts with a range of 1,440 m, counted the senders of one bundle:

| Rule | Senders | Needs |
| --- | --- | --- |
| Prune a connected set, knowing the neighbours' roles | 85 to 90 | Claims |
| The same, knowing the roles within two hops | 77 to 84 | A role in each run |
| The same, pruning units of low degree first | 66 to 69 | And equal pictures |
| Contention, the farthest holder first | 81 to 91 | Positions within one hop |
| **Contention, the holder that adds the most units first** | 73 to 84 | Positions within two hops |

Contention was chosen because it has no state that must converge, and a dead or malicious node costs one turn. A pruned set was not built. It is the likeliest next gain, because all of its frames would be full.

## What was tried

| Change, each on top of the last | Period | Late of all | Within 1.5 km | |
| --- | --- | --- | --- | --- |
| None | | 73% | 3.6% | |
| Contention with fixed timers | 10 s | 89% | 51% | Delay made copies, and copies made delay, until broadcasts arrived stale |
| One frame on its way for each sender, and timers that follow the delay of long frames | 12 s | 60% | 1.2% | Signatures were half of the bytes, and a frame had 230 bytes of bundles |
| Bundles are summed when they leave their region, and notices cross one hop | 12 s | 46% | 0.22% | |
| Short frames wait up to 0.6 or 1.5 s | 12 s | 83%, 47% | 21%, 0.64% | On the edge of collapse either way |
| No sums | 16 s | 62 to 68% | 0.4 to 2.1% | 105 senders and 14 kB a picture |
| Sums only of nearly complete regions | 16 s | 68% | 1.8% | Hardly any were made |
| Sums again | 16 s | 53% | 0.60% | |
| Recent senders count threefold | 16 s | 45% | 0.20% | |
| They count twentyfold, and alone have the first turn. Regions of 11 km, not 8 | 16 s | 43% | 0.19% | 82% airtime |
| A shorter first turn | 14 s | 51% | 0.47% | |
| Link reports, parity and wider listeners | 16 s | 61% | 2.2% | Unstable when all checkpoints fall in one period |
| The stride from a prediction that was too low | 4 to 12 s | 74% | 7.0% | It counted only live units, so overload lowered it |
| **A stride with a margin**, 120 s of seed 2502 | 20 s | 59% | 0.19% | 75% airtime. Bundles expired after 18 s, behind a gap |
| **A lifetime that follows the stride, and links at the edge of the range** | 20 s | 55% | 0.17% | |

A period of 16 s has fewer late pairs, but small changes collapsed it, and nothing makes a collapsed mesh send less. So the product keeps the margin.

## When to switch

A forwarder set is better wherever it works. These are rings of 38 km, with a far deadline of 25 s, on seed 1.

| Fleet | Predicted load | Forwarder set | With a limit of 105% | With the rule S1 |
| --- | --- | --- | --- | --- |
| 300 crews, 2.5 Mbit/s | About 95% | p99 7 s | Some nodes switch: p99 27 s | One node switches: p99 6 s |
| 200 crews, 1.4 Mbit/s | About 110% | 37% late, p99 infinite | 0.18% late | 0.06 to 0.4% late, p99 17 s |

The prediction cannot separate these, so between 80 and 160% the node waits until the picture has failed.

Two false starts were found in CI's runs. `power-on-600` switched 10 s before its drones launched, and had 6,490 late pairs and not 2,725. `ip-blackout-600` took its blackout for a grounding, and had 9 million and not none.
Hence the 30 s, and the 3 s of hearing crews alone.

On the second ring, with six blackholes, an equivocator, a revocation and an emergency, the forwarder set broke `authenticity`, `accountability` and `messages`. The sparse mesh kept all three. That is one seed.

## Not reached

- **Leaving is slow.** `ip-crews-first-600` becomes sparse before its drones launch. On seeds 2001 to 2003 it then has 101,231, 299,366 and 222,013 late pairs, and 8,255, 79,345 and 42,922 without the sparse mesh. The cause was not traced.
- **Near pairs at the edge of the range.** 1.5 km is also the range, and no node forwards a local bundle for a pair that has just moved apart. That was estimated at 11% of the channel, and not built.
- **A unit that changes its region** can miss a period, and so can a run that its collector loses.
- **Silent units' last positions** cross by the exchange of heads, and miss their 10 s.
- **Terrain, fading, collisions and real processes** were not tried.
