# A viewer on the radio missed updates

**Problem.** In one run of `target/evacuation-600` as real processes, 858 of 866 late pairs were at its one viewer. I first looked for a cause in the processes.
With twenty more viewers, `sim` showed it too: all 690 late pairs of seed 1101 were at viewers.

## The failing steps

| Step | Evidence | Fix |
| --- | --- | --- |
| Its time was 26 ms behind. Without a receiver, the time followed the neighbours' frames only in steps of over 30 ms. | Its rounds began 26 ms after the others'. Frames from 1.3 km reached 260 nodes, and not it. | The step is 2 ms. |
| So it changed the hop key late at both ends of each fallback window, and lost 5% of the frames, which nobody else had lost. | The stand-in and hopping radios hear one key at a time. The UDP radio hears both. | The same. |
| It asked a forwarder of the next round three times, and got nothing. A holder believes a requester against the copies that it has overheard only if it is among the nearest, and a viewer has no distance. | `request answered ... byte_count=0` at that holder | Any holder believes a viewer's occasional request. |
| Under congestion its requests waited for those of its neighbours, who lacked nothing. | Requests 240 ms apart, and the first after 850 ms | Its requests do not run on the repair clock. |

The first three fixes were measured together: the 690 late pairs became none. One of six runs with bursts of emergencies still had 115 late pairs at the viewer, which showed the fourth step.

Believing every requester without a position would help crews without a fix too. It was not tried, because it changes the first seconds of every run.

## What remains

A viewer is in no forwarder set's cover. Among 600 units its neighbours' cover includes it. With twelve viewers among 84 units on a ring, one was out of every forwarder's range for a round in one run of six, with 86 late pairs
against 12 and 267 in two runs before. With the viewers 1 km outside the ring, one run of six had 6, and none before. A cure needs a location for the viewer, such as the nearest unit that it hears.
