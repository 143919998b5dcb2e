# A restored authority cut a unit off

## The problem

Back up the authority, enrol and start a unit, restore the backup and revoke another unit. `submit` exited 0, and 15 s later the new unit was cut off: the hop key
had no entry for it. A `rotate` from the newest authority repeated that hop key's epoch, and was refused. Both show on real processes.

## Why an omission proves nothing

One intact authority issues hop keys that omit an active unit in three ways:

| Case | What now explains the omission |
| --- | --- |
| The unit was enrolled or readmitted after the key, and the files are submitted out of order. Its identity holds the key. | Its certificate states the hop key epoch of its issue, in spare bits of its first slot |
| The unit was revoked by a file that was never submitted | Each file with a hop key repeats the earlier revocations, at about 70 bytes each |
| On the radio, a hop key precedes its revocation [on purpose](revocation-without-its-hop-key.md) | Nothing, so only a whole file is judged |

With those two additions the test is exact for omissions: in 800 random orders of 40 histories of 8 changes, no file of one authority is refused.
It also finds a key that a revoked device could unwrap, for which the file repeats the certificates of readmitted units.

## Options

| Option | Verdict |
| --- | --- |
| The node that takes the file refuses all of it, and all others follow whatever key reaches them | In use. Nothing on the radio changes, except 8 bytes in a certificate that is issued after a change of hop key. |
| Every node that knows the unit refuses the key | Not built. A node that does not know the unit changes key with its neighbours, so one unit's outage becomes a split mesh. A revoked device would read on among the others. |
| Count only units that have been heard | Not built. It needs no new bits, but misses a unit that is enrolled and not yet switched on. |
| An enrolment's file carries the pending hop keys | Not built. It would [put another unit's unsubmitted rotation into effect](replacement-carries-another-units-hop-key.md). |
| Wrap each key for all unused ids too | Not built. It adds up to 13 entries to every key, and an unused id beside a revoked one has no key to wrap for. |

## The repair

`authority sync` merges a node's records, and the node's record wins a conflict. The authority reads a foreign hop key through any entry for a subtree. It never reuses
a disputed key: it drops its own, and issues the epoch after both. A unit that was cut off fetches that one on the fallback key.

## Limits

- A stale key that is submitted at a node without the unit's certificate, or that a device of the stale copy brings, still cuts the unit off until a `sync`.
- An entry for a single unit does not name its key. So a stale key for a rotated unit's old identity passes, once the copy has used up the epochs that a node refuses as repeats.
- Certificates of earlier releases state no epoch, and their files repeat nothing. Submitted out of order, such a file can be refused, and then needs a `sync`.
