# Submissions stayed at a node that could not unwrap the hop key

- **Found by:** a model that tested the operator's tools. The node's scheduled keys were not installed, so a later hop key locked it out. `submit` exited 0 there, and no other node got the revocation or the perimeter.
- **Cause:** Only a retired key, or a lack of GNSS time, made a node offer its records on the fallback key.
- **Fix:** A node that holds a hop key which it cannot unwrap does so too. A refusal alone would not do, because the submission itself can bring that key. [`submit` now exits 2](confirmed-submission-lost-without-the-hop-key.md) if the node already held it.
- **Cost:** Revoked devices can get that node's perimeter.
- **Follow-up:** Another model found that a restart ended the perimeter's offer, and that an enrolment crowded out a revocation. The offer no longer depends on a submission in this boot,
  and two of three frames prefer other records than first certificates. Such a node offers all its revocations and rotations, because it cannot tell after a restart which ones others lack.
- **Tests:** `submissions_leave_a_node_that_cannot_unwrap_the_hop_key`, `submissions_without_the_hop_key_outlast_a_restart`, `submissions_without_the_hop_key_overtake_an_enrolment`.
- **Large files:** The offers were 180 random frames, so most of an enrolment or rotation of over 25 units stayed at the node. A submission of over 12 records is now also sent in turn, 8 times
  and once more for each doubling of its size. That takes 2% of the channel, for 2 minutes with 100 units and 4 hours with 8,192, unless a neighbour confirms it. Tests:
  `large_enrolment_leaves_a_node_that_did_not_know_of_its_retirement`, `large_rotation_leaves_a_retired_node_over_one_lossy_link_and_its_offers_end`.
- **Open:** A restart ends those passes, because the disk does not say which records were submitted. Repeating all would make each retired device use that airtime at each start.
  Test: `large_enrolment_leaves_a_retired_node_that_restarts`, an expected failure.
