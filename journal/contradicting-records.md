# Nodes took contradicting records silently

Found by a model that read the code. An old or second copy of `authority.key` issues an id, a hop key epoch or a perimeter version again.
`submit` confirmed such a record, and nodes then disagreed without a sign.

**Cause.** Records were compared by their bytes only.

**Fix.** A node refuses a record whose number it holds with other content, from an operator or a neighbour. `submit` exits 2, and the status has `record_conflict`.

**Cost.** Nodes that took different ones first keep requesting each other's, within their budgets, until a later hop key or perimeter replaces both.
Two first certificates of one id give equal digests, so only a node that is handed the second reports it.

**Tests.** `records_of_an_old_copy_of_the_authority_are_refused` and `second_perimeter_of_one_version_is_refused`.

**Follow-up.** A model that tested the fix found that a copy which is two or more hop keys behind still passed: the node had dropped the first key of that epoch, so
`submit` confirmed a revocation whose device kept reading. A submitted key with an earlier epoch and a later activation time than the one in use is now
reported too, unless this boot has held it. So is, wrongly, a genuine `--at` key that is submitted after a later epoch is in use.
Test: `hop_key_of_an_authority_that_is_several_epochs_behind_is_refused`. Still open: `neighbours_report_two_first_certificates_for_one_id`.
