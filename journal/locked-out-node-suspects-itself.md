# A node without the hop key showed itself as suspect

Seen by a model that did not write the code.

- **Symptom:** After about 40 s in `waiting_for_hop_key`, a node flagged its own unit for frequent restarts.
- **Cause:** It signs nothing then, so every 16th update starts a segment, and each counted as a restart.
- **Fix:** Withheld updates reset the count.
- **Test:** `node_without_the_hop_key_does_not_suspect_itself`.
