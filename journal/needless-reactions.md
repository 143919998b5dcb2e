# Needless reactions

## Problem

Under `rogues-600`, real processes were late once the leeches started. In a traced run, honest relays went from 17 to 31% of the channel in that phase,
with the same updates to carry. Five of 14 seeds of `defences/leech` were late, and 15 of 1,000 sweep scenarios.

## Method

A pass rate says little, so a temporary patch counted pairs over 2.2 s, and made ordinary signature checks 1 to 30 times as slow, as on a busy machine.
The scenario was the [compressed one](rogue-load.md#the-roofline-was-wrong). Each run's worst update was traced hop by hop, and airtime was counted by relay and frame type.

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| Tags spread without any flood. One tagged call drew tagged replies, which other relays took as a sign of a flood. | Up to 2.4 kB/s of a relay's 9 | A reply has tags for its requesters only. |
| All followers searched for a few missing units, which their relays lacked too. | 2.5 to 3.5% of the channel, afterwards 0.7 | Only border nodes search. |
| Interior nodes silenced the one pair that could close a gap. | Sweep seed 850 waited 4 s. This is inferred from the code. | Border nodes yield only to each other, and nominate the unit that they overhear. |
| A leech's false calls refilled its budget of needy time, and each phase of them had a window before they were proved false. | 2 relays became 14 | False calls are charged, and only nominees answer a unit whose updates are on time. |
| Each leech got one whole catch-up from every relay in range. | Those relays had no idle frames. | A connected unit's claim to lack half of the fleet is greedy at once. |
| A failover looked like a heal, in which answers precede new bundles. | One relay sent 3.4 kB/s of answers and 0.7 of new bundles. | The other side's units must be silent. |
| The confirmation of an older slot ended the repeats of a joining uplink. | A gap of 1 s after one lost frame | It no longer does. |
| A follower skipped its first turn at a new relay. | Three slots between two signatures | It no longer does. Over 16 seeds the difference was within the noise, so the simpler rule stays. |
| An isolated node judged its range by stale positions, and had no nominee. | Seed 559 called for 6 s. | Old positions exclude nobody. |
| A unit at the edge of the mesh had spent its sponsor budget. | Seed 97 was refused for 2.8 s. | One more relay every 4 s, while airtime is plentiful. |

The first five and the last two went in together, with a repair budget for neighbouring relays. In the leeches' phase, the median latency fell from 1156 to 1033 ms. Runs with a late
update there fell from 4 of 18 to 2 of 10. `defences/leech` passed 30 of 30 seeds. [The dwell phase](jam-sensing.md#the-phase-of-the-dwells) was measured alone.

These follow from single traces, and have no measurement of their own:

- A silence limit that grows with a relay's slowest recent frames. False silences still occur.
- Skipping a gap after 600 ms and 8 frames, because a polluter's stream is too slow for 20.
- A successor for a corrupt stream at once, since its followers otherwise drew up to five volunteers.
- A shorter replay by a successor, where another relay confirms what the failed stream carried.
- A period from the shorter of a unit's last two runs, so that one catch-up does not postpone its being overdue.
- A guard against repeated answers for each member, instead of each bundle.
- No answers to a greedy requester while airtime is scarce. It got heads slowly. An [earlier trial](rogue-load.md#each-later-change-by-itself) of this showed no gain.
- A nominee does not pause for the new relay that nominates it. It waited 225 ms.
- A censor's victim counts its 600 ms from the bundle's arrival, and not from its verification.
- No search for a relay in range, or for a unit that was last overheard before its update was due.

`firemesh sweep` now uses plain threads. With rayon, 13 of 22 jobs ran, and three scenarios were suspended for the whole sweep. The new speed was not measured.

## Failed

- **An immediate verdict on a drained stream that lacks 15% of its claims**, to find a censor 600 ms sooner. It blamed up to five honest relays at once after a failure
  upstream. Stale digests, unverified updates, run lengths and the announce's wait were each suspected and corrected, and false verdicts remained.
  With 16 seeds, 6 runs were late at the censors' start with it, and 5 without. It was removed.
- **Resending at once late in a slot, with an early close for overdue origins**: 7 of 16 runs had a late update either way, and one with it collapsed.
- [Jam sensing at the origin](jam-sensing.md#failed).

## Real processes

Late pairs on one machine. Each is one run, and old and new did not alternate. Traced runs log every frame.

| Scenario and seed | 69e83d2 | The same protocol, traced | Half of the changes, traced | 725aef9 | The same, traced |
| --- | --- | --- | --- | --- | --- |
| `rogues-600`, 1 | 259,461 | | | 1,426,804 | 4,950 |
| `rogues-600`, 2 | 1,469,073 | 13 | | 605,582 | |
| `flood-600`, 1 | 2,707,868 | | 0 | 0 | |
| `crash-600`, 1 | 1,859 | | 0 | 484 | |

**`rogues-600` shows no gain with real processes**, though `sim` went from 8 to 10 passes of 10. Slow signature checks alone do not model a shared machine.
In the last traced run, one relay still sent 2.3 kB/s of answers in the leeches' phase, and bundles rose from 11 to 20 a second. No trace caught the lasting failure.
One suspect is that an overloaded node volunteers for no gateway. Another is that a greedy requester now gets nothing while airtime is scarce, which can hit an honest node.

## Open

- `defences/leech` passes without the budgets, and fails once the two new doubts are taken out too. No scenario shows that the budgets alone are needed.
- Without their defences, `defences/pollute` and `defences/missed-hop-key` no longer fail in seed 1. Why was not examined.
- A reply's tags start at the lowest requester, so a rogue with a low index can delay the tag of a flooded honest caller.
- With slow signature checks, a fifth to a third of the compressed runs are late when the censors start. A follower that hears only the censor needs up to 2.4 s to leave it.
- Seed 7 of `flood-600` is late when the flood starts. Answers and proofs fill the channel before the flooders are marked, jam sensing is off, and listeners skip gaps.
  It passed before these changes, as every seed did. Whether that is chance was not established.
- A fleet that starts crews first [collapses](collapse-recovery.md) as before: with these changes half done, 3 of 4 runs recovered within 33 s.
