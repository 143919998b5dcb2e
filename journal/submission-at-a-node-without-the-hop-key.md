# Submissions stayed at a node that could not unwrap the hop key

- **Found by:** a model that tested the operator's tools. The node's scheduled keys were not installed, so a later hop key locked it out. `submit` exited 0 there, and no other node got the revocation or the perimeter.
- **Cause:** Only a retired key, or a lack of GNSS time, made a node offer its records on the fallback key.
- **Fix:** A node that holds a hop key which it cannot unwrap does so too. A refusal alone would not do, because the submission itself can bring that key. [`submit` now exits 2](confirmed-submission-lost-without-the-hop-key.md) if the node already held it.
- **Cost:** Revoked devices can get that node's perimeter. The offers of other records end after 180 frames, so most certificates of a large enrolment wait for the node's new keys, or for their own units.
- **Follow-up:** Another model found that a restart ended the perimeter's offer, and that an enrolment crowded out a revocation. The offer no longer depends on a submission in this boot,
  and two of three frames prefer other records than first certificates. Such a node offers all its revocations and rotations, because it cannot tell after a restart which ones others lack.
- **Tests:** `submissions_leave_a_node_that_cannot_unwrap_the_hop_key`, `submissions_without_the_hop_key_outlast_a_restart`, `submissions_without_the_hop_key_overtake_an_enrolment`.
- **Open:** That limit of 180 frames. Unlimited offers would let every retired device use airtime for good. Test: `large_enrolment_leaves_a_node_that_did_not_know_of_its_retirement`, an expected failure.
