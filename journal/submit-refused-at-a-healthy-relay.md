# `submit` was refused at a relay that kept the mesh's time

Found by a model that did not write the code, on unchanged nodes. The fix in submit-at-a-node-with-a-wrong-time.md caused it.

- **Symptom:** The only drone's receiver stepped 40 s back, and the drone kept the mesh's time. 5 of 25 submissions there exited 2.
- **Cause:** `has_time_conflict` also covers a conflict with the node's own receiver, and a mesh's only relay often hears no other relay.
- **Fix:** Only a conflict with peers refuses a submission.
- **Tests:** `only_relay_refuses_records_only_if_its_peers_have_another_time`, `relay_that_keeps_the_time_against_its_receiver_has_no_conflict_with_its_peers`.
