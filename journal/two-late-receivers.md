# Two late receivers keep each other's delay

A lead of a model tester, shown in virtual time. On a chain whose first two receivers were 0.9 s late, both nodes understated other units' ages by 0.9 s.

**Cause.** A node takes the time of most of its neighbours. The second node has one late and one prompt neighbour, and the first has only the second.

**Not fixed.** If the receivers have set the system clocks, the pair sees what two prompt nodes see beside a unit that is 0.9 s ahead, which must move nobody
(`peer_that_is_ahead_moves_nobody`). Two prompt neighbours correct both nodes.

**Test.** `two_adjacent_late_sources_lower_no_age` is an expected failure.
