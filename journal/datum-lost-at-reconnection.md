# A reopened link forgot the receiver's datum

Found by a model that did not write the code, and reproduced on an unchanged node.

- **Symptom:** A NAD27 receiver sent DTM every 30 s. After a reconnection the unit was `live` and 83 m off until the next one.
- **Cause:** Each connection had a new decoder, which assumes WGS 84. gpsd's decoder did the same.
- **Fix:** After another datum, a new connection has no fix until a datum is declared, or for 65 s of positions. Keeping the old offsets
  would be wrong for good if the receiver had been replaced by one that sends no DTM.
- **Cost:** Such a unit has no fix for up to 30 s after a reconnection, and for 65 s after that replacement.
- **See also:** [the same at a restart](datum-lost-at-a-restart.md).
- **Test:** `positions_await_the_datum_after_a_reconnection`.
