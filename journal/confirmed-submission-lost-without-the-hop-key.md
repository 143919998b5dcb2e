# A node without the hop key confirmed records and lost some

- **Found by:** a model that tested an [earlier fix](submission-at-a-node-without-the-hop-key.md) on real nodes. `submit` exited 0 at a node that read `waiting_for_hop_key`.
  Up to 5 of 25 certificates never arrived, nor did one revocation among 300 earlier rotations if the node restarted.
- **Cause:** Such a node reads no digest, so it sends 180 frames of records drawn at random. That fix gave two of three frames to old revocations, and dropped the preference for revocations at a restart.
- **Fix:** No number of blind offers assures delivery, so `submit` exits 2 if the node has missed the hop key both before and after it takes the file. It still stores and offers the records.
  Two of three frames are reserved for a submission, and revocations are preferred after a restart too.
- **Cost:** The operator has to find another node, though a small file usually arrives. A node that does not know yet that it is locked out still confirms, which is a known issue.
- **Tests:** `node_without_the_hop_key_takes_records_and_does_not_confirm_them`, `old_retirements_leave_room_for_an_enrolment_without_the_hop_key`,
  `revocation_without_the_hop_key_overtakes_old_rotations_after_a_restart`.
