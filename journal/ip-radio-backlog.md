# A standing queue in IP radios

600 daemons on the UDP radio, started crews first, filled the channel after 25 s and never recovered: 99.5% of the
observations were late. `ip-crews-first-600` reproduces it in `sim`.

## Cause

A node measures congestion as the delay of its neighbours' broadcasts, less their clock offset. To follow a drifting clock,
the offset rose by a sixteenth of the delay in each slot. A radio that reports departures holds one frame, so some frame
always arrives without delay and undoes that. An IP radio holds a thousand. Every frame waited, the wait passed for an offset, and
congestion fell from 34 to 2 while the fleet offered 160% of the channel.

## Decision

On IP radios the offset rises by 1 ms per slot only. A node also estimates its radio's queue, and hands over no frame while that
exceeds 400 ms.

| `ip-crews-first-600` | Late pairs, seed 1 | Seed 2 |
| --- | --- | --- |
| Before | 18,942,407, with no recovery | |
| Queue estimate alone | 6,044,041 | |
| Slow offset alone | 2,242,496 | 1,680,169 |
| Both | 1,306,469 | 833,774 |

The first guess was the queue estimate alone, and the second a stricter one. At four or six access delays per frame, a shorter
variant had 9 to 11 million late pairs: throttled nodes gave few delay samples, and the load oscillated.

The fleet now recovers, but takes 15 to 25 s instead of 5. Without drones it still offers about 100% of the channel.

## The median hid the queue

600 daemons still filled the black-box channel. Its queue is fair, so only the senders of data waited, and the median
neighbour did not. With the 85th or 99th percentile of the delays, the airtime of five runs fell to 70 to 85% once the drones ran.
Their verdicts were not recorded.

| Percentile, for all timeouts | `ip-radio-600`, seeds without a late pair | Airtime |
| --- | --- | --- |
| 49 | 6 of 8 | 74% |
| 75 | 4 of 8 | 68% |
| 62, with later changes | 7 of 8 | 72% |

IP radios now use the 65th. A third of the neighbours can therefore raise a node's delay estimate, where a hopping radio needs half.
