# `SIGHUP` with an unchanged identity file printed nothing

**Found** by a model that did not write the code, with the case `sighup_same_epoch_prints_nothing`.

**Symptom.** An operator who had copied the new keys to the wrong path got no sign that the reload had no effect.

**Cause.** An equal key epoch was a silent special case, beside the error for an older one.

**Fix.** Both are the same error. It costs nothing.

**Test.** `reload_of_an_unchanged_identity_file_says_why_it_has_no_effect`.
