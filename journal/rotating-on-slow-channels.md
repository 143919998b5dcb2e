# `rotating` on slow channels and in small fleets

## Problem

Fleets of 20 to 150 units at 150 to 620 kbit/s ran at 80 to 95% airtime and had late pairs with no fault at all.
The figures below are late pairs in the first 45 s of seeds 1 to 4, and mean airtime. "Ring" is the 148 units of
`tests/overload.rs` without flooders, for 45 s. The others are in `scenarios/regressions`.

## Airtime

Each row includes those above it.

| Change | Ring | `mark-lost` | `sequence-decreases` |
| --- | --- | --- | --- |
| Before | 36,364, 91% | 10,747, 79% | 337, 82% |
| Acknowledgement frames | 21,258, 88% | 20,509, 78% | 400, 81% |
| No uplink repeats by the sensor | 26,861, 87% | 10,859, 74% | 307, 80% |
| Cadence 1 only below 45% load, and no evidence for other units' small bundles | 20, 83% | 4,563, 67% | 69, 50% |

- **Acknowledgements.** A data frame of 7 to 30 ms leaves no room for another frame in its dwell, so the sensor found
  20 to 50% of the frames that it called lost to have arrived. Receipts rode on the next broadcast, 100 to 500 ms later.
  Now the sender names four neighbours, which send 5 bytes in turn until one is heard. The share of "lost" frames that
  arrived fell to 1 to 8%. Alone this gained little, because notices and a lower cadence took the freed airtime.
- **Evidence notices** for small bundles that no second sender had listed took 10 to 27% of the channel with no rogue.
  Digests are 500 ms apart here, and a bundle is superseded before a second one lists it.
- **No gain:** a 50 ms uplink timeout after the first poll (ring: 7,428 against 4,781).

## Holes in a small plan

A dead member stays a candidate for 5 s, and a restarted one computes another plan than its neighbours. With two or three
members, either leaves part of the fleet to the pulls, which take 1 to 2 s a hop when digests are 500 ms apart.
A node now computes the round's plan again without the neighbours that are silent or that disclaim their duty, and joins
if that plan has it. It never leaves a plan for this reason.

| Variant | Ring | `mark-lost` | `sequence-decreases` | 15 units, IP radio, 40% fading, 16 seeds |
| --- | --- | --- | --- | --- |
| Without (seeds 1 to 6) | 599 | 9,435 | 199 | 114 in 2 seeds |
| With | 599 | 4,750 | 169 | 0 |
| Also when no claim was heard for 1.5 s (seeds 1 to 4) | 4,781 against 39 | | | 0 |
| Instead, the members of three rounds push on an idle channel | | | | 25 in 2 seeds |

The third row failed because a live member's digests are often lost for 2 s. A first version took every unit for absent
after a blackout, and 34 of 48 nodes forwarded. Silence now counts only while other units are heard.

## After a loss surge

- Origins blamed their collectors for runs that the jammer took, and avoided them for 15 s: a third of the runs then went
  to other nodes, in bundles of their own. Only an acknowledged run over a working link counts now.
- 48 units at 600 kbit/s and cadence 1 used 30% of the channel when calm and all of it under 88% loss. On slow channels
  cadence 1 now needs a predicted load below 25%. The cost is 500 ms more latency for every second fix of such a fleet.
- **No clear gain:** a push budget of 1.5 s in place of 0.6 s; a load share of 0.6 to 0.66 in place of 0.78.

## Collection

Seeds 1 to 8 of the ring for 30 s, one change at a time:

| Change | Late pairs | Airtime | Median p99.9 |
| --- | --- | --- | --- |
| None | 6,251 | 84% | 2,303 ms |
| Uplink window twice their airtime | 20 | 78% | 1,960 ms |
| Collect for 84 ms longer | 0 | 76% | 2,011 ms |
| One signing phase, as below 100 units | 1,606 | 79% | 2,262 ms |
| Wait for three acknowledgements, not four | 2,189 | 82% | 2,040 ms |
| Push budget of 2 s | 5,948 | 84% | 2,331 ms |
| Load share 0.66 | 4,578 | 73% | 2,269 ms |

A burst of uplinks takes the channel from the repeats of data frames, and stragglers make bundles that are mostly overhead.
The first two changes are what a scarce channel already got, so every slow channel now counts as scarce. The shorter wait
for acknowledgements was worse on top of that (`mark-lost`: 3,311 against 1,731), and so is not used.

## Drones without a position

In `no-gnss-at-boot` nine drones have no fix for 30 s, so the plan had 12 members, most of them crews, and did not fit.
Where that is so, two such drones now forward by rendezvous hash, and the crews that hear them stop.
Late pairs in seeds 1 to 3 fell from 80,984 to 4,198. Capping the cadence at 3 or 2 changed nothing clearly.

## Replays and ranges

`blackbox faults` replays each datagram to a random node. A forwarder is then overheard everywhere about once a second.
Restarted crews took that for links, and five of ten reports lifted the range from 2.5 to 4.5 km: the plan shrank to one
drone for 10 s, and the ends of the line were late. Now a broadcast that arrives alone is no evidence of a link, a range
needs 6 of a sender's last 12 frames, and a node that joins a surveyed mesh caps its first estimates at its neighbours'.
A unit beyond the nominal range with no working link is also neither a collector nor a preferred holder. Late checks of
`faults` were 358 before any change here and 20 to 309 in between. With all changes, seeds 1 and 2 had none, in one run each.

## Returning drones

A drone that was down for 2 s left the candidates 5 s after its death, when it was already back, and seven crews forwarded
in its place for two rounds. On a slow channel its first new run now skips the snapshot's lag. Late pairs in
`sequence-decreases` fell from 645 to 83 in ten seeds.

## Open

- A fleet that starts crews first is late for about ten seconds after its last drone starts. The crews' backlog delays
  the surveys, so the drones' plans differ. No clear gain came from using a node's own range under congestion, from
  sending the newest bundle first, or from crews that stop for any new drone. Without any notice, a quarter fewer pairs were late.
- Without drones, units within 1 km of each other are up to 12 s late. A node does not verify the uplinks that it
  overhears. Doing so needs acknowledged uplinks, and a way to publish what only neighbours have seen.
- After 88% loss, the fork search sends about three notices a second for 9 s, which puts the load at 1.38 times the calm
  one where `tests/simulations/invariants.rs` allows 1.25. Publishing such gaps once (1.85), or dropping the short gaps that began
  under loss (1.49), was worse.
- Two signing phases for 60 units: no clear difference in four scenarios.
