# A node that was away kept a retired unit's earlier position

- **Found by:** a model that tested the operator's tools.
- **Symptom:** A crew walked into burned ground while a node was out of range or off, fell silent, and was revoked or rotated. That node kept the earlier position for good, and raised no alert.
- **Cause:** A returning node gets the record before the heads, and a retired key moved no entry.
- **Fix:** For 30 s from the first digest after that record, the node asks its neighbours for a later head, and shows it flagged. Digests and frame formats are unchanged. All of these must hold:
  - The slot is not after the record's arrival. It can be after the record's issue, by as long as the node was away or off.
  - The entry was over 5 s old at that arrival, and is from before the boot, or a silent unit has returned in the last 30 s.
  - A trusted neighbour signed the frame, so the retired key alone does not suffice.
  - It is the first record for that key, and reaches the running node: [neither its roster nor its disk](position-signed-after-a-revocation-in-the-roster.md) had it at the boot.
- **Cost:** An insider who also has the retired key can choose that flagged position during those 30 s, as the key alone could just before them. It can feign the return.
  Without any insider, an update that the lost device signed after its retirement can spread in that time, if an uninformed honest node has taken it. The requests are about two a second in each neighbourhood.
- **Rejected:** A limit by the record's signed time of issue. It needs a new record format, and a thief can sign any earlier slot, for good.
- **Tests:** `node_that_was_away_gets_the_last_position_of_a_revoked_unit`, `group_that_was_away_gets_the_last_position_of_a_retired_unit_over_a_lossy_chain`,
  `node_that_was_off_gets_the_last_position_of_a_retired_unit`, `retired_key_moves_an_entry_only_within_the_limits_of_its_window`, and on real processes
  `node_that_was_away_alerts_for_the_last_position_of_a_crew_that_is_since_revoked`.

## Open

A node whose 30 s have passed, or ended with a restart, takes no later position. So a witness that returns long after the revocation convinces nobody: an insider with the stolen key sends the same bytes.
A scheduled rotation's 30 s start with its record too. Test: `last_position_spreads_from_a_node_that_returns_long_after_the_revocation`, an expected failure.
