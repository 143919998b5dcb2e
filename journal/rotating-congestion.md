# Keeping the channel out of its congested state

Methods and caveats are in [rotating-uplink.md](rotating-uplink.md).

## Problem

Calm load at 600 units is 70%, so there is little room. Near 85% the mesh is bistable: whatever reacts to lateness
adds the load that sustains it. The design asks for shares that sum to less than the channel, and for a cadence that
never follows delay. Neither survived. Shares small enough to sum to 1 cannot cover one member's bad luck under 40%
loss, so the shares that remain are limits for each class and sum to more than the channel. With a cadence from
prediction alone, a cold start was late until 17 s.

## What holds it now

Congestion is the time that broadcasts wait for the air, in bytes, scaled up by how late most runs arrive. The wait
alone read 1.3 on a channel that was 100% full, because each sender queues one frame. Congestion only ever makes a
node send less.

| Amplifier | Evidence | Remedy and its effect |
| --- | --- | --- |
| Fork search after every missed run | With notices switched off, `fading` fell from 15,000-34,000 late to 2,600-5,900, and airtime from 89% to 75%. Switching off record requests or volunteers changed nothing | A gap counts only if it concerns a large part of the fleet |
| Cadence changes | From 4 to 3, uplinks rose from 300 to 685 in one second, and the channel filled | The cadence changes only in a slot where both schedules begin |
| Plans that differ | After a surge, 19 members in place of 8 | The candidates stay as they were while loss or congestion is high. This and the congestion scale were the two strongest of 60 parameters in a regression over 320 runs |
| Catching up after a restart | 200 returning nodes drew 90 repair frames a second | No requests in the first 1.7 s, as invariant 1 says |
| Timid recovery on a calm channel | Requests 300 ms apart, four in five refused | Holds, backoffs and answer costs grow with congestion, and are small without it |

## Tried and removed

| Idea | Result |
| --- | --- |
| Expire all items up to 1.2 s early under congestion | `ip-radio` 51,000-278,000 late, against 5,000-54,000 |
| Wait up to 50 ms to fill a frame | No difference in 8 runs |
| Send parity once in each slot, on a clock | `fading` 2,500-4,600 late, against 730-1,500 without |
| A member of an adjacent round replaces a silent member | Under heavy churn the median fell from 9,300 to 5,900 late. False alarms cost 3% of the channel under fading, where late pairs rose. It is also a failure detector |
| Random search over 60 parameters | Two generations gave small steps. Tracing single late pairs found more in less time |

Dropping small bundles from afar under overload stayed: `power-on` had 18,000-100,000 late with it and 35,000-262,000
without.

## Wrong guess

Parity was blamed for the load under fading, and three mechanisms were built to pool it. Much of it was
fork-search notices, which the airtime table counted as relayed data. Switching one thing off at a time showed that
in two minutes.

## Open

Quadrupling the time for which a longer cadence is held, each time that congestion returned, changed nothing in 32 runs, and was removed.

No parameter repairs `rogues-600` or `hard-heal-600`: twelve variants all left 70,000 to 700,000 late pairs. There the rogues
themselves take a fifth to a third of the channel, the honest nodes move to three or four fixes per signature, and a region whose member is a
blackhole waits about 1.5 s for another holder. Self-contained bundles cost 70% of the channel when calm, where deltas cost 48%, so
there is less room than the model promised. The model had no frame signatures, which are 64 of a frame's 105 bytes of overhead.
