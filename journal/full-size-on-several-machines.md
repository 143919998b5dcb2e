# The full-size runs on several machines

## The questions

Each was written before its machines were started.

1. `blackbox incident` was 0.7 to 9.5% late on one 32-core machine whose host took up to half of the time, and its twin in the simulator 0.009%. Is the gap the host, the checker or the daemon?
   One machine cannot tell, because a calm fleet already needs 55 to 70% of it. Eight machines of 8 cores leave two thirds idle. `firemesh run` of the twin on the same machines
   has the daemon without the checker's channel and the UDP radio. And does the job survive a machine's power cut?
2. Do four nets of 600 keep their deadlines and their 64 MiB as 2,403 processes, with QUIC itself, and through a machine's power cut? They need about 100 cores.
3. What are the peak memory and the lateness of 800 and 1,200 processes on one channel, and do the messages of `evacuation-600` keep their deadlines through the nodes' HTTP APIs?
4. Most late entries of the black box follow the surges, and neither `run` nor `sim` with the checker's latency shows that. Only the black box has replays. Are they the cause?
   Three short runs have the surges alone: with the replays, without, and with only those that are over about 2 s old.
5. They were not, and surges alone cost a tenth as much. What else makes the surge at 210 s expensive: the revocation, the clones, or the order in which the checker's air serves its queues?
   Four whole runs have one of them changed, or none.
6. The air's log shows a storm of status frames from 10 s after a change of the hop key. If large groups send those within the budget of announcements, do the surges stop being late?
   Three seeds run with that change. Their runs without it are those of questions 1 and 5, and one more.
7. With the lighter link, is a run of four nets valid, what is each kind of node's peak memory, and what does a power cut of a hub's or a gateway's machine cost?
8. Both runs were invalid, because their hosts took up to 47% of machines that needed 60%. What do four nets do on 42 machines, chosen among 50 by their steal under load?
9. What does the main job do on the final code, on new seeds, with and without a power cut?
10. Which pairs of four nets are late as real processes, and is the cause the power cut, the harness's batches of 20 ms or the gateways' share? Does a hub that catches up now stay within 64 MiB?
    The simulator models no memory and no harness, and the nodes need 160 cores. Forty-five machines were the fewest that gave a valid run.
11. With the fixes for viewers and emergencies, do 601 real processes of `evacuation-600` have more late pairs than without its messages? Eight machines leave half of each idle.
12. What does `blackbox incident` do on the live path of the next release, three times on eight machines, once with a power cut?
13. The runs of question 11 with one agreed set had 25 to 130 times the late pairs of earlier ones, also without messages. Is that the machines or the code? Three builds alternate on the same eight machines.

## The machines

All are virtual, with 8 AMD EPYC cores and 32 GiB, and 1 to 2 ms apart through tunnels that use their cores. They are Zen 4 with AVX-512 unless stated.
**Most groups had a machine whose host took 10 to 47% of its time**, while the median machine lost a few percent. Speeds vary between machines and between runs.
No seed was tuned on. No run broke authenticity, monotonicity or accountability, or marked an honest key.

```sh
firemesh run scenarios/NAME.toml --seed SEED --output DIR --machine-count N --listen 0.0.0.0:7700
python3 -m blackbox incident DIR --seed SEED --machines A,B,... --state-directory STATE
benchmarks/machine_usage.py 900 > usage-INDEX.jsonl       # on every machine
benchmarks/machine_table.py --run DIR usage-*.jsonl
```

A power cut kills a machine's processes and drops its unsynced writes.

## The main job

### The gap was the daemon

| Run at 311c50b4, on 8 machines | Seed | Late | Silent units missed | Airtime | Where the late ones were |
| --- | --- | --- | --- | --- | --- |
| `blackbox incident` | 1101 | 0.73% | 16,904 | 83% | 50% after the surge, 33% after the blackout, 15% after the drones' start |
| The same, with a power cut from 102 to 113 s | 1102 | 0.87% | 96 | 82% | 46%, 7% and 40% |
| `run target/ip-blackbox-600` | 1101 | 0.34% | 0 | 76% | 50% after the drones' start, 41% at the change of the hop key, 2% after the surges |
| `sim` of that | 1101 | 0.094% | 682 | 73% | 18% after the drones' start, 38% at the partition's start, 37% after the surge |
| `run ip-wifi-600` | 1101 | 0.0032% | 0 | 71% | One burst of pulls |

