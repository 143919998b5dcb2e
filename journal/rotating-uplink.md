# How a run reaches a bundle

The ideas in the `rotating-*` entries were tried in the product under `sim`, and not in the mesh model. The model
has no frame signatures, records or learned ranges, and those caused most of the trouble. Unless stated, figures
are late pairs of 600 units in runs of 22 to 45 s, on seeds 1 to 10. Several rows combine changes; they say so.

## Problem

The first version followed the design: an uplink had tags for a primary collector and two backups, and a backup
bundled what no bundle had brought after 300 ms. It passed `incident-600` (p99 1386 ms) and was bistable everywhere
else. Once the channel was full it stayed full: 50 to 130 bundles a second in place of 12, two thirds of them with
fewer than six members, and 35 to 45% of the channel spent by nodes outside the current plan. A bundle costs 64
bytes before its first member and a member costs 9, so the stream doubled exactly when there was no room for it.
The backups were a failure detector on a timer, which invariant 2 forbids.

## Options

| Option | Result (seed 1) |
| --- | --- |
| Backups on a timer | `jam-surge` 264,811 late; `burst` 3,986; `relay-churn` 600; `incident` p99 1430 ms |
| One collector. A lost run is replaced by a new signature in the next slot | `jam-surge` 63,670; `burst` 0; `relay-churn` 0; `incident` p99 935 ms |
| The same, with retries only when the channel has slack (and lateness in the congestion measure) | `jam-surge` 7,128; `fading` 1,083,126 to 6,321 |

A new signature costs the same airtime as a repeat, and it joins the next slot's bundle where a repeat would need
one of its own. A collector bundles at most every 250 ms, so the number of bundles has a bound.

## What went wrong on the way

- A token bucket for repeats looked like a bound. Its burst of 12 frames, times 600 nodes, was 3.4 s of an IP
  channel, and it was empty just when a surge ended. Repeats are now bounded for each run, with no state.
- Retries without evidence that others get through made 2,266 uplinks in the second second of an IP cold start.
- Stopping sensed repeats under congestion lost a tenth of the runs, because polls then wait behind data. The sensor
  is most accurate on a busy channel. It is now ignored only where most dwells are silent.
- A node that no honest origin should have chosen first published after a fixed wait, so one flooder made 439
  bundles a second. Dropping such uplinks lost honest runs whenever plans differed. A random wait, which the first
  publisher ends, serves both.
- In a small mesh a blackhole is in every plan. An origin now avoids a collector that lost two of its runs.
