# The deadline on ordinary devices

## The questions for a 32-core machine

`blackbox incident` was 5.0% late, and its twin in the simulator 0.136%. In which seconds are the daemons late, what fills the channel then, and does each
fix that the simulator suggests hold with real sockets and processors? 600 daemons do not fit on a machine that also builds.
After the changes: where does the time go in `firemesh run`, and how much do three runs differ?

## Why the daemons were later than their twin

1. **The checker's channel has latency, and the twin has none.** Two forwarders and the air each work in steps of 5 ms. With `latency_ms = [7, 17]` and
   `batch_interval_ms = 5`, the airtime of 25 s of `ip-wifi-600` rose from 67% to 78%. With that latency, a revocation, a surge and a blackout were 2.4% late.
2. **The daemons share the processors, and the host takes some.** A calm fleet and the checker need 55 to 70% of the machine. The long stretches of late entries
   are those in which the host took over 15%, and that changes from minute to minute. Without link-time optimization the machine was saturated, and 72% were late.
3. **A wait for the processor read as a queue in the radio**, and frames that were read together as a flood.
4. **The cadence fell just after a heal**, because the plans were still those of one side.

Latency costs airtime through the number of bundles: 21 a second at 10 to 42 ms, against 10. Each has a header, and 7 forwarders send it about 2.5 times.
Backups made the most needless ones. They took a bundle that was lost twice for a dead collector.

## Results

`sim`, one run each, on seeds other than 1 and 2. Seed 501 was tuned on only with latency and late sources, so those rows use 503, except `field-devices-600`.
"Before" is 7c6b2ce, and "after" is 0bc3ee2, which also has the fork audit and other work of the same day.

| Scenario | Seed | Late pairs before | After |
| --- | --- | --- | --- |
| `ip-wifi-600`, 60 s and 45 s | 501, 502 | | 0, 0 |
| `ip-radio-600`, 45 s; `ip-jam-surge-600`; `ip-relay-churn-600` | 502; 501; 501 | | 0; 0; 12 |
| `ip-wifi-600` with the checker's latency, 40 s | 503 | 2,030 | 109 |
| That latency, with a revocation, a surge and a blackout, 62 s | 501 | 2.4% | 0.048% |
| With a latency of 10 to 42 ms, 40 s | 503 | 1.4% | 0.0021% |
| And batches every 102.4 ms, from 13 to 30 s | 503 | 33% | 2.6% |
| `target/field-devices-600`, 45 s | 501 | 47% | **30%** |
| `target/ip-blackbox-600` | 501 | | 0.0089% |
| `ip-blackout-600` | 501 | 260 | 16 |
| `ip-crash-600` | 501 | 9 | 7 |
| `ip-flap-600` | 501 | 4,798 | 2,628 |
| `ip-power-on-600` | 501 | 34,917 | 12,912 |
| `ip-crews-first-600` | 501 | 129,941 | **154,734** |
| `ip-rogues-600`, shortly before 0bc3ee2 | 1 | 5.1% | **4.7%** |

Layouts differ: seed 501 with a latency of 10 to 42 ms was still 0.79% late in its first 24 s.

`blackbox incident` on a virtual machine with 32 AMD EPYC cores. The last build differs from 0bc3ee2 only in the price of copies on an idle channel.

| Build | Seed | Late | Greatest age | Airtime | Processors busy | Most steal in 2 s |
| --- | --- | --- | --- | --- | --- | --- |
| 7c6b2ce | 1 | 9.5% | 33 s | 84% | 73% | not recorded |
| Timestamps, the pacer and the first prices | 1 | 20% | 41 s | 87% | 72% | not recorded |
| Last | 501 | 1.6% | 25 s | 82% | 63% | 29% |
| Last | 502 | 9.5% | 43 s | 82% | 70% | 52% |
| Last | 503 | 0.71% | 19 s | 82% | 54% | 13% |

The runs did not alternate, and the host dominates them, so they do not measure the gain. `silent_units` failed in each, and in two a node refused requests, probably during a slow start.
On seed 503, 59% of the late entries follow the surge to 82% loss, and 27% the drones' start.

## Changes

Each figure is from one run of about 25 s. Repeats with a small change differed tenfold, so only large factors mean anything.

