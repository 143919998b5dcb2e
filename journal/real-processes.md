# 600 real processes against the simulator

## Problem

`sim` gives each node a core. Under `run`, 600 nodes share 32 virtual EPYC cores, or 53 ms a second each.
`incident-600` takes 76 to 82% of that. A node's verifier uses 25 to 29 ms a second and waits 310 to 400 ms
for a CPU, and its protocol thread uses 9 and waits 100. **`incident-600` passes on one such machine.
`crash-600`, `flood-600` and `rogues-600` did not**, in one run each.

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

## Not built

A node whose checks are slow could skip every second signature, since the next one covers the same hash
chain. That would halve the verifier's load for about one second of latency. The skipped updates would have to
join the next bundle's runs, or evidence of equivocation would be lost.
