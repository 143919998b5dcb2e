# Figures of `aggregate` at release 937a18a

These were the current figures while `aggregate` was the default. The [manual](../docs/performance.md) has those of `rotating`.

Latency is the time from a fix to its display at another unit, over all connected pairs of honest units.
A pair is **late** after 3 s. Unless stated, the channel has 2.5 Mbit/s and loses 40% of the frames.

| Target | Result |
| --- | --- |
| 600 units: p99 at most 1500 ms, and no late pair | Met in simulation, on one machine and on six. |
| The same: maximum at most 2200 ms, airtime at most 75% | Met, except for one maximum of 2769 ms in six runs of an earlier commit on one machine. |
| The same: 0.02 cores per node | **Missed**: 0.024 in one run with AVX2. Earlier commits took 0.030 to 0.033. |
| p99 of 750 ms between drones within 1 km | **Missed** by real processes: 780 ms. Simulation has 647 to 763 ms, and up to 903 ms on other layouts. |
| No late pair with 50% jamming, fading, bursts or a ten-minute partition | Met. |
| No late pair through crashes and floods | Met in 19 of 20 simulations, and by real processes under the flood. **Missed** by 0.6 s at their key rotation. |
| No late pair under `rogues-600` | Met in 10 of 10 simulations. **Missed** by real processes, with up to 2% of the pairs late. |
| No late pair with 1,200 units | **Missed** in 2 of 4 simulations, and on 12 machines. 1,050 units pass. |
| Without drones: 3 s within 1 km, recovery in 10 s, and far units refresh | The first two are met. Units beyond 12 km [seldom refresh](aggregate-protocol.md#limits). |
| Twice the fleet of the best other protocol | Met: 1,050 units against 150. |

Not all results are from the current protocol. Those for fleet size, other protocols, several machines and the recovery from a collapse are from earlier commits.

## Rooflines

| Resource | Floor for `incident-600` | Reached |
| --- | --- | --- |
| Airtime | 45 to 51%, with 6.3 to 8 relays, two fixes per signature, perfect coding and no control frames | 48 to 49% in simulation, of which control frames are about 6 points |
| CPU | [12 to 15 ms a second](aggregate-verification-cost.md#roofline) for 750 signatures with blst, on an idle processor | 21 ms for signatures and 9 ms for the protocol thread, on a loaded one, at an earlier commit |

At 600 units a fix waits up to 500 ms for its signature, because signing every fix does not fit the channel.

## Simulation

```sh
firemesh sim scenarios/NAME.toml --seed N --output DIRECTORY
```

`sim` runs on virtual time, so its results do not depend on the machine. They leave out CPU time. Seeds start at 1,
and times are in milliseconds. `incident-600` takes 104 to 106 s on 32 cores for its 120 s.

| Scenario | Seeds that pass | p99 | p99.9 | Maximum | Airtime (%) |
| --- | --- | --- | --- | --- | --- |
| `incident-600` | 3 of 3 | 1059 to 1104 | 1117 to 1165 | 1165 to 1925 | 48 to 49 |
| `burst-600` | 3 of 3 | 1220 to 1344 | 1258 to 1455 | 1406 to 1538 | 39 to 44 |
| `fading-600` | 3 of 3 | 1160 to 1169 | 1210 to 1286 | 1740 to 2650 | 67 to 75 |
| `jam50-600`, all pairs | 2 of 2 | 1161 to 1164 | 1238 to 1244 | 1441 to 1570 | 56 to 58 |
| `canyon-60` | 10 of 10 | 334 to 407 | 412 to 551 | 454 to 694 | 22 to 29 |
| `hotspots-600` | 2 of 2 | 1166 to 1167 | 1275 to 1370 | 1426 to 1659 | 41 to 42 |
| `long-fire-600` | 2 of 2 | 1164 to 1188 | 1335 to 1389 | 1483 to 1676 | 53 to 55 |
| `one-hop-600` | 2 of 2 | 1121 to 1131 | 1167 | 1167 | 34 to 35 |
| `heal-600` | 3 of 3 | 1062 to 1074 | 1161 to 1487 | 2110 to 2702 | 48 to 50 |
| `crash-600` | 10 of 10 | 1136 to 1168 | 1314 to 1762 | 1786 to 2474 | 51 to 57 |
| `flood-600` | **9 of 10** | 1113 to 1491 | 1175 to 2640 | 1487 to 4511 | 60 to 64 |
| `rogues-600` | 10 of 10 | 1228 to 1520 | 1495 to 1994 | 2153 to 2912 | 66 to 70 |
| `grounded-600`, within 1 km | 2 of 2 | 1705 to 1716 | 1793 to 1924 | 2198 to 2512 | 69 to 71 |
| `incident-1200` | **2 of 4** | 2206 to 2296 | 2361 to 2605 | 2549 to 4279 | 51 to 55 |

`incident-1200` is from commit 945c363, and the other rows and the sweep from 725aef9.
Except in `grounded-600`, every failure is one of delivery. No run showed a forged position or a lower sequence number, or marked an honest key.

- **`heal-600`** converges in 1437 to 2735 ms, and sends no stale update.
- **`flood-600`** has 0.04% late pairs in seed 7, when the flood starts and again at 61 s.
- **`rogues-600`** has a thin margin, because the 20 rogues take about half of the channel. Equivocators are marked within 2458 ms. With slow signature checks,
  [shorter runs](needless-reactions.md#open) are often late when the censors start.
- **`incident-1200`** has up to 0.004% late pairs. A fix waits up to 1.5 s for its signature, which leaves no time for a relay to fail.
- **`grounded-600`** has late updates up to 3 s after the drones return. The checker also reports 1,471 `silent_unit_not_shown` violations in seed 2, which are not diagnosed.
- **105 of 600 units cut off one from another at once** make updates late for 2 to 6 s in [all 12 seeds](machine-outages.md) at 945c363, and in 3 of 3 at 3c57aa2.
- **`firemesh sweep`**, seeds 1 to 1,000: 995 keep every promise. Five break delivery (163, 257, 332, 868 and 997). In four of the 995 (452, 495, 620 and 883),
  a rogue reached no honest node, so they are incomplete. Earlier failures among these seeds guided [the protocol's design](needless-reactions.md), so new seeds may fail more often.

## Recovery from a collapse

The groups of `incident-600` were switched on over 10 s in `sim`, at commit 3c57aa2. With crews first, the channel fills, and the fleet
[elects anew](aggregate-protocol.md#collapse). The last late update came 16 to 29 s after the first start, in five seeds. With a model of the IP radio,
6 of 11 runs had recovered after 34 s. With 148 units, 3 of 4 recovered within 44 s on 850 kbit/s, and 2 of 4 on 700 kbit/s.
The rule for joining an election has become stricter since these runs. [The journal](collapse-recovery.md) has the method.

## Real processes

```sh
benchmarks/scenario-run.sh target/release/firemesh scenarios/NAME.toml DURATION_S --seed N
```

One virtual machine with 32 AMD EPYC cores (AVX2), for each scenario's full length. The fleet keeps about 60% of it busy, and results
depend on the host's other load.

| Scenario | Seed | Commit | Late pairs | p99 (ms) | Maximum (ms) | Airtime (%) | Mean CPU per node (cores) | Peak memory (MiB) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `incident-600` | 1 | 725aef9 | 0 | 1247 | 1768 | 50 | 0.024 | 34 |
| `heal-600` | 1 | 69e83d2 (older) | 0 | 1227 | 2478 | 51 | 0.021 | 36 |
| `crash-600` | 1 | 725aef9 | **484** | 1575 | 3617 | 55 | 0.027 | 38 |
| `flood-600` | 1 | 725aef9 | 0 | 1319 | 1906 | 63 | 0.028 | 33 |
| `rogues-600` | 1 | 725aef9 | **1,426,804** | 3644 | infinite | 69 | 0.029 | 35 |
| | 2 | 725aef9 | **605,582** | 2603 | infinite | 69 | 0.028 | 33 |

In `incident-600`, control frames take 6.6% of the channel, and all pairs are connected and receive every update.
`heal-600` converged in 2487 ms with no stale update. Only delivery was ever broken.

- **`crash-600`** is late at the key rotation.
- **`flood-600`** has a p99 that is 6% above that of `incident-600`, against a target of 10%.
- **`rogues-600`** is briefly late when the censors or the polluters start, and stops recovering 3 to 10 s after the leeches start. Equivocators are marked within 2159 ms.

Runs of one seed differ widely. [The journal](needless-reactions.md#real-processes) lists more of them.

## Several machines

```sh
firemesh run scenarios/NAME.toml --seed N --output DIRECTORY --machine-count COUNT --listen 0.0.0.0:7700
firemesh join FIRST_MACHINE:7700 --machine-index INDEX --state-directory PATH   # on each other machine
```

Commit 342a7cb, for the full 120 s, on virtual machines with 8 AMD EPYC cores (AVX-512 IFMA) and 32 GiB each,
linked by tunnels with an MTU of 60,000. The hosts were shared, so speeds vary. Every run is listed. Load is the
busiest machine's mean from `/proc/stat` after the first 10 s, and includes steal time of up to 28 points.

| Scenario | Machines | Seed | Exit status | Late pairs | p99 (ms) | Maximum (ms) | Mean CPU per node (cores) | Lag (ms) | Load |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `incident-600` | 6 | 1 | 0 | 0 | 1342 | 2054 | 0.025 | 60 | 45% |
| | | 2 | 0 | 0 | 1302 | 1942 | 0.026 | 45 | 64% |
| | | 3 | 0 | 0 | 1325 | 2104 | 0.025 | 34 | 54% |
| `crash-600` | 9 | 1 | 0 | 0 | 1634 | 2924 | 0.030 | 134 | 43% |
| `flood-600` | 9 | 1 | 0 | 0 | 1423 | 2904 | 0.035 | 217 | 49% |
| `incident-1200` | 12 | 1 | **1** | 58,139 | 2516 | 3874 | 0.030 | 66 | 55% |
| | | 2 | **1** | 106,139 | 2548 | 3473 | 0.029 | 107 | 54% |
| | | 3 | **1** | 120,861 | 2449 | 4425 | 0.029 | 105 | 63% |

At 1,200 units, 0.02 to 0.04% of the pairs are late, and no other promise is broken. In all runs of this
section, the clock offset bound was at most 2.1 ms.

In the next runs of `incident-600` on six machines, one machine with 105 nodes failed for 20 s, from between 41 and
48 s. TCP's backoff made each cut last about 26 s.

| Fault | Seed | Exit status | Late pairs | Late seconds | p99 (ms) | Maximum (ms) | Mean CPU per node (cores) | Lag (ms) | Load |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Power loss | 1 | **1** | 293,046 | 64 to 67 | 1652 | infinite | 0.027 | 77 | 45% |
| | 2† | **1** | 50,928 | 65 to 67 | 1465 | infinite | 0.027 | 48 | 49% |
| Pause | 1 | **1** | 2,764 | 63, 66, 71, 72 | 1669 | infinite | 0.026 | 75 | 47% |
| | 2† | 0 | 0 | | 1471 | 2600 | 0.025 | 22 | 57% |
| Network cut | 1 | **1** | 26,265,858 | 71 to the end | infinite | infinite | 0.029 | 94 | 76% |
| | 1† | **1** | 89,151 | 72 to 78 | 1841 | 5468 | 0.025 | 49 | 46% |
| | 2† | 0 | 0 | | 1476 | 2385 | 0.024 | 24 | 44% |
| | 3† | **1** | 334,276 | 73 to 80 | 2427 | 7481 | 0.026 | 27 | 47% |

† With a launcher that discards the frames of a machine that is out of reach. Without that, they go on air
together at its return.

No honest key was marked, and only delivery was ever broken. The survivors kept the deadline while the machine was
away. Every late pair came with its return, which after a pause or a cut delayed the survivors too. See
[the journal](machine-outages.md).

The [independent check](independent-check.md) runs 600 daemons on the UDP radio, whose datagrams are longer. It passes at 10 Mbit/s
and fails at 2.5 Mbit/s.

## Side by side

The fleet is `incident-600` with its groups scaled, for 30 s of `sim` with seeds 1 to 3. [Development](../docs/development.md#benchmarks) has the
commands, and `docs/data/envelope.csv` of that release every run, at commit 945c363.

| Protocol | Largest fleet with no late pair | Smallest with one | p99 at 600 units (ms) | Late pairs at 600 units (%) |
| --- | --- | --- | --- | --- |
| `aggregate`, the default | 1050 | 1200 | 1121 to 1166 | 0 |
| [`aggregate-every-fix`](fixes-per-signature.md) | 400 | 500 | 1840 to infinite | 0.6 to 64 |
| [`half-aggregate`](half-aggregate.md) | 400 | 450 | infinite | 44 to 96 |
| [`digest-pull`](baseline.md), the baseline | 150 | 180 | infinite | 89 |
| [chitchat 0.13](chitchat-comparison.md), from its own benchmark | 30 | 35 | infinite | 99.5 |
| [`flood`](baseline.md) | 20 | 30 | infinite | 86 to 88 |

Up to 400 units, signing every fix has the lower latency, and leaves less airtime for faults.

The `baseline` tag and commit 0b6ef89 also ran `incident-600` alternately as real processes, with seeds 1 to 3 on the machine above:

| | p50 (ms) | p99 (ms) | Maximum (ms) | Late pairs (%) | Airtime (%) | Mean CPU per node (cores) |
| --- | --- | --- | --- | --- | --- | --- |
| `baseline` | 9045 to 9359 | infinite | infinite | 88 to 89 | 99 | 0.015 to 0.016 |
| Default | 756 to 795 | 1306 to 1396 | 1960 to 2769 | 0 | 49 to 52 | 0.032 to 0.033 |

## Operating envelope

The same benchmark varies one thing at a time from 600 units, 40% loss and 16 bytes of overhead. The limits do not
combine, and they assume drones as relays and no faults.

| Parameter | 3 s holds in all seeds up to | p99 there (ms) | Beyond that |
| --- | --- | --- | --- |
| Units | 1050 | 2111 to 2251 | Up to 0.005% of pairs are late at 1200, and up to 0.6% at 1500. |
| Jamming loss | 55% | 1417 to 1815 | At 60%, two of three seeds have delays of up to 13 s. |
| Overhead per frame | 96 bytes, the most that was tried | 2049 to 2136 | Units sign less often as it grows. p99 is about 1100 ms at 32 bytes, and 1600 ms at 64. |
| Relays and hops | 14 relays and 9 hops, on a line of 100 km | 1318 to 1382 | At 115 km and 10 hops, two of three seeds have late pairs, up to 66%. At 130 km the channel is full in all. |

Outside the envelope, entries age and show their true ages. A mesh that has filled the channel [can be slow to recover](../docs/threat-model.md).

The figures of the API, alerts and perimeters are in [Interfaces](component-costs.md#interfaces).
