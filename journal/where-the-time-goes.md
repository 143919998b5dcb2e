# Where the time goes

## The question

At full size, as 600 real processes on IP radios, which phases make a pair slow or late, and are the nodes computing, sending, on disk or waiting
meanwhile? The simulator only models the processor, and a shared machine distorts it, so this needs one otherwise idle 32-core machine.

**They wait.** A node computes for 3% of the time and sends for 0.07%. On IP radios half of the latency is the wait for the signature, and a quarter the collector's hold.
The late pairs are a run's first fix, and what makes them late is the repair of lost frames, unless the host takes the processors away.

## The table, at 6fdf63a

That commit has the 9-byte envelope, so the channel charges 115 bytes a frame. Each run is 120 s of

```sh
benchmarks/time_table.py target/release/firemesh scenarios/ip-wifi-600.toml DIRECTORY --seed N
```

on a virtual machine with 32 AMD EPYC cores (AVX-512), in the order of the seeds, with `incident-600` second. No seed was tuned on, and no safety promise failed.
[Tracing](../docs/tracing.md) defines the phases and the causes. **The host took 4 to 22% of the processors' time**, so seed 13 is the best picture of the protocol,
and the others show what a starved machine does to it.

### The time, and its limit

| Run | Taken by the host | p50 | p90 | p99 | Last | Late | Limit | p99 ÷ limit | Airtime | Its floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `ip-wifi-600`, seed 13 | 4% | 1,584 | 2,367 | 2,826 | 5,498 | 0.41% | 921 (1,729) | 3.1 (1.6) | 77% | 46% |
| seed 12 | 15% | 1,634 | 2,441 | 3,087 | never | 1.2% | the same | 3.4 (1.8) | 78% | 46% |
| seed 11 | 22% | 1,764 | 2,729 | 5,386 | never | 6.9% | the same | 5.8 (3.1) | 77% | 46% |
| `incident-600`, seed 11 | 15% | 774 | 1,048 | 1,322 | 2,497 | none | 472 (753) | 2.8 (1.8) | 66% | 51% |

Times are milliseconds over 77 million pairs, and p90 is from the traced sample. The tail, from p90 to the last, is 3.1 s on seed 13 and 1.4 s on `incident-600`.

The limit is the channel's, from `tools/airtime_floor.py`. Every run needs one uplink, and one copy from each of 8 forwarders in full frames, each sent 1 ÷ 0.6 times.
That gives the least airtime for each number of fixes per signature. A run's first fix waits for the signature, and then for one slot's frames back to back.
Nothing is counted for acknowledgements, for learning of a loss or for computing. The first figure is for the fewest fixes per signature that fit:
two on IP radios at 84% airtime, and one on hopping radios at 94%. The figure in brackets, and the airtime's floor, are for the four and two that the protocol uses.

### Phases

Milliseconds as p50 / p90 / p99 / last, over 150,000 pairs with three hops on average. The last columns are the share of the late pairs, or of the slowest 1%, whose largest phase after the signature is this one.

| Phase | IP, seed 13 | IP, seed 11 | `incident-600` | Late: seed 13 | 12 | 11 | Slowest 1%: `incident-600` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `signature` | 500 / 1500 / 1500 / 1500 | 500 / 1500 / 1500 / 4000 | 0 / 500 / 500 / 1000 | | | | |
| `lost_uplink` | 0 / 0 / 0 / 2000 | 0 / 0 / 500 / 4000 | 0 / 0 / 0 / 1000 | 14% | 14% | 6% | 2% |
| `lost_bundle` | 0 / 0 / 0 / 2000 | 0 / 0 / 0 / 7000 | 0 | 3% | 3% | 8% | |
| `uplink_turn` | 97 / 176 / 198 / 244 | 110 / 186 / 243 / 754 | 60 / 97 / 123 / 238 | | | | |
| `uplink_air` | 8 / 24 / 43 / 230 | 7 / 23 / 40 / 172 | 12 / 31 / 44 / 113 | | | | |
| `uplink_repeats` | 0 / 157 / 321 / 650 | 0 / 167 / 335 / 600 | 0 / 75 / 158 / 522 | | | | 1% |
| `collector_hold` | **401** / 518 / 611 / 1342 | 428 / 598 / 1035 / 4166 | 154 / 224 / 301 / 549 | 19% | 16% | 13% | 15% |
| `node_queue` | 1 / 27 / 133 / 364 | 1 / 34 / 134 / 988 | 1 / 19 / 65 / 166 | | | | |
| `radio_queue` | 33 / 150 / 264 / 507 | 27 / 121 / 213 / 431 | 5 / 18 / 39 / 152 | 1% | 1% | | |
| `air` | 6 / 11 / 16 / 20 | 6 / 11 / 16 / 21 | 5 / 10 / 13 / 20 | | | | |
| `repeats` | 0 / 317 / **622** / 1140 | 72 / 339 / 707 / 1233 | 16 / 74 / 169 / 405 | **43%** | 16% | 5% | 1% |
| `pull` | 0 / 0 / 352 / 1832 | 0 / 0 / 487 / 1567 | 0 / 0 / 0 / 640 | 18% | 4% | 1% | 2% |
| `verification` | 60 / 202 / 363 / 947 | 108 / 534 / **2617** / 8904 | 156 / 308 / 462 / 867 | 2% | **46%** | **68%** | **79%** |

