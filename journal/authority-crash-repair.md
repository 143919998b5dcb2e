# The manual's crash repair issued one hop key epoch twice

**Found** by a model that did not write the code, with the case `crash_in_repeated_revocation`.

**Symptom.** A repeated `revoke` was killed before it saved the authority. `authority list` showed the unit as revoked, from the first command, so the
operator renamed `OUTPUT.partial` and submitted it. The next revocation reused that epoch, nodes ignored it, and the lost device kept reading.

**Cause.** Only the operator decided whether staged output belonged to the saved authority, from a listing that cannot show it.

**Fix.** A command first writes `authority.key.pending`, with its output's path and the hash of the authority that it will save. Every command
compares that hash with the file, and renames or deletes the staged output. The staging name is now `OUTPUT.uncommitted`, so the old advice applies to nothing.

**Rejected.** Saving the authority first is simpler, but an interrupted `enroll` would then leave hundreds of units enrolled without keys.

**Second attempt.** A model that tested the fix ran the recovery before the output's disk was mounted, and it called the output complete. An output path that
had since been taken blocked every command. The recovery now says that the output is out of reach and that its staged copy is valid, and goes on
(`output_on_an_absent_disk_is_not_called_complete`).

**Cost.** Two more syncs for each command. `list` writes to the directory after a crash.

**Tests.** `killed_command_leaves_no_usable_output_and_no_copy_of_the_secret` and `recovery_keeps_staged_output_only_if_the_authority_was_saved`.
