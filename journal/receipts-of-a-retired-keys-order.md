# An acknowledgement of a retired key's order reached no other node

- **Found by:** a model that did not write the code, on real processes. Version 0.5.0 did not have it.
- **How it showed:** after command's device was replaced, a crew acknowledged an earlier order, and a second post that held the order never saw that.
- **Cause:** [a receipt is held only beside its target](quotas-displaced-messages-in-force.md), and a retired key's order does not spread. Sets with its receipts would differ for good, so they were not shared at all.
- **Fix, partial:** such a receipt is a transient record. Each holder of the order pushes it once, and no summary counts it. It is reconciled again if a trusted key signs the order again.
- **Tests:** `new_receipt_of_a_retired_keys_order_is_pushed_and_not_reconciled`, `acknowledgement_of_a_revoked_keys_order_reaches_its_holders_in_range`.
- **Still open:** the radio does not repair a lost push, and a node without the order forwards none. A full repair needs a receipt that is valid without its order, under a quota and an expiry of its own.
- **Cost:** each backhaul inventory that lacks such a receipt is answered with it, also that of a peer that refuses it.

## Two regressions of the same tester that stay open

A displaced hazard returns after a rotation, and a cancelled emergency that 0.5.0 had displaced returns after the upgrade. Both are known issues.

| Design, all reasoned | Verdict |
| --- | --- |
| Each node remembers the highest rank that it has displaced | A new node takes what the others refuse, and the sets differ for good. |
| A unit's later keys count against the quota of its earlier ones | A replacement device would displace hazards that are in force. |
| The owner withdraws a hazard that ranks below its own quota | It cannot tell a withdrawn one from one of a lost device that is in force. |
