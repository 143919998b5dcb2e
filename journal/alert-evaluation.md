# Continuous alerts, and no false all-clear

## Problem

Alerts were evaluated only when a client asked, so an unwatched node logged nothing and TAK got nothing. On running
nodes, a restarted node answered `alerts: []` for a crew last seen in burned ground, a revocation cleared that crew's
alert, and a descent from 60 m above at 6 m/s read as a miss by 31 m. The budget for evaluating all the time was
0.001 of a core with 600 units. The old pass took 0.54 to 0.72 ms with a warm cache, most of that budget at 1 Hz.

## Cost

- A crew remembers a disc around it that holds no burned ground, and skips both searches while its reach stays inside.
- Drones are swept along one axis. The R-tree was built anew for one query for each drone.
- Texts are built only for a request or a transition.

The benchmark's pass, with a crowded fire line, takes 0.31 ms for 600 units and 3.4 ms for 6,000 (one run; the old
figures are from another day). The first two changes were not timed apart. The alert thread among 600 moving
synthetic units with 8 alerts used 0.00024 to 0.00032 of a core in three samples of 15 s, from its `schedstat`.
A request runs a pass of its own, because a cached one would lag the picture by up to a second.

## What an empty list means

| Option | Verdict |
| --- | --- |
| `alerts: null` whenever anything is unknown | Hides a crew in burned ground, which needs no time to detect. |
| One alert for each unit that was never heard | Hundreds at each start of shift would bury the real ones. |
| List what is known, name the gaps, count unheard units, and use null in place of an empty list | Chosen. A client that reads only `alerts` still cannot see a false all-clear. |

Trust suppresses no alert. A revoked unit therefore stays overdue until it is enrolled again, like one that is switched
off. A first version cleared a burned ground alert when a new key reported no position; now only a position ends one.

## Closest approach

The old search minimized the horizontal distance while the drones were within the vertical separation, so a vertical
approach stopped at the edge of that band. That still decides whether there is a conflict. What is reported is now the
least distance in three dimensions, not limited to the look-ahead, which would understate a collision just beyond it.
NMEA has no climb rate, so the source derives one over 2 s. Peers cannot: they get heights in steps of 1 m.

## Perimeters

Clouds are dropped by the layer names of infrared products, but no list of names is complete. So any other mix of names,
identifiers or categories is refused with a list. The limits for a replacement (75% of the old ground covered, or 95%
without mapping times) and the 30 km between namesakes are judgements, not fitted to agency data.

## TAK

ATAK 4.6's source lists an event as an emergency only with a `b-a` type, a `link` and an `emergency` type, and keeps it
until a cancellation, whatever `stale` says. Its stream buffer is 64 KiB, and a 16 KiB perimeter is up to 290 KB of
XML. A coarser outline would differ from the one that raises alerts, so long polygons are split into lines and lose their fill.
