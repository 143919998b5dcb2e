# The baseline and the flood

The tag `baseline` is commit `105b911e68fc837aa1f364b2cdcce6aa75ac2db6`. Later versions are measured
against its `--protocol digest-pull`. `--protocol flood` in the same commit is a second comparison.

## Problem

A gain over a careless baseline means nothing. Both plain designs had to be tuned until the channel
limited them, on the same log, picture, channel model and checker as the default protocol.

Both send an update under its own Ed25519 signature, about 105 bytes in all, and send only a unit's
newest. A head also carries the five fixes before it, at about a byte each. Without them, a node that
skips a head never sees the link that exposes an equivocation.

## Results

One 32-core AMD EPYC machine, shared with other jobs. Smaller fleets are `incident-600` with every
group's `count` scaled, on the same ground. Times are in milliseconds.

`firemesh run SCENARIO --protocol NAME`, seed 1, one run each:

| protocol | scenario | p50 | p99 | max | late pairs | airtime | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| digest-pull | `demo-60` | 159 | 537 | 1,856 | 0 | 26% | passes; equivocator marked in 162 ms |
| digest-pull | 90 units | 517 | 1,138 | 2,343 | 0 | 38% | passes |
| digest-pull | 120 units | 557 | 1,293 | 3,216 | 2 | 63% | fails |
| digest-pull | 150 units | 770 | 1,701 | 3,823 | 53 | 50% | fails |
| digest-pull | `incident-600`, 40 s | 10,333 | never | never | 89.0% | 97% | fails |
| flood | `incident-600`, 40 s | 8,873 | never | never | 86.4% | 98% | fails |

`firemesh sim`, 120 s, seeds 1 to 3:

| protocol | units | seeds that pass | p99 | late pairs | airtime |
| --- | --- | --- | --- | --- | --- |
| digest-pull | 60 | 3 | 654 to 797 | 0 | 43 to 55% |
| digest-pull | 90 | 3 | 969 to 981 | 0 | 36 to 44% |
| digest-pull | 120 | 3 | 1,043 to 1,091 | 0 | 50 to 58% |
| digest-pull | 140 | 1 | 1,487 to 1,493 | 1, 0, 1 | 45 to 47% |
| digest-pull | 150 | 3 | 1,485 to 1,503 | 0 | 45 to 49% |
| digest-pull | 180 | 1 | 1,569 to 1,601 | 44, 0, 20 | 60 to 65% |
| digest-pull | 210 | 0 | 2,039 to 2,069 | 14 to 532 | 55 to 59% |
| digest-pull | 240 | 0 | 2,135 to 5,967 | 169 pairs to 29.6% | 65 to 99% |
| flood | 20 | 2 | 754 to 981 | 0 | 31 to 57% |
| flood | 30 | 0 | 1,043 to 1,737 | 1 to 34 | 71 to 94% |
| flood | 60 | 0 | 2,861 to 7,209 | 0.9 to 3.2% | 53 to 69% |
| flood | 120 | 0 | 5,557 to 6,001 | 8.9 to 10.8% | 98% |

The 600-unit runs, the flood and the simulated fleets of 60 to 120 and of 210 and 240 were measured on
`2e74d1e`, just before the tag. The baseline's tuning differs between the two only from 131 to 150 units.

**The largest passing fleet of digest-pull is 150 under `sim` and 90 under `run`.** Neither is a sharp
edge: from 120 to 210 units, a few pairs in a million are late or not by chance. The channel gives out
at about 240, which is the generous figure for a comparison.

**The flood passes at no more than 20 units.** There only 28 to 56% of pairs are connected, and the
seed that fails does so because a flood never repeats a silent unit's last update. Small fleets on this
ground are sparse, which is hard on a flood: the copies that suppress a node do not reach the nodes
that only it can reach.

## Tuning digest-pull

These are short simulations (22 to 40 s). Each row of the first table is one change to the first row:
120 units, a signature every third slot.

| variant | airtime | p99 |
| --- | --- | --- |
| Pull from the first neighbour that offers the newest slot | 63% | 1,413 |
| Pull from the latest neighbour to offer it | 97% | 4,423 |
| Prefer drones, then the highest unit id | 69% | 1,423 |
| Wait 150 ms before pulling from a crew | 61% | 1,403 |
| Prefer the neighbour that answers the most pulls | 60% | 1,393 |
| **The same, and wait up to 200 ms before pulling from an idle one** | **44%** | 1,611 |
| Random delay before a pull of up to 100 ms, not 40 | 55% | 1,423 |
| Timers stretch by the radio's queue delay once, not 2 to 3 times | 97% | 3,671 |

The cost is the number of nodes that repeat each head, so what helps is whatever makes neighbours pull
from the same peer. A fixed rank was the wrong guess: it cost more than no rank. Popularity works, but
it is self-reported, so a rogue would win it.

Slow digests from idle crews save airtime but stall paths that run through crews. An early digest, sent
when a neighbour has lacked a head for too long, cut the late pairs of a sparse 60-unit fleet from 579
to 8. Scaling the timers with the fleet removed the rest.

Signing less often is the largest lever, and each step adds about 500 ms to p99. At 120 units, every
slot took 96% of the channel and every second slot 50 to 59%. At 150, every second slot failed on all
three seeds (up to 0.8% late), and every third passed. That moved the threshold after the first
measurement, so the 150-unit row is tuned on its own seeds.

The timers come from two evolution-strategy searches, of 100 runs at 180 units and 140 runs at 210,
scored by the latency tail. The search overfitted: with a signature every
third slot, its best settings passed 22 s at 210 units, and rounded averages of them collapsed there (17% late).

## Tuning the flood

It has three levers: the signing interval, the contention window, and how many copies a node must hear
or send before it stops. Three searches of 42 to 84 runs, at 90 and 240 units, and a grid from 20 to 60
units, gave the four tiers in `flood/mod.rs`. The one large gain was to stretch the window far beyond
the queue delay, so that a copy is heard before the next is queued. At 240 units, a factor of 7 left 56
to 86% of pairs late, and about 100 left 22%.

Sending each record once failed: a revocation reached few nodes, because frames sent back to back
share one jammed dwell. New records now go out 8 times. The `equivocate` rogue had the same fault.

## What neither does

- No defence against junk, or against false digests and pulls. Only the `equivocate` and `replay`
  rogues exist for them, and `equivocate` not across a partition.
- No history, so a fork that is hidden behind a gap of more than six slots goes unseen.
- A record must fit in one frame, so a large perimeter is not spread.
- The tuning is for a 2.5 Mbit/s channel, 2 updates a second and this layout.
