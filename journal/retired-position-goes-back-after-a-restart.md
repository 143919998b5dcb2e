# A retired unit's position goes back after a restart on an empty disk (open)

- **Found by** a model that revoked five running units at one end of a lossy chain. A node that then lost its disk showed them, flagged, 0.5 to 2 s older than before, in four of four runs.
- **Cause.** Each node stops such a unit where it learned of the revocation, and [passes on that head](retired-key-replaced-served-heads.md). The restarted node keeps the first answer.
- **Not tried.** Taking the latest answer would let a thief's position replace a true one, which is the worse fault. So that fix stays.
- **Test.** `node_with_an_empty_disk_takes_the_latest_answer_for_a_revoked_unit`, an expected failure.
