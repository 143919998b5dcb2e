# An authority command exited 2 after it had saved its change

**Found** by a model that did not write the code, with standard output on a full disk.

**Cause.** A failed print of the result was an error like any other, although status 2 says that nothing changed. `enroll`, `revoke` and `perimeter` had the same mistake as `rotate`.

**Fix.** After the save, a line that cannot be printed goes to standard error, and the status is 0. It costs nothing.

**Test.** `saved_change_exits_0_even_if_standard_output_is_full`.