No time was untraced. A 40 s `sim` of seed 13 agrees with the first column (hold 395 / 513 / 658, repeats 70 / 324 / 631, 0.34% late), except that its `verification` is 27 / 41 / 68.

### What the nodes do

Shares of the time after the warm-up. Computing and the run queue are from `schedstat`, summed over a node's threads. The disk is the share of about 5,000 samples of each kind of thread that were in
uninterruptible sleep. The radio's shares are from the record, over the whole run.

| | IP, seed 13 | IP, seed 11 | `incident-600` |
| --- | --- | --- | --- |
| Computing: p50, p90, busiest node | 2.7, 3.3, 4.5% | 2.8, 3.5, 4.7% | 2.5, 3.4, 5.4% |
| of which the protocol's thread, and the verifiers, on average | 1.3, 1.5% | 1.4, 1.5% | 1.2, 1.5% |
| Waiting for a processor: p50, p90, worst | 14, 16, 17% | 35, 37, 41% | 26, 27, 29% |
| Sending: p50, p90, busiest | 0.07, 0.24, 1.6% | 0.07, 0.23, 1.6% | 0.05, 0.22, 1.4% |
| A frame waits for the air: p50, p90, worst | 5.1, 6.6, 18% | 6.0, 8.1, 14% | 3.1, 4.1, 9.9% |
| On disk: the slot counter's thread, and the store's | 1.6, 0.03% | 7.5, 7.5% | 2.9, 0.08% |
| The protocol's thread on disk or on a full socket | 0 | 0 | 0 |
| The protocol's thread waits for a frame or a timer | 94% | 87% | 91% |
| The machine is busy, the host's share included | 58% | 76% | 69% |

### Airtime

| Cause | IP, seed 13 | `incident-600` |
| --- | --- | --- |
| Uplinks and bundles that brought news | 7.0 + 9.6% | 13.0 + 14.0% |
| Their overhead, and frame signatures | 16.6 + 1.6% | 4.7 + 0.3% |
| Lost | 24.1% | 22.9% |
| Needless repeats and forwarding | 2.8% | 3.3% |
| Polls, digests, pulls | 4.8 + 4.0 + 0.6% | 1.8 + 4.5 + 0.3% |
| Notices, and old bundles | 2.2% | 0.7% |
| Records and key requests | 3.2% | 0.4% |
| Total | 76.6% | 66.0% |

### Why the last were last

- **They waited for repairs of lost frames.** On seed 13 a late pair had waited 1,420 ms for its signature on average, and 431 ms at the collector. Then came 397 ms of repeats, 260 ms for
  a lost run and 164 ms of pulls. The slowest pair's origin sent three uplinks, all jammed, and its next run came 2 s later. Then one forwarder's first three copies were jammed, 0.8 s in all.
- **They were not slower nodes, and had no more work.** The ten observers that were late most often computed for 2.6% of the time against a median of 2.7%, and waited for a processor for 13% against 14%.
- **The start.** Updates of the first 10 s after the warm-up make 55, 64 and 81% of the late pairs. On seed 11, frames of the type `record` keep the channel full for the first 8 s, and are almost
  absent afterwards. From 25 s on, 0.20, 0.50 and 0.81% of the pairs are late.
- **A starved machine.** The more the host took, the more often `verification` was the largest phase. It grows although a third of the machine is idle, probably because all nodes verify the same bundles at once.
  The pairs that were never shown include updates that their origins did not make, 76 on seed 11 and one on seed 12. The first examples are at 10 to 14 s. The slot counter's slow disk is the likely cause, and was not isolated.

So the nodes need to coordinate differently: the hold and the time to learn of a loss come first. Processor time matters only where 600 nodes share one machine, and there it has a cliff.

## The table again, at 2e0435b

The question: does the rule for blackouts change the steady state or the start, and what are the figures on a host that takes less? The command, the kind of machine, the seeds, their order and the limits are the same.
The second half stays open, because this host took 12 to 22%. No safety promise failed, and every pair was shown.

