# Rogues on a full channel

All figures are from `firemesh sim`. The **compressed scenario** has the relay rogues and leeches of `rogues-600`,
starting 5 to 8 s apart. A pass rate from 24 runs is good to about 4 runs.

## Problem

`rogues-600` collapsed in every seed, with millions of late pairs. Each kind of rogue alone was survived. The
goal of no late pair is still missed in most seeds.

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

## Open

Lighter rogues would pass, but would be a weaker test. A real gain needs more honest airtime than one radio's
share: two relays that each carry half of the bundles for the same followers, or a neighbour that sends a relay's
repair. Neither was built.
