# A retired unit's position went back after a restart on an empty disk

- **Found by** a model that revoked five running units at one end of a lossy chain. A node that then lost its disk showed them, flagged, 0.5 to 2 s older than before, in four of four runs.
- **Cause.** Each node stops such a unit where it learned of the revocation, and [passes on that head](retired-key-replaced-served-heads.md). The restarted node kept the first answer.
- **Fix.** The revocation is new to that node, so it [asks for later heads](last-position-missed-while-away.md) for 30 s, and ends with its neighbours' latest.
- **Cost.** An insider with the retired key need not answer first to choose that position. The entry can still go back if no neighbour holds the node's earlier one, or if the node's roster [has the revocation](position-signed-after-a-revocation-in-the-roster.md).
- **Test.** `node_with_an_empty_disk_takes_the_latest_answer_for_a_revoked_unit`.
