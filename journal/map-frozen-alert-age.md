# An alert's age froze while the node was down

Found by a model that tested the map. The alert said "no position for 35 s" beside 98 s in the roll call, and a conflict kept "49 m apart now".

**Cause.** Only the units were aged by the time since the request.

**Fix.** `computeReport` ages the alerts for the list and the card. A closest approach counts down, and then reads "20 s ago".

**Test.** "the ages of alerts grow while the node does not answer" in `edited-answers.test.js`.
