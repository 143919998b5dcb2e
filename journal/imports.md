# Imports: 2,400 units on four nets

A net of 600 units uses 55% of its channel. Every run of three other such nets would take 75% more, so `target/four-nets-2400.toml` gives far units 15 s.
The first run had 21% late pairs. All runs here are `sim`, and [the manual](../docs/backhaul.md#imports) describes the result.

## Steps

The first three rows are 45 s without the scenario's events, on seed 1. The others are the whole scenario.

| Change | Seed | Late pairs | Airtime | Of it, requests | Where they were late |
| --- | --- | --- | --- | --- | --- |
| The start | 1 | 21.3% | 78% | 15.3% | Far pairs, many never shown |
| Other nets' units count neither as load, as late nor as a gap. Their heads are silent 10 s later. The rule below, with 20% of the airtime | 1 | 1.65% | 74% | 5.0% | Far pairs, while congestion cut the share |
| The share falls from a congestion of 1.5, not 0.7. No request lists thinned units while they return | 1 | 14 pairs | 78% | 1.8% | Local pairs |
| The same, with the events | 3 | 0.017% | 78% | 1.4% | Far and local pairs of the east net, while 180 engines sent receipts. 80 receipts were late |
| With the new receipts of orders | 801 | 0.028% | 76% | 1.5% | 99% local pairs of the west net, in the 3 s after its outage |
| A peak rate. Thinned units are listed only once a difference lasts. The cadence leaves room for imports through an outage | 802 | 0.00016% | 77% | 1.5% | 94% from one gateway's own lost uplinks, at 110 s |
| The same | 803 | 0.0011% | 77% | 1.5% | Half from gateways' own runs, and over a third from two far units just after the warmup |

The changes of one row were not measured apart, because a run takes 6 to 13 minutes. Seed 801 was not tuned on, and then showed the last row's problem.

The planner was not the cause: it already left other nets out. But the rest of the node took a thinned unit for a failing one. It counted 2,400 units on its channel.
Each import ended a silence, and so began a heal. Each node asked the gateway, whose heads were newer, with a full frame of stale heads, and the gateway had no silent head to answer with.

The first share fell with the same congestion as all optional frames do. That was a loop: fewer imports made heads stale, stale heads caused requests, and those caused congestion.
Imports have a later expiry, so forwarders send them last, and the share can stay until the channel is really full.

After an outage both gateways had 2 s of budget saved, and each spent it before it heard the other. Their digests also arrived before their imports, so each forwarder sent the long request.

## Which bundles

A bundle cannot be split, and its members change with every signature, so some runs are always sent before they are due. The rules were compared on one net's recorded bundles, shifted
in time to make three. The figures are the seconds from a unit's oldest missing update until its next import, at 3,600 bytes a second, which is 20% of the airtime.

| Rule | p50 | p99 | Longest |
| --- | --- | --- | --- |
| The sum of squared staleness per byte, among the last 0.4 s of arrivals | 6.0 | 10.6 | 18.0 |
| Among those up to 1.6 s old | 6.1 | 10.6 | 15.3 |
| The 6th power | 6.2 | 9.4 | 12.9 |
| With a threshold that rises as the budget empties | 6.0 | 9.0 | 13.5 |
| The 12th power | 6.3 | 7.8 | 9.5 |
| With a peak rate of 1.25 times the mean (chosen) | 6.2 | 7.8 | 10.0 |

At 15% of the airtime the 12th power needed 13.5 s, which leaves nothing for a loss. A fixed schedule of slots was not tried: units change their slot when they move.

## Where the time goes

`firemesh sim scenarios/target/four-nets-2400.toml --seed 802`, 885 million pairs, in milliseconds. **The nodes wait**, for the airtime of imports and then for the signature.
A typical radio is on air 0.04% of the time and waits for it 0.9%. The busiest has 3.6% and 20%. `sim` only models processors and disks, so those need `run`.

| Pairs | p50 | p90 | p99 | Last | Limit |
| --- | --- | --- | --- | --- | --- |
| All | 2,303 | 7,062 | 9,409 | 14,828 | 6,400 for imports at their share, and 3,700 with all the spare airtime |
| Within 1 km | 1,251 | | 2,029 | 2,707 | About 1,700 at four fixes per signature |

The limit counts one run of 1,800 units, at 12 bytes, from 8.5 forwarders, 1.67 times. That is 0.98 s of the channel, or a cycle of 4.9 s at 20% and 2.2 s at 45%, to which a run's first fix adds 1.5 s.
So the p99 is 1.5 times the limit at this share. The tail from p90 to the last is 7.8 s.

| Phase, over 1.7 million traced pairs | Mean | p50 | p90 | p99 | Last |
| --- | --- | --- | --- | --- | --- |
| `signature` | 751 | 1,000 | 1,500 | 1,500 | 1,500 |
| `lost_uplink` | 0 | 0 | 0 | 0 | 2,000 |
| `lost_bundle` | 1,715 | 0 | 6,000 | 8,000 | 12,000 |
| `uplink_turn` | 48 | 49 | 89 | 98 | 194 |
| `uplink_air` | 7 | 6 | 15 | 26 | 135 |
| `uplink_repeats` | 42 | 0 | 135 | 279 | 977 |
| `collector_hold` | 158 | 162 | 223 | 292 | 1,120 |
| `node_queue` | 167 | 46 | 490 | 968 | 1,268 |
| `radio_queue` | 33 | 24 | 77 | 139 | 352 |
| `air` | 7 | 8 | 11 | 15 | 19 |
| `repeats` | 131 | 82 | 348 | 686 | 1,505 |
| `pull` | 21 | 0 | 53 | 405 | 1,347 |
| `verification` | 26 | 16 | 61 | 128 | 900 |
| `backhaul` | 135 | 158 | 254 | 304 | 758 |
| `untraced` | 0 | 0 | 0 | 0 | 2,077 |

`lost_bundle` is nearly all runs that a gateway skipped, and most of `node_queue` is its wait for the budget. The last pairs are last because their unit's bundle lost a turn or two to staler ones.
The late ones are others: 92% lost an uplink.

| Airtime | Share |
| --- | --- |
| Lost to the jammer | 22.7% |
| Bundles, about half of them imports | 20.6% |
| Frame overhead and signatures | 9.6% |
| Digests | 7.6% |
| Uplinks | 6.9% |
| Polls and receipts | 4.9% |
| Requests, notices, records and needless copies | 4.5% |

**The next doubling is limited by the imports' airtime.** With eight nets, the cycle at 20% is 11.4 s before any waste, and the slowest pairs now take three times the cycle.
Every forwarder repeats every import, so the gains are in sending less: only the newest fix of a run, bundles whose members stay the same, or only the units near the net.
The backhaul is not the limit, at 135 ms a pair and about 150 kbit/s for each client and hub, and [nor is the hub](backhaul.md#the-hub).
The simulation itself takes 21 minutes of processor time and 17 GB, and both grow with the square of the fleet.

## A power cut

As real processes, a machine's power cut made far pairs late. `sim` reproduces it with 53 kills of 9 s, one of them a gateway, in 64 s of the scenario without its events.
Seed 21 had 71,794 late pairs, or 0.020%. The late ones that were traced were all in the net whose gateway had restarted.

| Cause | Fix |
| --- | --- |
| A restarted gateway took every unit for 60 s overdue, and had a full budget. It spent the net's budget in no useful order, and the informed gateway yielded. | It starts without savings, and counts a unit's staleness from its own start. |
| One gateway sends nearly all imports, and the other's debt for them had no limit. With a rate 10% lower, it would be idle for 3 minutes after half an hour. This was found by reading, and no run is that long. | The debt is at most 1 s. |
| The last runs of 39 silent units are in as many bundles, and take most of a cycle's budget. | The budget saves 4 s, not 2. Its threshold keeps more of that in reserve, and the exponent is 20. |

Together they left 340 late pairs on that seed, none of them far, and the greatest latency fell from 19.3 to 14.9 s. They were not simulated apart.
The last row was tuned on one net's recorded bundles, shifted to make three. The figures are the worst p99.99 of three shifts, in seconds, at 3,700 and 3,000 bytes a second:

| Rule | No fault | 4 s at 30% of the rate | 39 units restart | 39 units die | Their slowest last run |
| --- | --- | --- | --- | --- | --- |
| Before: 2 s of savings, margin 1.1, 12th power | 9.9, 12.2 | 13.1, 14.5 | 12.9, 15.2 | 11.4, 15.4 | 6.1, 8.9 |
| Margin 1.3 | 9.8, 12.5 | | 11.6, 15.1 | 11.4, 14.0 | 5.7, 8.0 |
| The 24th power | 8.9, 11.3 | | 12.9, 15.0 | 11.5, 15.9 | 5.2, 7.0 |
| The 6th power | 11.6, 14.8 | | 12.4, 16.3 | 12.4, 16.2 | 7.0, 9.0 |
| A last run's bundle counts for its other members too | 9.9, 12.2 | | 12.7, 15.6 | 12.1, 15.9 | 5.7, 8.7 |
| **4 s, margin 1.3, 20th power** (chosen) | 8.9, 11.3 | 12.0, 14.8 | 11.4, 14.3 | 10.2, 13.3 | 5.2, 7.0 |

The second to fourth rows include the fifth's change, which I had expected to gain most, and which gains nothing. The rate decides more than any rule: a fifth less costs 2.5 s.

## Not reached

- Imports still cost local updates their slack. One net alone had no late pair in 70 s at 60% of the airtime. With imports a few are late, and they were not compared on the same seed.
- Gateways are the most frequent late origins, through lost uplinks. The cause was not traced. An uplink may wait behind the imports in the gateway's radio.
- A last run that is over 15 s old is not asked for while the gateways catch up after an outage. At this size that can take most of its 10 s, and no scenario tests it.
