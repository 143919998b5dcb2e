# New alerts arrived out of view

Found by a model that tested the map. After an acknowledgement the list scrolled to its end, and a new "Inside burned ground" was off screen.

**Cause.** The acknowledged row stayed the browser's scroll anchor, and nothing showed a new alert.

**Fix.** The list has no scroll anchor. A new or returned alert stays above the older ones for 10 s, and the list scrolls to it.
Scrolling alone could have left an unattended display on a minor alert, with an urgent one off screen.

**Cost.** A new alert interrupts someone who reads further down.

**Test.** "an acknowledgement does not scroll the list, and a new alert of any urgency comes into view" in `edited-answers.test.js`.
