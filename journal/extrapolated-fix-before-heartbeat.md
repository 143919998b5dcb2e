# PX4's extrapolated position was signed after each reconnection

Found by models that did not write the code, with mock sources against unchanged nodes.

- **Symptom:** For up to 1 s after a reconnection, fix type 8 was `live`.
- **Cause:** Type 8 is a fix except on PX4, and an autopilot of unknown make counted as not PX4.
- **Fix:** Type 8 is a fix only after a heartbeat of another make.
- **Cost:** Up to 1 s without a fix after connecting, for a PPP receiver.
- **Tests:** `fix_type_8_is_no_fix_before_the_first_heartbeat`.