The machines were 26 to 50% busy, and the black box was as late as its best run on one machine. So the host explains 9.5%, and not 0.7%.
The twin's 0.009% was one seed. A first start of `ip-wifi-600` waited for a minute, because its machines had joined the previous run's launcher and been refused.

These runs of seed 1101 used an altered copy of the checker, which also logged each frame's sender, length and wait:

| Change | Late | Late entries after the surges of 82% |
| --- | --- | --- |
| Only surges, 115 s, with replays | 2.3%, nearly all after a start of 12 s | 900, none and 5,400 |
| Without replays | 3.3% | 200, none and 10,800 |
| With only old replays, on 7 machines | 2.7% | 200, none and 3,300 |
| The whole schedule, unchanged | 0.82% | 36,100 |
| The clone and the thief are killed at 174 s | 0.63% | 18,000 |
| The air serves its queues as the simulator does | 0.36% | 3,800 |
| No revocation | 0.20% | 8,600 |

I took the first three rows to clear the replays. That was wrong: they matter only after a change of the hop key, and those runs had none. The log showed it.
In every whole run, frames of 30 bytes rose from 8 to 130 a second at 187 s, also without the revocation. That is when the UDP radio stops accepting the key that the rotation replaced.
Replays under that key then reach each node up to once a second, and cannot be decrypted. Each node took that as a sign of a missed key, and about eight in each neighbourhood sent a status in the first millisecond of each fallback window.
In the surge few heard the others, so more did: 350 a second, and 28% of the airtime in the worst seconds. The simulator has no undecryptable frames. An outsider needs no replay for this, only junk.

The checker's air is also harder on forwarders than the simulator's. Under start-time fair queueing, a radio with nothing queued goes first, so uplinks overtake every bundle. It was left so.

### The fix

| Option | |
| --- | --- |
| Keep earlier keys, and ignore what they decrypt | Not built. Junk would still cause it, and each kept key adds to the cost of junk |
| Ask only if most of the roster is missing from the picture | Not built. A surge empties the picture, which is when the statuses hurt most |
| **A node with authentic frames and 16 neighbours asks within the 0.5% of announcements** | Chosen. An isolated node, a small group, and one that is told of a later epoch still ask at once |

| Seed | Late before | After | Late entries after the surge and the blackout, before and after |
| --- | --- | --- | --- |
| 1101 | 0.73%, 0.82% | 0.13% | 62,000 and 58,000; 700 |
| 1102 | 0.87%, with a power cut | 0.07% | 44,000; 400 |
| 1103 | 0.66% | 0.19% | 49,000; 4,800 |

The runs after the fix, and seed 1103 before it, ran at the same time on Zen 5 machines. The other earlier runs had slower ones.

### The final code

Commit 510e7108, with the unaltered checker, on 8 machines each. These were Zen 3, with AVX2 only. **No run passed.** The aim is 0.01% late and no age over 5 s.

| `blackbox incident` | Late | Of them, within 8 s of the drones' start | Silent units missed | Age: p99, greatest | Airtime | Peak memory | Most steal of a machine |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Seed 1111 | 0.14% | 68% | 138 | 2.5 s, 25 s | 83% | 37.3 MiB | 4% |
| 1112 | 0.20% | 95% | 90 | 2.5 s, 27 s | 82% | 37.0 MiB | 12% |
| 1113 | 0.18% | 77% | 157 | 3.0 s, 25 s | 81% | 37.4 MiB | 8% |
| 1114, with a power cut from 148 to 159 s | 0.11% | 47% | 4 | 3.0 s, 16 s | 82% | 37.1 MiB | 14% |

Every other check held, also through the power cut, except that `growth` and those of messages check nothing in `incident`.

