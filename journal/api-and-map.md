# The API, the alerts and the map

## Problem

A run puts 600 daemons on one machine, so an API that nobody calls must cost nothing. A display must also never
make an old position look fresh, whatever happens between the node and the browser.

## Decisions

Only the chosen options were built. The others were rejected by argument, without measurement.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Server | hyper on one single-threaded tokio runtime. After 10 s of a 600-node run, an uncalled API thread had made 1 context switch | A thread for each connection: memory grows with clients |
| When alerts are evaluated | On request. A pass takes 0.7 ms at 600 units | On a timer: 600 daemons at 2 Hz would spend 0.8 cores on alerts that nobody reads. The price is that `raised_time` is the first observation |
| How the map gets data | Polling. The time since the request bounds the answer's age with no shared clock | The event stream: an event may have waited in a buffer for an unknown time. It remains for other clients |
| Units without a position | A separate list | Null coordinates in `units`: a careless client draws them at 0, 0 |
| Drawing | Own 2D canvas code | MapLibre: needs WebGL, and either a build step or a committed copy |

## What went wrong

- The first labels of important units were allowed to cover plain live units. A screenshot showed labels hiding
  crews, and two labels that seemed to belong to each other's symbol. Labels now avoid every symbol and use leader lines.
- With 1,200 stale units, full-size frames merged into one mass. Symbols now shrink with the count of their priority.
- Panning 1,200 units in headless Chromium without a GPU gave 45.5 frames/s. Units took about 12 of a frame's 16 ms,
  and the perimeter 2. Skipping the sprites' transparent margins and the label grid's allocations gave 57.1 frames/s,
  but the isolated draw moved only from 16.4 to 15.4 ms. These are single runs on a busy machine, and the two changes
  were not timed apart, so the gain is not established.
