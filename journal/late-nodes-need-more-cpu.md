# Late nodes needed more CPU time

**Found** by `run scenarios/incident-600.toml` on a virtual machine whose host took 2 to 32% of its time. Up to 91% of the pairs were late, where `aggregate` had passed.
Confining the run to 24 of the 32 cores showed it on demand: 79% late.

**Cause.** 600 nodes use over half of 32 cores, and all of them in their first seconds. Once they saturated, lateness added work, so they never caught up:

- Late bundles arrive one by one, and a listener checked each at once. Every check has a fixed cost of 1.3 ms.
- A bundle older than 2.6 s was compared with the history, which decodes dozens of bundles. So did every notice of tips, once for each slot. The protocol threads took 49% of the machine in place of 33%.

**Fix.** A listener pauses after a check for six times what that took beyond its estimate and 5 ms, up to 250 ms. A late bundle is compared with the history only if the ledger lacks its slots, or has a cut run of its unit.
A notice decodes each bundle once. One trial of a pause alone passed on 24 cores, as did both [runs](../docs/performance.md#real-processes) with all three.

**Failed attempts.** A pause after any check of over 8 ms also delayed the large, efficient checks at a start or a heal.
Removing [one load at the start](certificates-before-the-first-fix.md) did not end it. Three fixes per signature left 0.009% late, and the next run then no longer replaces a lost one in time.

**Cost.** A node with a slow or busy processor shows updates up to 250 ms later. The fork search still has no overall limit of CPU time.

**Tests.** `a_listener_with_a_busy_processor_checks_late_bundles_in_fewer_jobs`, `a_late_bundle_needs_the_history_only_if_the_ledger_lacks_its_slots`. The run itself needs the whole machine, and is not in CI.
