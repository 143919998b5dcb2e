# An insider could make a node blame an honest sender

Found by a model that read every call of `blame_sender` and `reject_data`, after [a proof that grew](proof-grew-past-its-limit.md). Each was shown in a unit test, not on real processes.
The rule is now that a node sends only the bytes that it has checked, and blames only for a check that depends on those bytes and their certificates alone.

| How | Cause | Fix | Test |
| --- | --- | --- | --- |
| The insider stores junk under the id of a collector's next bundle. The collector signs and pushes the junk. | `Store::insert` kept the held bytes, and the caller made them live. | It replaces them. | `a_collector_sends_its_bundle_and_not_a_stored_item_with_the_same_id` |
| Its fragments have the ids in an honest sender's parity window, and make an invalid record. | Fragments that a sender named by id counted as its own. | They complete a record, but bring no blame. | `a_sender_is_blamed_only_for_fragments_whose_bytes_it_sent` |
| It sends a cut or oversized bundle that is just too old to be checked for that. A node pushes it as a head, to one whose clock is behind. | The check depends on the listener's clock. | The bundle is refused without blame. | `a_cut_run_that_is_live_only_by_the_listeners_clock_brings_no_blame` |
| Colluders send a head of over 30 kB, on a radio with the shortest frames. | Its fragment count overflowed a byte. | `MAX_ASSEMBLY_BYTES` fits 255 fragments. | `the_longest_assembly_has_valid_fragments_on_the_shortest_frames` |

**Cost.** A sender of cut runs is no longer ignored. Each costs a decoding, and no signature check.
`a_bundle_that_fits_no_notice_of_evidence_is_refused` now asserts that the bundle is not stored, where it asserted the blame.

## Open

Item ids and fragment checksums have 31 free bits. An insider that finds a triple collision, and whose victim loses the right frames, can make one sender's fragments of two valid proofs, or its
parity, combine into invalid data. Longer ids would cost airtime in every digest. Without blame for such data, invalid signatures would have no limit.
`parity_yields_only_items_that_its_sender_combined` is the expected failure. Its items are junk, for which 2^24 hashes sufficed. A salt of the listener's does not help, because the ids are on the wire.
