# An old copy of the authority hit working units, and `sync` gave false all-clears

**Found** by a model that did not write the code, on real processes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Later nodes applied a perimeter that `submit` had refused | The refused record spread unmarked | A submitted record that conflicts is reported and dropped | `perimeter_that_its_first_node_refused_reaches_no_other` |
| An old copy's `rotate` or `revoke` retired another crew, with exit status 0 | Both name only an id | A file has the certificate of each unit that it revokes. One with another callsign or key refuses the file, and is not applied from the radio either | `change_of_an_id_that_another_unit_has_is_refused_also_in_later_files`, `rotation_for_another_callsign_does_not_replace_the_key_of_its_id` |
| An old copy's hop key reached a replaced device | An entry for one unit does not name its key | The file has that unit's certificate | `hop_key_for_the_replaced_key_of_a_unit_with_its_own_entry_is_refused` |
| `sync` found nothing to do while the mesh lacked a revocation | It issued records only with a new hop key | It issues and lists all that the node lacks | `merge_issues_whatever_the_node_lacks` |
| A discarded identity unwrapped every later hop key | It holds the subtree keys of its id | That id shares no key, and the discard replaces the hop key | `merged_copy_issues_a_hop_key_for_exactly_the_current_identities` |
| After the repair, a unit never showed another, and ignored its neighbours after that one's emergency | Its roster had the discarded key, and the message did not verify | `sync` writes a new roster and says who needs it. A message under a refused certificate brings no blame, as on the backhaul | `message_under_a_repeated_id_is_not_blamed_on_its_forwarder`, `sync_names_the_rosters_with_a_discarded_key` |
| After 11,700 rotations no file could be submitted | Each file repeated every rotation | It has one certificate for each unit | `file_does_not_grow_with_the_rotations_of_a_unit` |
| A late file of the only authority was reported as a conflict | Any rotation that was new to the node counted | Only a unit's newest does, if the hop key has an entry for it | `late_file_of_a_rotation_that_was_since_superseded_is_no_conflict` |

**Rejected.** Repeating each rotated unit's first certificate would double the largest file. A rotation keeps the callsign, which tells the units apart at no cost.

**Cost.** A file grows by about 540 bytes for each revoked unit and for each unit with an entry of its own. Only the node that refused a submission shows `record_conflict`.
An `authority.key` with a reassigned id has version 4, which 0.5.0 cannot read. The revocations of 0.5.0's files still name only an id.
