# One intact authority is reported as a second copy (open)

- **Found by:** a model tester, on real processes.
- **Symptom:** `revoke X --at` and `rotate X` wait to be carried, while `revoke Y` takes effect. The first file then makes `submit` exit 2 with "an old or second copy of authority.key". The revocation still spreads.
- **Cause:** The hop key in use has an entry for X's replacement, and an entry does not name its key. Without that certificate, the node sees what
  [an authority that is behind](contradicting-records.md) causes: a revoked unit that can unwrap the newest key.
- **Fixed for revocations:** A file with a hop key [repeats the earlier revocations and readmissions](restored-authority.md). Test: `late_revocation_of_a_unit_with_an_unknown_replacement_is_no_conflict`.
- **Not fixed for `rotate --at`:** Only a key epoch in each entry tells them apart, which needs a new chunk format. Dropping the report would confirm rotations whose devices keep reading.
  Test: `late_file_of_a_scheduled_rotation_is_no_conflict`, an expected failure.
