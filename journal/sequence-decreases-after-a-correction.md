# A sequence number decreased after a time correction

Listed by a model as a cost of [the recovery from a wrong time](future-update-passed-on-later.md). After a fleet's time was corrected back, `/v1/picture`
served lower sequence numbers than before.

**Cause.** The number is the signed slot. Corrected updates have lower slots, and refusing them would freeze each unit for as long as the error.

**Fix.** The node keeps the highest number that it has shown for each unit, in the picture file too. An update below it is shown with its position, age
and condition, and a null `sequence`.

**Cost.** After a shared error of an hour, `sequence` is null for an hour, so a client must judge freshness by `age_ms`. Each copy in the picture file grows by 16 bytes.

**Tests.** `picture_has_no_lower_sequence_after_a_correction_or_a_restart`, `sequence_number_does_not_decrease_after_a_correction` in `firemesh-node/tests/stored_ages.rs`, and `last_entries_are_read_back_in_their_own_incident_only`.
