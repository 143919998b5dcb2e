# `history --from 1h` followed a wrong system clock

**Found** by a model that did not write the code, on running nodes.

**Symptom.** With the system clock 2 h ahead, the export of a live unit was empty.

**Cause.** A duration was subtracted from the system clock, and positions have GNSS time.

**Fix.** It counts from the newest stored slot, which on a running node is the present.

**First attempt.** It read slots only from files of the current format, so on a directory of 937a18a the end was up to 10 s early. A model that tested the fix found that.

**Rejected.** Deriving the clock's error from a file's modification time fails for a copied directory.

**Cost.** On a stopped node, a duration counts from when it stopped.

**Test.** `duration_counts_from_the_end_of_the_history`.
