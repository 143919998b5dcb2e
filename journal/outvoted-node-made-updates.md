# An outvoted node reserved slots and retired its key

Found by a model that tested real processes, with one node of six whose receiver was ahead at boot. It signed nothing, but:

- It reserved the wrong slots. After a restart it was silent for 27 s when they came.
- It made updates under its scheduled key, so the daemon erased the key in use. After a restart it read `key_retired`.

**Cause.** Being outvoted withheld only the signature.

**Fix.** While its time is in doubt, a node reserves no slot and makes no update. That is while it is outvoted, and during the hop key check if the system clock disagrees.

**Cost.** An outvoted node's picture has only its own position from before the boot. With a wrong system clock, the first update follows the hop key check by one disk write.
A node that hears no peer still signs under its receiver's time, with both effects.

**Test.** `slots_of_an_outvoted_time_are_signed_after_a_restart`.
