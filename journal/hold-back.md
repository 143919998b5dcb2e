# What a restarted node may show first

All figures are from `sim`.

## Problem

A restarted node must not show an older head than before while a connected node holds a newer one. The first
design held back every head from before the boot, and released all of them together when no relay's digest was
ahead, or after 9 s. The timeout was the fault. With 36 nodes on an overloaded 90 kbit/s channel, a replaying rogue
and 5 restarts, there were 30 regressions. With 10 nodes on 14 kbit/s there were 9. The release was also
final, so a head that a replay delivered later was shown unchecked.

## Options

| Option | Result |
| --- | --- |
| A longer timeout | Not tried. Silent units are due 13 s after the boot, and congestion can last longer. |
| Store what was shown | Not tried. A node cannot tell an old disk from a long outage. |
| Wait until no neighbour objects | Not tried. A blackhole claims every unit and a silent age of 0, so it would hide silent units for good. |
| Count neighbours' digests, for each unit, for as long as the node runs | Chosen. No regression in 2 seeds of the first case and 3 of the second. With two blackholes and a replayer, silent units appeared in time in all 6 runs. |

On the overloaded channel the cost is delay: `silent_unit_not_shown` rose from 8 to 31 on the same seed.

The first version verified every announce while the node was catching up. At a cold start that is every node,
and it draws on the budget that elections need, so only a node with a held-back head now does it, for 12 neighbours.

## Time without GNSS

A node that booted without GNSS time received by its wall clock. With the clock 1 h off it received nothing, and
showed its stored heads after the timeout (4 and 20 regressions in two runs). It now follows signed announces.

- The first version let every announce vote. Four nodes with the same wrong wall clock outvoted their one relay:
  22 regressions in one of two seeds. Announces now name their time source, and only the best source heard votes.
- The first epoch after the outage was only a candidate, so each node missed one update. An epoch that agrees with the
  neighbours' time is now taken at once.

After both, 12 of 12 runs pass (clock errors of 1 ms, -1.2 s, +1 h and -1 h; 3 seeds each).
