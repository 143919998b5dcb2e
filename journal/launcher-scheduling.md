# Who gets the CPU in a run

## Problem

A run is invalid once the harness lags by 250 ms. The first run of 600 real nodes, on a machine that was
also compiling, lagged by 679 ms. The hub threads needed only 0.7 cores, but together they waited 3 s each
second for a CPU.

## The harness against the nodes

To provoke it, 600 nodes were confined to 8 cores while other programs kept the machine busy. That load
was not controlled, and each setting ran once for 20 s, so only the orders of magnitude count.

| setting | lag | hubs' wait for a CPU | dropped frames |
| --- | --- | --- | --- |
| nodes at nice 5 | 4,746 ms | 1,656 ms/s | 793,333 |
| nodes at nice 10 | 4,538 ms | 1,587 ms/s | 156,323 |
| harness at nice -15, nodes at 5 | 1,951 ms | 1,538 ms/s | 1,915 |
| arbiter and hubs under `SCHED_FIFO` | 1,243 ms at the start, then 77 ms | 11 ms/s | 0 |
| also recorders under `SCHED_FIFO`, and nodes lower their own priority | 168 ms | 9 ms/s | 0 |

The guess that nice values would be enough was wrong. Linux's autogroups give each terminal one weight,
which a run spreads over all its CPUs. Nice values only divide that weight inside the group, so one
compiler in another terminal outweighs everything that the run has on that CPU.

The stall at the start had two suspects, which were changed together. A starved recorder blocks the hubs
once its queue is full. And the thread that starts the nodes had lowered its own priority, for the nodes
to inherit, while it shared the address space and the allocator with the real-time threads.

The last row still counted as lag the time for which a starved node sat between stamping a frame and
writing it. The hub now stamps frames when it reads them. After that, 600 nodes on all 32 cores, with 30
of them busy, lagged by 10 and 12 ms in two runs.

`SCHED_FIFO` needs a privilege, so it cannot be required. On an otherwise idle machine it is not needed:
in the setup of [batch-interval.md](batch-interval.md), the lag was 15 to 46 ms without it and 6 to 12 ms
with it, and p99 latency was the same (520 and 531 ms).

## Protocol threads against verification

All neighbours of a relay finish a block at the same instant and verify it together. On a machine that
was only 60% busy, a verification therefore waited about 11 times its own length. A protocol thread must
not queue behind that burst. In the same setup, as medians of six runs:

| the `verify` thread | protocol thread's wait for a CPU | p99 (worst run) |
| --- | --- | --- |
| at the node's priority | 123 ms/s | 555 ms (collapsed) |
| 10 nice values lower | 55 ms/s | 531 ms (813) |
| under `SCHED_IDLE` | 40 ms/s | 499 ms (558) |

The daemon uses the nice value. `SCHED_IDLE` was slightly better here, but on a device in the field any
other busy program would then all but stop verification, and a run should measure the daemon as it ships.
Urgent checks have a second thread at the node's priority, because with one thread they would wait for a
starved ordinary check.

## A bug that starvation revealed

In one saturated run, one node's ages were all 225 ms too large. The event loop read the clock once and
then read the socket, to save a clock reading for each frame. A thread that lost the CPU between the two
would stamp a GNSS epoch before its arrival, and the protocol trusts the earliest stamp. The clock is now
read for each event, after the event has been read.
