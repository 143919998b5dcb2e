# A revocation hid a mark and an unchecked crew

- **Found by:** a model that did not write the code, on running processes. A node that started after a lost crew was revoked gave
  a complete all-clear, while its peers had that crew in burned ground. Revoking a marked unit cleared its `untrusted` alert.
- **Cause:** `never_heard_count` left revoked units out. The alert tested the trust, in which a revocation outranks a mark.
- **Fix:** Every unit without an update is counted, and the alert follows the marked key.
- **Cost:** A revoked spare that never ran is counted for good.
- **Test:** `revocation_hides_neither_a_mark_nor_an_unchecked_unit`.
