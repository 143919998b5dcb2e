# Version 0.4.0 on one machine

These runs are of commit 510e7108, on an otherwise idle virtual machine with 32 AMD EPYC cores, whose host took at most 1%. No seed was tuned on.

## `incident-600` is no faster than 0.3.0

`firemesh run scenarios/incident-600.toml --seed SEED --duration-s 40`, alternating between the two versions. No pair was late.

| Seed | p99 (ms): 0.3.0 | 0.4.0 | Cores a node: 0.3.0 | 0.4.0 | Peak memory (MiB): 0.3.0 | 0.4.0 |
| --- | --- | --- | --- | --- | --- | --- |
| 1011 | 1,186 | 1,308 | 0.0277 | 0.0309 | 31.6 | 36.5 |
| 1012 | 1,203 | 1,614 | 0.0307 | 0.0329 | 31.6 | 36.8 |
| 1013 | 1,207 | 1,295 | 0.0325 | 0.0329 | 31.2 | 36.8 |

The aim was a p99 that is 20% lower, and 30% less processor time. **The p99 is 7 to 34% higher, and the processor time 1 to 12%.** The cause was not traced. In `sim`, seed 1001, the p99 rose from 980 to 1,059 ms, so at least a part is the protocol's.
The work went into IP radios, and none into the signature checks, which take about half of a node's processor time.

## The black box

`python3 -m blackbox incident DIR --seed 1011`, once: 0.33% of the `delivery` checks and 12 `silent_units` checks failed, and ages reached 25 s. Every other check held, or checks nothing in `incident`.
The channel was 80% full and the machine 54% busy. Of the late entries, 77% came within 10 s of the last drone's start, and 13% just after the partition's heal.
[Earlier pulls](earlier-pulls.md) has what keeps the channel full after the drones' start, and a remedy that failed.

## Where the time goes

`benchmarks/time_table.py` on `ip-wifi-600`, seed 1011, for 120 s. The machine was 49% busy.

| p50 | p90 | p99 | Last | Late | Limit | p99 ÷ limit | Airtime | Its floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1,361 ms | 2,033 ms | 2,361 ms | 3,463 ms | 43 pairs (0.0001%) | 921 (1,729) ms | 2.6 (1.4) | 70.5% | 46% |

The limits are counted as in [the first table](where-the-time-goes.md). The tail, from p90 to the last, is 1.4 s.

| Phase, ms, 149864 pairs of 3.2 hops | mean | p50 | p90 | p99 | max | Slowest 1%: mean (largest in) | Late: mean (largest in) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `signature` | 752 | 1000 | 1500 | 1500 | 1500 | 1494 (0%) | 686 (0%) |
| `lost_uplink` | 0 | 0 | 0 | 0 | 0 | 0 (0%) | 0 (0%) |
| `lost_bundle` | 0 | 0 | 0 | 0 | 2000 | 4 (0%) | 1628 (81%) |
| `uplink_turn` | 82 | 82 | 141 | 156 | 170 | 84 (0%) | 110 (0%) |
| `uplink_air` | 7 | 5 | 18 | 32 | 212 | 10 (0%) | 8 (0%) |
| `uplink_repeats` | 49 | 0 | 157 | 311 | 688 | 92 (9%) | 90 (0%) |
| `collector_hold` | 185 | 188 | 271 | 328 | 936 | 188 (5%) | 160 (0%) |
| `node_queue` | 4 | 1 | 14 | 55 | 194 | 15 (0%) | 6 (0%) |
| `radio_queue` | 12 | 4 | 31 | 113 | 306 | 41 (0%) | 25 (0%) |
| `air` | 6 | 6 | 11 | 15 | 20 | 8 (0%) | 11 (0%) |
| `repeats` | 73 | 40 | 205 | 417 | 855 | 237 (40%) | 82 (0%) |
| `pull` | 15 | 0 | 0 | 366 | 1685 | 150 (25%) | 168 (19%) |
| `verification` | 102 | 80 | 204 | 421 | 588 | 191 (21%) | 88 (0%) |
| `backhaul` | 0 | 0 | 0 | 0 | 0 | 0 (0%) | 0 (0%) |
| `untraced` | 0 | 0 | 0 | 0 | 0 | 0 (0%) | 0 (0%) |
| Total | 1286 | 1366 | 2033 | 2365 | 3028 | 2514 | 3062 |

| Cause | Airtime |
| --- | --- |
| uplink | 7.0% |
| bundle | 9.7% |
| parity | 0.1% |
| needless_repeat | 0.8% |
| needless_forwarding | 0.2% |
| frame_overhead | 15.3% |
| frame_signature | 0.3% |
| lost | 21.0% |
| old_bundle | 0.0% |
| notice | 1.3% |
| key_request | 1.4% |
| poll | 6.7% |
| digest | 5.4% |
| pull | 1.2% |
| total | 70.5% |

| Thread | Computing | Run queue | Disk | Full socket | Waiting | Mostly for | Samples |
| --- | --- | --- | --- | --- | --- | --- | --- |
| firemesh | 1.26% | 4.07% | 0.00% | 0.00% | 94.67% | input or a timer | 5523 |
| verify | 1.20% | 7.60% | 0.00% | 0.00% | 91.20% | another thread | 5601 |
| verify-urgent | 0.08% | 0.05% | 0.00% | 0.00% | 99.87% | another thread | 5640 |
| counter | 0.04% | 0.29% | 1.21% | 0.00% | 98.47% | another thread | 5558 |
| disk | 0.04% | 0.03% | 0.03% | 0.00% | 99.90% | another thread | 5725 |
| alerts | 0.03% | 0.02% | 0.00% | 0.00% | 99.95% | a timer | 5627 |
| alert-log | 0.02% | 0.02% | 0.04% | 0.00% | 99.92% | another thread | 5559 |
| adsb-reports | 0.01% | 0.07% | 0.00% | 0.00% | 99.92% | a timer | 5527 |
| health | 0.01% | 0.01% | 0.00% | 0.00% | 99.99% | a timer | 5856 |

| Share of a node's time | p50 | p90 | max | Most often late |
| --- | --- | --- | --- | --- |
| Computing | 2.52% | 3.22% | 3.97% | 2.55% |
| Run queue | 12.20% | 12.74% | 13.27% | 11.88% |
| Radio on air | 0.06% | 0.30% | 1.15% |  |
| Radio waits for the air | 1.61% | 3.11% | 8.25% |  |


The last pairs were last because their observers missed one bundle and showed the next, or waited for a pull. Those observers computed and waited no more than others.

**What stands in the way.** The wait for the signature is 1.5 s of the slowest pairs' 2.5 s. Three fixes per signature would save 0.5 s, but their floor is 59% of the channel, and the protocol uses 1.5 times its floor.
Polls and digests, which take 12% of the channel, are the largest items that the floor does not count.
