# A flood of work stamps delayed certificates

- **Found by:** a model that read the threat model.
- **Cause:** All stamps and all tags shared 120 failed checks a second, which about two cores can fill.
- **Fix:** Tags have a budget of their own, as have stamps of 20, 22, 24 and 26 bits. A sender takes the level above the one that it sees exhausted.
- **Cost:** The highest level takes the sender about 2 s. A flooder with 8 billion hashes a second still fills it.
- **Left:** More levels would cost the sender over 10 s. A token that an earlier certificate commits to fails too: once it is on air, junk can carry it.
  A tag from the authority for each receiver would work, and needs a secret for each unit in a new identity format. It was not built.
- **Tests:** `a_flood_of_stamps_is_outbid_and_blocks_no_tag`, and the expected failure `certificate_is_checked_during_a_flood_of_the_highest_stamps`.
