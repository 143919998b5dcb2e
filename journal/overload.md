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

## A fleet without drones

In `grounded-600` all drones stop for a minute. The figures below are from `sim` of a 40 s version, in which they stop
from 12 to 24 s, unless stated. Before this work, in seeds 1 to 7, the median latency within 1 km was 1.6 to 3.0 s,
its maximum was 19 s or infinite, and no run was on time again 10 s after the return. The relays peaked at 107 to 184.

### Arithmetic

The channel has 312 kB/s. The ring is 73 km long and a crew reaches 1.5 km, so about 70 crews must relay.

| traffic | estimate | share of the channel |
| --- | --- | --- |
| heartbeats and announces of 80 relays at the usual rates | 1.9 kB/s each | 49% |
| near updates through relays, two hops each way, once a second, with their uplinks | | 46% |
| near updates sent directly, every 2 s, repeated on request | 420 x 115 B / 0.6 / 2 s | 13%, and 3% for requests |
| near updates sent directly without feedback, often enough for no miss in a minute | 5 a second | 70% |
| every head once through every relay | 420 x 35 B x 75 / 0.6 | 6 s of the whole channel |

Priority inside the relays' queues, the first idea, cannot meet the deadline at all. In the trace, the first crew relays
started over 1 s after the drones stopped, when the oldest undelivered update was 2 s old. It was not built. Neither was
a mode without relays, which would need its own way to spread records.

Units within 1 km hear each other, so they need no relay (`direct.rs`). But radios share airtime equally, and 70 backlogged
relays make every frame wait for a round of about 70 ms. So the relays must leave the channel's queue short
(`send_queue.rs`). Direct updates stay out of the chains for 4 s. Reading the code showed that they would otherwise make the collector
drop its followers, make bundles look like duplicates, and put units into digests that no relay carries.

### Steps

| step | runs | maximum within 1 km | last late second after the return |
| --- | --- | --- | --- |
| direct updates, yielding, and a new election when drones return (22 s without drones) | 4 | 2.5 s, 3.5 s, twice infinite | still late after 12 s |
| only drones volunteer in that election; a crew is grounded whenever it lacks most units; no tips; shorter first runs | 10 | 2.1 to 2.6 s | 1 to 5 s |
| pauses half as long, 600 ms of drone silence for 400, on other seeds | 7 | 2.4 to 3.6 s | 1 to 4 s in five, 9 s, over 12 s |
| pauses between the two; each unit has its own phase for requests; 2 s more start-up time; no audits and assumed congestion in it | 19 | 2.0 to 2.5 s | 1 to 6 s |
| shorter symbols and more repair | 7 | 2.2 to 2.3 s | 2 to 5 s |

The changes within a row were not measured apart. In the first row, a dozen or more crews volunteered during the new election, and
20 to 40 relays then each sent every explicit head. Its infinite latencies were, in the run examined, a crew that had left the
grounded state and no longer answered. In the third row, most units were asked in the same slot, every 2 s. That slot and its uplinks
starved the new relays, their followers suspended them, and more drones volunteered.

Asking at 1.5 s lowered the median from 0.95 to 0.63 s in one run. Asking at 2.3 s raised the maximum to 2.6 and 2.7 s in two, and
did not speed up recovery.

`grounded-600` itself, seeds 1 to 5: the maximum within 1 km was 2282, 2262, 2374, 2234 and 2267 ms. The last late update was made in second
93, 92, 94, 93 and 92, after a return at 90 s.

### Far units

Share of the pairs 6 to 12 km apart that got an update of second 13, or a later one, within 43 s. Drones do not return. The runs
differ by 10 points or more from seed to seed, so only large differences mean anything.

| variant | seed 2 | seed 4 |
| --- | --- | --- |
| explicit heads, with listeners that give up on a gap after 1.2 s | 25% | |
| after 4.8 s | 49% | |
| the same, with the relay's own bundles explicit too, which was kept as simpler | 43% | |
| pauses 2.5 times shorter. The maximum within 1 km rose from 2.4 to 2.9 s | 72% | |
| the fourth step above | 33% | 62% |
| and symbols of 110 bytes | 54% | 61% |
| and fixed repair for 60% loss instead | 56% | 71% |
| and both | 59% | 71% |

No gain: closing slots 800 ms later, no pulls for heads, a priority that ignores distance, repair that is not rationed, and symbols
of 70 bytes. The guess that gaps between relays were the limit was wrong. There were four or five components, and `backbone.rs` now often joins
them, but the share did not rise. A relay sends about 6 frames a second and 17 heads, and a hop takes seconds, probably because the stream
delivers in order and waits for repair.

## A lower sequence number after a restart

A restarted node shows a head from before its boot when its neighbours' digests agree with it. Under overload a whole neighbourhood agrees on an old
head of a unit that is not silent at all, while the node had shown a newer one. The disk cannot help, because the last 2 s are not written and it may be an old copy.

It did not recur in seeds 1 to 7 of the 40 s version. With 60 crews on a 20 km line at 250 kbit/s and 40 restarts, it occurred in 5 of 22 seeds.

The first fix made a congested relay count as an objection, and no digest count until the node's overload had been over for up to 10 s. Those seeds
passed, but so did the new test with the fix taken out, because yielding had changed that fleet. Harder fleets showed that the fix was incomplete. The likely
reason: on a full channel no relay starts to close a gap, and a fragment of the mesh has idle relays. The second fix adds the radio's own wait for airtime, which shows the whole channel.

| runs with a violation, of 28 seeds each with 60 crews and 40 restarts | no fix | first | both |
| --- | --- | --- | --- |
| 20 km, 250 kbit/s | 2 | 0 | 0 |
| 20 km, 400 kbit/s | 1 | 1 | 0 |
| 30 km, 650 kbit/s | 16 | 7 | 0 |
| 45 km, 650 kbit/s, 35% loss | 27 | 21 | 0 |
| 7 km, 200 kbit/s, 35% loss | 5 | 1 | 0 |

This is evidence and no proof: a mesh that is split on an idle channel, for over 5 s, looks like a partition.

## What remains

Without drones, entries beyond 12 km refresh for 5 to 15% of the pairs within 43 s. Bundles that decode out of order would shorten each hop.
The loss of the drones over only a part of the fire has not been measured, nor has any of this under `run`.
Among drone relays, one that lags by more than 6 s must still send explicit heads, 12 times the bytes, which keeps it lagging.
