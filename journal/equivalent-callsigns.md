# `revoke` could hit the wrong one of two equivalent callsigns

**Found** by a model that did not write the code, on running nodes, during an upgrade.

**Symptom.** 937a18a enrolled a callsign with a composed accent and one with a decomposed accent as two units. Later code revoked the second, whichever was named.

**Cause.** The index of folded callsigns now normalizes accents, and kept only the last unit.

**Fix.** An exact match comes first, in the authority's commands, `proof export` and `history`. It costs nothing.

**Test.** `exact_callsign_selects_among_two_that_the_last_release_kept_apart`, on an authority that 937a18a wrote.
