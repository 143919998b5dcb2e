# The search for forwarders

Every forwarder repeats every bundle, so at 600 units on IP radios each takes about 4% of the channel. The question was how far the
plans were from the smallest possible, and what stood between.

Sizes are means of six layouts and nine rounds, with ranges as the nodes estimate them (1,402, 5,754 and 14,750 m). The optimum is from
an integer program (HiGHS) for the cover of the ground units. `cargo bench --bench forwarders` repeats the measurements on the scenarios' own layouts.

## The search was not the main loss

| Layout | 95abf6d | Optimum of a third of the drones | Of half | Of all | Now |
| --- | --- | --- | --- | --- | --- |
| `incident-600` | 7.7 | 7.5 | 7.0 | 7.0 | 7.2 |
| `large-fire-1200` | 9.3 | | | 7.9 | 7.85 |
| The same with repeaters alone | 9.8 | | | 9.4 | 9.5 |
| `wide-fire-2500` | 37.0 | | | 30.6 and crews for the gaps | 32.6, of which 30.8 elevated |
| `terrain-600` | 19.4 | 19.5 | 16.5 | 15, not proved | 16.7 |
| `no-aircraft-600` | 83.5, 65 hops | | | Not known | 68.6, 42 hops |
| `hotspots-600` | 5.2 | | | | 4.4 |

The integer program ran on eight layouts, or two with terrain, so its means differ by a few tenths from those of the same rule on six. The bounded search of 95abf6d was already
near the optimum of its pool. The loss was the pool, a third of the drones, and for crews a cover that ignored connectivity.

## Rotation

A liar chooses its position, so the smallest set may contain it in every round. These pools limit that:

| Pool of a round | `incident-600` | A well-placed liar forwards | |
| --- | --- | --- | --- |
| Its class, a third | 7.67 | One round in three | 95abf6d |
| Its class's cover, and the unused drones of the last class | 7.37 | One in three | Two searches a round |
| Its class, and the unused drones of the last class | 7.24 | One in three | Each plan depends on all earlier ones |
| A third; the other two thirds; those less the last plan | 7.17 | One in three, never two in a row | Chosen |
| Two classes | 7.0 | One in two, and at four fixes per signature always for the same origins | |
| All | 7.02 | Always | Chosen above 5,400 units × members |

Above that limit the pool's plan is kept only if it is as small. Equal choices still go to the round's class, so in `large-fire-1200` 2.5 of 7.6 members repeat.
Where one repeats, **standbys** give its crews a second drone that lists and serves bundles, as the members of the adjacent rounds otherwise do.

## Agreement

Each node acts on its own plan. If plans differ, the acting set is a mixture that covers nothing in particular, so a smaller plan can be worse.
Agreement is the share of a plan's members that remain when 5% of the units' last runs are missed.

