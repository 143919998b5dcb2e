# A roster of 8,192 units exceeded 64 MiB

- **Found by** a model that ran a node with the largest roster. Idle, it took 92 MiB.
- **Cause.** The node built a verification table for every key at its start, although no channel carries that many units.
- **Fix.** Above 2,048 keys, each table is built in its key's first check. That node then peaked at 39 MiB.
- **Cost.** With such a roster, a node's first checks take 0.2 ms more for each running unit. Each unit that it has ever verified since its start keeps 7 kB.
- **Test.** `a_roster_beyond_any_running_fleet_builds_no_tables_in_advance`.
