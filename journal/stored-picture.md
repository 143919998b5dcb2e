# The picture across a restart

## Problem

In `regressions/sequence-decreases.toml`, nodes that restarted on an intact disk showed a silent unit 26 slots older than
before: 3 violations in 65,111 checks. Their neighbours' digests agreed on the older head. Separately, a node restarted
alone listed no position for over 30 s, which read as an all-clear.

## Options

Only the last was built. The others were rejected by reasoning, without measurements.

| option | result |
| --- | --- |
| A durable upper bound on the slots that a boot may show | One number, but a unit that falls silent just below the bound can never be shown again. |
| A periodic snapshot | It is seconds behind, so it is no bound. |
| `pwrite` of each batch before it is published | Exact, but each call can wait for the file system's journal on the protocol thread. |
| A writer thread ahead of the display | Exact, but adds two context switches to every display on a contended machine. |
| **A memory-mapped table of the last shown entries** | Exact after a kill, with no system call for a write. One `unsafe` line. |

The table is both the bound and the stored picture. It takes 160 bytes a unit, and is synced every 4 s. The scenario now has
0 monotonicity violations in 65,108 checks.

## Consequences

- An old copy of a disk looks intact, so a stored entry has no `sequence` in the API, and the hold-back stays.
- A node whose stored entry is newer than every connected node's keeps it. The checker first excused that from the rule for
  silent units. The contract has no such exception, so [a review](checker-review.md) removed it.
- The first write to a page after a sync faults, which can wait for a stalled disk. An I/O error there is a SIGBUS, after
  which the node restarts. Neither was provoked in a test.

## A node that restarts alone

A lone node verified its own history, heard no objection, and released those heads about 10 s after its start. That cleared
`is_from_before_restart` although no neighbour had confirmed anything. The browser test caught it only at times, presumably because its
unit's last update must have reached the history file before the kill. It now also checks a crew that fell silent earlier, which lost
its flag in the reproduction.

| option | result |
| --- | --- |
| Release no head while alone | It hid the silent units of a state directory from 937a18a, which has no stored picture. |
| Require an agreeing digest | Not built: a mesh's only forwarder may hear none. |
| **Show the head flagged, and keep it held back until there is contact** | A digest or another unit's new update is contact. The wait for objections starts anew with it. |
