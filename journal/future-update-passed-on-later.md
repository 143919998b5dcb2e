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

**Cost.** After a confirmed correction a unit's sequence number is null, and then lower than before.

**Tests.** `firemesh-proto/tests/time/jumps.rs` and `firemesh-node/tests/tracks.rs`.
