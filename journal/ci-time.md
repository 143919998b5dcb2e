# CI's wall time

## Problem

`.ci/run` took 24 to 28 minutes on 32 cores, for about 200 processor minutes of work. It had two stages. The first ended with the
longest simulation. In the second, eight scripts ran one after another, although most wait for real time.

## The first concurrent schedule

Each job starts once what it needs is built. The run at 8d2633a passed in **561 s**, from a fresh clone, while other work kept many cores
busy. It is one run. It includes [cheaper simulations](simulator-cpu.md#toward-a-third-of-the-cost) and the removal of the frozen protocols, so
the schedule's own gain is not known.

| Job | Start, s | End, s | Cores and priority |
| --- | --- | --- | --- |
| Release build, test build | 0 | 157, 161 | All |
| Linters, fuzz, Python | 0 | 317, 355, 237 | All, nice 19 |
| Defences, Wi-Fi medium | 157 | 346, 243 | All, nice 19 |
| Matrix, sweep | 157 | 561, 331 | All, `SCHED_IDLE` |
| `cargo test --workspace` | 161 | 488 | The first half |
| Map | 161 | 446 | The second half |
| Black box, UDP radio, field clients, package | 161 | 319, 316, 258, 251 | The second half |

Real nodes have deadlines. So they start only after both builds, long simulations yield to any process that wakes, and the simulations
inside `cargo test` keep off the checks' cores. Below 16 cores the jobs run one after another. That order was tested only with stub commands.

Cargo locks a target directory, so the linters and the fuzz tests have their own. `cargo-nextest` would run the test binaries at the same
time, but CI must run the README's command. The simulated fleets share one binary instead.

## Two stages again

That schedule took 601 s at 311c50b4, and its real processes ran at a load average of 180, beside compilers and with 21 GB in use. The nodes of `firemesh run` and of the black box lower their own
priority, and each node its verification, so a compiler at nice 19 is no weaker than they are. [Tests failed now and then](intermittent-tests.md).

Now the builds, linters and simulations come first, and only the release build has priority among them. After a `sync`, `cargo test` and the checks run, each on its half of the cores as before.
That run's 283 processor minutes suggest 12 to 13 minutes. This is an estimate.

A fixed share of the cores for the simulations was not tried: it leaves the disk and the memory shared, and was estimated to take as long.

## The cost of `cargo test`

The aim was a third of 75 processor minutes. **It was missed: the parts add up to about 40**, of which the build is over half. They were
measured apart, once, on a loaded machine. A figure with "about" is inferred from the wall time.

| Part | Before | After |
| --- | --- | --- |
| A clean build, without debug information | 24.6 min | Not measured. Six cold dependencies, with 3 min, are now unoptimized. |
| Simulated fleets | About 22 min | 12.9 min |
| Tests of records | 300 s | About 140 s |
| Tests of time | About 215 s | 60 s |

The tests of records and of time now share signatures as the simulator does. About 60% of the build is the workspace's own crates and
tests. A lower optimization level for the node would save an estimated 2 min, and was not tried, because its tests have deadlines.

## What remains

The matrix ends last, with `flood-600`. In `cargo test`, four binaries take 235 of 327 s one after another: the simulated fleets 97,
`stalled_cot_client` 60, the field tests 54 and `run` 25. The last three mostly sleep.
