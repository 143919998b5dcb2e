# Each later command delayed an earlier revocation

- **Found by:** a model that tested the operator's tools. With 300 rotated units and a `revoke` each second, a revocation took 12.9 s over three hops.
- **Cause:** A revocation waited at its first node until a neighbour had the newest hop key, and each command brought a newer one.
- **Fix:** It waits for the key that was submitted with it, or any later one.
- **Test:** `revocation_does_not_wait_for_the_hop_keys_of_later_commands`.
