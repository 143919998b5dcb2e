# Slow MAVLink streams were never requested

Found by models that did not write the code, with mock sources against unchanged nodes.

- **Symptom:** A drone whose autopilot had a fix at slow default rates read `no_fix` a quarter of the time. After a
  reboot during a link outage, it stayed `stale`.
- **Cause:** Streams were requested only after 3 s without any fix. A reboot was recognized only by an uptime that
  stepped back.
- **Fix:** All streams are requested on connecting, and each again when under 60% of its messages arrive in 3 s. An
  uptime that falls 2 s behind the monotonic clock discards the boot time.
- **Cost:** An autopilot that cannot keep a rate is asked every 3 s.
- **Tests:** `streams_are_requested_on_connecting_and_when_they_are_slow`,
  `reboot_during_a_link_outage_discards_the_boot_time`.

**Regression**, found by a model that tested the fix on running nodes: the requests on connecting slowed faster streams on a
shared link. The node now first counts for 1 s from the autopilot's first message, and restarts its count after an outage
(`fast_streams_are_not_slowed_on_connecting_or_after_an_outage`). A missing stream is requested up to 2 s later than before. A silent
autopilot is still asked for all streams.
