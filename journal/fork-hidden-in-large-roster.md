# A coverage omitted the last units of a large roster

- **Found by:** reading the code. It was not shown on running processes.
- **Cause:** A coverage took two bits for each enrolled unit, held or not. Above about 4,000 it exceeded a frame and was cut, so that a fork
  of a unit with a higher id got no tips.
- **Fix:** A series of units that are not held is written as its length.
- **Cost:** One bit for each such series.
- **Test:** `a_few_units_of_the_largest_roster_take_few_bytes`.
