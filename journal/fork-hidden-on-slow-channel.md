# On a slow channel a coverage got no tips

- **Found by:** a test of a one-way contact at 60 kbit/s, in virtual time.
- **Cause:** An author's burst was 0.12 s of airtime. Its coverage alone overdrew that, so the tips that it asked for were refused.
  A member's backoff of 100 frame times could also take most of the 10 s.
- **Fix:** The burst is at least three full frames from every member, and that part of the backoff at most 2.5 s.
- **Cost:** On a slow channel each author, a rogue too, can cause that much airtime once. Its rate is unchanged.
- **Test:** `fork_is_marked_after_a_one_way_contact_on_a_busy_channel`.
