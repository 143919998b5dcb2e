# TAK clients missed alerts

- **Found by:** a model that did not write the code, on running processes. A node without a fix sent neither conflicts nor "Alerts
  may be missing". With `interval_ms = 30000`, a conflict of 22 s was never sent.
- **Cause:** An alert was placed at its unit's position, and dropped without one. Alerts were looked up once in each interval.
- **Fix:** An alert without a position is sent at 0,0 with an unknown error. Alerts and the perimeter are looked up at least once
  a second.
- **Test:** `alerts_need_no_position_and_do_not_wait_for_a_long_interval`.
