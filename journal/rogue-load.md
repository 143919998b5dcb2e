# Rogues on a full channel

All figures are from `firemesh sim`. The **compressed scenario** has the relay rogues and leeches of `rogues-600`,
starting 5 to 8 s apart. A pass rate from 24 runs is good to about 4 runs.

## Problem

`rogues-600` collapsed in every seed, with millions of late pairs. Each kind of rogue alone was survived.

## Roofline

Radios share airtime equally. Once all 20 rogues have started they take about 45% of the channel: a blackhole
or a censor sends two streams, a polluter repeats an honest one, and leeches and replayers send 50 frames a
second each. Uplinks take 22%. That leaves each of 10 or 11 honest relays about 2.5%, or 7.8 kB/s.

A relay must send 2.2 kB/s of bundles. Repair doubles that, headers add 15%, and its announces and idle
frames add about 1.2 kB/s: 6.3 kB/s. A relay that is impersonated also signs its frames, which adds a quarter. So relays run at
80 to 100% of their share, a hop takes 400 to 800 ms, and any catch-up has no airtime to run in.

## What honest nodes added

| Cause | Change |
| --- | --- |
| Listeners pulled from a censor 900 times a second, because its digest offered what it never sent. | No requests to a failed relay, and few while many neighbours ask. |
| Repair requests to a censor took 9 to 27% of the channel. | Their odds do not rise while many neighbours send them. |
| A rogue relay showed its own updates to its listeners only, which drew volunteers for a silent head. | Those updates do not count in the comparison. |
| Relays signed for 20 s after each request. | 2.8 s, renewed on request. |
| A passing backlog raised the cadence, which used 500 ms of the deadline. | It rises only after 2 s of congestion. |
| A proof lists every member of its bundles. | An equivocator's update is bundled alone. |
| Each new reading of a polluter's stream disturbed all its listeners. | A relay that signed corrupt data is ignored for 10 minutes. |

These were not measured one by one. Together they took the compressed scenario from no pass to about 3 in 10.

## Each later change by itself

A tighter version, with the equivocators too. The median is of the late pairs from 4 to 10 s after the leeches start.

| Change | Passes | Median late pairs | Kept |
| --- | ---: | ---: | --- |
| None | 1 of 20 | 74,000 | |
| A second frame waits in the radio's queue, so that the relay never loses its turn | 5 of 20 | 2,000 | yes |
| No rise of the cadence while a rogue relay is heard | 2 of 20 | 103,000 | no |
| With the second frame: no overloaded state while a rogue relay is heard | 4 of 20 | 1,000 | no |
| With the second frame: no volunteer for a caller whose later updates arrive | 6 of 32 | 7,000 | no |
| No answers to a leech while airtime is scarce, against 4 of 24 and 16,000 without | 4 of 24 | 79,000 | no |

Two other attempts failed: a higher cost for searches for a few units (14 passes of 48 became 6), and volunteers
that stop when nobody follows them (no effect).

## Leeches on a narrow channel

In `defences/leech`, 36 units share 400 kbit/s, and two leeches drew five needless relays. A large fleet already
doubted a follower that claims to lack most units while its own updates arrive. Applying that wherever signing every
fix takes over 15% of the channel took the failures from 11 of 48 seeds to 5, and the mean maximum from 2275 to 1844 ms.
Refusing every volunteer that such a caller had not nominated gave 10 of 48. Seed 1 still fails.

## The roofline was wrong

The conclusion from the above was that a relay needs more than one radio's share, as from two relays that each carry half of the bundles.
That came from means over all relays. Counting by relay, and tracing each late update hop by hop, showed that most relays had a third of
their share to spare. The late updates had separate causes, each of which a pass rate from 24 runs had hidden behind the others.

| Cause | Evidence | Change |
| --- | --- | --- |
| Leeches doubled the repair of the two or three relays in their range. | 19 to 23 repair symbols a second for 9 to 12 source symbols, against 10 to 13 elsewhere | While airtime is scarce, requests share a small budget, and at most four wait. |
| Repair for the expected loss only made a listener's deficit a random walk. | Gaps stayed open for 1.2 s, while requests were discounted for repair that later losses had earned. | One repair symbol for each suspect frame, and requests count only the repair that was due before them. |
| Some uplink is lost twelve times in a row in most runs. | 72,000 uplinks a run, and a poll every 130 to 200 ms | Later polls get three and then six copies. |
| Replays made far units overheard, so the range estimate never converged. | By reading: it took the farthest overheard unit. | It takes the gap with the fewest exceptions. |
| A polluter's copies made relays heard far beyond their range. | Nodes followed and pulled from them for 2 s. | Such a relay does not count as working. Requests from followers fell from 1.9 to 0.6% of the channel. |
| Relays signed whenever they heard a copy, which cost 64 bytes a frame. | Under jamming alone, no listener in range can take a copy. | No unrequested signing while jam sensing works. |
| Nobody read a new relay's stream for 800 ms. | Its first five announces were lost, and listeners then lacked 14 symbols. | It repeats them until it is heard. |
| A rogue relay left one gap unrepaired, which excused it for 1.2 s. | Most late updates at a polluter's start | The gap is skipped after 400 ms and 20 frames. |
| A censor's victims stayed with it, because digests prove nothing under congestion. | Updates were never shown. | Other relays' neighbour lists and streams decide. |
| A cadence of 3 used 500 ms of the deadline, and rogues took the airtime that it freed. | Late in the leeches' phase: 5 of 16 runs with it, 3 of 16 without | Congestion alone does not raise the cadence. |
| Leeches' calls made crews relays, and a node that published a bundle forwarded everything. | 16 and 17 such relays after the leeches started, in 32 runs | Calls that contradict arriving updates are ignored, and a publisher forwards nothing. |
| An overloaded node neither pulled predecessors nor replaced a blackhole. | One skipped gap blocked a stream for good. | Both are allowed. |