| Search, with the chosen pools | `incident-600` | Agreement at 5% and 20% missed | `large-fire-1200` | `wide-fire-2500` |
| --- | --- | --- | --- | --- |
| Limited discrepancy, 300 steps (95abf6d's) | 7.43 | 99%, 96% | 8.07 | 33.6 |
| The same, 1,500 steps | 7.41 | 99%, 96% | 7.89 | 33.2 |
| Row-weighting local search on the undominated units | 7.17 | 99%, 79% | 7.85 | 32.6 |

The local search is smaller and less stable. Two things restore most of its agreement. Each drone is replaced by the highest-ranked one that does
its work, which alone gave 97% to 99%. And positions are extrapolated along their velocities, so that a missed run changes a position by metres and not by 50.
On the benchmark's layouts, that took `incident-600` from 92% to 98%, `incident-1500` from 79% to 99%, and `terrain-600` from 84% to 93%.

## Terrain

With 30% of the links blocked, a crew is covered by one member in range with probability 0.7, so 420 crews need two to three layers of members. No unit dominates another, and the
problem is a random set cover.

| Search over all drones | Size | Time | Members that remain after one lost survey | `terrain-600`, seed 1, 40 s |
| --- | --- | --- | --- | --- |
| 95abf6d, a third of the drones | 19.4 | 0.3 ms | 99% | 6.9% late |
| Greedy, then two members for one | 16.7 | 1 ms | 96% | 6.4% late |
| Local search, 10 steps | 16.8 | | 85% | 8.1% late |
| 200 steps | 15.7 | 1.2 ms | 67% | |
| 1,000 steps | 15.1 | 2.1 ms | 64% | 12.9% late. Half of the common plan did not act |
| 3,000 or 30,000 steps | 14.8 | 4.6 or 27 ms | 65% | |
| 1,000 steps, with one node's plan forced on all | 15.1 | | | 4.8% late |

Greedy choice weighted by scarcity, and rounding a mean-field relaxation, gave 17.1 to 17.8 and were less stable than plain greedy choice (17.25, before merging). So the local search runs only
while at most 256 units are undominated.

## Crews

A crew reaches no further than it covers. A cover that is connected afterwards wastes a fifth of its members, so crews are now added next to the connected set. The smallest set
breaks a ring at one point. A shortcut closes it if each added member saves over five hops, which halves the diameter where the ring has no real gap.

## Faults that the change exposed

- **One false report cut a chain.** On five crews at 40% loss, 7 of 60 seeds were late, against none before: the smaller plan left out the ends of a link that one of them had wrongly reported.
  Live units behind a cut show that some link works, so the plan now bridges the link with the fewest reports. One seed of 60 stays late.
- **A crew with one neighbour** beyond the fleet's range was bridged to a nearer unit that it could not hear. Surveys covered only links within range, so nothing corrected that. They now
  cover the nearest units of a plan's other parts. A unit that a checkpoint had dropped from the survey was not reported again before the next checkpoint either, which is 8 s at one fix per signature.
  In 18 runs of a minute with real processes, the longest delay was 3.0 s before and 1.6 s after. The 8 s that was once seen did not recur with either.
- **A dead repeater stayed in the plan for 14 s.** Its crews' requests were congestion, and congestion froze the candidates. They are now frozen only while 5% of the units are late.
  With 580 crews and 20 repeaters, the death of a repeater that no other replaces makes 0.38% of 35 s of pairs late, against 0.32% before these changes, at 62% airtime against 67%.
  Only crews can replace such a repeater, and no standby is a crew, so this takes 5 s.

## In simulation

Single runs of 35 to 55 s, so late shares are noisy.

| Run | Live path | Result |
| --- | --- | --- |
| `ip-wifi-600`, seed 1, before and after the larger pools | 95abf6d's | 71.9% airtime to 69.9%, all of it from forwarded data. 0.046% late to 0.028% |
| 580 crews and 20 repeaters, of which one with sole coverage is a blackhole | The new one | 0.019% late, at 59% airtime |
| `rogues-600`, seed 11, its first 55 s | The new one | None late. The plans stay at 7 or 8, and so rotate |
| `terrain-600`, seed 11 | The new one | 2.3% late, at 92% airtime |
| `ip-terrain-600`, seed 11 | The new one | 4.8% late, at 92% airtime |

Terrain is not solved. The plan reaches its 16 members only after 16 to 20 s, when the surveys have arrived. The channel is then full, nodes miss surveys, and in most sampled rounds one to five members
of the most common plan do not act.

## Not done

- With few repeaters, a crew's farthest is well within range, so the 70th percentile of the reports was 5,320 m of a true 6,000. That costs 0.5 of 10 members. A higher percentile lets fewer liars inflate it.
- A plan that one node searches and signs would agree by construction. In terrain it would save about 1.5 of 16.7 members, and needs a new field in the log.

## Processor time

In `incident-600` the plan is under 1% of a node's 24 to 43 ms a second. Most of it was the distance test, which is now vectorized. With both versions alternating on one core:

| Layout | 95abf6d | Now |
| --- | --- | --- |
| `incident-600` | 150 µs | 136 µs |
| `large-fire-1200` | 151 µs | 269 µs |
| `terrain-600` | 216 µs | 828 µs |
| `incident-1500` | 738 µs | 1,734 µs |
| `wide-fire-2500` | 1,896 µs | 1,806 µs |

Above the limit of rotation there are two searches a round.
