# A replacement's file carried another unit's hop key

- **Found by:** a model tester, on real processes. It was a regression of [the hop key in that file](rotation-after-an-unsubmitted-revocation.md).
- **Symptom:** After `revoke X`, an unsubmitted `rotate Y` or `revoke Y`, and `rotate X`, the last file cut Y off, although no submitted record retired it.
- **Cause:** The file had every hop key that was not superseded, so Y's too.
- **Fix:** It has only the one that was issued with X's revocation. The order of the authority's records shows which, so no format changes.
- **Cost:** The file has no hop key if a later one supersedes the revocation's, or the authority has dropped the one before it. Both take a later `revoke` or `rotate`.
  If neither that file nor the revocation's is submitted, the lost device reads on until its replacement starts.
- **Tests:** `rotation_of_a_revoked_unit_carries_no_hop_key_of_another_change`, and the expected failure `rotation_of_a_revoked_unit_carries_a_hop_key_that_an_unsubmitted_one_supersedes`.
