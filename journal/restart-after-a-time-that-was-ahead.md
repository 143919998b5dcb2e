# A restart after a time that was ahead

Found with real processes by a model that did not write the code. A node stores a silent unit's update under a time 40 s ahead, is off during the
correction, and boots after that slot. The update reads 40 s too young, there and at nodes that it is passed to.

**Open.** After a power cycle these two histories give the node the same disk, receiver and system clock, and need different ages:

1. The receiver was 40 s ahead and the system clock right. The node was off for 60 s.
2. The receiver was right and the system clock 40 s behind, until something set it. The node was off for 20 s.

The second is usual on a computer without a clock battery, and ages must not depend on the system clock. A neighbour that saw the correction knows
the shift, but an insider could invent one for any silent unit, so a shift never lowers a head that the node holds.

**Test.** `node_that_is_off_during_a_correction_states_true_ages`, as an expected failure.
