# A scheduled rotation skips a slot (open)

- **Found by:** a model tester, on real processes. With slots of 2 s, the unit's entry reached an age of 4.2 s.
- **Cause:** Nodes accept updates one slot ahead, so they make the new key current one slot early. It may not sign before its first slot, and the old one is refused.
- **Not tried:** The directory has one current key for each unit, which frames, tags and updates all use. A fix must accept two during that slot.
- **Test:** `scheduled_rotation_leaves_no_slot_unsigned`, an expected failure.
