# Messages under a retired key: one policy

Models that had not written the code found these on unchanged processes of 0.5.0. The common cause: a node acted on messages that it no longer passed on, and the policy was written four times.
`get_scope` in `retired_keys.rs` now decides whether a message is shared, local or void. [The witness rule](retired-keys-design.md) is meant to remove "local".

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A readmitted device spread a thief's order, safety zone and stand-down as trusted. It also revived a withdrawn safety zone, or kept every node `catching_up`. | It signed its stored messages again before it knew of the revocation, and regardless of it. | An identity holds the revocations of its unit. A node repeats nothing that it has signed under a revoked key. | `readmitted_device_repeats_nothing_of_its_revoked_key` |
| A stolen device's acknowledgement stayed, and the crew's new device asked for none. | A tally names no key. | A revoked key's receipt does not count, nor does a tally for a unit that has one. Its next key answers with records. | `only_a_receipt_under_a_later_key_counts_for_a_revoked_unit`, `replacement_of_a_revoked_device_answers_a_tallied_order_itself` |
| A new post's order to a division left out a moved crew. A thief's division counted without a flag. | Divisions counted where they were held, and did not spread. | They spread. An order goes to every division that a unit may be in. A revoked key's division is not shown, and its names are dropped. | `hazard_and_division_of_a_retired_key_reach_a_newcomer`, `division_of_a_retired_key_only_adds_a_possible_one`, `crew_that_a_revoked_key_has_moved_gets_the_orders_of_both_divisions_and_no_stand_down` |
| An order to everyone left out a readmitted crew. | It used the trust in the key of the last position. | It uses that of the newest key. | `order_includes_a_readmitted_crew_whose_last_position_is_under_its_revoked_key` |
| After a change of command, a drone that started in a no-fly zone had an all-clear. | Hazards of a retired key did not spread. | They do. | `hazard_and_division_of_a_retired_key_reach_a_newcomer` |
| After a missed `off_shift` and a rotation, nodes stayed `catching_up`, and a new safety zone never arrived. | The local stand-down outranked the shared `on_duty`, which then filled every answer. | A local message never counts against a shared one. | `sets_converge_after_a_missed_stand_down_of_a_replaced_and_then_revoked_key` |
| A revocation revived yesterday's `off_shift`. | The key's stand-down had displaced its `on_duty`, and was then removed. | It stays and spreads, and counts as `on_duty`. | `stand_down_of_a_compromised_key_counts_as_on_duty` |
| A rotation of command reopened cancelled emergencies, and made a new one 30 s late. | Repeats were taken at one a second, and the rest lapsed. | A stronger cancellation costs no rate. | `successor_key_repeats_every_cancellation_at_once` |
| One key change reopened an emergency beyond the backhaul. | Trust was refreshed once a second, and until then the old cancellation covered its repeat. | A merge first refreshes its competitors. | `repeat_by_another_unit_is_taken_before_the_next_refresh` |
| A crew's own cancellation lapsed with command's. | Only the earliest was kept. | The unit's own is stronger. | `own_cancellation_replaces_an_earlier_one_of_command` |
| Cancelling an old emergency ended a later one of the replacement device. | Serials were compared across keys. | The key's epoch is compared first. | `emergency_under_a_later_key_is_later_whatever_its_serial` |
| A retired key could not sign `on_duty`. | The author exempted only emergencies. | It asks `is_alarming`, as receivers do. | `retired_key_signs_on_duty_and_no_stand_down` |

## Cost

- A hazard that a retired key had withdrawn is in effect, flagged, at a node that was away, unless a command node or the unit's next key held the withdrawal. Before, that node got no hazard of the key at all.
- A thief with a retired command key **and** a trusted device can add flagged hazards and addressees, and push that key's own hazards out of its quota. If the key is only replaced, he can change a shown division.
  With the retired key alone [he cannot](alarms-of-a-retired-device.md).
- A revocation resets the unit's receipts, the true ones too. Its later receipts take 100 bytes as records, and not 10 in a run.
- After the revocation of command, its divisions and names must be assigned again.
- An identity that 0.5.0 has issued lacks the revocation, so that device still repeats its messages. No format changed.

## Changed tests

`revoked_key_cancels_orders_and_stands_down_nothing` required the store to refuse a revoked key's stand-down. That part is now `stand_down_of_a_compromised_key_counts_as_on_duty`, on the board.
`revocation_removes_a_safety_zone_and_keeps_a_hazard_shown` required that the hazard is not shared, which was the bug. The checker's clause on retired keys exempts hazards, divisions and a compromised key's duty states.

## Rejected

- Letting a replaced key's stand-downs, names or withdrawals of hazards spread. A stolen key that was only rotated could then silence alarms or misdirect orders.
- Repeating the own unit's messages that came from the mesh. A clone's orders would become trusted at the owner's rotation.
