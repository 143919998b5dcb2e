# An insider's tips cancelled the search for its fork

- **Found by:** a model that did not write the code, on running processes. After a heal, an equivocator answered each coverage with a tip of its own slot, under a salt that gave both
  branches one fingerprint. Nobody marked it.
- **Cause:** Any tip cancelled a node's pending tip of that update, and the author chooses the salt. A 12-bit collision takes 4,096 tries.
- **Fix:** A notice has a 64-bit digest of each key's updates, which also covers the notice's slot. A pending tip is dropped only if the digest equals the node's own and the author is
  another unit, or if the node queues evidence. A contradicted notice does not count as a repeat of another, and a series of useless ones restarts no backoff.
- **Failed attempt:** Ignoring only the signer's own tips. A colluder then sent them, with the same result.
- **Cost:** 8 bytes for each key in a notice of tips. Five seeds of `hard-heal-600` had 1.09 million late pairs, against 0.96 million, and single seeds differ tenfold.
  A signer that prepares a collision, with about 2^38 hashes, can still cancel tips, for the 3 s in which one planned slot's notices are valid.
  A 128-bit digest would prevent that. It raised the load after a blackout past the limit of `deadline_and_load_are_normal_as_soon_as_a_blackout_ends`, so only a steady channel has it:
  a steady node sends 16 bytes, and drops its own tip for no fewer (`a_short_digest_cancels_no_pending_tip_on_a_steady_channel`). `a_short_digest_cancels_no_pending_tip_under_congestion` is the expected failure.
- **Test:** `a_colluders_tip_with_a_colliding_fingerprint_cancels_no_pending_tip`.
