# Zones

**Problem.** Nobody could share a safety zone or a spot fire, and a crew under a drop or a drone over a helispot raised nothing. [The manual](../docs/zones.md) has the rules.

## The merge rule

A zone must take bounded memory under a rogue, and a withdrawn safety zone must never return. The options were reasoned, and the last is tested.

| Option | Verdict |
| --- | --- |
| A withdrawal that names only a hash | It needs a quota of its own, its entitlement cannot be checked without the zone, and a wiped node shows the zone until the withdrawal follows. Rejected. |
| One register for each zone name, where the latest word wins | Names collide between command nodes, and the count of names needs another bound. Rejected. |
| An emergency's rule: the newest by serial, and a cancellation that carries its zone | A week-long zone and its withdrawal are displaced by 64 short ones. Those expire, and a node that was away brings the zone back. Rejected. |
| **That rule, ranked by expiry** | What is displaced expires before all that keep it out. It needs no new kind of answer, and the rules for retired keys apply unchanged. Chosen. |

The cost: a withdrawal repeats the zone's bytes, and a withdrawn zone holds its position in the quota until it is the first to expire. Each kind has its own quota, so that drop zones cannot use up safety zones'.

On three real nodes on loopback, in one run, an import of 128 zones of 127 vertices was confirmed in 60 ms. It reached a running node in 7 s, and a new one in 8 s.

## Who may say what

A false hazard costs an alert, and a false safety zone can kill. So a revocation removes safety zones and keeps hazards, a simplification grows one and shrinks the other,
and an unauthenticated TAK client may add only hazards by default. Spot fires raise no alert, because any key may sign them.

## The autopilot

| Option | Verdict |
| --- | --- |
| Upload a geofence | It replaces the pilot's own fence, and one command key could start a return or a landing of every drone. Rejected. |
| A virtual aircraft at the zone's edge | Avoidance would steer along the edge or dive, and a drone inside would be driven further in. Rejected. |
| **STATUSTEXT, ahead of the zone and inside** | Chosen. It uses the autopilot's own estimate, so it works while the node cannot sign. |

## Cursor-on-Target

Read: ATAK's `DrawingCircleImporter`, which takes `ellipse`'s `major` as a radius and several as rings, and sample circles, routes and markers in ATAK's format. Nothing has run against ATAK itself.
ATAK has no type for these kinds, so the name decides. Only its start counts, because "Road to the safety zone" is none.
