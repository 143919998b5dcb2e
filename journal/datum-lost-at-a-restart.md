# A restart, or a second receiver, hid the datum

These were recorded limits of [two](datum-lost-at-reconnection.md) [fixes](gpsd-held-height.md).

- **Symptom:** A NAD27 unit was 83 m off from its node's start until the next DTM. While gpsd served several receivers, a datum or a 2D fix could go unnoticed.
- **Cause:** Only memory held the datum. Sentences name no device, so they were ignored beside a second receiver.
- **Fix:** The empty file `state/other-datum` makes a start wait for the datum, as a reconnection does. Through gpsd, any device's other datum refuses
  the positions for 65 s, and any device's 2D GSA withdraws the heights for 5 s.
- **Cost:** Such a unit has no fix for up to 30 s after a start. A second receiver on gpsd can cost a good one its fix or its height.
- **Open:** Nothing announces a receiver's first declaration. Waiting for one would cost every receiver without DTM over 30 s at each first start.
- **Tests:** `positions_await_the_datum_after_a_restart`, `datum_and_2d_fix_count_while_gpsd_serves_several_receivers`, and the expected failure
  `positions_await_the_first_datum_of_a_receiver`.
