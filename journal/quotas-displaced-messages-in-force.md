# Quotas displaced messages in force, and what had ended returned

- **Found by:** models that did not write the code, on real processes of 0.5.0 with no fault.

| How it showed | Cause |
| --- | --- |
| The 33rd order deleted an undelivered one. Four beacon tests or presses erased an open emergency or its text. A supervisor's fifth text displaced an undelivered one. | A quota evicted by age alone. The signer guarded only texts and zones, and counted its own receipt. |
| A superseded order returned once its successor was displaced or had expired. A crew's 17th acknowledgement, and command's 257th, lost an earlier one, after which crews could not text. | Successors and receipts had quotas and expiries of their own. |
| Waiting receipts saturated command's protocol thread and delayed receipts of orders. Tallies of many orders took 27 s. | Each waiting receipt was signed again every second, after a scan of all messages, and then refused by a rate. |
| Two screens replaced one order, and the crew had both. | Nothing checked for a successor. |
| An acknowledgement of a large order never reached an issuer that returned after the unit had stopped. | It travelled only in runs. |
| A restored disk raised a cancelled emergency, and a readmitted device an old stand-down. A reused device acknowledged in its new unit's name. A promoted node confirmed no earlier text. | The signer took any missing message for displaced, any stored flag for its own, and checked its role only once. |

- **Fix:** Receivers still displace by rank, so that the merge stays a join. One check of the signer, `in_force.rs`, replaces the guards, and the quotas fit a day of 600 units.
  Receipts and tallies have no quota, rate or expiry: a node holds them exactly while it holds their target. A successor stays while an unexpired order precedes it. An acknowledgement becomes a record after 10 s without a tally.
- **Tests:** `no_confirmed_message_is_lost_and_nothing_ended_returns` runs six whole nodes in two nets with a hub, and failed on all 16 seeds before. `tests/messages/quotas.rs` has each rule, and `stored_messages.rs` the files of 0.4.0 and 0.5.0.
- **What the model found in the fix:** expired orders of one chain kept each other in the mesh for days, and an undated order returned after its dated version had expired. Its oracle excuses what a lost disk's signer displaces, which is a known issue.

| Design, all reasoned | Verdict |
| --- | --- |
| Receivers displace what has ended first | A replay of a displaced emergency then finds room, and is open again. |
| Receipts without their target, under a small quota | Their quota would depend on the order of arrival and on key changes. They are refused and requested again. |
| 256 emergencies for each key | A receiver must take a whole quota at once, and so would take that much of a flood. |

**Cost.** A flooder gets 72 emergencies in at once instead of 12. In one run of `evacuation-60`, which has two, the p99 of positions rose from 714 to 1,000 ms, with none late.
Each node with the command role adds a receipt for every text. A receipt of a replaced key's order is [sent only once](receipts-of-a-retired-keys-order.md). A unit's 21st cancellation at once is refused.
Each store still writes the whole file, at most 10 MB a second, so a confirmation can wait 0.1 s more for each megabyte.
