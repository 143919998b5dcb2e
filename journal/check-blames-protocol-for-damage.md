# `check` blamed the protocol for a damaged record

Found by a model that tested the mesh. One inverted bit in a truth file, or a deleted feed, gave exit status 1 and "authenticity BROKEN".

**Cause.** A torn truth file was listed without a failure, and a missing feed counted as empty.

**Fix.** Both are harness failures, with exit status 2. Only a process that ran for at most 10 s may lack a feed, because its first event creates the file.

**Tests.** `a_torn_truth_file_invalidates_the_run` and `a_missing_feed_invalidates_the_run_unless_its_process_had_just_started`.
