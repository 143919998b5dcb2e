# A node with the revocation in its roster took a position signed after it

- **Found by:** a model tester, on real processes. It was a regression of [the fetch of last positions](last-position-missed-while-away.md).
- **Symptom:** A node booted with a new `roster.bin`, and replaced a lost device's last position with one signed 44 s after the revocation. An honest node that was out of range had taken it.
- **Cause:** The fetch accepted slots up to the record's arrival, which was the boot.
- **Fix:** The fetch is undone. Leaving out the roster's records was tried first, and a node that learned of the revocation over the air still did the same.
- **Test:** `node_that_boots_with_the_retirement_in_its_roster_takes_no_position_signed_after_it`.
