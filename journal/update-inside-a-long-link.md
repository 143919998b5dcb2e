# An update inside a long link was shown and never marked

- **Found by:** a model that did not write the code, on running processes. An insider sent an update, and 3 s later one whose link skipped that slot. Both were shown.
- **Cause:** Linked runs were refused only while live, and the history is searched as if a link spanned one slot.
- **Fix:** A bundle with a link that skips a slot is compared with the held runs in the last 32 slots of its link, and refused at any age.
  An honest unit starts a segment after a skipped slot.
- **Cost:** None.
- **Test:** `an_old_bundle_is_refused_if_a_link_skips_a_slot`, `an_update_inside_a_long_link_is_proved`.
