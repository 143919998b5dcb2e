# A retired key could replace the last position that honest nodes pass on

- **Found by:** a model that read the code, and shown in a unit test.
- **Symptom:** An insider sent a run under a stolen, retired key. No entry moved, but every honest node forwarded it, and then served it in place of the true last position.
  So the insider chose that position at all later nodes, wherever they joined.
- **Cause:** Only the picture refused a retired key. The ledger took the latest slot.
- **Fix:** Under a retired key, a head does not advance past the unit's entry.
- **Test:** `retired_key_does_not_replace_the_last_position_that_a_node_passes_on`.

## Open

A node without an entry still shows, flagged, what an insider sends before it has one, and passes that on. Test: `insider_cannot_choose_the_first_position_under_a_retired_key`, an expected failure.
The same bytes come from an honest neighbour that alone heard the crew, so each rule that refuses them loses a true last position:

- **A time limit.** No record has the time of a retirement, and a thief can sign any earlier slot. It would also refuse a crew that worked on, out of range of its revocation.
- **Two senders.** A node at the end of a chain has one.
- **A vote.** Honest nodes stop at different slots, because the record reaches them at different times. Digests that compared those heads would never agree.
