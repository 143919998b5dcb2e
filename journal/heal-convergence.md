# Convergence after a partition

All figures are from `firemesh sim` with 600 units and 40% jamming. The **short heal** is `heal-600` with the
partition from 0.5 to 12.2 s, five rotations at 3 s, five kills at 6 s and an equivocator from 7 s. Times are
`heal.convergence_ms_max`. They vary by about 300 ms between seeds, so a mean of 8 is good to about 110 ms.

## Problem

The short heal took 3222 ms on average and 4004 ms at worst, and 7 of 16 seeds had late pairs. The channel
was full for two seconds, so the first guess was that there were too many bytes.

## Roofline

The channel carries 312 kB/s, of which the steady state leaves about half. Each of 8 relays must send 300
explicit heads to its followers, and one relay of each side 300 more across the border. At 29 bytes and the
ideal repair factor of 1.67, those 10 sets are 145 kB, or 0.9 s. Independently, the last unit signs up to 1 s
after the heal, and its bundle needs about 0.5 s. So about 1.5 s is the floor. Each further relay adds a set
and takes spare airtime: with 16 relays the arithmetic gives about 2.5 s, and with 20 more than 3 s.

## What traces showed

The guess was half wrong. In the slow runs, the relays of one side got most heads only after 2 to 3 s:

- Up to six relays answered the same 300 heads. A requester moved to each relay with a higher number that it
  heard, and followers asked the other side too.
- Every relay asked for repair of every stream of the other side, which it could not resolve. Repair spans a
  whole burst, so a late joiner needs up to 20 earlier symbols. One relay sent 34 kB of repair for 9 kB of data.
- A requester that had joined 4 symbols back was the only listener to lack them, and asked as rarely as one of
  a hundred. Whole sides stalled for exactly 1.2 s, the timeout after which a gap is skipped.
- Symbols of 240 bytes alternated with those of 480, and all their repair was padded to 480.
- A certificate waited for an empty lane, behind the bundles that needed it.

## Each change by itself

One change taken out at a time, seeds 1 to 8. With all of them the mean was 1688 ms and the worst 2239 ms.

| Taken out | Mean | Worst | Kept |
| --- | ---: | ---: | --- |
| Bridges: one supplier for each side, and no repair or pulls for other foreign streams | 1992 | 2476 | yes |
| Symbols stay long while their repair is | 1921 | 2328 | yes |
| Joining a foreign stream at its end | 1913 | 3121 | yes |
| Explicit members relative to the one before: 25 bytes instead of 29 | 1910 | 2381 | yes |
| A delay of 0 to 160 ms before the first request | 1859 | 2459 | yes |
| Record checksums in the first request | 1804 | 2830 | yes |
| Answers before live bundles during a merge | 1777 | 2213 | yes |
| Waiting for a neighbour's overheard request | 1751 | 2197 | yes |
| A certificate follows the first bundle that needs it | 1728 | 2199 | yes |
| Repair requests to a bridge without contention | 1717 | 2129 | yes |
| No cadence rise during a merge | 1711 | 1991 | no |
| No answer for a head that the live lane has queued | 1703 | 2219 | no |
| No volunteers for a missing unit during a merge | 1690 | 2239 | no |

The last seven differences are within the noise. Four of them were kept because each removes a wait or a
duplicate that a trace showed. The volunteers had been the main suspect, but they were a symptom. Not measured
apart: followers leave silent heads to their primary, and the wait for those starts after the live ones arrive.

The link hash is 16 of the 25 bytes and cannot shrink. Sending one update instead of a run would save about
one byte and lose a fix, so it was not built. Neither was a push without a request, since the request leaves
within 160 ms of the first digest.

## A thief's update as a predecessor

With both sides spread over one area, honest bundles failed at hundreds of listeners in 4 of 6 runs, and
honest relays were reported as corrupt. A relay of the side without the new certificate had accepted a thief's
update under the replaced key, and listeners then resolved the owner's implicit runs against it. A predecessor
must now have the current key once the rotation is 16 slots old. That was not enough: the same update had also
become a hint, and hints now need the current key too.

## Results

| Scenario | Seeds | Mean | Worst | Runs with late pairs |
| --- | --- | ---: | ---: | ---: |
| `heal-600`, before | 1 | | 2351 | 0 |
| `heal-600`, at two successive states of these changes | 2, 3 | | 1747, 1638 | 0 |
| Short heal, before | 1-16 | 3222 | 4004 | 7 |
| Short heal | 1-8 | 1633 | 2236 | 0 |
| The same with the heal at 16 s and rotations at 10 s, before | 1-8 | 3056 | 3728 | 3 |
| The same, after | 1-12 | 1999 | 2529 | 0 |
| Sides of 80 and 520 | 1-4 | 1768 | 1937 | 0 |
| Three sides | 1-2 | 2005 | 2194 | 0 |
| 60 km by 5 km | 1-2 | 2378 | 2478 | 0 |
| `incident-600`, base camp cut off, without and with the survey drones | 1-4 each | 1644, 1716 | 2010 | 0 |
| A partition of 1.5 s | 1-4 | 2283 | 2842 | 1 |
| Both sides over one area, 15 to 18 relays | 1-8 | 2942 | 4003 | 4 |
| `incident-600`, line crews and drones against the rest, 17 to 23 relays | 1-4 | | over 5 s | 3 |

No run of the last four states sent a stale update, except one of the last row before silent heads waited for
the end of a busy merge. `heal-600` took 1.6 GB and 20 to 22 CPU minutes. The rows come from different commits.

## Unsolved

**Sides that overlap** each elect relays for the whole area, so the heal is at or past its roofline. The last to
converge are a bridge's followers, because it sends two sets on one radio's share. Asking for less on a
congested channel took the p99 from 2360 to 1885 ms, across other changes, and left the tail. These had no clear
effect, on 4 to 10 seeds each: a cadence rise at the merge, and no verdicts or volunteers while it stays
congested. Forbidding the rise was worse: 6 of 10 runs had not converged after 4.3 s.

**A partition of 1.5 s** is a failover and not a merge. It heals while searches take 30 to 45% of the channel.
