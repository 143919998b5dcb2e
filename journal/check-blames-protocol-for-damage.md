# `check` blamed the protocol for a damaged record

Found by a model that tested the mesh. One inverted bit in a truth file, or a deleted feed, gave exit status 1 and "authenticity BROKEN".

**Cause.** A torn truth file was listed without a failure, and a missing feed counted as empty.

**Fix.** Both are harness failures, with exit status 2. Only a process that ran for at most 10 s may lack a feed, because its first event creates the file.

**Incomplete at first.** Another model found five kinds of damage that still gave status 1: an inverted bit in a killed process's feed, that feed emptied,
a short-lived process's feed deleted, and a feed or truth file truncated at a chunk boundary. Nothing said where a file should end.
`run` and `sim` now write `manifest.bin` last, with each file's size. Any difference from it, and any torn feed, is damage. A record without one is checked as before.

**Tests.** `any_damage_to_a_record_with_a_manifest_invalidates_the_run`, `a_torn_truth_file_invalidates_the_run` and `a_missing_feed_invalidates_the_run_unless_its_process_had_just_started`.
