# Signature checks, and the tail of `incident-600`

## Problem

As 600 processes on 32 cores, 0.4.0 had a p99 [7 to 34% above 0.3.0's](final-runs-on-one-machine.md), and 1 to 12% more processor time. The aim was 20% and 30% below.
**Both aims are still missed.** The processor time with AVX2 is level with 0.3.0's. The p99 was 4 to 18% above it, and level with two remedies, of which only the shorter pause is in the product.
That combination has had two runs, in the second table.

## Result

`firemesh run scenarios/incident-600.toml --seed SEED --duration-s 40`, alternating, on an otherwise idle virtual machine with 32 Zen 3 cores, which have no IFMA.
The host took at most 0.3%. No seed was tuned on, and no pair was late. The last columns are the sums of the five busiest threads from `benchmarks/thread_usage.py`, in ms/s.

| Build | Seed | p99 (ms): 0.3.0 | Build | Cores a node: 0.3.0 | Build | Threads: 0.3.0 | Build |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **783e97fd** | 2441 | 1,297 | 1,442 | 0.0351 | 0.0367 | 33.7 | 33.6 |
| | 2442 | 1,267 | 1,490 | 0.0366 | 0.0355 | 30.8 | 32.8 |
| | 2443 | 1,377 | 1,437 | 0.0359 | 0.0342 | 30.4 | 31.1 |
| With the two remedies below | 2421 | 1,313 | 1,259 | 0.0345 | 0.0380 | 33.9 | 34.8 |
| | 2422 | 1,274 | 1,394 | 0.0371 | 0.0372 | 31.5 | 33.6 |
| | 2423 | 1,497 | 1,353 | 0.0370 | 0.0378 | 31.9 | 34.7 |
| | 2424 | 1,315 | 1,258 | 0.0377 | 0.0376 | 32.1 | 34.3 |
| | 2425 | 1,268 | 1,220 | 0.0372 | 0.0357 | 32.0 | 32.7 |

The report's figure is above the threads', probably because it includes a part of each node's start: the launcher takes no sample while it starts processes.
No machine with IFMA was free for 600 processes.

## Why the p99 has risen

All nodes verify a slot's bundles at once, so a large check waits about 100 ms for a core. The listener takes that for a saturated processor, and
[pauses](late-nodes-need-more-cpu.md) for six times the wait: up to 250 ms in 0.3.0, and 350 since 0.4.0. The pause falls on exactly the bundles that are late already.
The `verification` phase has a p99 of 551 to 659 ms, against 136 in `sim`.

These are runs of 30 s on the same kind of machine, seeds 2402 to 2404. The last four rows had a host that took 1 to 5%.

| Variant | p99 (ms) | p99 of `verification` | Kept |
| --- | --- | --- | --- |
| 0.3.0 | 1,332; 1,276; 1,300; 1,300; 1,266 | | |
| **The long pause, with arrival times** | 1,497; 1,461; 1,434; 1,450 | 551 to 659 | Yes |
| The same without arrival times | 1,478 | 621 | |
| A margin of 40 ms, not 5 | 1,465; 1,593; 1,634 | 607 to 641 | No |
| Frames wait 30 ms, not 15 | 1,454; 1,480 | 578 to 587 | No. It saves 28 wake-ups and 1 to 2 ms/s, and would change every simulation |
| A long pause only under a standing lag, without arrival times; 0.3.0 had 1,312 to 1,492 on that host | 1,824; 1,499; 1,689 | 433 to 614 | |
| No pause, on that host | 1,996; 1,675, and 1,428 with an earlier batch | 415 to 843 | No |
| Batches of 60 ms, or of 220, on that host | 1,406; 1,729 | 429; 536 | No |
| A long pause only under a standing lag, with arrival times | 1,266; 1,373 | 389 to 395 | Yes |

A lag stands if four checks in a row have had it. Any other causes a pause of at most 60 ms. That costs about 2 ms/s, in more checks.

Alone, that rule made the p99 worse. The busier processor delayed the reading of frames, which counted as congestion, and the fleet signed only every third fix. The UDP radio has the kernel's
timestamps against that, and the stand-in radio now has the hub's. With the long pause they gain nothing measurable.

On 24 cores the new rule had no late pair and a p99 of 1,862 ms, and the old one collapsed. That is one run each, on a host whose share varied. Five further runs collapsed while the host took up to a quarter:
one of 0.3.0, one of the rule, and three with a limit of 120 ms in place of 60.

**A slow verifier makes an origin distrust its collector.** An acknowledged run counts as lost while its bundle waits for the origin's own verifier, so origins scatter over the collectors.
If the intake tells the origin of such a bundle, `slow_signature_checks_add_no_airtime` passes, but the counts of several regression scenarios change. Confined to a standing lag, or to a mean lag over 100 ms, the rule failed that test.
So it is not in the product. The five runs above had it from a mean lag of 10 ms.

## Processor time

Twelve processes that replay a simulated fleet (`cargo bench --bench node_cost`) on a loaded Zen 5 machine took 32 ms/s each: 13 for signatures, and 17 in the protocol thread.

| Part | ms/s | |
| --- | --- | --- |
| blst: pairings, and each bundle's point and weights | 8.7 | The key sums took only 3.3. Earlier work had gone into those |
| The kernel, for 100 wake-ups a second | 4.2 | Sampling inflates it |
| Frame signatures | 1.1 | |
| The rest of the protocol thread | 10 | No function has 0.6. The same code takes about 3 in `sim`, where the instructions stay in the cache |

| Change | Gain by itself |
| --- | --- |
| A pairing's products in IFMA lanes, with blst's lines | A check of two pairs from 1.05 to 0.45 ms. None with AVX2, whose vector product is no faster than blst's six |
| Each slot's base point is kept | 0.07 ms for each check after a slot's first |
| Key tables built in lanes, 64 keys at once | At the start, from 304 to 48 µs a key with IFMA, and from 234 to 119 with AVX2. Minima on a loaded machine |
| The node prefetches its state once for each wake-up. The harness had done it for each input | Not timed alone |
| One cache line for each peer's hot fields, no allocation for a frame's percentiles, and shorter scans | Not timed alone |
| Only a run's last entry is written to the picture file, and a deferred radio is not polled | Not timed alone |

With 5.5 checks a second, the first two should save about 4 of 32 ms/s with IFMA. **That is computed: no whole node was timed with IFMA afterwards.**

The UDP radio's reads and decryption are 8% of the protocol thread, in 15 s of `blackbox incident` with 40 units. So `recvmmsg` was not built.

## The simulator

The last three changes and a direct encoding of the feed's fingerprints leave every record identical. User and system seconds on one thread:

| | 0.4.0 | After |
| --- | --- | --- |
| `incident-600`, 24 s, idle machine, alternating | 33.0; 32.8; 32.1 | 31.6; 30.0; 32.5 |
| `ip-wifi-600`, the same | 30.1; 30.2; 27.7 | 28.5; 26.2; 28.6 |
| Both for 30 s, loaded machine, one simultaneous pair | 55.9; 48.8 | 51.1; 44.2 |

So the gain is about 5%, which is within the spread, and 9% where the cache is contended. [The profile is flat](simulator-cpu.md), and nothing found here changes that.

## What stands in the way

- **The processor time with AVX2.** Signature checks take 20 of 32 ms/s. A gain of 30% needs fewer checks or fewer signatures, and each of those costs latency.
- **The p99.** `sim` has 1,001 ms (seed 1), and the aim is about 1,050. But one slot's checks are 10 ms for each of 600 nodes, which is 190 ms on 32 cores. A fleet with a processor for each node does not have that wait.
