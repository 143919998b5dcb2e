# Saving the counter before signing

## Problem

An honest unit must never be marked, so a restart must not lead it to contradict itself. The counter
has to be on disk before a signature exists. The options were weighed by argument, not by measurement.

| option | why not |
| --- | --- |
| Sync each slot before signing it | Puts the disk's latency on every update. |
| Store one high-water mark, some way ahead | A receiver that was once an hour ahead silences the unit for an hour after it is corrected. |
| **Store up to 8 ranges, the newest reaching 2.5 s ahead** | Chosen. One write a second, off the critical path. A restart costs up to 2.5 s of silence. |

The 2.5 s bound both ways. A restarted node must skip every reserved slot and sign within 3 s, so the reservation cannot be longer. A slower sync
is bridged by an [extension](stalled-sync-paused-signing.md).

Past 8 ranges, the two closest are joined. That only ever forbids more slots.

## Slots are not enough

The first plan guarded only the signed slot. But a link claims that no update lies between its two
ends. A unit that resumes below a future range, and later skips that range, would link across it, and
so deny the updates that it signed there. Anyone who kept one would hold a valid proof against an
honest key. The signer therefore checks the whole span of every link, and the log starts a new segment
instead.

## Evidence

A property test runs 300 seeded histories of clock jumps, failed and half-failed writes and restarts,
some with a caller that ignores the rule on links. No two signed updates may conflict. It fails when any
one of these is removed: the check against earlier ranges, the check of a link's span, the comparison
with the last signed update, or the retirement of a range when the clock jumps.

With an old or empty disk, only GNSS time protects the past. Together with spoofed time, that can still
get an honest key marked.
