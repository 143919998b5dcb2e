# Silent heads and the hold-back under rotating

All figures are from `sim`.

## Stale answers

`hard-heal-600` sent 1,069 stale updates. Until a heal is complete, the other side's units look silent, and restarted
nodes and leeches ask for them. Heads are now neither requested nor sent for 1 s after a silent unit returns or is heard,
within a budget that keeps a rogue from prolonging it. Later runs at seed 1 sent 0 to 326 while other changes landed, and the last five none.
Seed 2 sent 131, because its heal took 12 s and the pause lasts 3 s.
Stale updates remain where a part of the fleet stays cut off after another partition has ended: it must reconcile its silent heads.

## When a restarted node shows an old head

The test is 80 generated fleets of 12 to 36 units at 60 to 120 kbit/s, far beyond capacity, with a replaying rogue and
restarts on bad disks. A fleet fails if a restarted node shows an older update than before.

| Rule | Failing fleets |
| --- | --- |
| Overrule an objector after 4 s, if any digest agreed or the channel was not congested | 23 |
| Only if most senders agree, or no silent head has changed for 4 s | 10 |
| Without any agreement, also only if no overheard neighbour is silent | 2 |

The congestion estimate was the wrong evidence. A node that starts on a full channel takes the delay for a clock offset,
and measures none. Those that remain are traced below.

The strict rule had a cost on idle channels: in 2 of 200 fleets, a censor objected and a unit fell silent just when a
head was due, which delayed it past 10 s. A confirmation is now kept once reached. That raised the failing fleets to 4, and
withdrawing it when a late head arrives left 3.

A restarted node also offers the newest bundle of each unit in its history. Without that, a last update was lost if
its origin and its only holders were killed within 5 s of each other.

## The remaining failures, traced

Newly generated fleets, with kills for good and restarts on old and empty disks, failed in 15 of 240 (12 to 36 units, 60 to 120 kbit/s),
3 of 40 (40 to 60 units, 60 to 250 kbit/s) and 1 of 150 (0.5 or 2.5 Mbit/s, with a partition). In the traces, a neighbour had
objected. Its digest expired after 1.5 s, a majority that lacked the same head outvoted it, or it was overruled for delivering nothing
while congestion kept the node from asking.

| Rule | Of those 19 fleets | Cost |
| --- | --- | --- |
| Congestion, or a predicted load past capacity, restarts the 4 s without a change | 12 of the 16 that were run | |
| **A sender's last digest counts for 4 s, congestion restarts the 4 s, and past capacity all senders must agree** | 1 | Below |
| Unanimity under any congestion too | 1 | Silent units were late in 25 of 40 loaded fleets with rogues, against 18. One had been on time. |
| No release at all past capacity | 1 | A unit stays hidden although all neighbours agree. |
| Past capacity, no differing digest for 4 s, even from a sender that has since agreed | 2 | Silent units were late in 42 of 300 tiny fleets, against 31. |

The two rules before the last were built on it, and all three ran those 19 fleets without the restart by congestion. The parts of the
chosen rule were not measured alone. Together:

| Fleets | Monotonicity broken, before and after | A silent unit late, before and after |
| --- | --- | --- |
| 240 more of 12 to 36 units | 6, 0 | 156, 160 |
| The 40 of 40 to 60 units | 3, 1 | 35, 35 |
| 300 of 3 to 6 units at 20 kbit/s to 2.5 Mbit/s | 4, 2 | 24, 31 |
| 40 of 40 to 58 units with rogues | 0, 0 | 18, 18 |

The number of fleets that miss any deadline did not change. In the one remaining failure that was traced, the objector went unheard for over
4 s while the only other sender agreed. The two tiny fleets, at 20 kbit/s, were not traced, and one of them passed before.

## The hop key check

One window of 120 ms can be jammed whole. The check now goes on while the window was silent, or the mesh is heard mainly
in it. It ends within 3.2 s in any case, or a liar could make a unit's first updates late. Nodes that start together hear
each other's requests, so a cold start still takes one window.