| Change | Gain by itself | Kept |
| --- | --- | --- |
| Backups and origins wait 8 latencies longer | Latency: 0.82% to 0.095%. Runs bundled twice: 55 to 3 a second | Yes |
| The repair clock slows later, pacing is halved, and receipts time out sooner (together) | Latency: 0.37% to 0.035% | Yes, in a burst |
| A long frame's wait grows with the power 0.3 of its airtime | None alone. Collectors had paused for 370 ms after a frame that waited 5 ms | Yes, in a burst |
| Polls do not wait for the data before them | Latency: 0.84% to 0.26%. Sent by crews too, they took 17% of `ip-crews-first-600` | For drones |
| No group of uplinks without a poll, under congestion | Late sources: 5.7% to 0.49% | Yes |
| Early copies by value and price, not by size | Batches: 16% with a budget of 1%, and 9% with 10%. Not compared with the old rule alone | Yes |
| Twenty times the value for a collector's own bundle | None measurable | Yes |
| One more copy in each repeat of an uplink | Batches: 8.3% to 6.7%. At 26 ms of latency it was worse | From 40 ms |
| Collectors wait 4 latencies longer | Latency: 0.095% to 0.053% | Yes |
| The kernel's timestamps, and a verifier's pause that ends before the deadline | Not measured alone | Yes |
| A least time between a member's frames | Latency: 0.001% to 0.41% | No |
| More copies of an uplink as its slot ages | Late sources: 0.11% to 3.5% | No |
| A snapshot of 2.5 s ago for the plan | Worse. 99% of the drones agreed already | No |
| Pacing by the lesser of the contention and its mean | Latency: 3.0% | No |
| A first bundle that waits for the expected origins | Late sources: 4.7% to 3.2%. `field-devices-600`: 27% to 33% | No |

I expected a false congestion signal to be the fault under batches. It was the reverse: a whole interval was subtracted from each frame, so queues under 150 ms were invisible.
Heard airtime was not built as a signal. A node hears under half of the channel, and the question is whether that is 85 or 100% full.

## Where the time goes

`benchmarks/time_table.py` on `ip-wifi-600`, seed 501, 120 s, with 600 processes and the last build. The host took 4%.

| p50 | p90 | p99 | Last | Late | Limit | p99 ÷ limit | Airtime | Its floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1,354 ms | 2,031 ms | 2,365 ms | 3,315 ms | 70 pairs (0.0001%) | 921 (1,729) ms | 2.6 (1.4) | 70% | 46% |

The limits are counted as in [the first table](where-the-time-goes.md).

| Phase, ms, 150686 pairs of 3.2 hops | mean | p50 | p90 | p99 | max | Slowest 1%: mean (largest in) | Late: mean (largest in) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `signature` | 750 | 500 | 1500 | 1500 | 1500 | 1498 (0%) | 1500 (0%) |
| `uplink_turn` | 81 | 82 | 141 | 156 | 185 | 83 (0%) | 101 (0%) |
| `uplink_air` | 7 | 5 | 16 | 28 | 90 | 8 (0%) | 5 (0%) |
| `uplink_repeats` | 51 | 0 | 163 | 316 | 643 | 87 (6%) | 206 (0%) |
| `collector_hold` | 181 | 183 | 266 | 373 | 695 | 189 (7%) | 88 (0%) |
| `node_queue` | 5 | 1 | 15 | 57 | 361 | 16 (0%) | 2 (0%) |
| `radio_queue` | 11 | 4 | 28 | 104 | 230 | 37 (0%) | 29 (0%) |
| `air` | 6 | 6 | 11 | 15 | 23 | 8 (0%) | 5 (0%) |
| `repeats` | 71 | 31 | 203 | 453 | 984 | 276 (48%) | 463 (0%) |
| `pull` | 18 | 0 | 0 | 379 | 797 | 128 (22%) | 542 (100%) |
| `verification` | 105 | 83 | 210 | 421 | 697 | 172 (17%) | 126 (0%) |
| Total | 1284 | 1354 | 2031 | 2359 | 2885 | 2503 | 3066 |

| Share of a node's time | p50 | p90 | max | Most often late |
| --- | --- | --- | --- | --- |
| Computing | 2.37% | 2.99% | 3.64% | 2.31% |
| Run queue | 12.32% | 12.94% | 13.44% | 11.82% |
| Radio on air | 0.06% | 0.28% | 0.97% |  |
| Radio waits for the air | 1.12% | 2.57% | 6.12% |  |

Of the airtime, 16.6% brought news, 15.7% was its overhead, 21.0% was lost, and 0.9% was needless copies. Polls took 6.7%, digests 5.7%, and pulls, notices and key requests 3.3%.
The late pairs waited for repeats and then for a pull. Their observers computed no more than others.

## What stands in the way

- **`field-devices-600` does not fit.** At four fixes per signature 1.5 s remain. The source takes up to 450 ms, each of four hops 77 ms, and each repair about 250 ms.
  Copies would replace repairs, but the channel is 94% full, and its queues take another 200 ms. Lateness then adds about 12% of pulls, notices and old bundles.
- **`ip-rogues-600`.** The rogues take 30 to 40% of a channel that is then always full, and a forwarder gets no more than a rogue.
- **`ip-crews-first-600`.** Late pairs last for about 7 s after the last drones start, while their plans have 9 to 20 members.
- **The black box on one machine.** In a profile, signature checks took 37% of the processors, the protocol's threads 33% and the checker 10%.
