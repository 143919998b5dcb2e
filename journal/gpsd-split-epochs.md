# One lost sentence cost a gpsd unit its velocity or its fix for good

Found by models that did not write the code, with mock sources against unchanged nodes, and with gpsd 3.22.

- **Symptom:** After one truncated epoch, gpsd sends two reports for every later epoch. The node then had no velocity,
  or no fix.
- **Cause:** The first report has a speed without a track, which counted as the velocity, or mode 0 (unknown), which
  counted as a lost fix. The complete report was discarded.
- **Fix:** Only a usable velocity counts as that part, and a report of mode 0 is skipped.
- **Cost:** A speed under 1 m/s without a course, formerly 0.25 m/s, counts as rest, so that a slow receiver does not
  keep epochs waiting.
- **Tests:** `gpsd_epoch_that_is_split_into_two_reports_is_complete`.
