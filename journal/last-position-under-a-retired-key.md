# The last position under a retired key was lost

- **Found by:** a model that did not write the code. A node that started after a silent crew's rotation or revocation never got its position or its alerts.
  A new key without a fix also dropped it.
- **Cause:** Digests and requests covered only heads under current keys, and any update of a new key replaced the entry.
- **Fix:** A head under a retired key counts as present, and as older than any under the current key. A node without any entry fetches it, and shows it with its
  trust, a null `sequence` and `is_from_before_restart`. It moves no entry. An update without a position replaces no position of another key.
- **Cost:** An insider with a stolen, retired key can choose that flagged position at a node that has none. A unit reads `replaced` until its new key has a fix.
  Digests grow by five bytes while a replaced unit is silent.
- **Rejected:** Carrying the position into the new key's entry would show a thief's position as trusted.
- **Tests:** `last_position_under_a_replaced_key_reaches_a_node_that_never_held_it`, `last_position_of_a_revoked_unit_reaches_a_node_that_was_out_of_range`,
  `last_position_stays_until_the_new_key_has_a_fix`, and `nodes_agree_and_lost_devices_read_nothing_after_random_operations`.

## A node that was away

A model that tested the operator's tools found that a node which was away keeps an earlier position of such a unit, with its true age, although its neighbours have a later one.
Fetching it means that a retired key moves an entry, and a thief can sign any slot before the retirement. A time window after the record's arrival was considered,
but an insider can make any node appear to have been away, so the key would work everywhere past its 10 s. That position is now [a report beside the entry](last-position-missed-while-away.md#a-report-beside-the-entry).
