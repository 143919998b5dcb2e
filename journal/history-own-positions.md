# A unit out of range recorded none of its own positions

**Found** by a model that did not write the code, on running nodes.

**Symptom.** After 30 s out of range, a crew's own node held at most 2 of its 60 fixes, and no other node had them.

**Cause.** An own run was stored only when it came back in a collector's bundle.

**Fix.** Each run is appended when it is signed. It goes to disk only, because the origin reads the history in memory to learn whether a collector bundled it.

**Cost.** One small bundle for each signature, about 100 bytes a second.

**Test.** `unit_that_nobody_hears_records_its_own_positions`.
