# An older position replaced the last one after a power cycle

Found with real processes by a model that did not write the code. A node stored a crew's head under a time 60 s ahead, and was off during the correction. The crew moved 310 m
and fell silent. After the node's boot, every node replaced that position by the older one, and `inside_burned_ground` ended.

**Cause.** A [shift at a boot](restart-after-a-time-that-was-ahead.md) that might be false named all earlier slots as abandoned. They include those of the corrected time.
A fetched head that was shifted at a boot did the same.

**Fix.** Such a shift names only slots in which the node ran under the abandoned time, and none for a fetched head. All earlier slots are named only when the
receiver returns to that time after a further power cycle. The head then supersedes what it would without its shift, and keeps the higher age.

**Cost.** If the shift is false and no node in reach holds the update without it, an older position within the shift replaces it. The node cannot tell that position from a
newer one of a corrected time. This error spares the nodes that hold the true update, which the other did not.

**Open.** A shift that the system clock contradicts waits for a peer with GNSS time, so a listener gets no stored head meanwhile. Without that wait, one boot with a receiver
that is behind shifts the heads for good. A head that was fetched before a correction which the running node sees [names all earlier slots if it may be of the true time](fetched-head-was-not-shifted.md).

**Tests.** In `firemesh-proto/tests/time/restarts.rs`: `stored_head_does_not_replace_a_corrected_update_after_a_power_cycle`,
`stored_head_does_not_replace_a_corrected_update_while_the_wall_clock_is_ahead`, `fetched_head_does_not_replace_a_corrected_update`, and as expected failures
`last_position_outlasts_a_wall_clock_that_is_set_during_a_power_cycle` and `stored_head_reaches_a_listener_while_the_wall_clock_is_ahead`.
