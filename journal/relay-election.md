# Choosing, replacing and judging relays

## Problem

Each relay costs about 2% of the channel, and beyond about 22 the mesh overloads. Yet a lost or rogue
relay must be replaced within about a second. Figures are from `sim`, 600 nodes, seed 1.

## Who volunteers

| design | result |
| --- | --- |
| Every neighbour of a caller volunteers with odds that grow 2.5 to 3 times a round | Five killed relays were replaced by 11 or 12, and the worst pair took 4.6 s. One stray caller late in a cold start drew 21 volunteers at once. |
| Callers nominate the neighbour nearest to the lost relay; other volunteers come later and slower | Five were replaced by five. |
| Nomination for missing units too | 26 gateways in a second, because every follower nominated its own. |
| A follower's lack is ignored where its relay is heard; a pause after any new relay; a random delay that a new relay cancels | 1 to 3 gateways, and still up to 8 at times. |

Crews once volunteered as readily as drones after four rounds. They hear few relays, so no sign of
crowding stopped them, and a cold start ended with many crew relays and long paths. They now wait for a
nomination wherever several drones are in range.

A standby relay for each origin, as first planned, was not built. It adds 2 to 5 bytes to every uplink and
duplicate bundles, and the audit below covers the same faults, though more slowly.

## Leeches

A cap on the relays that one caller can sponsor was not enough: candidates that cannot hear each other
each counted from zero, and two leeches took 36 nodes from 4% to 66% airtime. Now a relay that hears a
caller says so in its announce, and nobody else volunteers. That gave 37%.

Other leaks that leeches found, each closed:

- Requested roster certificates were treated as new records and spread through the whole mesh.
- An empty digest made every listener send its own certificate: about a third of the channel at 600 nodes.
- Repair requests came before new symbols, without a bound that grew with the data.
- Stopping frame signatures for a greedy requester made all listeners refuse frames for 2 s. A relay now
  says in its last signed frames that signing ends.

## Judging a relay

The first test was whether a relay listed the follower's own update. A rogue beat it with a bundle that
nobody could resolve, so only a verified bundle confirms. The next rogue gave its followers real bundles
and everyone else nothing. So every listener now compares the units that a relay claims with those that
it has sent (`supply_audit.rs`).

The audit first accused honest relays, up to 720 listeners at once. After a gap at the origin, a relay
announces a unit as live a few milliseconds before it streams the update. A claim now gets 330 ms.

Two rogues that claim congestion were a majority for some listeners, which switched their checks off. A
relay now counts as busy only if most of its frames carry symbols.

## Retiring

Relay counts stayed above 20 for 15 s after a disturbance. A follower that moved away from a retiring relay
vetoed the retirement, because that relay had been its only complete source. Such evidence now counts only
for a relay that the node does not follow. This was changed together with others and not measured alone.

## Nominees at the edge of range

A lone crew could lose its only relay as the two drifted apart. A nominee is now chosen within 0.9 of the
range, and a relay that starts for such a unit sends its recent heads. Before, `incident-600` failed four of
seeds 1 to 8 in `sim`, with a maximum of 7921 ms. After, it passes seeds 1 to 10, with a maximum of 3000 ms.
The changes in [failover-speed.md](failover-speed.md) came in between, so the gain is not split among them.
