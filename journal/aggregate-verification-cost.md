# The cost of aggregate verification

## Problem

A node has 20 ms of CPU per second, and the target for verification was 12 ms. The load is two slots
a second, each with 375 signers in 12 claims of 5 to 80 members, in about 3 calls per slot. Tables
could take about 12 MiB for 600 keys, and about 100 ms to build.

**The target was missed.** With 600 processes on 32 cores, blst takes 30.8 ms/s. The roofline below
shows that 12 ms/s is out of reach for this load on blst. [Vector code](#key-sums-in-vector-registers) comes closer.

## Method

`cargo bench -p firemesh-aggsig --bench options` holds the code of every candidate and checks each
result against plain scalar multiplication. The machine is a shared AMD EPYC virtual machine whose
speed moves between two levels about 45% apart, for seconds at a time.

The first version of the benchmark timed the candidates one after another, and that drift was larger
than their differences. It now alternates them over 9 rounds and evicts the cache before each sample.
Medians still depend on which level a candidate happened to meet. Minima repeat within about 4%
between runs, so the comparison uses them. The table shows the worst sample too.

## Roofline

Primitives at the faster level:

| Operation | Time, µs | Fp multiplications in the formula |
| --- | --- | --- |
| Fp multiplication | 0.027 | 1 |
| G2 addition inside `blst_p2s_add`, 500 points | 0.64 | 17 |
| The same with 62 / 31 / 15 points | 0.81 / 0.95 / 1.16 | |
| G2 mixed addition | 1.19 | 34 |
| G2 doubling | 0.59 | 16 |
| Decompression and subgroup check of a signature | 48 | |
| Two pairings | 690 | |

With 12 MiB, the best recoding considered needs about 19 additions per member (128 bits at 7 per
addition, plus X). For one second of the load, at the faster level:

| Part | Floor, ms | Reached, ms |
| --- | --- | --- |
| 750 members: 19 × 17 = 323 Fp multiplications each | 6.5, or 9.1 at blst's real 0.64 µs per addition | 15.1 |
| 24 claims: decompression and subgroup check | 1.2 | 1.2 |
| 24 weights in G1 and G2 | not computed | 1.1 |
| 6 calls: two pairings and one period | 4.4 | 4.4 |
| Total | 12.1, or 14.7 | 21.8 |

The last column sums separately measured parts. Under load everything is about 1.4 times slower. The
member sum takes 1.7 times its floor at blst's addition speed, for two reasons. `blst_p2s_add`
finishes the last 8 to 15 points of every sum with mixed additions, and each claim needs its own
buckets. That in turn favours narrow windows, with about 23 additions per member instead of 19. In a
profile, copying points takes 4% and this crate's own code 1%.

## The weighted key sum

One slot: 375 members in 12 claims, including the G2 weights. Brackets give the build time (second
run) and the size of 600 tables. "Folded" multiplies each weight into its members' scalars and sums a
whole call at once. All others sum per claim and then apply the weights. `window_bits None` selects
the window by the claim's size, and "omitting 1 in 256" omits nothing. Times are in ms.

| Candidate | Minimum, run 1 | Minimum, run 2 | Median, run 1 | Median, run 2 | Worst |
| --- | --- | --- | --- | --- | --- |
| Pippenger [0 ms, 0.0 MiB] | 16.3 | 16.0 | 17.0 | 21.6 | 25.0 |
| Pippenger [0 ms, 0.0 MiB], folded, call_count 1 | 13.6 | 13.6 | 14.4 | 17.9 | 21.6 |
| Pippenger [0 ms, 0.0 MiB], folded, call_count 3 | 17.5 | 17.5 | 18.7 | 23.3 | 29.1 |
| shifted points, 6-bit signed buckets [82 ms, 2.4 MiB] | 9.1 | 9.3 | 10.4 | 11.7 | 14.1 |
| shifted points, 7-bit signed buckets [74 ms, 2.1 MiB] | 8.8 | 8.9 | 9.5 | 12.1 | 13.9 |
| shifted points, 8-bit signed buckets [70 ms, 1.9 MiB] | 9.3 | 9.2 | 10.9 | 12.4 | 14.6 |
| shifted points, 9-bit signed buckets [120 ms, 2.4 MiB], folded, call_count 1 | 9.2 | 8.9 | 10.4 | 9.7 | 14.9 |
| shifted points, 9-bit signed buckets [120 ms, 2.4 MiB], folded, call_count 3 | 10.2 | 10.1 | 11.2 | 13.4 | 15.5 |
| shifted points, 10-bit signed buckets [124 ms, 2.2 MiB], folded, call_count 1 | 8.7 | 8.8 | 9.1 | 12.2 | 14.5 |
| shifted points, 10-bit signed buckets [124 ms, 2.2 MiB], folded, call_count 3 | 10.8 | 10.9 | 11.2 | 14.0 | 16.1 |
| shifted points, 11-bit signed buckets [120 ms, 2.0 MiB], folded, call_count 1 | 9.0 | 9.1 | 9.5 | 12.5 | 15.4 |
| shifted points, 11-bit signed buckets [120 ms, 2.0 MiB], folded, call_count 3 | 12.8 | 13.1 | 13.5 | 18.3 | 19.7 |
| blst_p2s_mult_wbits, 5-bit windows [22 ms, 1.8 MiB] | 11.1 | 11.5 | 11.5 | 15.4 | 18.0 |
| blst_p2s_mult_wbits, 5-bit windows [22 ms, 1.8 MiB], folded, call_count 1 | 12.2 | 12.6 | 12.4 | 17.7 | 20.4 |
| blst_p2s_mult_wbits, 5-bit windows [22 ms, 1.8 MiB], folded, call_count 3 | 13.1 | 13.0 | 13.3 | 18.5 | 21.0 |
| blst_p2s_mult_wbits, 7-bit windows [91 ms, 7.0 MiB] | 9.0 | 9.1 | 10.4 | 12.3 | 14.2 |
| blst_p2s_mult_wbits, 7-bit windows [91 ms, 7.0 MiB], folded, call_count 1 | 9.4 | 9.6 | 10.2 | 11.5 | 14.4 |
| blst_p2s_mult_wbits, 7-bit windows [91 ms, 7.0 MiB], folded, call_count 3 | 10.5 | 10.8 | 11.2 | 12.8 | 16.3 |
| powers at stride 1, 5-bit sliding windows [171 ms, 14.2 MiB] | 8.0 | 8.3 | 8.4 | 10.8 | 12.0 |
| powers at stride 1, 6-bit sliding windows [147 ms, 14.2 MiB] | 8.3 | 8.5 | 9.7 | 9.3 | 12.7 |
| powers at stride 2, 4-bit sliding windows [92 ms, 7.1 MiB] | 9.1 | 9.1 | 12.2 | 10.9 | 13.9 |
| powers at stride 2, 6-bit sliding windows [93 ms, 7.1 MiB] | 9.2 | 9.3 | 12.0 | 10.2 | 14.0 |
| powers omitting 1 in 4, window_bits None [113 ms, 10.9 MiB] | 8.4 | 8.5 | 11.4 | 8.8 | 13.3 |
| powers omitting 1 in 5, window_bits None [129 ms, 11.6 MiB] | 8.1 | 8.4 | 11.3 | 8.9 | 13.1 |
| powers omitting 1 in 6, window_bits Some(4) [142 ms, 12.1 MiB] | 8.9 | 8.9 | 12.0 | 12.1 | 14.1 |
| powers omitting 1 in 6, window_bits Some(5) [133 ms, 12.1 MiB] | 8.2 | 8.2 | 10.8 | 9.7 | 12.9 |
| powers omitting 1 in 6, window_bits Some(6) [128 ms, 12.1 MiB] | 8.1 | 8.2 | 11.1 | 8.6 | 12.6 |
| powers omitting 1 in 6, window_bits None [124 ms, 12.1 MiB] | 8.1 | 8.0 | 11.0 | 8.8 | 12.2 |
| powers omitting 1 in 256, window_bits None [136 ms, 14.4 MiB] | 7.7 | 7.7 | 10.4 | 8.4 | 11.5 |
| signed comb, 4 teeth, 4 columns [196 ms, 7.3 MiB] | 10.3 | 10.5 | 13.7 | 11.3 | 15.3 |
| signed comb, 4 teeth, 8 columns [128 ms, 3.7 MiB] | 10.5 | 10.7 | 14.2 | 11.9 | 15.7 |
| signed comb, 5 teeth, 5 columns [244 ms, 10.8 MiB] | 8.9 | 8.8 | 10.9 | 9.5 | 12.4 |
| signed comb, 5 teeth, 7 columns [196 ms, 7.3 MiB] | 9.0 | 9.0 | 9.1 | 9.8 | 14.0 |
| signed comb, 5 teeth, 9 columns [184 ms, 5.5 MiB] | 9.2 | 9.1 | 9.6 | 9.6 | 14.2 |
| signed comb, 5 teeth, 13 columns [150 ms, 3.7 MiB] | 9.7 | 9.5 | 10.0 | 10.2 | 15.0 |
| signed comb, 6 teeth, 8 columns [255 ms, 10.8 MiB] | 8.3 | 8.1 | 10.5 | 8.6 | 12.3 |
| signed comb, 6 teeth, 11 columns [177 ms, 7.3 MiB] | 8.8 | 8.6 | 11.1 | 9.7 | 12.9 |
| signed comb, 6 teeth, 22 columns [112 ms, 3.7 MiB] | 9.6 | 9.5 | 9.9 | 10.1 | 14.4 |
| signed comb, 7 teeth, 10 columns [271 ms, 14.3 MiB] | 7.5 | 7.6 | 7.8 | 10.3 | 12.1 |
| signed comb, 7 teeth, 19 columns [175 ms, 7.3 MiB] | 8.7 | 8.7 | 9.1 | 10.5 | 13.0 |

What each idea gains alone, by the minima of run 2:

- **Folded weights** gain 15% without tables in one call, and lose 9% in three calls. With tables they
  tie at best, because scalars grow from 128 to 192 bits. They would also force bisection to repeat the
  member sums. Rejected.
- **Shifted points with blst's signed buckets** gain 45% over no tables, with only 2.1 MiB.
- **`blst_p2s_mult_wbits`** gains 43% with 7 MiB. It pays 128 doublings per claim.
- **A signed comb with `blst_p2s_add`** was the first guess, and was expected to win clearly because
  its additions are batch-affine. At equal build time it loses to shifted points: a column of a
  31-member claim is too short for batching. The shapes that win take 175 to 270 ms to build.
- **All powers of two with sliding windows.** The doublings that shifted points need already produce
  every power. Keeping them allows odd digits at any position, so 8 buckets do the work of 16 to 32,
  and each is long enough for batching. This gains 13% over shifted points, but takes 14.4 MiB.
- **Omitting one power in six** meets the memory limit and costs 3%. When the next digit would land
  on an omitted power, the recoding picks the other valid value for the current digit.
- **A window chosen by the claim's size** gains 1 to 3% over a fixed 5 bits.
- **Signed digits** are in every candidate, blst's own included. An unsigned variant was not measured.

## Under the real load

Shifted points read 3.6 KiB per key in sequence, so they were expected to catch up once 600 processes
share one L3 cache. They did not. The two builds ran alternately, 600 processes for 3 s each:

| Tables | CPU ms/s, medians | Worst process | Cold start ms, medians |
| --- | --- | --- | --- |
| Powers omitting 1 in 6 (chosen) | 32.9, 32.6, 32.2 | 36.9 | 190, 162, 157 |
| Shifted points, 7 bits | 35.0, 35.9, 35.0 | 41.0 | 98, 97, 98 |

Cold start includes about 17 ms for verifying all 600 keys once. The chosen tables build in 100 ms at
the faster level, but about 145 ms under load, which is over the limit. The difference is repaid after
about 25 s. If cold start or 10 MiB matters more than 8% of CPU, shifted points are the alternative.
The very first run with 600 processes, on a busier machine, gave 34.8 ms/s and 235 ms.

## The rest of a call

| Option | Time, µs | Decision |
| --- | --- | --- |
| Two pairings, separate Miller loops | 766 | |
| Precomputed lines for the generator | 706 | Rejected: blst cannot combine them with a shared loop. |
| Shared Miller loop | 690 | Chosen. Another slot in the same call adds 148 µs. |
| A cached `Period` | saves 48 per call | Rejected: under 1% of the load, for hidden state or a wider API. |
| Weights one by one in G2 | 69 per claim | |
| Weights in one multi-scalar multiplication | 33 per claim | Chosen. |
| First weight 1 | saves 69 in G2 for a single claim | Chosen. |
| Duplicate check by `HashSet` | 1.9% of the profile | |
| Duplicate check by sorting | 0.3% of the profile | Chosen. |

## Invalid claims

Each claim's key sum is computed once. Bisection evaluates only the left half of a failing set and
divides in the target group to get the right half. Plain bisection would need `2n - 1` pairing checks
when all claims are invalid, and this needs `n`. For 12 claims of 375 members, all valid, one invalid
and all invalid took 14.2, 17.8 and 27.8 ms in one run at the slower level. For 35 single-member
claims they took 8.0, 15.3 and 51.1 ms.

## A second search, which kept nothing

`cargo bench -p firemesh-aggsig --bench options -- designs` times the weighted key sum of one slot. These are
the minima of three runs, in ms. "All powers" is a table without omissions and with 5-bit windows.

| Candidate | Minima | Gain alone | Why it is not used |
| --- | --- | --- | --- |
| The crate's method | 7.73, 7.52, 7.63 | | |
| All powers in one block of 4 KiB pages | 7.61, 7.49, 7.42 | | |
| The same on 2 MiB pages | 7.57, 7.48, 7.41 | under 1% | No gain |
| All powers, X summed each time | 7.74, 7.60, 7.36 | | |
| The same with the sum of X cached | 7.21, 7.16, 7.04 | 4 to 7% | That needs every claim to repeat its members exactly. |
| One unweighted sum per call, 3 calls | 5.98, 5.88, 5.82 | 22% | Colluders' errors cancel, so no single bundle would be evidence. |
| The same in 1 call | 5.33, 5.04, 5.12 | 32% | The same |
| G2 sums from the relay, checked in G1 | 4.51, 4.47, 4.39 | 42% | The airtime below, G1 keys in certificates, and a new security argument |

Building blst with `force-adx` and `-march=native` gave minima of 8.43, 7.96 and 8.00 ms, against 8.05, 7.77
and 7.86 for the portable build in alternation. It already selects the ADX code at run time.

Other variants ran side by side in one `run` of `incident-600`, 120 nodes each, on an overloaded machine.
The median verifier thread took 20.9 ms/s unchanged, 21.1 with prefetched points and preallocated buckets,
and 20.8 with huge pages. Copying points is 6% of that thread, so prefetching had been expected to help.

In a run that kept its promises, the median node took 31.8 ms/s: 22.6 for verification and 8.9 for the protocol
thread. A third of the latter is the kernel, for 100 wake-ups a second, and fewer wake-ups
[cost more than they save](batch-interval.md). Even the last row would leave a node above 20 ms/s.

`estimate_verify_micros` was compared with the thread CPU time of every job over 10 s of another overloaded
run. It gave 14.9 ms/s for a measured 13.7, and 20.3 for 18.6 at relays, so it was left as it is.

## Key sums in vector registers

Everything above kept to a rule: no field or curve arithmetic outside blst. That left 600 nodes at 0.039 to
0.041 cores each, against a limit of 0.04, so the rule was given up for one operation, the addition of two
public points with different x. A wrong sum refuses a valid bundle. To get a forgery accepted, an attacker would
have to steer the error, and the known way is an exceptional case of the formula. Those go to blst.

All buckets of a call are cut into about 192 chains, one per lane. Each step adds a point to every chain, with
one inversion of the product of the denominators' norms. The tables and the recoding are unchanged.

| Key sums | Processor | One claim of 600, ms | 12 claims of 375, ms | Loaded, ms/s |
| --- | --- | --- | --- | --- |
| blst | Zen 3 | 13.4 | 13.1 | 34.6 |
| AVX2, 4 lanes of 14 limbs | Zen 3 | 9.8 | 9.4 | 27.9 |
| The same with an aligned stack (kept) | Zen 3 | 9.1 | 8.7 | 26.6 |
| The same with 64 chains | Zen 3 | 9.7 | 9.1 | 26.9 |
| Operands read in place, not from a copy on the stack | Zen 3 | 9.6 | 9.1 | 27.9 |
| Product scanning, fully unrolled | Zen 3 | 16.4 | 13.8 | 41.4 |
| AVX-512 IFMA, 8 lanes of 8 limbs (kept) | Zen 5 | 3.8 | 4.7 | |

"Loaded" is the median of 70 processes for each row, all at once on 32 cores for 5 s, with two calls per slot.
The first row's single calls are from another machine of the same type. On Zen 5, blst took 13.8 and 12.5 ms.

Two guesses were wrong. The first version had only IFMA, because every machine was taken to be like the one
it was written on, and on Zen 3 it changed nothing. AVX2 was then expected to take 900 cycles per addition
and halve the time. It takes 0.65 µs: an addition is 1,400 vector multiplications with an add and a load each.

## Not built

Apart from the first, none of these was measured.

- A relay could send the G2 sum, which receivers would check against a cheaper sum in G1. That adds 96
  bytes and a G2 subgroup check per claim. At 24 claims a second, 8 relays and 2.3 transmissions, it
  is 14% of the channel, and airtime is the scarcer resource.
- Keys in G1 with signatures in G2 make the sum cheap too, but double every signature on the uplink.

The remaining levers belong to the protocol. Under load, 100 signatures a second cost 2.8 ms/s and a
call costs 1.1 ms. One call per slot instead of three measured 27.0 ms/s instead of 30.8.

Half-aggregated Ed25519 verified 375 signers in 5.4 ms in the run where the aggregate took 14.2 ms.
It needs 12,384 bytes for 12 bundles, against 576.
