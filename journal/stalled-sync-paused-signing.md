# One stalled sync paused signing

Found by a model that tested real processes. A counter write of over 1.5 s outlasted the reservation, and the unit's updates were late until it ended.

**Cause.** A restart must skip every reserved slot and sign within 3 s, so a reservation reaches only 2.5 s ahead.

**Fix.** The counter also names 5 s of further slots, the host's monotonic clock, and its offset to GNSS time. The node signs such a slot only once that clock has reached it,
under both the durable counter and the one in flight. A later process with the same clock skips what it reads at its own start, whatever its receiver says. Any other skips all.
After a failed write the extension ends, because either counter may be on the disk.

**Result.** During a stall of 5.5 s on real processes, a neighbour's entry was at most 0.6 s old, against 3.4 to 4.1 s. A killed node was current again after 2.5 s, as before.

**Cost.** Version 2 of the counter, with no further write. A host that reboots in under 5 s, or hides its boot id, signs up to 7.5 s after its last write. A stall of over 6.5 s still pauses signing.
The simulator names no monotonic clock, so its nodes use no extension.

**Tests.** `one_slow_write_does_not_pause_signing`, which now gives the signer a clock, `write_that_stalls_for_6_s_delays_no_update`, and three for the restart. One is the property
`no_slot_is_signed_twice_under_an_extension`, which fails without the check of the clock's id, of the counter in flight or of a failed write.
