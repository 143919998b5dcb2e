# An older head replaced a shifted one

Found with real processes by a model that did not write the code. After a correction of 20 s, a node that had been off brought a silent crew's older update.
It replaced the last one everywhere, 20 s too young. The same happened when nodes restarted after a time that was behind, which was a regression of the
[shift](silent-units-after-a-correction.md). And a shifted head of a revoked unit reached no later node, and lost its shift at a restart.

**Cause.** A shifted head counts as its signed slot less the shift, so the unit's earlier runs without a shift lay above it. A shift was taken only under a current key.

**Fix.** A shifted head names its abandoned slots: from the unit's first head that the node held under that time, to the signed slot. No slot is signed twice, so a
silent run in them is older. It is refused, and its sender gets the shifted head, which replaces it. A shifted head under a retired key is treated like a plain one.

**Cost.** 8 more bytes for each such bundle. An insider can overstate a silent unit's age at a node that lacks only its last update.

A restart across the correction is [another bug](restart-after-a-time-that-was-ahead.md).

**Tests.** `older_head_of_the_abandoned_time_does_not_replace_a_shifted_one`, `last_position_survives_a_restart_after_a_time_that_was_behind`,
`shifted_head_of_a_revoked_unit_survives_a_restart_and_reaches_a_later_node`, and for the opposite order `corrected_update_before_the_abandoned_slots_replaces_a_shifted_head`.
