# The backhaul

A node had one radio. A command post behind NAT heard nothing, and one channel holds little over 1,200 units.
[The manual](../docs/backhaul.md) describes the result. Options without numbers were reasoned about, not built.

## Authentication

| Option | Verdict |
| --- | --- |
| The enrolled Ed25519 key as TLS's raw public key | The transport would need the directory, its revocations and each rotation, and the simulator would run none of it. |
| A random TLS key, and signatures over the exported keying material | Chosen. The protocol authenticates, without I/O, and closes a connection in the poll in which its key is revoked. |

## What crosses, and when

Each bundle has its own stream. On one stream, a loss at 600 ms would hold up every later bundle for a round trip.
No bundle waits in a queue of the protocol: a congested peer has a set of units, and later gets their heads. A new connection is the same case, with every unit in the set.

## The time of a node without a receiver

The first version gave the clock each answer as a lower bound, as the radio does. In `sim`, at a round trip of 600 ms, a hub understated every age by 322 ms and
the viewer behind it by 640 ms. The estimate now counts half of the round trip, from the narrowest sample of 10 s, and the checker's limit of 200 ms holds.

On a link of 8 kbit/s that estimate was up to 660 ms off, for two reasons. Every 10 s it renewed the answer from a sample that had waited in a queue.
And a hub's first status waited behind its own `Hello`. The filter now keeps the tightest bound of each direction on the offset of the two connection clocks, which fixed the first,
and the acceptor waits for the dialer's first status, which fixed the second. Five of six seeds then hold the limit. In the sixth, the viewer's first estimate is 297 ms off.

## Real processes

| Option | Verdict |
| --- | --- |
| Nodes dial the hubs' real addresses | It needs open ports between machines, and `tc` with root for delay and outages. Not built. |
| The harness stands in for the transport, as in `sim` | QUIC would never run at scale. Not built. |
| Nodes send real datagrams to loopback ports, and the arbiter routes them | Chosen. It shares the model of the access links with `sim`, and a machine that is cut off loses its backhaul too. |

`two-nets-120` with 31 processes kept every promise through all of its faults, at a p99 of 970 ms. The full 2,403 processes have not run.

## Nets that overlap

`sim`, seed 1, 45 s: the first two nets of `target/four-nets-2400.toml` without its events, at 301 units each.

| Run | Late pairs | p99 (ms) | Airtime |
| --- | --- | --- | --- |
| 92 km apart, no backhaul, earlier live path | 0 | 2,308 | 33% |
| 92 km apart, earlier live path | 0, with 15 s for the other net | 6,315 | 45% |
| On the same ground, earlier live path | 58% | Never | 72% |
| 92 km apart, with certified nets | 0, with 15 s for the other net | 4,004 | 50% |
| On the same ground, with certified nets | 4.2%, with 3 s for every pair | 4,138 | 49% |

The last two rows also have the new live path, so the gain of certified nets was not measured alone. Without them, a node plans the other net's drones from their imported positions.
A flag on imported bundles would be unsigned, so any forwarder could take a local unit out of the plan. A net in the certificate is signed and the same at every node, and costs a `rotate` to change.
The remaining 4.2% are probably imports that the budget leaves out, as the airtime is that of the distant nets. They were not traced.

## The hub

`HUB_CORES=N cargo bench --profile dev --bench hub`: 5,000 units, 100 bundles a second, each sent by two gateways, and 50 clients on loopback. The hub has one core of an AMD EPYC, and
the clients another. The build is optimized and has debug assertions. Each row is one or two runs, and every bundle reached every client.

| Change | Cores | p50 (ms) | p99 (ms) |
| --- | --- | --- | --- |
| quinn's BBR | 0.69 | 7.3 | 219 |
| A constant window of 64 KiB | 0.68 to 0.70 | 7.7 | 158 and 185 |
| No plan of forwarders on a node without a radio | 0.68 | 9.4 | 88 |

Verification took 0.29 cores, QUIC 0.24 and the protocol 0.16. Two guesses at the tail were wrong: BBR's probe of the round trip, and the building of key tables,
after which the p99 was still 136 ms.

The release build, with `cargo bench --bench hub` on an otherwise idle AMD EPYC, the hub on one core and the clients on eight others, three runs of each in turn:

| Commit | Cores | p50 (ms) | p99 (ms) | Slowest (ms) |
| --- | --- | --- | --- | --- |
| 17c3dd2, which plans forwarders on the hub | 0.55 to 0.58 | 4.2 to 4.4 | 98, 98, 102 | 149 |
| 5dfc637 | 0.47 to 0.60 | 3.9 to 5.3 | 8.6, 9.0, 11.0 | 19 |

The rest of the earlier tail was probably the debug build or the clients' single core. Verification is half of the hub's time, and the first limit of the next doubling, since only 1,024 keys have tables.

The constant window stayed. By the Mathis formula, a controller that takes loss for congestion gives about 200 kbit/s at 1% loss and 600 ms, which is what 5,000 units need,
and the protocol already sends less when a queue builds. It does not yield to other flows below 64 KiB a round trip.

## Not done

The search for forks does not cross the backhaul.
