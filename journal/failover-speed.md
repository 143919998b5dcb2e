# Failover speed

**Problem.** `incident-600` misses the 3 s deadline when several of its busiest relays fail at once.
The first changes below reduced the late updates in most runs, and made no more runs pass.
[Succession](#succession-and-audits) did.

**Method.** `firemesh sim` on `incident-600`, for 23 s, with one fault at 15 s among the busiest line
drones: 3 blackholes, 2 censors, 2 polluters, or 5 kills. Any change alters the first election, so one seed
gives different relays before and after. Single rows are therefore noisy, and the changes were measured
together, not one by one.

| Fault, seed | Late pairs before | After | Worst delay before, s | After |
| --- | ---: | ---: | ---: | ---: |
| blackhole, 1 | 74,684 | 7,725 | 7.8 | 4.4 |
| blackhole, 2 | 0 | 2,296 | 3.0 | 3.1 |
| blackhole, 3 | 11,082 | 2,008 | 3.5 | 5.0 |
| blackhole, 4 | 26,430 | 121,765 | 7.6 | 5.8 |
| censor, 1 | 23,750 | 18,309 | 4.1 | 4.4 |
| censor, 2 | 4,013 | 1,022 | 4.2 | 3.0 |
| censor, 3 | 2,709 | 2,584 | 3.9 | 3.9 |
| kill, 1 | 67,613 | 17,691 | 5.0 | 4.0 |
| kill, 3 | 0 | 0 | 2.6 | 2.6 |
| pollute, 1 | 9,756 | 441 | 3.6 | 3.4 |
| pollute, 2 | 24,222 | 2,754 | 3.9 | 3.9 |

## Kept

- **Fewer verdicts against honest relays.** In one run, 178 and 147 listeners shunned two honest relays for
  30 s. The audit's slack exceeded the relay's own by 20 ms, less than the age of a digest, so the last claim
  of units that had just gone silent could count as withheld. Allowing for that age left one of the two
  verdicts, at 70 listeners. The verdict now also waits while the stream has a backlog or awaits repair.
- **Empty streams.** A blackhole's frames without symbols stalled the stream, which restarted the audit of
  every non-follower. A frame that counts more new source symbols than frames were missed now shows this.
  Two such frames suspend the relay until its next symbol, and no longer, because they may be forged.
- **Suspects come last** as primary and as supplier, and so does the relay that a node left to become one.
- **Answering pulls excuses 0.5 s in the audit, not 2 s.** Answers rank below new bundles.
- **Fewer simultaneous nominees.** Five volunteered for one unit within 14 ms, all named by followers, and
  nine for polluted relays within 40 ms. Nominees of followers now wait longer, as do nominees during a
  flood or for another kind of lack.
- **A later confirmation timeout** for a stalled stream or a raised cadence. With blackhole seed 4, the part
  for a raised cadence took the shuns for missing confirmations from 138 to 3.

## Failed

- Counting any 8 advancing frames without a symbol took 0.5 to 1.3 s, depending on the relay's traffic.
- Slowing the announces of followers that miss units, to leave airtime for answers: with censor seed 1 the
  first volunteer came 2 s after the fault, and the worst delay was 5.6 s. It was reverted.
- A shorter verdict delay for a backlogged relay that forwards nothing is kept, but changed nothing with
  blackhole seed 1.

## What that left open

- A blackhole's own followers still need 1.0 to 1.9 s for a verdict, which must wait for a digest.
- Several relays still name different nominees for one unit, and up to four volunteer.
- From about 15 relays, the explicit forms after a failover can congest the channel and raise the cadence.

## Succession and audits

Every one of these faults still failed. Calls and nominations were the slow part, and the load of several
volunteers did the rest. Three mechanisms replaced them, and were measured together:

- The unit nearest to a failed relay takes over without a call, and replays only the heads that the failed stream lacked.
- Listeners compare each stream with the other streams, and not only with its digest.
- A follower estimates its radio range, and moves before its relay leaves it.

| Fault | Runs that pass |
| --- | ---: |
| 3 blackholes | 47 of 48 |
| 2 censors | 42 of 48 |
| 2 polluters | 23 of 24 |
| 5 kills | 24 of 24 |

Wrong guesses:

- The comparison of streams seemed to make the audit of digests needless. A node that hears one stream has nothing else.
- Ranks were first taken from the live units. The failure itself makes half of them overdue, so successors disagreed.
- More eager pulls and searches made runs worse. At 600 units each reaction adds load, and load causes more reactions.
