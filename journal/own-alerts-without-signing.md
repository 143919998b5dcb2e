# A unit that could not sign got no alert for itself

Found by a model that did not write the code, and reproduced on unchanged nodes.

- **Symptom:** A crew whose key was retired walked into burned ground with a valid fix, and its own node raised nothing. Its marker stayed behind.
  A failed disk, or a wait for the time or the hop key, has the same effect, also on a drone's conflicts.
- **Cause:** Alerts and the map read only signed entries.
- **Fix:** While the own entry does not show the receiver's newest fix, alerts use that fix, and the map draws it from `position_source.unsigned_position`.
  Under a marked or retired key the entry may be another device's, so both positions raise alerts. The picture still holds only signed positions.
- **Cost:** The status has one more field. On a replaced device, the map shows that device in place of its replacement.
- **Tests:** `field/unsigned_position.rs`, `unsigned_fix_alerts_beside_the_entry_unless_it_supersedes_it`, and "the own unit is at its receiver's position while the node cannot sign".
