# A revoked device that was away does not learn of it while its hop key works (open)

- **Found by:** a model tester, on real processes.
- **Symptom:** After `revoke --at`, a device that was out of range returns and still reads `signing` after 70 s. The others show it as `revoked`, and drop its updates.
- **Probable cause:** Neighbours refuse its pulls, and send the revocation only for a key request, which it sends once the hop key has changed. This was read, not traced.
- **Not tried.** It needs a new answer to a revoked sender, with a limit on its rate.
- **Test:** `returning_device_learns_of_its_revocation_before_the_hop_key_changes`, an expected failure.