| `run` | Seed | p50 / p90 / p99 / last, ms | Late | Silent units missed | Airtime | Cores a node | Most steal of a machine |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `target/ip-blackbox-600` | 1111 | 1,401 / 2,098 / 2,585 / 4,973 | 0.14% | 1 | 79% | 0.036 | 14% |
| | 1112 | 1,392 / 2,065 / 2,537 / never | 0.17% | 1 | 77% | 0.036 | 11% |
| | 1113 | 1,385 / 2,037 / 2,478 / 6,300 | 0.14% | 0 | 77% | 0.034 | 14% |
| `ip-wifi-600` | 1111 | 1,402 / 2,112 / 2,645 / never | **0.20%** | 0 | 76% | 0.038 | 27% on two |
| | 1112 | 1,367 / 2,024 / 2,366 / 4,096 | 0.0007% | 0 | 71% | 0.035 | 7% |
| | 1113 | 1,359 / 2,002 / 2,320 / 3,304 | 0.0002% | 0 | 71% | 0.033 | 2% |

The limit is 921 ms, or 1,729 ms at four fixes per signature, so the p99 is 2.5 to 2.9 times the first and 1.3 to 1.5 times the second. In `ip-wifi-600` with seed 1111, one origin also made no update for one fix.
The burst at the change of the hop key, 149,000 pairs on seed 1101, did not recur: these three had 0 to 1,800. It was a queue of 500 ms for one second, whose frames were not identified, and `sim` does not show it.

| Phase: p50 / p90 / p99 / last, and the share of late pairs in which it is the largest | `target/ip-blackbox-600`, seed 1112 | `ip-wifi-600`, seed 1112 |
| --- | --- | --- |
| `signature` | 500 / 1500 / 1500 / 1500 | 500 / 1500 / 1500 / 1500 |
| `lost_uplink` | 0 / 0 / 0 / 2000 (13%) | 0 / 0 / 0 / 0 |
| `lost_bundle` | 0 / 0 / 0 / 2000 (12%) | 0 / 0 / 0 / 0 (54%) |
| `uplink_turn` | 83 / 143 / 157 / 189 | 83 / 142 / 157 / 185 |
| `uplink_air` | 7 / 20 / 37 / 339 | 6 / 17 / 30 / 135 |
| `uplink_repeats` | 0 / 185 / 366 / 1293 (1%) | 0 / 169 / 322 / 656 (31%) |
| `collector_hold` | 201 / 295 / 506 / 1501 (6%) | 198 / 282 / 346 / 677 |
| `node_queue` | 1 / 18 / 83 / 713 (1%) | 1 / 16 / 63 / 323 |
| `radio_queue` | 6 / 56 / 185 / 365 | 5 / 33 / 120 / 235 |
| `air` | 6 / 11 / 16 / 20 | 6 / 11 / 15 / 21 |
| `repeats` | 25 / 249 / 539 / 1549 (16%) | 28 / 201 / 464 / 1023 (1%) |
| `pull` | 0 / 0 / 493 / 1861 (52%) | 0 / 0 / 338 / 1035 (14%) |
| `verification` | 65 / 147 / 381 / 902 | 67 / 141 / 360 / 644 |

In the first, the median node computed for 3.3% of the time, waited for a processor for 9.2%, was on air for 0.1%, and had a frame waiting for 2.7%. Its counter's and store's threads were on disk for 0.5%. Otherwise it waited for a frame or a timer.
The machines were 33 to 50% busy. The observers that were late most often computed and waited as much as the others.

**What stands in the way is the drones' start.** It has 55 to 82% of the late pairs of `run`, and most late entries of the black box. When the last of 180 drones has started, the channel stays full for about 6 s more,
with 20 to 40 senders of long frames in each second against 15 in the calm. The next cause is the lack of slack: the calm channel is 70 to 80% full, so any restart or partition makes a few thousand pairs wait for repeats and pulls.
A doubling does not fit: the floor is 46% at 600 units, with 30 points for uplinks.

## The other scenarios

