# A renewal removed zones, and outlasted their withdrawal

**Found by** a model that did not write the code, on unchanged processes of 0.5.0.

**How it showed.** While command imported its 30 safety zones again on 300 kbit/s, a crew had 0 or 1 of them, and all only after 16 s. If the post was lost 0.3 s after the import, the crew kept 6.
A TAK drawing's automatic renewal in a partition undid another post's withdrawal. Withdraw answered 200 for a zone that had just been renewed, and left it in effect.

**Cause.** A renewal was a new zone and an independent withdrawal. Withdrawals are urgent and safety zones are not, and nothing tied the two versions together.

| Fix | Verdict |
| --- | --- |
| Send the zones first | Any loss or reconciliation still reorders them |
| The new zone names the one that it replaces | A withdrawal would have to follow a chain, whose links expire and are displaced |
| **Sign the same message again with a higher revision** | Chosen. Corrected dates already work so: the id stays, the highest revision counts, and a withdrawal applies to all. |

The author turns a batch's withdrawal and its equal new zone into one revision. A withdrawal expires with the version that it carries, so a safety zone's signer repeats one that carries an earlier version.
The first test found that a shorter renewal in a full quota was outranked by its own earlier version, which now makes room.

**Tests.** `neighbour_lacks_no_zone_at_any_point_of_a_renewal_of_the_whole_quota`, `withdrawal_of_an_earlier_version_lasts_as_long_as_the_renewal`, `withdrawal_outlasts_a_renewal_across_a_partition`,
`stale_withdrawal_ends_a_renewed_zone_or_is_refused`. The test of the author's quota had replaced equal zones, which now renews them, so its zones have different names.

**Cost.** A new encoding, and version 5 of the state directory. A renewal sends no withdrawal, which halves its messages.

**Open.** Another unit's zone, a zone with an earlier expiry, and a safety zone that must exclude a newly retired key, cannot keep its id, so that one renewal has the old gap.

## Regressions of the renewals

A model that did not write the fixes found these on unchanged processes. 0.5.0 had none of them.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A safety zone was renewed for a shorter time and withdrawn. After that time a returning crew brought it back on every node, also without the withdrawal. | The revision and its withdrawal expired before the first version | A renewal with an earlier expiry is a new zone and a withdrawal, which lasts as long as the first version | `earlier_version_does_not_return_after_a_shorter_renewal_has_expired` |
| A confirmed renewal from an old copy of the disk lost to an earlier one, so the zone ended early | Revisions were counted, and that disk lacked some | A renewal's revision is at least the zone's age in seconds | `renewal_from_an_old_disk_replaces_the_renewals_that_it_lacks` |
| A client's repeat of its drawing silently undid `zone add --replaces` | Any replacement inherited the drawing's tag | Only an equal zone does | `repeated_drawing_does_not_undo_its_replacement` |

Tombstones would keep a shortened zone's id. They were rejected, because every renewed zone would need one for 14 days: its last version does not show whether an earlier one lasts longer.
The test of the whole quota had ended with a shorter renewal, and now extends twice. `revision_with_an_earlier_expiry_is_taken_into_a_full_quota` keeps its check of the quota.

**Cost.** A shorter renewal has the gap and takes room in the quota, as in 0.5.0. A revision takes up to 5 bytes.

## The zone list hid the position's age

The same model saw "INSIDE" for a crew whose receiver had failed 40 s and 400 m earlier. `/v1/zones` now has `position_age_ms`, and `zone list` starts with it.
`imported_zones_survive_a_kill_a_partition_and_a_lost_disk_until_they_end` requires the line.
