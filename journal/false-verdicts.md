# False verdicts against honest relays

Short runs hid two faults that only full-length runs of `firemesh sim` showed. In both, honest relays were judged
to have failed, and each verdict started another relay. The method was to list, for every volunteer, what its sponsor
had logged in the 2.5 s before.

## Fading

`fading-600` passed 24 of 24 runs of 25 s, and 5 of 12 runs of 120 s. The relay count crept from 10 to 20.

The first guess was false reports of censorship, of which there were 1,850. They caused 4 of 190 volunteers. Three
quarters followed the verdict that the primary had not bundled an uplink, and in 9 of 10 such verdicts the primary's
stream had carried it.

Under fading an overheard stream often lags, which suspends its relay. If that relay supplied the node's own bundle
first, the bundle confirmed nothing, and the primary's copy was then dropped as a duplicate. A duplicate from a relay
that is not suspended now confirms too.

| | Before | After |
| --- | ---: | ---: |
| Such verdicts in one run, seconds 12 to 31 or 35 | 35 | 0.4 |
| Airtime of the full run | 77 to 88% | 70% on average |
| Full runs that pass | 5 of 12 | 12 of 12 |

The row of full runs includes the [second queued frame](rogue-load.md).

## All in one hop

`one-hop-600` failed 8 of 8 full runs. It has two or three relays, and nothing limited the followers of one.

| Cause | Change | Runs that pass |
| --- | --- | --- |
| A relay with most of the followers has nothing to forward for a whole period. Listeners took that pause for a blackhole. | A pause counts only while a tenth of the units are due. | 11 of 12, 40 s |
| 600 followers of one relay sign in one slot, which left no time for polls. | Beyond 55% of the fleet, followers move to another relay or call for one, and no relay retires into it. | 12 of 14, 45 s, and p99 from about 1700 to about 1300 ms |
| Followers that move to another phase make a tenth of the units due. | Comparing a pause with the mean interval changed nothing, because bundles come in bursts. A pause now counts only where recent ones were under 500 ms. | 16 of 16, 24 s |

Three blackholes at once passed all 12 or 14 runs after each change. So did 42 runs of three new layouts at 220,
360 and 500 units, each with kills, blackholes, a censor and an equivocator.

## A rotated key

The slowest update of `crash-600` took 2.9 s or more in 3 of 10 seeds, always at the rotation. Rotated units also blamed their relay
for censorship while a witness merely lacked the new certificate, so that was the first guess. Discounting such witnesses
changed nothing: over 24 short runs the mean maximum was 1833 ms before and 1839 ms after. It was not kept.

A trace showed the cause. The relay held a thief's update for the previous slot, and resolved the owner's implicit uplink against
it. The check failed, and the owner sent the explicit form only a period later. It now sends that form for 16 slots after a
rotation. The mean maximum fell to 1715 ms, and the worst run from 3109 to 2220 ms.
