# An altered proof verified

- **Found by:** a model tester. With a padding bit flipped and the checksum recomputed, `proof verify` exited 0 and printed the same updates.
- **Cause:** Signatures cover the updates, not their encoding.
- **Fix:** An export has zero padding, and a file must equal the export of the proof that it holds. That also refuses overlong integers and unused certificates.
  The radio form still takes any padding, or a rogue could evade its mark by setting it.
- **Cost:** Up to seven more decodings of each bundle in an export or an offline check.
- **Limit:** Anyone can write another proof from the same signed updates, for example with the bundles swapped. It verifies, because it proves the same conflict.
- **Tests:** `exported_proof_with_a_flipped_bit_and_a_correct_checksum_is_refused`, `proof_that_arrived_with_padding_bits_set_is_exported_without_them`.
