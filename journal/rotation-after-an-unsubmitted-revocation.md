# A rotation after an unsubmitted revocation left the lost device the hop key

- **Found by:** a model tester, on real processes.
- **Symptom:** After `revoke X` and `rotate X`, only the second file was submitted. Every node showed X as `replaced`, and the lost device read all positions until its replacement started.
- **Cause:** `rotate` issues no hop key for a unit that the authority has revoked, and its file lacked the revocation's.
- **Fix:** That file now has [only the revocation's hop key](replacement-carries-another-units-hop-key.md), unless a later one supersedes it. Nodes then hold the rotation back until a neighbour has the key, as for any other.
- **Cost:** The file is a few hundred bytes longer. If it repeats a key with a later `--at` than one that is in use by then, a node can [report a conflict](false-report-of-a-second-authority.md).
- **Follow-up:** The file of a second authority now conflicts twice, and the status named another record than `submit` did. Both name the first.
- **Test:** `rotation_of_a_revoked_unit_carries_the_hop_key_that_locks_it_out`.
