# A retired unit that was never switched on is overdue after the upgrade (open)

- **Found by:** a model tester, on real processes. It is a cost of [the list of retired units](upgrade-loses-old-retired-positions.md).
- **Cause:** The disk of 937a18a is the same for an unused unit and for one whose position has expired, so no fix keeps the true alerts.
- **Test:** None is marked. It would have the input of `retired_unit_whose_position_may_have_expired_is_overdue_also_after_a_restart`, and the opposite assertion.
