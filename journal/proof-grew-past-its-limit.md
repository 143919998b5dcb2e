# A proof grew past its limit when a node passed it on

Found by a model that tested real processes. Three insiders sent one node a valid proof of 19,690 bytes, whose surveys used a shorter code than
`write_units` picks. The node marked the key and encoded the proof again, in 21,390 bytes. Its neighbours refused that and ignored the node for 10 minutes.
The export did not verify, and the mark was gone after a restart.

**Cause.** A bundle has many encodings. `MAX_PROOF_BYTES` was checked on one, and another was sent and stored.

**Fix.** A proof keeps the bytes that were checked. **Cost:** up to 20 KiB of memory for each mark.

**Test.** `a_proof_is_sent_and_exported_as_it_was_received`.
