# `history --to` left out a crew's last position

**Found** by a model that did not write the code, on running nodes.

**Symptom.** A crew lost its fix out of range, and was heard 25 s later. An export that ended just after that fix stopped 200 m short.

**Cause.** Only bundles up to 32 slots past the range were read, but an update without a new fix repeats one of any age.

**Fix.** An export reads every later bundle of the unit, and verifies those that carry a fix in the range.

**Cost.** An early range of a long history decodes the rest of it. The map's track keeps the bounded search, as its range ends at the present.

**Test.** `range_holds_a_last_fix_that_only_a_much_later_update_carries`.
