# Silent units after a time correction

Found with real processes by a model that did not write the code. All receivers were 2 s ahead, a crew fell silent, and the time was corrected.
A node that started later never showed the crew, or showed it too young by the correction.

**Cause.** No update says under which time it was signed. A head could only be withheld, or passed on in a slot that was too high.

**Fix.** Once a jump back is confirmed, each head of the abandoned time carries the jump as its shift, on the air and on disk. Everywhere it counts as
its signed slot less the shift. So one order covers both times: a corrected update beats the head, and the other runs of its bundle move with it.
These were the two faults of the [earlier attempt](future-update-passed-on-later.md). A second jump adds to the shift, in the picture too.

No signature covers the shift, so it never lowers what a node holds: the same head without one wins, and the entry is flagged and has no `sequence`.

**Cost.** 23 bytes for each such bundle. Live traffic is unchanged. An insider can overstate a silent unit's age until an honest neighbour answers.

**Limits.** A restart [needs the time on disk](restart-after-a-time-that-was-ahead.md), and so does [fork evidence](fork-evidence-after-a-time-correction.md). Signing a shift would not
help against an insider, who has a key: only the silent unit could vouch for it. `neighbour_alone_cannot_overstate_the_age_of_a_silent_unit` is an expected failure.

**Tests.** `firemesh-proto/tests/time/corrections.rs`.
