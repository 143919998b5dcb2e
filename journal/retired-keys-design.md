# Design: witnesses for the messages of a retired key

Reasoned, and not built. [The first step](retired-keys-one-policy.md) is built: `get_scope` gives each message the scope shared, local or void.

**The goal** is that no message is local, so that a node which saw everything, a newcomer and one that was away show the same. Local today, under a retired key: orders, texts, receipts, tallies, supersessions,
cancellations of alarms, and a replaced key's safety zones, stand-downs and names. Only a node that took one while the key was trusted knows that it is not from after a theft.

## The rule

1. A node that holds a local message in force signs a **witness**, which carries it whole, unless it holds one as strong. The backoff is that of supersessions: the unit's next key, then command, then others.
2. A witnessed message is shared. It keeps its id, key and trust, and names its witness. A witness under a retired key is local itself, and is replaced by the same rule, with the inner message and never nested.
3. One function of the message, its key's trust and its strongest witness gives the effect:

| Message | Replaced key, and command or the next key as witness | Otherwise |
| --- | --- | --- |
| Emergency, `on_duty`, hazard, an addressee, withdrawal of a safety zone | Counts, and needs no witness | The same |
| Order, text | Counts | Shown flagged, and command is asked to renew or end it. It only disputes an order under a trusted key |
| Safety zone, stand-down, shown division, name, receipt, cancellation for another unit | Counts | Replaced: flagged, and reassures nobody. Revoked or marked: void, and a stand-down is `on_duty` |
| Cancellation of the unit's own alarm | Counts | Replaced: counts with any witness, or a lone post's new device reopens the day's alarms. Revoked: see below |

That replaces `is_lapsed`, `on_behalf_of`, supersessions and `excluded_keys`. Stored ones must still be read.

## What the store requires

- **Whatever is shared must be takeable by a newcomer.** Radio and backhaul compare their sets without end, so one record that only some nodes accept keeps them `catching_up`. Admission may depend on held records, and never on the time of arrival.
- **Quotas.** Displacement is by rank within a key and class. Count a witnessed message under its original key, in a group apart from the unwitnessed ones, so that a thief alone cannot displace it. A local message must never outrank a shared one.
  Hazards need no witness to count, but one would protect them from a thief's later expiries. Bound that group for each witness, or a second device can fill it.
- **Receipts and tallies** are bound to their target, and spread while that does. Those of trusted keys so return with a witnessed order. A retired issuer's tally needs a witness too.
- **Rate.** A first or stronger witness of a held message costs none, as a stronger cancellation does. A receiver's burst covers a whole quota. 600 stand-downs would take 600 signatures, so consider one witness for a list of ids.
- **Trust can be a second stale.** Refresh the competitors before each merge.

## Traps

- **A certificate can overtake its revocation**, so a replaced key may turn out revoked. Signing again under a trusted key cannot be undone, while a witness keeps the original key and so follows it. Prefer witnesses for the successor's own repeats too.
  That also covers a post that gives up its role, and a device that does not yet know that its old key is marked, which today revives a withdrawn safety zone.
- **A readmitted device is no witness of its revoked key**, since the thief has used it. It also holds what it took from others while it was ignorant of their retirement, as does any node in a partition. So no witness may lift a revoked key's message.
- **The own key's messages from the mesh** may be a clone's. A witness may vouch for them, but they must not be signed again: a maximal serial would block the new key.
- **Held no longer means taken while trusted.** Shared kinds and attachments arrive later. Store that bit, or witness only the local kinds.
- **A revoked key's withdrawal of its own unit's hazard** never lapses, and command repeats it as trusted. That is a thief's simplest way to end a no-fly zone. Under the table it reopens, with every renewed predecessor. A time of theft for `revoke`, compared with the witness's time of receipt, would limit that.
- **A tally names no key.** Keep ignoring it for a unit with a revoked key, or add the epochs.
- **A revoked device can send direct frames for good.** `needs_trusted_sender` limits those to alarms. A witness is under a trusted key, so replaying one is harmless.

## The guard

Let the model of messages draw rotations in place and onto empty disks, losses of the role, revocations, marks, thefts and readmissions. Compare the whole board of a veteran, a newcomer and a node that was away, and not only the shared sets.
`order_of_a_replaced_key_reaches_a_newcomer` and `withdrawal_of_a_hazard_by_a_replaced_key_reaches_a_newcomer` are its first two expected failures.
