# Late nodes need more CPU time (open)

**Found** by `run scenarios/incident-600.toml` on a virtual machine whose host took 2 to 32% of its time. [Performance](../docs/performance.md#real-processes) has the runs.
`aggregate` passed under a similar load, so the change of the default protocol made this worse.

**Cause, partly traced.** 600 nodes use about half of 32 cores, and 80 to 100% in their first seconds. Once they saturate, lateness adds work:

- Plans differ, so a slot has more and smaller bundles, and a node that is close to a deadline verifies without waiting for a batch. In a simulation with six times slower verification and
  stalls, a node ran about 7 jobs a second in place of 4, with 16 bundles in place of 13.
- Lateness leaves gaps, and the fork search then decodes stored bundles for every notice of tips. That was about 8% of the machine in one profile.

**Tried.** [One load at the start](certificates-before-the-first-fix.md) is gone, which did not end it. Three fixes per signature [save a third of the signatures](slack-for-the-deadline.md),
and have not been run as real processes. A notice of tips now decodes each stored bundle once at most, and stops at the first run that has the update.
The saving has not been measured, and the other kind of added work has no bound.

**Test.** None in CI, because it needs the whole machine. A real unit has a processor of its own.