| Run | Seed | Commit | Machines | p50 / p90 / p99 / last, ms | Limit, ms | Late | Within 1.5 km | Silent units missed | Peak memory |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `target/large-fire-800` | 1101 | 311c50b4 | 9 | 1,358 / 2,018 / 2,326 / 3,310 | 930 (1,740) | 0.0013% | 0 | 1,927 | 38.5 MiB |
| | 1102 | 311c50b4 | 14 | 1,353 / 1,986 / 2,308 / 3,670 | | 0.0001% | 0 | 902 | 38.0 MiB |
| `target/large-fire-thinned-1200` | 1101 | 311c50b4 | 14 | 1,992 / 3,977 / 4,869 / 9,501 | 1,486 (1,886) | 0.0036% | 0.055% | 4,106 | 40.4 MiB |
| `target/evacuation-600` | 1101 | 311c50b4 | 7 | 1,383 / 2,034 / 2,388 / 5,265 | 921 (1,729) | 0.0021% | 0.0082% | 0 | 33.4 MiB |
| `target/four-nets-2400`, with a power cut | 1106 | 49421078 | 45 | 2,863 / 9,297 / 13,135 / never | 3,700 (6,400) | 0.20% | 0.037% | 35,505 | **68.9 MiB** |

All broke `delivery`. The limits are counted as in [the first table](where-the-time-goes.md) and, for four nets, as in [the imports' journal](imports.md#where-the-time-goes).
The figure in brackets is for the protocol's own four fixes per signature, or its own share for imports. The 1,200 units have 10 s beyond 1.5 km, and the nets 15 s for far units.

`messages` held wherever it was tested, except in the first run of four nets below. In `evacuation-600` the last emergency took 674 ms, the order 260 ms, and the last acknowledgement 6.3 s.

### Four nets took six runs

| Seed | Machines | Change | Busy: median, worst | Harness lag | Late | Largest node |
| --- | --- | --- | --- | --- | --- | --- |
| 1101 | 24 | | 77%, 91% | **649 ms** | 24% | 89.6 MiB |
| 1102 | 32 | A lighter link | 65%, 81% | **337 ms** | 0.31% | 66.1 MiB |
| 1103 | 32 | Three hosts took 36 to 44% | 67%, 99% | **281 ms** | 5.0% | 68.4 MiB |
| 1104 | 32 | The same machines, and a power cut of a hub's from 88 to 96 s | 67%, 99% | **708 ms** | 7.5% | 94.0 MiB |
| 1105 | 45 | Zen 3 and 4 with AVX2 only. The four of 50 with the most steal were left out | | **540 ms** | 3.5% | 66.2 MiB |
| 1106 | 45 | Those, with `--batch-interval-ms 20`, and a power cut of a gateway's machine from 88 to 96 s | 50%, 64% | 198 ms | 0.20% | 68.9 MiB |

A lag over 250 ms makes a run invalid, so only the last one counts. The lag is not neutral: nodes read it as a full channel, and gateways then import less.

At first each machine sent 12 Mbit/s of feeds in small packets, and the first machine received 280. Feeds now wait for the next echo or frame, and zstd's window is 16 MiB and not 0.5.
A machine with a quarter fewer nodes then sent 2.1 Mbit/s. The two changes were not measured apart. That window on the first machine's side raised its writers' time by a third for each link, and was dropped.
What remains is the first machine's own output: a batch for each machine on every tick, which queued for up to 160 ms in its tunnel. I suspected that the recorder's real-time threads starved the tunnel,
but at normal priority, for the second half of seed 1105, the lag stayed at 140 to 280 ms. A quarter of the ticks was enough.

## Where the time goes

Milliseconds as p50 / p90 / p99 / last of the traced pairs. In brackets is the share of the late pairs whose largest phase after the signature is this one.

| Phase | `large-fire-800`, seed 1101 | `large-fire-thinned-1200` | `evacuation-600` | `four-nets-2400`, seed 1106 |
| --- | --- | --- | --- | --- |
| `signature` | 500 / 1500 / 1500 / 1500 | 500 / 1500 / 1500 / 1500 | 500 / 1500 / 1500 / 1500 | 1000 / 1500 / 1500 / 1500 |
| `lost_uplink` | 0 / 0 / 0 / 2000 | 0 / 0 / 0 / 2000 | 0 / 0 / 0 / 500 | 0 / 0 / 0 / 2000 |
| `lost_bundle` | 0 / 0 / 0 / 500 | 0 / 2000 / 2000 / 6000 | 0 / 0 / 0 / 2000 (75%) | 0 / 8000 / 10001 / 18000 (84%) |
| `uplink_turn` | 75 / 127 / 141 / 168 | 112 / 189 / 209 / 414 | 86 / 145 / 160 / 194 | 81 / 110 / 141 / 182 |
| `uplink_air` | 3 / 12 / 25 / 134 | 8 / 21 / 48 / 227 | 6 / 17 / 30 / 139 | 8 / 17 / 30 / 203 |
| `uplink_repeats` | 0 / 155 / 318 / 787 (6%) | 0 / 236 / 548 / 1593 (27%) | 0 / 172 / 322 / 538 | 0 / 239 / 483 / 1426 (1%) |
| `collector_hold` | 194 / 265 / 475 / 659 | 272 / 395 / 650 / 1980 (40%) | 200 / 290 / 398 / 620 | 202 / 275 / 375 / 1178 |
| `node_queue` | 2 / 30 / 73 / 370 | 4 / 98 / 402 / 1319 | 1 / 14 / 51 / 200 | 100 / 635 / 1012 / 11979 (2%) |
| `radio_queue` | 7 / 34 / 99 / 255 | 32 / 197 / 359 / 537 | 5 / 36 / 105 / 158 | 44 / 115 / 186 / 355 |
| `air` | 7 / 11 / 15 / 19 | 7 / 12 / 15 / 19 | 6 / 11 / 15 / 19 | 8 / 11 / 15 / 19 |
| `repeats` | 37 / 213 / 418 / 871 | 26 / 380 / 949 / 2745 (15%) | 40 / 229 / 439 / 909 | 84 / 403 / 764 / 1574 (1%) |
| `pull` | 0 / 0 / 333 / 1408 (94%) | 0 / 0 / 572 / 2272 (5%) | 0 / 0 / 392 / 1298 (25%) | 0 / 0 / 572 / 1763 (4%) |
| `verification` | 67 / 149 / 352 / 699 | 48 / 156 / 401 / 1844 (13%) | 61 / 136 / 362 / 728 | 68 / 131 / 351 / 5602 (7%) |
| `backhaul` |  |  |  | 219 / 305 / 463 / 922 |

Shares of the time after the warm-up, as the median and the worst node or machine:

| | 800 | 1,200 | `evacuation-600` | Four nets |
| --- | --- | --- | --- | --- |
| A node computes | 2.8, 6.1% | 3.7, 8.9% | 3.0, 4.6% | 6.6, 18.9% |
| of which verification, on average | 1.6% | 2.1% | 1.6% | 5.0% |
| It waits for a processor | 8.6, 18% | 11, 44% | 7.0, 18% | 7.3, 21% |
| The same for the observers that were late most often | 8.7% | 32% | 12% | 17% |
| Its radio is on air | 0.04, 3.8% | 0.04, 3.8% | 0.06, 1.4% | 0.04, 3.4% |
| Its radio waits for the air | 0.6, 19% | 1.3, 40% | 1.5, 11% | 1.1, 30% |
| Its counter's and its store's threads are on disk | 0.2 + 0.1% | 0.2 + 0.2% | 0.2 + 0.5% | 0.3 + 0.4% |
| A machine is busy | 37, 55% | 52, 67% | 42, 75% | 50, 64% |
| of which steal | 2, 20% | 5, 23% | 3, 32% | 2, 13% |
| Airtime | 68% | 85% | 74% | 85% |
| of which lost, and the frames' overhead | 22 + 9% | 29 + 12% | 22 + 16% | 26 + 10% |

For the rest of the time a node waits for a frame or a timer. No thread waited on a full socket.

### Why the last were last, and the next doubling

- **800 units.** The late pairs lost every copy of a bundle and waited 1.1 s for a pull. Their observers were no slower than others. The misses of silent units are the new shift's, which waits over 10 s for the grounded aircraft.
  A doubling does not fit the channel: the floor is 48% at 800 units and 77% at 1,200, half of it uplinks.
- **1,200 units.** 98% of the late pairs follow the new shift's start in the camp, at the collectors and in repeated uplinks. The observers that were late most often waited three times as long for a processor, so the host has a part.
  Thinning leaves the uplinks, which alone would take 78% at 2,400 units. Memory and processors are far from their limits.
- **`evacuation-600`.** 858 of the 866 late pairs were at the viewer, which did not get bundles that its neighbours had. The messages made no burst of late positions.
- **Four nets.** 90% of the late pairs fall between 76 and 104 s, around the end of the backhaul's outage and the power cut, and 84% waited for an import that their gateway skipped.
  The channel is at 85% against 77% in `sim`, so imports get less, and the p99 is 13.1 s against 9.5. **The imports' airtime limits the next doubling, and memory is at its limit already.**
  The median node has 47 MiB, and the largest with a radio had 59 in an overloaded run. A hub that restarts and catches up passed 64 MiB in all six runs, and the command post did in the last. The cause was not traced.
  For the harness, the limit is the first machine, whose output grows with the frames times the machines, and whose record took 3.4 GB and two minutes to check.

## Four nets again

These answer question 10. Both have [the hub's fix](hub-memory-while-filling.md), batches of 10 ms, AVX-512, and a power cut of a gateway's machine from 86 to 93 s.

| Seed | Machines | Further changes | Most steal of a machine | Harness lag | Late | Within 1.5 km | Silent units missed | p99 | Largest node |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2301 | 45 | | 34%, and over 20% on six | **433 ms**, so invalid | 1.5% | 0.31% | 15,768 | 15.5 s | 60.6 MiB |
| 2305 | 42, chosen among 56 by their steal | [The gateways' budget](imports.md#a-power-cut), and [one agreed set](set-agreement.md) | 36% | 229 ms | **0.11%** | 0.011% | 16,984 | 12.7 s | 57.0 MiB |

Every other promise held in both. The invalid runs are the hosts': the first machine was 48% busy, and a load test of 15 s found a steal of 10 to 61% on 15 machines of 56.
A machine that stalls for 300 ms looks like congestion to every gateway. In the first run they then halved their imports for 4 s, and far pairs of the 12 s before were late.

**The aim of 0.01% is missed by a factor of ten**, where `sim` has 0.0001% through the same kind of power cut. Of the late pairs of seed 2305, 69% waited for a skipped import, and most others were a net's own.
Over half have a fix after the power cut, and the rest are spread over the run. Which last positions were missed was not traced.

| Phase of seed 2305, ms | p50 | p90 | p99 | Last | Late pairs in which it is the largest |
| --- | --- | --- | --- | --- | --- |
| `signature` | 500 | 1,500 | 1,500 | 1,500 | |
| `lost_uplink` | 0 | 0 | 0 | 2,000 | 1% |
| `lost_bundle` | 0 | 8,000 | 10,001 | 16,000 | 69% |
| `uplink_turn` | 76 | 112 | 152 | 302 | |
| `uplink_air` | 7 | 17 | 30 | 189 | |
| `uplink_repeats` | 0 | 218 | 438 | 1,276 | 5% |
| `collector_hold` | 184 | 262 | 534 | 1,583 | 4% |
| `node_queue` | 109 | 693 | 1,054 | 7,359 | |
| `radio_queue` | 44 | 120 | 204 | 379 | |
| `air` | 8 | 12 | 15 | 19 | |
| `repeats` | 77 | 386 | 780 | 1,960 | 9% |
| `pull` | 0 | 0 | 638 | 2,856 | 10% |
| `verification` | 44 | 95 | 314 | 2,478 | 2% |
| `backhaul` | 186 | 276 | 359 | 792 | |
| Total, against a limit of 3,700, or 6,400 at the imports' share | 2,786 | 9,397 | 12,743 | 18,847 | |

| Share of the time | Median | Worst |
| --- | --- | --- |
| A node computes | 4.1% | 15.9% |
| It waits for a processor | 4.1%, and 9.9% at the observers that were late most often | 19.5% |
| Its radio is on air | 0.04% | 3.7% |
| Its radio waits for the air | 0.9% | 27% |
| Its three writing threads are on disk, on average | 1.1% | |
| A machine is busy | 38% | 70% |
| of which steal | 4.6% | 36% |

Otherwise a node waits for a frame or a timer. **The channel stands in the way.** It is 84% full against 78% in `sim`, with the same 20% for bundles: lost frames take 27 points, frame overhead 10, digests 8.6, uplinks 6.9, polls 4.6 and requests 2.7.
A far unit is then imported every 10 s and not every 8, which leaves 2 s of its deadline. A larger share would make the nets' own updates late, and those alone already exceed the aim.
Eight nets would double that cycle, so the next doubling needs fewer bytes for each import, or only the units near a net. The first machine sent 109 Mbit/s, and its launcher took 2.8 cores.

## Messages again

These answer question 11. Each seed ran `target/evacuation-600` and then the same without its emergencies and order, on eight machines. `messages` held in every run.

| Code | Seed | Late pairs with messages | Without | Slowest emergency | Most steal of a machine |
| --- | --- | --- | --- | --- | --- |
| 0.4.0's live path, with the [viewer's](viewer-missed-updates.md) first three fixes and [one round for a message](messages.md#a-burst-of-emergencies) | 2302 | 246 | 565 | 0.5 s | 20% |
| | 2303 | 35,127, invalid at a lag of 548 ms | 300 | 1.3 s | 41% |
| | 2304 | 276 | 601 | 2.2 s | 32% |
| 78a7a80a, with all fixes and one agreed set | 2321 | 2,632, most at 65 s | 603 | 0.8 s | 29% |
| | 2322 | 38,676, all at the emergencies | 15,954 | 2.6 s | 39% |
| | 2323 | 81,443, a quarter at the emergencies | 38,729 | 2.4 s | 39% |

The viewer had at most 116 late pairs. `sim` of that commit had 0, 1,468, 0, 0 and 10 late pairs on seeds 2331 to 2335, against 0, 0, 2,125, 30 and 0 without the messages, and its slowest emergency took 1.8 s.

Question 13 ran three builds in turn on the same machines, without the messages. In brackets is the most steal of a machine.

| Late pairs | Seed 2323 | 2322 | 2324 |
| --- | --- | --- | --- |
| 0.4.0's live path | 18 (1%) | 459 (31%) | 0 (21%) |
| 78a7a80a | 287 (2%) | 4,015 (41%) | 1,917 (2%) |
| A build from just before b2a8a17c | 1,940 (4%) | 430 (3%) | 4,491 (31%) |

So the tens of thousands were mostly the machines. **But the agreed set's builds had more late pairs in five of six comparisons**, up to 0.011%, most of them 3 to 15 s after the ten restarts. The cause was not traced.
On b2a8a17c's live path, seed 2341 then had 11,165 late pairs with the messages and 37 without, and seed 2342 had 2,751 and 3,929. Half of the 11,165 were at the emergencies, when frames waited 250 ms for the air.
**With messages, four of the seven valid pairs of runs had more late positions**, so that aim is not met. Their slowest emergency took 2.6 s.

## The main job at 0.5.0

These answer question 12: `blackbox incident` at dda36328, each on 8 machines with AVX2 only, all at the same time. **No run passed.** The aim is 0.01% late and no age over 5 s.

| Seed | Late | Of them, within 6 s of the drones' start | Other bursts | Silent units missed | Age: p99, greatest | Airtime | Peak memory | Most steal of a machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2351 | 0.096% | 5% | 54% at 102 to 107 s, 31% at 180 to 185 s | 16 | 2.5 s, 8 s | 82% | 37.3 MiB | 5% |
| 2352 | 0.048% | 59% | 21% after the partition | 1 | 2.5 s, 26 s | 83% | 38.2 MiB | 7% |
| 2353, with a power cut from 156 to 166 s | 0.066% | 66% | 22% around the power cut | 11 | 2.5 s, 25 s | 82% | 38.6 MiB | 6% |

Version 0.4.0 had 0.11 to 0.20%. Every other check held, except that `growth` and those of messages check nothing in `incident`.
The printed examples of missed silent units are all of a unit that the observer showed without a position. In seed 2351 one node lacked such a unit's last update from 187 to at least 195 s, which was not traced.

An earlier run, of seed 2311 on 2ac57492 with the fixes above, had 0.070% late and missed 6 silent units. Its ages of 11 to 26 s were all in the first second with a deadline after the drones' start, the partition and the blackout.
