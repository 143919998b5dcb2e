# An old acknowledgement hid a new or escalated alert

Found by a model that tested the map. A crew that re-entered burned ground while the tab was offline, and two hovering drones that turned onto a collision course, read "acknowledged".

**Cause.** An alert kept its `raised_time` from inside to near and back, and the map knew no escalation but a change of kind.

**Fix.** A change of kind has a new `raised_time`. An acknowledgement stores a conflict's severity (under 40, 20 and 10 m, then within 10 s), and ends at a higher one.
An alert without a `raised_time` loses its acknowledgement at a gap in polling.

**Regression.** Another model found that a conflict that eased from 8 s to 21 s stayed acknowledged at 3 s, because the hysteresis was a whole level.
It is now a quarter of each limit.

**Cost.** A pair that hovers at one of those distances can need a second acknowledgement.

**Tests.** `each_entry_into_burned_ground_has_its_own_raised_time`, and "an acknowledged conflict returns each time that it escalates" and "only an alert with a raised time stays acknowledged across a gap in polling" in `edited-answers.test.js`.
