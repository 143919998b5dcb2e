# A node with the revocation in its roster took a position signed after it

- **Found by:** a model tester, on real processes. It was a regression of [the fetch of last positions](last-position-missed-while-away.md).
- **Symptom:** A node booted with a new `roster.bin`, and replaced a lost device's last position with one signed 44 s after the revocation. An honest node that was out of range had taken it.
- **Cause:** A roster's records opened a window, whose limit was the slot of the boot, although the node had never trusted the key in that boot.
- **Fix:** The records of the roster and the disk open no window.
- **Cost:** Such a node keeps its earlier position of the unit, or on an empty disk the first answer. `node_that_boots_with_the_retirement_in_its_roster_gets_the_last_position` is an expected failure.
- **Rejected:** A limit by the hop key's activation time. It is 15 s or any `--at` after the revocation, and a roster does not pair the two.
- **Test:** `node_that_boots_with_the_retirement_in_its_roster_takes_no_position_signed_after_it`.
