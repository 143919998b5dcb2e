# A fetched head was not shifted

Found with real processes by a model that did not write the code. A node started while the fleet was 20 s ahead, fetched a silent crew's head, and ran through
the correction. It read the crew 20 s too young, and passed that on.

**Cause.** Only heads from the node's own start on got a [shift](silent-units-after-a-correction.md).

**Fix.** So does every head that a neighbour sent under the abandoned time. If it was signed before that time, its other holders keep it without a shift, which wins.

**Cost.** Such a head reads too old until they answer. The node cannot tell it from a head of the wrong time, and a sender's unsigned claim that it is
older than the error would lower an age.

**Regression.** Another model found that an older update then replaced such a head, and moved a crew 100 m back. Its shift now supersedes every earlier slot of its key.

**Tests.** `node_that_starts_before_a_correction_states_true_ages`, `older_update_does_not_replace_a_head_that_was_fetched_before_a_correction`, and
`head_that_was_fetched_before_a_correction_keeps_its_true_age` as an expected failure.

## It then replaced a newer update

Found by a model that read the code, and shown in virtual time only. The fetched head was of the wrong time, and its unit signed again under the corrected one. A node whose
receiver was corrected last then replaced that update at every node.

**Fix.** No update of the true time arrives before its slot. A head that did, by the corrected time, is therefore of the abandoned one, and supersedes no earlier slot.
For a stored head the boot bounds the arrival.

**Tests.** `head_that_was_fetched_before_its_slot_replaces_no_corrected_update` and `head_that_was_stored_before_its_slot_replaces_no_corrected_update`.

**Open.** If the head arrived after its slot, or the node has restarted since that slot, it sees the same as in the regression above, which needs the opposite order.
`head_that_was_fetched_after_its_slot_replaces_no_corrected_update` is the expected failure.
