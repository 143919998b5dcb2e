# Traffic reports kept an autopilot's height offset after its reboot

Found by a model tester, on unchanged nodes with a mock autopilot.

- **Symptom:** A drone read its position from NMEA. Its autopilot had drifted by 35 m, rebooted, and no longer sent GLOBAL_POSITION_INT. A level drone was reported 35 m above it for good.
- **Cause:** The offset to the estimate had no timeout.
- **Fix:** It ends at a fix that comes 10 s after the last estimate. The geoid separation then serves, as for an autopilot that never sent one.
- **Cost:** An autopilot that stops the stream without a reboot gets altitudes that ignore its drift. Nothing tells the two apart [until estimates resume](height-offset-lost-in-a-stall.md).
- **Test:** `height_offset_ends_once_the_autopilot_sends_no_estimates`.
