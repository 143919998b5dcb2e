# The script that takes out defences no longer built

Found by a model that ran `tools/remove_defences.py`, which CI did not run. All figures are from `sim`, with seeds 1 to 3.

- **Cause:** One edit called a method that had been removed.
- **Fix:** The edit is corrected. `.ci/checks/defences` compiles all edits and runs each scenario with its defence. The script builds the dev profile, which is optimized.
- **`missed-hop-key` passed without the fallback key.** Its revoked drone held the records and stayed on the old key, so it could pass them on. It is now on the side
  that misses them, and each seed has 34 violations without the defence and none with it. This change has not been reviewed.
- **Open:** 15 of 17 rows are as expected. Without their defences, `blackhole` has no violation, and `leech` 188, 0 and 0.
- **Failed attempts:** Four or six blackholes, and longer runs, fail in no more seeds. More leeches do, and also with the defence: three make 0, 0 and 60 updates
  late at 400 kbit/s, and two on each side 1,075, 771 and 91.
