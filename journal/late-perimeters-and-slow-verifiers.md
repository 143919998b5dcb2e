# Four open bugs in small simulations

Four known issues had no test that CI runs, and two of them no cause. Each now has an expected failure in `crates/firemesh-harness/tests/simulations`.
The figures are of 0.4.0 on IP radios at 40% loss, unless stated.

## A large perimeter

An 11 kB perimeter among 40 real nodes on 217 kbit/s had made [2 runs of 7 late](cases-from-outside.md), and none of 5 under 0.3.0. **That is no regression.**
The same fleet in the simulator, for 35 s from the submission:

| Radio | Seeds | Late runs, 0.3.0 | Late runs, 0.4.0 |
| --- | --- | --- | --- |
| As in the case: 16 bytes of overhead, and nodes that are told 334 kbit/s | 2701 to 2730 | 6 | 0, with up to 2.9 s |
| That, with a perimeter of 100 bytes | 2701 to 2730 | 2 | 0, with up to 2.0 s |
| Nodes that are told the true rate | 2701 to 2712 | 1 | 0 |
| That, with 100 bytes | 2701 to 2712 | 1 | 0 |
| The default overhead | 2701 to 2708 | 8, with 1,833 to 5,902 pairs | 3, with 9 to 255 |
| That, with 100 bytes | 2701 to 2708 | Not run | 0 |

So the perimeter uses up the margin, and the real runs, nine at a time on 14 cores, probably added the rest. No real run was repeated.

**Cause.** A frame of fragments has up to 1,100 bytes, and holds the air for 40 ms. Uplinks and bundles wait behind it, and the collector's hold and the timeouts grow with the measured wait.
Each row changes one thing in the table's first, on seeds 2701 to 2720:

| Change | Mean of each run's greatest latency | Time to reach all |
| --- | --- | --- |
| None, with 100 bytes | 1.49 s | 0.3 s |
| None | 2.16 s | 21 s |
| Fragments of 240 bytes, one in a frame | 1.82 s | 26 s |
| A repair clock that never slows, which was my first guess | 2.21 s | 21 s |
| No pause before less urgent frames | 2.16 s | 21 s |
| No estimate of the contention | 1.94 s, and 18 late pairs | 20 s |

Short frames remove half of the addition, and the other half was not traced. With the default overhead the perimeter takes 38 to 53 s to reach all, and all four such runs were late at some time.

## A saturated processor

[The soak on two cores](outside-check-of-0.4.0.md#the-soak) had doubled its traffic. Delaying only the ordinary signature checks does the same to 50 simulated units on 2.5 Mbit/s. Seeds 2701 to 2703:

| Delay | Mean airtime | Late pairs | The same if an acknowledged run never counts as lost |
| --- | --- | --- | --- |
| 0 | 37% | 0 | |
| 200 ms | 53% | 0 | |
| 500 ms | 69% | 0 | 49%, 0 |
| 1 s | 70% | 564 | 52%, 10 |
| 1.5 s | 70% | 16,313 | |

**Cause.** An origin took its run for lost while the bundle waited for its own verifier, and left its collector. The origins scattered, and the bundles doubled.
Stopping only the second uplink of such a run, which I suspected first, changed nothing.

## Rotations and emergencies in one instant

A run of 600 units takes 44 s, so the tests have 84 on 900 kbit/s. Scaling the channel by the fleet, to 148 units on 617 kbit/s, was late without any event.

| Event among 84 units | Seeds | Runs with late pairs | Runs with late emergencies | Slowest emergency |
| --- | --- | --- | --- | --- |
| None | 1 to 4 | 0 | | |
| 20 rotations | 1 | 1, with 25,114 | | |
| 5 emergencies | 2701 to 2712 | 1 | 0 | 2.5 s |
| 20 | The same | 6 | 2 | 3.6 s |
| 40 | The same | 11 | 10 | 6.1 s |

The known issue had said that the emergencies themselves are on time, which held only for the 600 units.

## Still without a test

| Known issue | Why |
| --- | --- |
| A crew with one neighbour | None of 60 runs was late: 8 of 600 units, with a far crew under jamming or fading, or with half of the links blocked |
| A retired unit that never ran, at the upgrade | Its disk is that of a unit whose position has expired, for which a test requires the alert |
| A full disk from the upgrade until a restart | Only keeping the history can fix it, so a test would need 31 minutes of a daemon |
