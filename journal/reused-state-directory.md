# A reused device mixed two incidents' history

**Found** by a model that did not write the code, on running nodes.

**Symptom.** With keys of a new authority and the old state directory, `history --alerts` gave a unit the alerts of whoever had its id before. An export of
positions exited 1 for invalid signatures.

**Cause.** Only the picture file named its incident.

**Fix.** `state/incident` names the authority. A node with another one moves the files to a subdirectory, and moves them back if the first keys return, so
that installing the wrong keys by mistake loses nothing.

**First attempt.** A model that tested the fix found two faults. On a full disk the node exited, so the move now releases the reserve. A directory of an earlier
release has no such file, and was claimed by whichever keys started first. Its records and a few bundles are now verified, and foreign ones go to `incident-unknown/`.
Bundles alone missed a roster that lacks their units, and a counter that moved too could not be created again on the full disk.
An earlier release has no reserve, so the old `incident` file is removed, and writing the new one may fail.

**Cost.** The subdirectory is outside the disk limit. An earlier release's directory without a record or a readable bundle is still taken for the current incident's.

**Tests.** `state_of_another_incident_is_set_aside_and_comes_back`, and `incident_change.rs` in the node's tests.
