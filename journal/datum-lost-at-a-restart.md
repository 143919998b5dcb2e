# A restart, or a second receiver, hid the datum

These were recorded limits of [two](datum-lost-at-reconnection.md) [fixes](gpsd-held-height.md).

- **Symptom:** A NAD27 unit was 83 m off from its node's start until the next DTM. While gpsd served several receivers, a datum or a 2D fix could go unnoticed.
- **Cause:** Only memory held the datum. Sentences name no device, so they were ignored beside a second receiver.
- **Fix:** The empty file `state/other-datum` makes a start wait for the datum, as a reconnection does. Through gpsd, any device's other datum refuses
  the positions for 65 s, and any device's 2D GSA withdraws the heights for 5 s.
- **Cost:** Such a unit has no fix for up to 30 s after a start. A second receiver on gpsd can cost a good one its fix or its height.
- **Tests:** `positions_await_the_datum_after_a_restart`. [A connection for each receiver](gpsd-second-receiver.md) has since replaced the rules for several.

**The first declaration.** Until its first DTM, a NAD27 receiver sends the same bytes as one on WGS 84 that never sends a DTM, and most never do. No rule on those bytes can refuse the first and show
the second. Waiting would cost every such unit over 30 s at its first start, against a promise of 3 s. So the expected failure `positions_await_the_first_datum_of_a_receiver` could not pass, and was removed.

The node now changes the bytes: it sends NMEA's query sentence for DTM on connecting, after the first sentence, and every 5 s while another datum holds. A receiver that answers is right from that answer on, which
also ends the wait after an outage (`receiver_is_asked_for_its_datum_before_its_first_position`, with a mock; no real receiver was asked). For one that does not answer, or is behind gpsd, it is a limit.
