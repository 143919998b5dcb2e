# A node that waited to sign had no banner

Found by a model that tested the map, with a hung disk and with keys that were not valid yet.

**Cause.** The banner knew only `storage_failed` and `key_retired`.

**Fix.** A node with a position source has the banner in every state but `signing`.

**Test.** "a node with a position source has a banner in every state in which it does not report" in `edited-answers.test.js`.
