# A congestion signal for the UDP radio

## Problem

Every sender in the protocol waits until its last frame has left the radio's queue, and measures that wait.
The UDP radio reported a frame as sent once it was paced at the whole bit rate, so no node ever saw a
backlog. The [independent check](independent-check.md) found 600 daemons on a shared 2.5 Mbit/s collapsed for
good: 42 relays, 99.8% of deadlines missed, and no node that called itself congested.

An IP radio gives no feedback, so the signal has to come from the datagrams. The nonce's counter became the send time,
which costs no bytes and which the tag authenticates. One-way delay minus a sender's recent minimum is its queueing delay.

## Method

600 real nodes need nearly all of the 32 shared cores, and 100 at 300 kbit/s collapsed with and without the first design.
So the options were compared in `sim`, with a temporary wrapper, which was not kept. It hid the channel's
reports from the protocol, ran the estimator, and delayed each reception by 0 to 16 ms. Queues held 960 frames and were served
by start-time fair queueing, as in the independent check. "Exact" passes the channel's reports through instead.

- **Heal:** `heal-600` with half of the units, a partition from 10 to 18 s, and three relays killed at 25 s, for 36 s.
- **Grounded:** the same fleet at 1.4 Mbit/s, with every drone down from 8 to 20 s.

Both are near the channel's limit, so seeds differ widely, and small differences below mean nothing. The
protocol changed slightly between batches. Figures are the share of late pairs, one for each seed.

## Options

| Heal at 1.25 Mbit/s, seed 1 | Late |
| --- | --- |
| No signal | 100% |
| Exact | 0.6% |
| The delay that a quarter of the recent bytes exceed, fixed as the wait when a frame is sent | 90% |
| Other gains, limits and quantiles of that, 10 settings | 39 to 99% |
| The largest recent delay in its place, 4 settings | 6 to 33% |

The first guess was a quantile over senders, so that a few rogues could slow nobody. It failed, because a fair queue
serves occasional short frames at once: the median wait was under 15 ms while the longest were 100 to 400 ms. A
wait that is fixed at sending failed too. It outlasts a burst of uplinks, and left a fifth of the airtime unused
while updates were late. From here on the wait is estimated again while it lasts, and decays in 40 ms.

| Heal at 1.4 Mbit/s | Late |
| --- | --- |
| No signal | 100% |
| Exact | 0, 0.1, 5.0% |
| Largest delay, gain 2, up to 250 ms, less for short frames | 2.0, 2.4, 1.3% |
| The same up to 600 ms, and no less for short frames | 0.6, 17, 3.3% |
| Neighbours report each relay's own delay, and the relay follows mainly that, 4 settings | 0 to 41% |
| Second largest delay, gain 4, up to 250 ms | 0, 5.4, 1.2, 4.3% |
| That with one wait for all lengths, and without the node's own delay in reading | 0, 34, 3.6, 0.6% |
| That with the slow response below (kept) | 0.03, 1.5, 17% |

Longer waits did worse, probably because listeners take a silent relay for failed. Asking two senders to agree needed twice the gain.

That was not enough. With 600 real nodes on a saturated machine, waits grew to 38 s, and Grounded did the same.
A crew hears its neighbours too rarely for a decay of 40 ms. A second, slow response alone did not help. The likely cause is
that the neighbours of a backlogged sender yield, so that it sees no delay and keeps its queue. The
report of a sender's own delay, useless above, was needed here. It adds 3 bytes, and only during a backlog.

| Grounded, seeds 1 and 2 | Relays from 40 or 55 s on | Longest waits at the end |
| --- | --- | --- |
| Fast response only | 139, 151 | over 30 s |
| Slow response with a decay of 0.5 s | 134, 134 | over 30 s |
| That with reports | 125, 144 | over 20 s |
| A decay of 2 s, without reports | 146, 161 | not recorded |
| A decay of 2 s, with reports | 33, 30 | about 2 s |
| That from 200 ms and up to 1 s (kept) | 37, 38 | not recorded |
| Exact | 30 (seed 1, from 55 s), 9 (seed 2, from 40 s) | not recorded |

## Results

| Run | Before | After | Exact |
| --- | --- | --- | --- |
| `sim` with the wrapper, 600 units, 2.5 Mbit/s, a partition of 12 s, two seeds | 76 and 99.9% late | 3.1 and 0.1% | 0.07 and 0.004% |
| Independent check's first 40 s, 300 units, 1.4 Mbit/s | 123 relays, median age 47 s | 5 relays, 1.2 s | |
| The whole check, 300 units, 1.4 Mbit/s | | 0.07% late, none by more than 1.5 s | |
| The whole check, 300 units, 1.25 Mbit/s | | 19% late | |
| The whole check, 600 units, 2.5 Mbit/s | 99.8% late | 79% late, queues under 3 s | |

Each real row is one run on a machine whose processors were over 90% busy. For 300 units, `bitrate_bps` was
scaled with the capacity. The runs at 1.25 and 2.5 Mbit/s ended in congestion, the first from the hop key change on.
600 units were late at 10 Mbit/s too on that machine, so **the last row neither confirms nor refutes the design**.

## What remains

- The signal is later than a radio's own, so the mesh has less margin than `firemesh run` shows.
- Grounded stays late, though its queues are bounded. With exact reports it did so too, on one seed of two.
- Nodes with different hop keys cannot measure each other's delay.
- Identifiers are free for a holder of the hop key, so agreement of two senders stops a faulty clock and no insider.
  Interfaces states the limit. Counting only frames that the protocol has authenticated is untried.

## Removed

The estimator above is gone, and the pacer follows the bit rate alone.

- It acted on datagrams that only the hop key or the fallback key vouched for. Four empty datagrams a second from a revoked
  device gave 880 ms of wait for each frame. Counting only frames that the protocol has authenticated would have left every
  enrolled rogue with the same power, since a send time cannot be verified.
- It did not do its job: 600 daemons at 2.5 Mbit/s were still 0.8% late, with ages of up to 26 s.
- A protocol that bounds its offered load from the fleet's size needs no delay signal, and any wait adds to its latency.

The cost falls on `aggregate`, which paces itself by departures. On an IP radio near capacity it is back at "No signal" above.