The changes went in five groups, and were not measured one by one. The compressed scenario here has forgers and replayers from 4 s, and blackholes,
censors, polluters and leeches from 7, 15, 23 and 30 s.

| Step | Passes |
| --- | --- |
| Before, in a tighter version with equivocators, so not comparable | 3 of 32 |
| Repair budgets, the range estimate and contradictory calls | 11 of 32 |
| Repair for each suspect frame, copies, no signing on a copy, and publishers | 8 of 16, and 9 of 16 without the higher cadence |
| Unrepaired gaps, neighbour lists and more copies | 22 of 32 |
| Relays beyond the range | 12 of 16 |
| Pulls and replacement under overload, on `rogues-600` itself | 8 of 12, against 0 of 10 before |

## Smaller decisions

These have no measurement of their own, except the first. The option that lost is the earlier behaviour.

| Decision | Earlier behaviour |
| --- | --- |
| A new relay tags its announces once it has heard a tagged relay. Seed 10 of `flood-600` went from 115 late pairs to none. | Untagged announces |
| A relay without followers uplinks to another relay. | It bundled its own updates. |
| One starved crew relay is enough for a takeover. | No takeover for it |
| Loss is the median over the heard relays. | The mean, which one rogue could move |
| Jam sensing holds while the share of suspect frames is up to 0.15 below the loss. | 0.08 |
| Repair has an age limit of 1.5 s. | No such limit |
| An origin resends when it leaves a distrusted relay. | No resend for that reason |
| An invalid uplink flushes a relay's own update. | No flush |
| A node that is no relay does not publish while it is overloaded or starved. This may delay the proof of a hidden fork. | It published. |
| Distrust is held back after a new election. | No new elections |
| Successive polls get 1, 1, 3 and 6 copies. | 1, 1, 2 and 3, in a first version |

## Failed or corrected

- **Signing in the turn right after a change of relay**, to save 500 ms: 10 of 16 passed against 12, and one run collapsed.
- **Suspending a primary whose bundle another relay lacked** blamed honest relays about 500 times in 32 runs, and started successors. The follower now only moves.
- **Ignoring a caller once any later update of it had arrived** could lock out an honest node at the edge of the range for good. Review found that, not a run. Its updates must still be arriving.
- **Blaming the primary for an unrepaired gap** made `fading-600` late in 1 of 5 seeds. Only successors and relays now do.
- **The per-requester repair budget** starved a sole listener on an idle channel, in 1 of 14 runs of a key rotation. It may now overdraw while airtime is spare.

## Real processes

Late pairs in seed 1, one run each, on 32 cores. The first two columns ran alternately. The host withheld 31 to 98 s of CPU time in the first
column's `rogues-600` and `flood-600` and the second's `rogues-600`, and under 7 s in all others.

| Scenario | d371922, before these changes | 6795ef0 | 69e83d2 | Earlier commits |
| --- | --- | --- | --- | --- |
| `rogues-600` | 8,713,695 | 277,506 | 259,461 | 244,991 at 50f02a5, and 2.5 million at 945c363 |
| `flood-600` | 447 | 0 | 2,707,868 | 1 at 50f02a5. Another seed had 28% late on a machine that other programs loaded. |
| `crash-600` | 58 | 5,098 | 1,859 | 3 at f4b3a5a, 2,938 at 50f02a5, and 36,446 at 945c363 on a host that withheld 9% of the CPU time |

**These runs show no gain with real processes**, and the spread between runs is larger than any difference. `crash-600` may have become worse. The collapse of
`flood-600` at 95 s was not seen before on an idle machine, and may be a regression. Neither was diagnosed. One suspect is the repair budget: a flood turns jam
sensing off, so a relay on a full channel then depends on requests that the budget refuses.

## Open

[Later changes](needless-reactions.md) address most of this.

`rogues-600` passed 9 of 10 seeds at 3c57aa2, 9 at d9b45da and 8 at 69e83d2, each time with other seeds failing. The last run's seed 7
has 1.8% late pairs, and was not diagnosed. `defences/leech` passed its three seeds at 6795ef0 and not at 69e83d2, also undiagnosed.

The margin is thin: in 3 of the 8 passing runs the slowest update takes over 2.8 s. Real processes add about 250 ms to the p99 of `incident-600`,
and do not pass this scenario. Successors that bundle the uplinks which they have overheard would save the rejoin after a failure, 300 to 900 ms. That was not built.
