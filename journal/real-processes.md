# 600 real processes against the simulator

## Problem

`sim` gives each node a core. Under `run`, 600 nodes share 32 virtual EPYC cores, or 53 ms a second each.
`incident-600` took 76 to 82% of that. A node's verifier used 25 to 29 ms a second and waited 310 to 400 ms
for a CPU, and its protocol thread used 9 and waited 100. [Vectorized key sums](#with-vectorized-key-sums) brought
the load to 54 to 64%. **`incident-600` passes on one such machine. `crash-600` and `rogues-600` did not.**
`flood-600` passes on a quiet Zen 5 machine [since the changes below](#why-the-flood-kept-relays-signing).

## Results

`benchmarks/scenario-run.sh BINARY SCENARIO 120 --seed N` repeats a row. The machines were otherwise idle.
The first six rows ran alternately. "Before" is 3d48962, and "after" is 3672fcb with the two changes below.

| Scenario and version | Seed | p99, ms | Max, ms | Late pairs | Cores per node |
| --- | --- | --- | --- | --- | --- |
| `incident-600`, `baseline` | 1 | never | never | 88.8% | 0.0161 |
| | 2 | never | never | 89.0% | 0.0148 |
| | 3 | never | never | 88.5% | 0.0148 |
| `incident-600`, before | 1 | 1,520 | 2,249 | 0 | 0.0394 |
| | 2 | 1,410 | 2,012 | 0 | 0.0392 |
| | 3 | 1,650 | 3,017 | 669 | 0.0387 |
| `incident-600`, after | 1 | 1,411 | 2,892 | 0 | 0.0406 |
| | 2 | 1,391 | 2,239 | 0 | 0.0405 |
| | 3 | 1,383 | 2,221 | 0 | 0.0403 |
| `crash-600`, b9de90f | 1 | 5,641 | never | 2.6% | 0.0416 |
| `flood-600`, b9de90f | 1 | never | never | 77% | 0.0405 |
| `rogues-600`, after | 1 | never | never | 6.4% | 0.0385 |

"After" ran on another machine and includes other commits, so the cause of its higher CPU use is not known.
Under `sim`, its three seeds have a p99 of 1,165, 1,052 and 1,140 ms. Seed 1 took 81 s for 120 s, and its
record was identical with another thread count.

## What a fault does

A fault takes the machine past 90%. A fifth to a half of the bundles then wait over 0.7 s for their check.
A scenario with a key rotation and five killed relays had a maximum of 2.4 s under `sim` and 4.9 s under `run`.
Nodes that wait change relay or volunteer, which costs more airtime and CPU. After the flood, 27 relays remained
on average and the fleet never recovered. In `rogues-600`, the blackholes at 60 s caused 8.5 s of delay while the
machine was only 82% busy, so CPU time may not explain that one.

The start is as tight. Seed 3 was late from 10 s on in three of four 32 s runs on a busy host. In one of them,
without the phase balancing, the channel stayed full for 10 s.

## Options

These are runs of 32 to 42 s. Equal settings differed by 300 ms in p99, so only large effects count.

| Option | Effect | Decision |
| --- | --- | --- |
| A failed Ed25519 check costs its budget 8 | Junk checks fell from about 75 to 10 per node and second. With the longer time slice below, late pairs in 14 s of flood fell from 5.8 to 1.0 million. | Kept |
| Balance the phases at cadence 2 | Seed 1 had 160 and 460 signers in its two slots, and a p99 of 1,969 ms. Balanced, three runs gave 1,438 to 1,761 ms. | Kept |
| A thread of medium priority for bundles near their deadline | Late pairs rose from 38,000 to 673,000 in the rotation scenario. Under load nearly every bundle qualified, and more nodes volunteered. | Rejected |
| A batch delay of 450 ms | Saved 2.5 ms/s, and late pairs rose from 38,000 to 181,000. | Rejected |
| `SCHED_BATCH` with a 30 ms slice for the verifier | The protocol thread waited 62 to 81 ms/s instead of about 100, with no clear gain in p99. | Rejected: it needs unsafe code |
| `SCHED_IDLE` for the verifier | A wait of 65 ms/s, and a p99 of 1,716 ms against 1,649. | Rejected |
| Huge pages | 9.1 ms/s in the protocol thread against 9.4, and no less CPU in all. | Rejected |
| Fat LTO with one code generation unit | No gain, for a build of 210 s instead of 50. | Rejected |

Checking by deadline was expected to help most. It cannot, because all nodes are late at the same time.

## With vectorized key sums

Commit c8b50ac ran alternately with and without its [one change](aggregate-verification-cost.md#key-sums-in-vector-registers),
for 60 s on an idle Zen 3 machine, which has AVX2. Both versions let an idle follower's frames share a wake-up.

| Key sums | Seed | p99, ms | Max, ms | Near drones' p99, ms | Verifier, ms/s | Its wait, ms/s | Cores per node |
| --- | --- | --- | --- | --- | --- | --- | --- |
| blst | 1 | 1,500 | 2,325 | 874 | 27.3 | 310 | 0.0393 |
| | 2 | 1,441 | 2,226 | 958 | 27.3 | 289 | 0.0389 |
| | 3 | 1,379 | 2,092 | 908 | 27.1 | 238 | 0.0387 |
| AVX2 | 1 | 1,314 | 1,854 | 811 | 20.6 | 169 | 0.0325 |
| | 2 | 1,273 | 1,686 | 873 | 20.2 | 144 | 0.0320 |
| | 3 | 1,240 | 1,774 | 806 | 21.3 | 223 | 0.0337 |

On a shared Zen 5 machine, with AVX-512 IFMA, one 40 s run of each gave 0.0391 and 0.0272 cores, with 24.3 and
12.1 ms/s in the verifier. The goals of 0.02 cores and of 750 ms for near drones are still missed.

These are single runs of 120 s with seed 1, on different Zen 3 machines. The flood with AVX2 had counters compiled in.

| Scenario | Max under `sim`, ms | `run` with blst: max, ms | Late pairs | `run` with AVX2: max, ms | Late pairs |
| --- | --- | --- | --- | --- | --- |
| `crash-600` | 3,019 | 5,637 | 374,914 | 3,118 | 834 |
| `rogues-600` | 2,948 | never | 1.8% | never | 5.6% |
| `flood-600` | 2,037 | never | 5.5% | never, in its first 42 s | 28% |

- **`crash-600`** is late at the key rotation, as it is under `sim`, and by 100 ms once at 40 s.
- **`rogues-600`** stops recovering when the leeches start at 100 s, in both runs. With AVX2 the machine is then
  76% busy, so CPU time probably does not explain it. The cause was not found.
- **`flood-600`** takes the machine from 64% to over 93% at once. The verifiers starve first: they check half of the
  usual 620 signatures a second, in about 28 bundles instead of 11, and the relays double. The protocol thread's largest
  cost is Ed25519, about 11% of the machine. Junk causes only about 7 checks per node and second. Another 25 to 80 are for
  stream frames that relays really signed, while about 400 pulls a second ask them to. The flooders' own pulls do
  that. Under `sim` the signing ends within 10 s, and why it lasts under `run` was not found.

Two guesses about that signing were wrong. No relay signed because it heard a forgery before it noticed the flood.
A backlog can make a listener refuse a real token as too far ahead, but allowing 24 steps instead of 8 ended those refusals
and not the signing. Neither change was kept.

## Why the flood kept relays signing

These runs used a shared Zen 5 machine, whose load before the flood varied from 43 to 78% with its host. Counters showed that
the flooders' requests for signatures ended once their keys were marked. **The later requests were honest nodes'**, so the guess above was wrong:
up to 130 listeners a second had accepted a forged frame. Jamming takes a frame from everyone, so a flooder should hold no
unused token. It got them in two ways that `sim` lacks.

- Every radio changes to the fallback key and back once a second. A node that waited for a CPU changed late, and lost frames
  that a flooder had heard. This is inferred from the effect of the schedule below; lost frames were not traced.
- Frames that have waited in a buffer arrive together, so a real token seemed too far ahead, and its copy was accepted later.

Each forgery made a relay sign, which cost CPU time, which made more nodes late. Marked flooders also added about 5 bundles a
second under `sim`, to the usual 11, because several relays refreshed their positions with two updates each.

Each row is one run of 34 s with seed 1 and the first four flooders, which start at 20 s. It takes **one** change out of the
whole set. Equal settings can differ by 300 ms in p99, so only the first row and the two with late pairs show a clear effect.

| Without | p99, ms | Max, ms | Late pairs | Cores per node | Signed frames | Corrupt streams |
| --- | --- | --- | --- | --- | --- | --- |
| All of these | never | never | 3,618,817 | 0.0390 | 3,393 | 727 |
| Nothing | 1,301 | 2,146 | 0 | 0.0307 | 562 | 17 |
| The radio changes keys on a schedule | 1,461 | 3,182 | 345 | 0.0318 | 1,232 | 37 |
| A flooded follower's frames share a wake-up for 20 ms | 1,440 | 4,418 | 965 | 0.0338 | 641 | 86 |
| A flooded node checks stream signatures only after a forgery | 1,680 | 2,770 | 0 | 0.0324 | 532 | 21 |
| A flooded node drops the frames of marked keys | 1,662 | 2,400 | 0 | 0.0342 | 946 | 23 |
| Two conflicting bundles are checked at once, and a third is dropped | 1,368 | 2,094 | 0 | 0.0335 | 839 | 21 |
| Buffered tokens may be 32 steps ahead, and relays skip a key that goes on equivocating | 1,438 | 2,102 | 0 | 0.0334 | 701 | 31 |

Four small changes were in every row, and were not measured alone: a packed table of trusted unit kinds, no hashing of a repeated token,
no reaction to an undecodable frame during a flood, and no pause in reading while the radio has a backlog.

The whole scenarios, for 120 s on the same machine. Only seed 3 had other programs beside it:

| Scenario | Seed | p99, ms | Max, ms | Late pairs | Node CPU at 50 s, median and p95, ms/s |
| --- | --- | --- | --- | --- | --- |
| `incident-600` | 1 | 1,200 | 1,799 | 0 | 21, 31 |
| `flood-600` | 1 | 1,370 | 2,162 | 0 | 27, 37 |
| | 2 | 1,346 | 2,673 | 0 | 22, 39 |
| | 3 | never | never | 28% | 28, 39 |

Seed 3 had a maximum of 2,077 ms for its first 80 s. Other programs then took up to 12 of the 32 cores, and it failed. It was not repeated.

The flood costs a node about 1% of a core. **Its p99 is 14% above that of `incident-600` in seed 1, where the goal is 10%.**

What failed:

- Skipping signature checks, limiting conflicting bundles, dropping marked streams and sharing wake-ups did not help before the
  forgeries were rare: 23% of pairs were late, against 22%, although on a busier host.
- Skipping the check first made matters worse in one way. A truncated copy of a signed frame used to fail its check silently, and now counted as corruption.
- Dropping a marked flooder's pulls first prolonged signing by 2 s, because its next pull was what cancelled its request.
- **One 120 s run collapsed for good.** The machine was 85% busy before the flood with node CPU as usual, probably from a build beside it, and then 100% for 20 s.
  After the load fell to about 65%, the fleet kept 24 relays on a full channel until the end. That state was not investigated.
- In one short run, before conflicts were checked at once, a node missed an update at the flood's start, while it checked four proofs on its protocol thread.

The Zen 3 machines, where the load starts at 64%, were not measured again.

## Not built

A node verifies 3 to 4 calls, 10 to 15 bundles and about 620 signatures a second, not the 750 that the benchmark
assumes. Skipping the extra signatures of near drones would therefore save next to nothing.

A node whose checks are slow could skip every second signature, since the next one covers the same hash
chain. That would halve the verifier's load for about one second of latency. The skipped updates would have to
join the next bundle's runs, or evidence of equivocation would be lost.
