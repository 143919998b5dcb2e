# Capacity: bursts, fading, 1200 units and grounded drones

All figures are from `firemesh sim` with `--duration-s` 15 to 18, unless stated, so they cover the cold
start and 2 to 5 s of measured updates. Runs are chaotic: one false alarm decides between a calm run and
a collapse, so a single seed says little about a small change. Other parts of the protocol changed
between the experiments. "Overhead" is stream airtime divided by item bytes.

## Problem

`incident-1200` had 97% late pairs, `long-fire-600` 28%, and `burst-600`, `fading-600` and `jam50-600`
ended at 94 to 96% airtime with 18 to 23 relays. A per-second trace of frames by type showed one pattern:
overload delays bundles, nodes take the delay for a failed relay, and their calls, searches and new
relays add load.

## Jamming bursts

A 400 ms blackout lost more symbols than unrequested repair spans. A relay that hears nothing now holds
its symbols back and sends only heartbeats.

| `burst-600`, seed 1 | late pairs | p99 | airtime | overhead |
| --- | --- | --- | --- | --- |
| without | 60.5% | infinite | 87% | 2.88 |
| with | 0 | 1598 ms | 56% | 1.97 |

## Fading

Under independent loss, a follower misses 300 ms of 35 ms heartbeats with a probability of about
0.4^8.5, which by estimate makes one false call a second in the fleet. Heartbeats now come every 25 ms.
This was not measured by itself. The overhead stays at 4.3 to 4.4, because repair lasts until the
unluckiest of about a hundred listeners has every symbol.

## Stream overhead

One change at a time on `incident-600`, seed 1:

| change | overhead | p99 | kept |
| --- | --- | --- | --- |
| none | 2.60 | 1199 ms | |
| half of the unrequested repair | 2.44 | 1385 ms | no |
| repair requests not inflated by the loss | 2.62 | 1209 ms | no |
| hold a short symbol for 40 ms | 2.72, with false alarms | 1415 ms | no |
| no unrequested repair, half the inflation and the hold, together | 2.10 | 1536 ms | no |
| close slots 130 ms later, late batches after 150 ms | 2.66 | 1183 ms | partly, from cadence 3 |

Overhead and latency trade directly, and the airtime fell by 3 points at most. Delaying repair requests
by 150 ms at nodes that hear several relays (with the hold and without inflation) cut `fading-600` from
4.44 to 2.98, but the delay caused false alarms and late pairs. Less unrequested repair on a backlog
(0.5 instead of 0.9) made `incident-1200` worse: 51% late against 32%.

Symbols used to grow to 600 bytes on a backlog. Repair is padded to the longest symbol in its span, so
on a full channel repair frames averaged 413 bytes against 325 for source frames. The length is now fixed.

## 1200 units

Each step exposed the next cause. Late pairs are for seed 1 unless stated.

| cause | change | result |
| --- | --- | --- |
| calls offered 124% of the channel in the second second, largely as tags | calls slow down with the fleet's size; tags only after four calls | 41% offered; 96% late |
| start-up timeouts expired while relays streamed explicit forms | a longer start for a large fleet, with the fixed symbol length, a shorter lane and spaced late batches | settled at 10 s; 32% late |
| the step from cadence 4 to 3 made all followers send at once | cadence 4 throughout beyond 1000 units | 0 late with phase balancing, the fixed length and the shorter lane, and 9.6% without these three; seeds 2 and 3 had 88% and 23% |
| seed 2: the supply audit shunned busy relays at 6 s | the audit starts later; a first run reaches back to the first update and needs no link hash | measured with the next row |
| seed 3: one late bundle of 300 units made every node search, which took 52% of the channel | a jitter allowance on the timeouts, slower searches, phases balanced by heads | 0 late on seeds 1 and 2, at 60 to 64% airtime |

The price is failover. At cadence 4 an update waits up to 1.5 s for its signature, and the allowance
adds 0.5 s to detection, so a fleet of 1200 should be expected to miss 3 s when a relay fails.

## The long fire

`long-fire-600` is feasible: seed 1 has no late pair, with p99 1665 ms, 69% airtime and 11 relays. It
passed after the heartbeat and call changes and a new election, which were not measured apart.

## Grounded drones

Measured on a copy of `grounded-600` with an outage of 12 to 16 s. About 100 crews become relays, and
their bundles have 3 to 5 members. At first the mesh did not recover in the 12 s after the drones'
return that were measured. Source symbols carried 109 kB/s for 28 kB/s of bundles. The rest was the bulk
lane, of which every relay may use 1.1% of the channel.

Three changes were kept, none of which meets the target:

- A drone volunteers when it hears three congested crew relays that hear no drone, and crews shed
  bundles from 2 hops instead of 4. Together they fired 4 takeovers and brought no recovery.
- The bulk lane waits while frames queue for over 25 ms. Source symbols then carried 85 kB/s for 51 kB/s
  of bundles (tip sweeps changed at the same time). 10 to 14 s after the return, 57 relays were left of 131.

Cutting the far share faster on a backlog, with a lower floor, changed nothing and was dropped.

**Unsolved.** During the outage each of 131 relays gets about 7 frames a second, a hop takes about 1 s,
and the median latency within 1 km is about 3 s. 29 s after the return, three quarters of all pairs were
still late. Once a relay lags by more than 12 slots, its bundles go out in the explicit form, at about
28 bytes a member instead of 3, which keeps the channel full. Not tried: fewer crew relays, slower
announces from them (17% of the channel), and an orderly restart of the streams as at a cold start.

## Last measurement

18 s runs. `incident-1200` also had no late pair on seeds 2 and 4, a few commits earlier.

| scenario | seed | p99 | max | airtime |
| --- | --- | --- | --- | --- |
| `burst-600` | 1, 2 | 1335, 1096 ms | 1409, 1593 ms | 49%, 50% |
| `fading-600` | 1 | 1199 ms | 1904 ms | 68% |
| `long-fire-600` | 1 | 1218 ms | 1446 ms | 70% |
| `jam50-600`, all pairs | 1, 2 | 1931, 3667 ms | 2209 ms, infinite | 62%, 82% |
| `incident-1200` | 1, 3 | 2800, 2114 ms | 2974, 4509 ms (0.014% late) | 62%, 75% |

`jam50-600` seed 2 had 628 shuns of honest relays and 84 cadence changes. In earlier runs such false
alarms followed the step down to cadence 2, which leaves no slack at 50% loss.
