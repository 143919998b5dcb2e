# What a revoked device does with the fallback key

- **Found by:** a model that read the threat model.
- **Cause:** The UDP radio accepted every kind of frame under that key. Forged requests could take all answers, so that a large key's other
  chunks were never sent, and junk left a stranded node 20 signature checks a second.
- **Fix:** Only records and key requests are accepted under it. Refused requests get the chunks in turn. An isolated node checks 1,000 records a second.
- **Left:** On a hopping radio, the device can jam the key. A stranded unit and an arbitrary neighbour share no other secret, and pairwise
  keys would need a common roster.
- **Test:** `revoked_unit_can_send_only_records_and_key_requests`, `forged_requests_keep_no_chunk_back_and_cost_little`, and the expected failure
  `missed_hop_key_is_recovered_while_the_fallback_key_is_jammed`.