| | IP, seed 11 | IP, seed 12 | IP, seed 13 | `incident-600`, seed 11 |
| --- | --- | --- | --- | --- |
| Taken by the host | 12% | 15% | 16% | 22% |
| Latency: p50 / p90 / p99 / last | 1603 / 2394 / 2856 / 5227 | 1641 / 2448 / 2993 / 6007 | 1660 / 2477 / 3346 / 7241 | 854 / 1270 / 2090 / 5115 |
| p99 ÷ limit | 3.1 (1.7) | 3.2 (1.7) | 3.6 (1.9) | 4.4 (2.8) |
| Late, and from 25 s on | 0.46%, 0.53% | 0.96%, 0.77% | 2.1%, 2.1% | 0.09%, 0.10% |
| Airtime | 72% | 77% | 78% | 68% |
| `signature` | 500 / 1500 / 1500 / 1500 | 500 / 1500 / 1500 / 2000 | 500 / 1500 / 1500 / 1500 | 0 / 500 / 500 / 1000 |
| `lost_uplink` | 0 / 0 / 0 / 2000 | 0 / 0 / 0 / 2500 | 0 / 0 / 500 / 3500 | 0 / 0 / 0 / 500 |
| `lost_bundle` | 0 / 0 / 0 / 2000 | 0 / 0 / 0 / 2500 | 0 / 0 / 0 / 4000 | 0 / 0 / 0 / 1000 |
| `uplink_turn` | 102 / 179 / 204 / 291 | 104 / 181 / 213 / 432 | 104 / 182 / 214 / 500 | 63 / 101 / 134 / 359 |
| `uplink_air` | 7 / 22 / 41 / 188 | 7 / 24 / 45 / 200 | 8 / 24 / 52 / 377 | 12 / 32 / 48 / 144 |
| `uplink_repeats` | 0 / 152 / 305 / 497 | 0 / 161 / 324 / 589 | 0 / 173 / 331 / 645 | 0 / 80 / 178 / 436 |
| `collector_hold` | 396 / 516 / 641 / 1093 | 413 / 540 / 664 / 1263 | 412 / 545 / 687 / 2192 | 172 / 270 / 412 / 849 |
| `node_queue` | 1 / 26 / 96 / 303 | 1 / 31 / 108 / 364 | 1 / 29 / 154 / 700 | 1 / 22 / 94 / 472 |
| `radio_queue` | 20 / 110 / 200 / 302 | 34 / 144 / 259 / 503 | 32 / 141 / 337 / 739 | 4 / 19 / 106 / 231 |
| `air` | 6 / 11 / 16 / 20 | 6 / 12 / 16 / 20 | 6 / 11 / 16 / 21 | 5 / 9 / 13 / 17 |
| `repeats` | 77 / 320 / 602 / 1126 | 63 / 327 / 675 / 1274 | 72 / 322 / 757 / 1486 | 17 / 75 / 185 / 516 |
| `pull` | 0 / 0 / 358 / 1671 | 0 / 0 / 456 / 1908 | 0 / 0 / 420 / 1938 | 0 / 0 / 65 / 864 |
| `verification` | 77 / 274 / 490 / 1283 | 85 / 315 / 596 / 1698 | 96 / 349 / 701 / 1931 | 193 / 474 / 1258 / 3505 |
| Late pairs by largest phase: repeats or a pull | 41% | 44% | 42% | |
| the hold | 25% | 23% | 13% | |
| a lost run | 13% | 10% | 22% | |
| `verification` | 21% | 23% | 22% | 100% |
| The median node: computing, waiting for a processor | 2.6, 18% | 2.8, 23% | 2.8, 25% | 2.8, 36% |
| sending, waiting for the air | 0.06, 2.8% | 0.07, 6.1% | 0.07, 5.1% | 0.05, 3.4% |
| Slot counter on disk; protocol's thread waiting for a frame or a timer | 2.8, 93% | 1.5, 91% | 1.6, 90% | 4.9, 89% |
| Computing at the observers that were late most often | 2.6% | 2.7% | 2.7% | 3.0% |

**These runs show no gain and no loss that the host does not explain as well.** The hold and the repeats are as before. Seed 12 ran under the same 15% both times, and went from 1.2 to 0.96% late.
The start's share of the late pairs fell from 55–81% to 1–30%, and the time from 25 s on was worse on two seeds of three. `incident-600` had late pairs for the first time, all waiting for a processor, while the host took 22%.
To compare two commits as real processes needs a machine whose host takes nothing, or alternating runs.

## What failed

The first three runs used a binary that was built without link-time optimization, by a local setting. The verifier's vector loops were not inlined, and the machine saturated.
`incident-600` was **91% late**, with a median `verification` of 10.9 s, and `ip-wifi-600` was 17% and 3.3% late. In two alternating short runs that binary used 0.055 to 0.057 cores a node and was 83% late,
and 95abf6d's used 0.033 and was never late. A profile showed `Zip::new` as a function of its own. The overload feeds itself: pulls rose from 1 to 7% of the channel, and relayed data from 30 to 50%.

## How it is measured

| Option | |
| --- | --- |
| Probes in the protocol | The first analysis used them. They need one thread, so no `run`, and every redesign of the live path must place them again |
| Trace events in each node's feed | Exact about what a node drops, but they cost the nodes time, and are part of the protocol too |
| **Frames in the record, followed backwards from each display** | Chosen. One function knows the wire format. It cannot see why a node ignored a copy |

On `ip-wifi-600` in `sim`, the chosen tracer gave a hold of 395 / 545 / 661 ms and repeats of 0 / 297 / 724 ms, where the probes had 378 / 504 / 608 and 118 / 349 / 707 on another seed.
In a profile of 40 simulated seconds, its functions and the two that it shares with the checker took 0.75 of 74 processor seconds, and the truth file with the frames was 7.5 of the record's 144 MB.
The feeds of a `demo-60` simulation were byte for byte those of 95abf6d.
