# A message without a time never ended, and a wrong time deleted messages

- **Found by:** models that did not write the code, on real processes of 0.5.0.
- **How it showed:** An order from before the first GNSS time asked for its acknowledgement again 25 hours later. An `off_shift` without a time, or with one a day ahead, hid the next shift's silence.
  Five seconds of a wrong first time deleted a lone crew's zones and orders from its disk.
- **Cause:** Nothing dated such an order, the rest was computed from the message's time alone, and expiry deleted under any time.
- **Fix:** The signer dates its orders and texts through the existing correction. An expired correction stays as a tombstone, because a node that was away may hold the undated version.
  A stored stand-down that is undated or in the future ends at the next start. Under a time that the system clock contradicts and no neighbour confirms, expiry only hides.
- **Tests:** `every_stored_message_is_shown_and_an_undated_order_gets_a_date`, `undated_order_does_not_return_after_its_dated_version_has_expired`, `next_start_ends_one_without_a_time_or_from_the_future`,
  `what_expires_under_a_doubted_time_returns_with_its_answers_when_that_is_corrected`.
- **What lost:** expiry by the signer's system clock. One that is a day behind would lose the order unseen.

**Cost.** A restart ends an undated stand-down however short the rest. A lone node with a wrong system clock shows what it has hidden after each start, until it has a time.
