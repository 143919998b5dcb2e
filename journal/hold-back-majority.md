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

The last rule is in use. The cost is that a silent unit appears later, or not at all, at a node whose few
neighbours keep disagreeing.
