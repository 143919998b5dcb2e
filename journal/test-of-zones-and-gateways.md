# A user's test of zones, gateways and the record

A model's test, by a model that did not write the code. It followed the manual, on real nodes on loopback with simulated NMEA receivers, and a relay of datagrams that lost or partitioned them.
The first runs were of 4bdcf5c. Unless a count is given, each case ran once, on a busy machine.

## Fixed

Each has a test that failed before.

| Steps | Before | After |
| --- | --- | --- |
| Restart command with its receiver 2 h behind, among three correct nodes, and add a drop zone | Confirmed. No other node showed it, and the correction removed it. | Refused, with the cause |
| Cut the post's backhaul for 48 s, and export | "0 have gaps", while its alert log had all three units overdue | Three gaps of 28 s, up to the last alert |
| Pause an ADS-B reporter for 23 s, while the aircraft leaves | A position of 22.5 s was shown as 2.5 to 4.0 s old on every node | No track |
| Revoke a safety zone's signer while the TAK Server is disconnected | No deletion | The deletion follows the reconnection |
| Import a folder "Safety Zones & Hazards" | "Propane tank" was a safety zone | Left out |
| Import NWCG safety zones that are proposed, archived or hidden | Signed | Left out |
| Import a safety zone whose hole crosses its shell | The hole was a second safety zone | Refused |
| Import a drop zone with one ring in both directions, or with a part in another's notch | The zone or the part was lost, without a warning | Kept. 100 overlapping rings of 3,000 vertices took 15 s, and 5 s before. |
| Give a drop zone's corners in reading order | An hourglass, and no alert for a crew inside the rectangle | Refused |

The export could end at the system clock instead. That clock may be wrong, and a recovered device would then have a gap for every unit. So the time after the last alert is still not listed.

Refusing every crossing of edges would lose a spot fire that was walked around with an overshoot. The check compares the signed area with the even-odd one, and admits 5%.

## Open

All but the last were fixed later: [the withdrawal](withdrawal-under-a-retired-key.md), [the all-clear](all-clear-before-the-zones.md), [the row](incident-record.md#filling).

- **A withdrawal by a key that is then revoked** reaches no node that was away. After 40 s the zone's signer and a new node showed the safety zone, and the two others did not.
  Taking such withdrawals would let a thief with a hop key remove every safety zone, again and again. A revocation has no time that could bound them.
- **An all-clear before the zones.** It lasted 0.5 s in 1 of 10 restarts on an empty disk, with a perimeter, and up to 60 large zones and 40% loss. At 30 kbit/s a node gave it with 14 of 128 zones.
  The alerts would need to know that a neighbour has more messages, as they do of a newer perimeter.
- **The history's row** read complete for 4.4 s after a hub returned on an empty disk, while 36 positions of one crew were still at the gateway.
- **A zone under a wrong time** that nobody disputes: a lone node that started 2 h ahead signed a drop zone of 1 h, which the mesh then held for 3 h.

Not changed: a second import brings back a withdrawn zone, which the manual now says. A feature without a geometry gets no warning.
95abf6d opens a state directory that this version has used, because both have one version number. That was [fixed later](rollback-opened-newer-state.md) too.

## What held

| Attempt | Result |
| --- | --- |
| Six nodes at 30% loss for 120 s, three seeds: 351 confirmed zones, 132 withdrawals, 216 kills, 28 empty or old disks, 46 pauses, 151 partitions | 21 s after the heal, every node had exactly the confirmed zones that were neither withdrawn nor expired, and the same alerts. The 96 refused requests were not examined. |
| A zone's expiry, and a drone that flies into a no-fly zone | The zone ended within 1 s of its time. The pilot was told 169 m ahead, and inside. |
| 69 variants of a GeoJSON and a KML file, as editors save them | No misread. Each of the 15 rejections names its cause. |
| The map at 390 by 844 pixels, with markup and 64 bytes in a name, and a spot fire by touch | No script error or overflow. A right-to-left override reverses the rest of its name. |
| TAK drawings that move, return, change their names or have no radius; the node's own events sent back | Each was followed or refused with a cause, and none was doubled |
| 700 kB of unclosed tags, random bytes and an entity declaration from a TAK Server | The connection stayed, and a beacon still raised its emergency |
| An order to 13 units; the issuer killed and wiped, and addressees killed or wiped after acknowledging | No receipt was lost or invented |
| ADS-B: a reporter killed, 300 aircraft, a hostile callsign, a paused drone, no GNSS | Tracks were at most 4.6 s old at the kill, and no stale one was shown |
| Two radios: the node killed, wiped, paused, rotated and without GNSS, and each radio cut | The nets joined again within 3 s, and no unit went stale at the rotation |
| An outage of 48 s, with a restarted gateway, and then an empty hub and an empty post | The post got every position of the dead crew's own disk, and a zone that had expired meanwhile |
| 600 exports with a flipped, removed or inserted part | All exit 1, and leave no extracted file |
| A state directory of 95abf6d with a perimeter and a revoked unit | The same tracks, alert log and perimeter, and a valid export |

At 0aabdf7 the runs of receipts, two radios, the outage and the upgrade were repeated, and that of six nodes with a fourth seed. They held, except that the two nets took 3.2 s to join, and the history's row
was 5 s early. All 29 refusals of that seed were for lack of a time. An export straight after the fill listed further gaps of up to 14 s in its last half minute, which the manual allows.

Not tried: a real ATAK, TAK Server or autopilot, over 14 nodes, a slow or lossy backhaul, a full disk, and ADS-B from an autopilot at a paused node.
