# Who may overrule an objection after a restart

A restarted node holds back old heads until its neighbours' digests agree. The test is 10 nodes on a
14 kbit/s channel with 30% loss, one replaying rogue and three restarts. A seed fails if a restarted node
shows an older update than it showed before.

| Rule for overruling an objector | Failing seeds |
| --- | --- |
| One supporter, after 3 s without congestion | seed 1, the only one run: the supporter was alone against an honest objector |
| Two supporters and a majority | 2 of 40: two stale supporters outvoted one objector |
| More than two thirds | 2 of 40, presumably because the objector's digest expired on the full channel |
| The same, and an expired objection counts for 30 s | 0 of 60 |

The cost of the last rule was that a silent unit appeared later, or not at all, at a node with few neighbours. That broke
the 10 s promise in sweep seed 1347, and in 6 of 472 random scenarios of 8 to 37 nodes that were rich in restarts (attributed by their symptoms). It needs
no rogue: a relay objects, rightly, and then fails or leaves, and the one remaining neighbour cannot outvote it for 30 s.

An expired objection counts because its sender may be starved of airtime. A node can rule that out: radios share airtime
equally, so if its own updates have come back within 3 s for the last 6 s, the objector could have been heard and could
have supplied its head. A tie then suffices. This rule is in use.

| Check of the new rule | Result |
| --- | --- |
| Four nodes, the relay killed 1 s after the restart, 3 seeds | 3 failed before, 0 after |
| The seven scenarios above | all pass |
| The overloaded test at 14, 20 and 30 kbit/s | no older update shown in 60, 40 and 40 seeds |

Re-comparing an expired digest with the current heads was considered and not built. It would not clear the objection of a
neighbour that has left with heads which the node never gets.
