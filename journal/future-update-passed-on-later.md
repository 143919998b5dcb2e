# An update from a wrong future time was passed on later

Found by a model that did not write the code. Two receivers were 30 s ahead. One unit stopped, and the other, once corrected, supplied its last
update when that slot came: a third node showed a 30 s old position as `live`. The corrected node itself showed no age for such units until
a restart, and its own track froze.

**Cause.** A jump back removed only heads that were still in the future. The history, the collector, the near units, the picture and the
tracks kept what they had.

**Fix.** A jump back suspends everything that was accepted under the abandoned time. Entries move with the time, so their ages stay
true, and are flagged like stored ones. Either time may be the wrong one, so their signed slots still bound replays and the heads stay on disk
until the jump is confirmed: by the system clock, by the boot's first time, or by a digest that lists a run which the node signed afterwards. Then the
history of that time is removed. Stored bundles from after the boot are never offered.

**Regressions**, found with real processes by a model that did not write the code. A shared correction of 2 s removed the history and the heads of
the whole boot: a fork was never marked, and later nodes never showed a silent unit. A mesh that was set back and returned lost them too, and
kept its entries moved. Now the history stays in memory as evidence. Only updates younger than ten times the step leave the disk, and their
heads are withheld in memory. A return to the abandoned time undoes a confirmed step too.

A node without GNSS time never confirmed a step, and kept the corrected units frozen. Its system clock or its first time now confirms one.

A stored entry from after the boot got an age when its slot came: 0 s for a true 39 s. It now has none until it is replaced. A boot after that slot
needs [the time on disk](restart-after-a-time-that-was-ahead.md).

**Failed attempt**, found with real processes by a model that did not write the code: releasing a withheld head once it was ten times as old as the step.
Its bundle also carried older runs of other silent units, which replaced their moved entries and lowered their ages by the step. And a node that had
missed a unit's corrected updates released a head in a higher slot, which replaced the true last position everywhere. No update says under which time
it was signed, so a head now [carries its shift](silent-units-after-a-correction.md).

**Cost.** After a confirmed correction a unit's sequence number is [null for up to the step](sequence-decreases-after-a-correction.md).

**Tests.** `firemesh-proto/tests/time/jumps.rs`, `corrections.rs` and `listeners.rs`, and `firemesh-node/tests/tracks.rs` and `stored_ages.rs`.
