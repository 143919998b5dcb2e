# One node's CPU time and memory under `rotating`

## Problem

The targets are 15 ms of CPU a second with AVX2 at 600 units, and 64 MiB at 1,500 units with a full history.
`aggregate` at 937a18a took 24 ms/s. **The CPU target was missed by a factor of about two.** The memory target is met.

## Method

`cargo bench -p firemesh --bench node_cost` records what ten nodes of a simulation receive, and replays it in real time to
ten real processes. So the figure includes wake-ups, system calls, disk writes and cold caches. The feature
`firemesh-aggsig/avx2-only` makes a processor with IFMA use the AVX2 code.

The machine is a shared Zen 5 virtual machine with 32 cores, of which other work kept 20 to 30 busy. A core then runs at one of two
speeds, about 1.7 apart, and mostly at the slower. So builds are compared only while they run at the same time, and single
operations by their minimum. Under these conditions `aggregate` with the earlier key sums takes 33.6 to 34.8 ms/s.

| `incident-600`, three runs | Whole node, ms/s | Aggregate checks | Protocol thread |
| --- | --- | --- | --- |
| AVX2 | 34.8, 35.4, 33.9 | 19.7, 20.1, 18.9 | 14.3, 14.5, 14.3 |
| IFMA | 28.9, 29.5, 28.4 | 13.9, 14.2, 13.4 | 14.2, 14.5, 14.2 |

A fourth run with AVX2 took 36.2. Disk, counter and alerts take 0.8 together. The first guess, that the plan, the history, the mapped
picture and the alerts would matter, was wrong: none takes more than 0.4.

## Roofline

A node checks 583 signatures a second, in 16.4 bundles and 5.5 calls. The floors are for the faster speed.

| Part | Floor, ms/s | Why | Measured at the slower speed |
| --- | --- | --- | --- |
| Key sums | 2.0 | 19 additions, each of 2,300 vector operations, at 4 a cycle | about 9 |
| Pairings | 1.9 | One call for each slot, at 0.95 ms in blst | about 7 |
| Each bundle's point, subgroup check and weights | 2.9 | 0.18 ms in blst | about 4 |
| Frame signatures | 0.5 | One check for each bundle | about 2 |
| Wake-ups and reads | | 83 a second cost 4.3 ms/s in a node that accepted no frame | about 4 |
| Decoding, ledger, picture, feed | | 1,200 updates | about 6 |

So the cryptography alone needs 7.3 ms/s on an idle core, and 12 on a busy one. The target needs fewer calls, bundles and
signatures, and each of those costs latency.

## Changes

"600 keys" is the minimum time of one claim of 600 members with AVX2, over six runs side by side.

| Change | Gain by itself | Kept |
| --- | --- | --- |
| 48-bit limbs in `f64` with fused multiply-adds, unrolled | None: 9.1 ms for 600 keys, against 8.2 | No |
| The same in loops | 600 keys from 8.5 to 6.9 ms | Yes |
| A signed comb of 7 bits, in place of sliding windows | 6.9 to 6.2 ms, and 3.4 to 3.0 with IFMA. Tables from 21 to 13 kB | Yes |
| Both, in a node | Aggregate checks from 28.2 to 23.9 ms/s | |
| A comb of 6 bits above 800 units | 8.4 MiB at 1,500 units, for 1.1 to 2.6 ms/s more | Yes |
| Decompressed frame keys | Two of a check's three square roots and inversions, 18% of it in a profile. Not timed alone | Yes |
| Letting frames wait 40 ms, not 15 | 32.0 to 30.0 ms/s | No: the wait adds to latency and to the delay estimate |

The floating-point code has 64 products for each multiplication against 196, and was expected to halve the time. But each product
needs four operations and two moves, so the instruction count is equal, and only the arithmetic units are relieved. Unrolled, it
also overflowed the cache of decoded instructions. For one single and one double multiplication of four lanes, the medians were 404 ns
with integers, 418 to 463 unrolled, 315 to 322 in loops over 8 lanes, and 278 to 305 over 12 or 16. Eight lanes suit IFMA too.

The comb [lost earlier](aggregate-verification-cost.md), because blst cannot batch its short columns. The vector code shares its
lanes among all columns of a call, which reverses the result. The sliding windows are now in `benches/options/powers.rs`.

Not built:

- Skipping the signature of a frame that brings no new item would save about 1 ms/s. Such a frame still carries receipts, sensor
  reports and a time, and whoever overhears its token could then forge those.
- Precomputed lines for the generator and a cached period would save an estimated 1 ms/s.

## Memory

| 1,500 units, peak MiB | After 30 s | With 31 minutes of history on disk at the start |
| --- | --- | --- |
| Comb of 7 bits | 40.8 | 58.7 |
| Comb of 6 bits | 32.4 | 50.3 |

The history was one real segment, copied with shifted slots. Ten minutes of tracks and a full ledger add a computed 5.7 MiB, which
would have put the first row over the limit. No node was run for 30 minutes. At 600 units a node peaks at 30 MiB after 45 s.

## What `sim` charges

A verification job takes 950 µs, 370 for each slot, 250 for each bundle and 17 for each member. For the load above that is 21 ms/s,
against 19 to 20 measured. An Ed25519 check takes 50 µs and decoding 0.18 µs a byte, and the node polls only after that time.
Wake-ups and the rest of the protocol thread cost no virtual time.

## A node's sleep looked like congestion

With 100 units on a channel that was 38% full, `sim` gave a p99 of 385 ms and `run` 726 and 738. Delay is measured when a frame is
handled, so it includes up to 15 ms of the listener's sleep, and the threshold shrinks with the fleet. Listeners read a congestion of 0.78
in `sim`. Real processes passed 1, and signed only every second fix. Delivering frames every 2 ms changed nothing: p99 720.

Subtracting half of each actual sleep gave 0.22 and a p99 of 516 ms in one run. But it also lowered the estimate at 600 units, on which
every threshold was tuned, and one seed's p99 there went from 976 to 1306 ms. The kept rule only stops the sleep from weighing more in a small
fleet. It gave 0.25, and 634 ms in one run on the busy machine. Arrival times from the radio would remove the error at its source.
