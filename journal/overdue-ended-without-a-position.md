# An update without a position ended an overdue alert

Seen by a model that did not write the code, on unchanged nodes.

- **Symptom:** A unit whose receiver had given no time was overdue. It got the time and no fix, and the alert ended for another 30 s.
- **Cause:** The age of a unit without a position started again at its first update.
- **Fix:** It goes on from the uptime in the unit's notice.
- **Test:** `first_update_without_a_position_does_not_end_an_overdue_alert`.
