# A stall of the link, or one wrong time, misdated an autopilot's positions

Found by a model that did not write the code, with a mock autopilot against unchanged nodes.

- **Symptom:** After a stall of 0.2 s between GPS_RAW_INT and GLOBAL_POSITION_INT, 5 s of fixes were dated 0.2 s late, so
  5 m off at 25 m/s. One GPS_RAW_INT that was 18 s ahead moved the node's clock, and hid the drone for 23 s.
- **Cause:** The latest of ten samples of the boot time dated every position. A sample took the local wait for the next
  position as time that had passed on the autopilot.
- **Fix:** The uptime at a receiver's message is estimated from the messages before and after it, and the estimate that
  cannot date a position late counts. A sample more than 0.5 s ahead of the median is ignored.
- **Cost:** A real step forward in the receiver's time shows after six messages. Dropping only the single latest sample
  was tried first, and two wrong times defeat it.
- **Tests:** `stall_of_the_link_dates_no_position_wrongly`, `a_few_wrong_receiver_times_date_no_position`.
