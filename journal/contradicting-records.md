# Nodes took contradicting records silently

Found by a model that read the code. An old or second copy of `authority.key` issues an id, a hop key epoch or a perimeter version again.
`submit` confirmed such a record, and nodes then disagreed without a sign.

**Cause.** Records were compared by their bytes only.

**Fix.** A node refuses a record whose number it holds with other content, from an operator or a neighbour. `submit` exits 2, and the status has `record_conflict`.

**Cost.** Nodes that took different ones first keep requesting each other's, within their budgets, until a later hop key or perimeter replaces both.

**Tests.** `records_of_an_old_copy_of_the_authority_are_refused` and `second_perimeter_of_one_version_is_refused`.

**Follow-up.** A model that tested the fix found that a copy which is two or more hop keys behind still passed: the node had dropped the first key of that epoch, so
`submit` confirmed a revocation whose device kept reading. A submitted key with an earlier epoch and a later activation time than the one in use is now
reported too, unless this boot has held it.
Test: `hop_key_of_an_authority_that_is_several_epochs_behind_is_refused`.

That rule also reported a genuine `--at` file at a node that had restarted. It now applies only if a retired key may unwrap the newest hop key. A rotation that is new to
the node always counts, because an entry does not name its key. Tests: `superseded_file_is_no_conflict_at_a_node_that_started_later` and `rotation_of_an_authority_that_is_behind_is_refused_each_time`.

Two first certificates of one id gave equal digests. A digest now has one byte more, a salted checksum of their keys. If only that differs, a node sends a filter of its
certificates, gets the rival and reports it. The sets need not converge for that, so reconciliation is unchanged. Test: `neighbours_report_two_first_certificates_for_one_id`.
