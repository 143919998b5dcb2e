# A signer could hide a fork behind a hash collision

- **Found by:** reading the code. A collision takes 2^64 hashes, so it was not shown on running processes.
- **Cause:** Updates were compared by their 128-bit hash. Two colliding runs share a signature, and counted as one.
- **Fix:** The collision is itself the proof. Updates, held runs and tips are compared by all 256 bits of BLAKE3, and the signature still covers 128.
  To frame a unit with such a pair is to find a second preimage, which would forge its updates anyway. No format changes, and every earlier proof still verifies.
- **Not chosen:** Signing 256 bits would double the cost of verification and invalidate stored bundles.
- **Cost:** 16 bytes of memory for each decoded update and each run in the ledger.
- **Test:** `different_updates_with_one_hash_conflict`, which overwrites a hash. No test takes a collision through the ledger.
