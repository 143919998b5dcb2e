# A fetched last position was lost at a restart

Found with real processes by a model that did not write the code. A node fetched the last position of a revoked crew inside the perimeter, and restarted.
For 6 s it had no position for the crew, and for 5 s of those it gave an all-clear.

**Cause.** The picture file took no flagged entry, and a retired key's last position is always flagged. And `catching_up` ended once all units but the revoked ones were heard.

**Fix.** A flagged entry is written unless the file has its update. A revoked unit keeps `catching_up` for the full 10 s, as any silent unit does.

**Cost.** In a fleet with a revoked unit, alerts are incomplete for 10 s after each start or regained contact.

**Tests.** `restored_entry_is_written_once_and_raises_no_sequence_number` and `no_all_clear_is_given_while_a_revoked_units_last_position_may_be_on_its_way`.
