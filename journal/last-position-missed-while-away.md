# A node that was away keeps a retired unit's earlier position

- **Found by:** a model that tested the operator's tools.
- **Symptom:** A crew walked into burned ground while a node was out of range or off, fell silent, and was revoked or rotated. That node kept the earlier position for good, and raised no alert.
- **Cause:** A returning node gets the record before the heads, and a retired key moves no entry.
- **Failed attempt (ed855b5, undone):** For 30 s after the record, a node that may have been away fetched a later head from a trusted neighbour, up to the slot of the record's arrival, and showed it flagged.
  That gave the alert. But it broke the promise that nothing is newly shown under a key that the node knows to be retired:
  - In a random load test with a plain `revoke` and a heal, 15 running nodes replaced their entry under the revoked key.
  - A node took [a position signed 44 s after the revocation](position-signed-after-a-revocation-in-the-roster.md).
  - An insider with the key could feign the return, and choose the position at any node for 30 s.
- **Rejected:** A limit by the record's signed time of issue. It needs a new record format, and a thief can sign any earlier slot, for good.
- **Rejected:** Withholding a revocation until the heads are equal. It delays the revocation, and does nothing for a node that got it from a `submit` or its roster.

## A report beside the entry

No rule tells the true last position from a thief's, so the node keeps both. The entry stays, which keeps the promise. The latest run under the key is a report: digests and requests compare it
in place of the head, and it can only add to the alerts. The alert keeps the report that raised it, or a thief could end it with a later one.

| Part | Without it |
| --- | --- |
| A marker on a report's item | A new node that overhears an honest answer takes a thief's run as its entry, anywhere in the mesh. This was found by reasoning, before any run. |
| No reports for a retired head that is not yet silent | After each rotation the nodes are a slot apart, and exchange bundles at the rank of the certificate that they need |
| A later run is verified although its key is marked and it overlaps a held one | Nodes on two branches of a revoked fork would disagree for good |

The first version lacked the second part. At seed 1 it gave `crash-600` 6 late pairs just after its rotations, and `hard-heal-600` one certificate that missed its 10 s. With it both have neither, but that run was
on a later commit, and one seed cannot separate the cause from chance. The 15 small scenarios without a retired key had byte-identical records before and after the first version.

**Cost.** An insider with a stolen, retired key can invent a labelled alert for that one crew, or outdate the true report before a returning node has it. Each report that it signs crosses the mesh once, charged to each sender
like a shifted head. That load was not measured. A request names each silent revoked unit, in up to 7 bytes. A checker that derives alerts from the entries alone takes such an alert for one without a cause.

**Tests.** `retired_key_reports.rs`, of which six were expected failures that asked for the entry to move; `retired_keys.rs` in `firemesh-alerts`; and
`node_that_was_away_raises_the_alert_of_a_crew_that_was_revoked_meanwhile`, on processes.

## A report of a corrected time

An item was either a report or had an age offset, so a position from a time that was ahead could not be passed on as a report, and a node dropped such a report at its own correction.
An item now has one wrapper with both, and one path accepts it. The offset is unsigned, so a run that has one must also be later by its signed slot.
Tests: `node_that_was_away_gets_a_retired_units_last_position_of_a_corrected_time`, `report_keeps_its_true_age_through_a_correction_and_a_restart` and `no_age_offset_makes_an_earlier_run_the_later_report`.

## A new key without a position

The new key's first run replaced the head, so no node passed on the last position while the receiver had no fix. That position is now the report, beside a head that has none.

| Question | Choice |
| --- | --- |
| A request has one slot for a unit | It names the head or the report at random. Always sending the head would have let a few such units fill every answer |
| The new key is retired too | Only a current head lets an earlier report count. Reasoning about the first version showed that two nodes would otherwise disagree for good. A position from two keys back is then not passed on |

The cost is that a thief of the old key can sign reports until the new key has a position. Tests: `node_that_was_away_gets_the_last_position_of_a_unit_whose_new_key_has_no_fix`,
`summaries_agree_after_random_runs_and_key_changes` and `report_is_listed_until_a_later_key_has_a_position`.
