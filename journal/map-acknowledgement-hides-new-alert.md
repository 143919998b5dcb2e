# An old acknowledgement hid a new or escalated alert

Found by a model that tested the map. A crew that re-entered burned ground while the tab was offline, and two hovering drones that turned onto a collision course, read "acknowledged".

**Cause.** An alert kept its `raised_time` from inside to near and back, and the map knew no escalation but a change of kind.

**Fix.** A change of kind has a new `raised_time`. An acknowledgement stores a conflict's severity (under 40, 20 and 10 m, then within 10 s), and ends at a higher one.
An alert without a `raised_time` loses its acknowledgement at a gap in polling.

**Regression.** Another model found that a conflict that eased from 8 s to 21 s stayed acknowledged at 3 s, because the hysteresis was a whole level.
It is now a quarter of each limit.

**Cost.** A pair that hovers at one of those distances can need a second acknowledgement.

**Tests.** `each_entry_into_burned_ground_has_its_own_raised_time`, and "an acknowledged conflict returns each time that it escalates" and "only an alert with a raised time stays acknowledged across a gap in polling" in `edited-answers.test.js`.

## The node numbers occurrences and escalations

The browser's inference failed twice more, and is deleted with the last two of those tests.

- A page that was offline while two drones backed off to 57 m and closed in again saw the same severity before and after. No rule in a browser can know what it has missed.
- Two drones parked 8 m apart were at the highest severity, 8 m in 0 s, so flying one into the other changed nothing.

The alert pass runs every second whether or not a page polls, so it now counts. An acknowledgement is the pair of `occurrence_id` and `escalation_count`.

| Choice | Rejected | Why |
| --- | --- | --- |
| 64 random bits for each boot, and a counter | A stored counter, or the boot's time | An old or empty disk repeats the first, and a wrong clock the second |
| A restart is a new occurrence | Keeping acknowledgements across it | The node has missed what happened meanwhile, as the page had |
| Three measures for a conflict, each with its own hysteresis | One ordered severity | Any single order has a top that a harmless state can occupy |
| The least distance within the look-ahead | The closest approach at any time | 0.25 m/s of noise predicts 0 m in 200 s for drones that hover 55 m apart |
| Doublings of a crew's depth | Fixed steps | Steps of 50 m would need 16 acknowledgements on the way to 787 m, against 5 |

**Cost.** A pair that drifts together needs a tap at each limit. The alert log does not record escalations.

**Tests.** `escalations.rs` in `firemesh-alerts`, and `alerts.test.js`, which moves units under the node's own alert pass.
