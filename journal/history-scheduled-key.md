# An export called a current key replaced

**Found** by a model that did not write the code, on running nodes.

**Symptom.** After `rotate --at` tomorrow, every point of the valid key had the trust `replaced`, which suggests theft.

**Cause.** Any later certificate counted, whatever its first slot.

**Fix.** It counts from its first slot, judged by the end of the history. It costs nothing.

**Test.** `key_is_trusted_until_its_scheduled_successor_is_in_force`.
