# What a revoked device does with the fallback key

- **Found by:** a model that read the threat model.
- **Cause:** The UDP radio accepted every kind of frame under that key. Forged requests could take all answers, so that a large key's other
  chunks were never sent, and junk left a stranded node 20 signature checks a second.
- **Fix:** Only records and key requests are accepted under it. Refused requests get the chunks in turn. An isolated node checks 1,000 records a second.
- **Left:** On a hopping radio, the device can jam the key. No common key can replace it: the stranded unit's secrets predate the revocation, so
  any that the whole fleet held then, the revoked device held too. A subtree key that it lacks is not shared with an arbitrary neighbour. With pairwise keys, the unit must guess which
  of 600 is in range and when it listens, which takes minutes at one window a second. A fix needs a rendezvous key for each subtree inside every hop key record,
  and neighbours that leave the mesh to visit each. It was not built.
- **Test:** `revoked_unit_can_send_only_records_and_key_requests`, `forged_requests_keep_no_chunk_back_and_cost_little`, and the expected failure
  `missed_hop_key_is_recovered_while_the_fallback_key_is_jammed`.
