# New alerts arrived out of view

Found by a model that tested the map. After an acknowledgement the list scrolled to its end, and a new "Inside burned ground" was off screen.

**Cause.** The acknowledged row stayed the browser's scroll anchor, and nothing showed a new alert.

**Fix.** The list has no scroll anchor. A new or returned alert stays above the older ones for 10 s, and the list scrolls to it.
Scrolling alone could have left an unattended display on a minor alert, with an urgent one off screen.

**Regression.** Another model found that ten minor alerts, 0.7 s apart, did just that: the list scrolled to the newest pinned one, and stayed there.
It now scrolls only to its top, and the most urgent unacknowledged danger is pinned too.

**Cost.** A new alert interrupts someone who reads further down. Of more new alerts than fit, only the most urgent are in view.

**Tests.** "a series of new minor alerts leaves an unacknowledged danger in view" and "an acknowledgement does not scroll the list, and a new alert of any urgency comes into view" in `edited-answers.test.js`.
