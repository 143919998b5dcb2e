# Every local user could read the TAK Server's password

**Found** by a model that did not write the code.

**Cause.** The package and `authority enroll` created `node.toml` with mode 0644.

**Fix.** The package gives it to `root:firemesh` with mode 0640, also at an upgrade, and the authority writes it with 0600. A node reports a file with a password that others can read, and runs on, because
a refusal would take a unit off the air.

**Cost.** With the package, `history` and `incident export` need `sudo` for the configuration too, as they did for the state directory.

**Tests.** `password_that_others_can_read_is_reported`, and `.ci/checks/package`.
