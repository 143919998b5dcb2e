# The package's manual had dead links, and loaded no new keys

Found by a model that tested the Debian package.

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| 25 links had no target. | The package lacked `journal/` and four files. | It has them, in 1 MB more. | `.ci/checks/package` checks the unpacked pages' links. |
| The installation steps left a running node on its old keys. | `systemctl enable --now` does nothing to a running service. | The manual restarts it. | None: CI runs no systemd. |
