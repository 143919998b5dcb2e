# Staying out of congestion collapse

## Problem

The first version kept 3 s on `canyon-60` (p99 449 ms) and delivered 0.1% of pairs on `incident-600`.
Every remedy that a node has for lateness takes airtime: calling for a relay, volunteering, pulling,
joining again. On a full channel everything is late, so every node uses all of them, and radios share
airtime equally, so 600 requesters starve 10 relays. The mesh has two stable states, and a cold start
fell into the wrong one.

All figures are from `sim incident-600`, seed 1 unless stated, 14 to 30 s. The steps build on each other,
so a row is the gain of that step on top of the rows above.

| step | relays | late pairs | what took the air |
| --- | --- | --- | --- |
| first version | not counted | 99.9% | pulls 52%, election 12%, certificates 11% |
| a new node assumes that the whole roster is in range | 60 to 150 | 99.9% | pulls 50% |
| request odds grow only while the relay is idle; requests are spaced by their own queue delay | 21 to 25 | 88% | uplinks 38%, streams 38%, pulls 14% |
| one bundle a period | 21 to 26 | 88% | the same |
| busy relays are asked every 290 ms, not 40; no volunteers while most relays are congested | 14 to 22 | 22% | streams 55% |
| cold start prefers drones that hear many callers; longer cadence under backlog; own bundles first | 10 to 12 | 0.016% | 62% used |
| pulls list every unit that is behind, not only the first ones | 9 to 11 | 0 | 55% used |

That was one seed. With the defences against rogues added, 3 to 6 of 8 seeds collapsed again.

## The catch-up loop

Traces showed nodes that had never heard 250 to 430 units after 8 s, while relays sent 25 to 48 kB/s of
explicit heads. A bundle resolves only as a whole. With 128 members, some member was nearly always missing
from an answer, and the rest of that answer was thrown away.

Three guesses did not help, with 5 or 6 of 8 seeds still failing: answering with only the newest bundle,
partly explicit bundles, and a longer guard against repeated answers (4 of 7). They are kept because they
save bytes. What helped was to keep the resolvable members of a blocked bundle as unverified predecessors
(`hints.rs`): 7 of 8 seeds passed.

## An orderly start

Each relay that appeared late had to be sent every explicit head again, and so had its followers. Now a
large fleet elects its relays for 2.3 s before any bundle flows, and starts one cadence step higher. On
seed 1 the explicit answers fell from about 130 kB to 37 kB, and the mesh was in its steady state at 6 s
instead of 10 s.

## Real processes

With 600 processes on 32 cores, verification lagged by seconds at the start. Live bundles then waited for
unverified predecessors, nodes pulled what they already held, and each answer was more to verify.

| on 4 machines of 8 cores | result |
| --- | --- |
| before | never recovered (1 run) |
| bundles resolve against heads that wait for their check; key tables are built before the node starts | 2 of 6 runs had no late pair; the others recovered in 2 to 16 s |
| a lagging non-relay folds superseded bundles into their successors | 2 of 6 again; the slowest group's worst p99 for a second fell from 4.2 to 2.9 s, another's was unchanged. Reverted: valid bundles were lost with a successor that failed its check |

The slowest machine of each group was 90% busy, so those runs show the limit and not the usual case.

## What remains

Recovery from a full channel is slow, and from a long one it can fail. A relay that lags by more than 6 s
must send explicit heads, 12 times the bytes, which keeps it lagging. `grounded-600` shows this. A design
in which old bundles are dropped wholesale and the relay count is cut first has not been tried.
