# A restart across a change of time

Found with real processes by a model that did not write the code. A node stored a silent unit's update under a time 40 s ahead, and restarted before the correction
or was off during it. The update read 40 s too young, there and at nodes that it was passed to. After a time that was behind, it read too old.

**Cause.** Nothing on the disk said under which time an update was stored.

**Fix.** The file of silent heads begins with a record: the node's time against `CLOCK_BOOTTIME` and the system clock, the kernel's boot id, the slot in which that time began, its last
step back, and the moved entries. A boot compares its own time with it.

| This boot's time | Effect |
| --- | --- |
| The same | The stored updates count as this time's, so a later correction moves them. |
| Behind | Heads, picture entries and the history's newest runs get the difference as their [shift](silent-units-after-a-correction.md). None is passed on before GNSS has measured it. |
| That before the last step back | The shift is undone, if the kernel has not restarted. |
| Ahead, after a power cycle | A later correction shifts the stored heads like [fetched ones](fetched-head-was-not-shifted.md), unless it returns to the stored time. |

**Regressions**, found with real processes by a model that did not write the code. One boot with a receiver that was behind, alone, shifted the stored heads for good, and an older
position then replaced the last one. A shift that the system clock contradicts now waits for a peer, and one whose time returns [supersedes all earlier slots](older-position-replaced-the-last-after-a-power-cycle.md). And a second power cycle
forgot the time to which a receiver that was ahead could return, so true heads were shifted. The record now keeps it.

**Cost.** One write of `heads` when a time begins, after each start and every 10 minutes. Errors under 1.9 s, plus 100 ppm of the outage, are not seen. Two cases that read right now read too old, until a
neighbour sends the update: a system clock that is set forward during a power cycle, and a start under a time that is ahead without a clock battery.

**Open.** After a power cycle these two histories give the node the same disk, receiver and system clock, and it takes the first, whose ages are higher:

1. The receiver was 40 s ahead and the system clock right. The node was off for 60 s.
2. The receiver was right and the system clock 40 s behind, until something set it. The node was off for 20 s.

A system clock that stops during the outage measures nothing, so the update still reads too young. Shifting every stored head by a guess would make all such nodes wrong at every
start. A neighbour that saw the correction knows the shift, but an insider could invent one, so a shift never lowers a head that the node holds.

A step back that ends during a power cycle keeps its shift (`step_back_that_ends_during_a_power_cycle_changes_no_age`). The same inputs arise if the step was a correction, and
the system clock, which shared the error, was corrected during the outage. Undoing the shift would then understate every age. Further power cycles add nothing to it.

**Tests.** `firemesh-proto/tests/time/restarts.rs`, with three expected failures, `node_that_is_off_during_a_correction_states_true_ages`, `node_that_restarts_before_a_correction_states_true_ages`,
`restart_after_a_time_that_was_behind_states_true_ages`, and with real processes `stored_update_keeps_its_age_when_the_receiver_is_corrected_between_two_starts`.
