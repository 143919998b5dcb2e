# How often the hub delivers frames

## Problem

A node hears up to 1,500 frames a second. One wake-up costs tens of microseconds in a virtual machine, on
the hub's side and again on the node's, so delivering each frame by itself does not fit 600 nodes on 32
cores. Batching saves wake-ups, but it adds a delay that a real radio does not have, and the protocol pays
that delay on every poll and reply.

## Design

The arbiter ticks at a fixed interval. Two details keep the delay at half a tick on average, instead of one
and a half:

- Hubs read the nodes' frames as they come and stamp them. On each tick the arbiter replays them into the
  channel at those stamps, so a frame does not wait for a tick to go on air.
- A tick is forced on each GNSS epoch, so fixes are not delayed.

A frame is encoded once for all receivers, and each node gets at most one `write` for each tick. A node
that hears nothing is not woken.

## Measurements

`incident-600` with a quarter of each group (about 150 nodes) on 8 cores, which is the density of 600 on
32. One 24 s run for each setting on each of six otherwise idle EPYC virtual machines, in rotated order,
with the aggregate protocol of commit 2cce80b. The values are medians of the six runs. Thread figures come
from `/proc/PID/task/TID/schedstat`.

| interval | p50 | p99 (worst run) | protocol thread | its wake-ups | whole node | harness |
| --- | --- | --- | --- | --- | --- | --- |
| 2 ms | 298 ms | 473 ms (collapsed) | 8.8 ms/s | 136/s | 31.2 ms/s | 0.36 cores |
| 5 ms | 306 ms | 531 ms (813) | 7.6 ms/s | 101/s | 30.0 ms/s | 0.29 cores |
| 10 ms | 338 ms | 660 ms (776) | 7.7 ms/s | 90/s | 32.6 ms/s | 0.27 cores |
| 20 ms | 466 ms | 1,067 ms (1,166) | 7.2 ms/s | 70/s | 35.2 ms/s | 0.26 cores |

The collapsed run was on the slowest machine, where the protocol filled the channel and did not recover.

The guess was that CPU would keep falling as the interval grows. It does not. The protocol's own timers
set a floor on wake-ups, and with slower replies the nodes verified more, which cost more than the
wake-ups saved. 5 ms has the lowest CPU and nearly the latency of 2 ms, so it is the default.

## The daemon's own cost

To separate the daemon from the protocol, 600 nodes ran a throwaway protocol without cryptography that
made the same kinds of output: 69% airtime, a counter store each second, and 1,200 picture changes a
second at each node. On 32 cores at 5 ms, a node cost 3.5 ms/s and at most 10 MiB, the harness 1.0 core
(0.69 for the hubs, 0.18 for recording feeds), and the lag was at most 8 ms. Storing the counter took
0.25 ms/s of that.

With 20,000 junk frames a second, a node in a fleet of 10 cost 16.9 ms/s for random junk, 26.2 for spoofed
and 42.3 for mixed, against 9.3 without a flood (one run each, commit 7ea54d0).
