# Losing a machine during a run

## Problem

A run on several machines must go on, and be judged, when one of them loses power, is paused or is cut
off. The record must hold every update that reached the air, or the checker takes an honest update for a
forgery.

## Options

These were decided by reasoning, and only the chosen ones were built.

- **Each machine writes its own part of the record, and the parts are merged at the end.** A power cut
  loses the unsynced tail, with updates that other nodes have already shown. Syncing before each frame
  would distort the run.
- **Feeds go to the first machine on the same TCP connection as the frames** (chosen). A node writes its
  feed before its frames, so an update is in the record before it can be on air. The cost is bandwidth,
  so the link is a zstd stream.
- **Close a silent link, and resume with sequence numbers.** That repeats what TCP does.
- **Keep a silent link open** (chosen). The machine counts as paused and gets only probes and commands that
  must not be lost. A new connection with its index means that it has restarted. The cost is TCP's backoff:
  a 10 s cut lasted 13 s.

Silence is noticed after a second, so the outage is backdated to 250 ms before the last batch that the
machine answered. That could hide an overloaded machine, so the report lists every such outage.

Wall clocks play no part. Every batch is a round trip that bounds the offset between the monotonic clocks.

## Result

Six 8-core virtual machines ran 200 nodes for 90 s, with one machine's wall clock an hour ahead. One
machine lost power for 8 s, one was paused for 8 s and one was cut off for 10 s. Every promise held, with a
largest latency of 2,445 ms, a lag of 56 ms and a clock bound of 1.8 ms.

With 600 nodes (commit fb8d9a9, groups starting in steps), the same three faults left the harness intact:
a lag of 56 ms, no dropped frame, a clock bound of 2.1 ms, and no violation of authenticity or
monotonicity. Delivery was broken. Losing 100 nodes made 126 pairs late, but when 100 paused nodes resumed
together, that version of the protocol filled the channel and did not recover.

In that run every machine had 100 nodes. The first was 91% busy against a median of 70%, and most of the
sampled updates that were never made were its nodes'. It now gets a smaller share.

## One machine of six at full load

At commit 342a7cb, eight runs of `incident-600` lost a machine with 105 nodes for 20 s. The table is in
[the figures of `aggregate`](aggregate-figures.md#several-machines). No run had a late pair before the return, and none marked an honest key. Six had
late pairs at the return.

- **Power loss** (2 of 2 runs, for 3 to 4 s). The ten worst origins and observers of seed 1 were all restarted nodes. Some made no
  update in the first seconds that count. 105 processes start at once on 8 cores, so CPU time is the likely cause. It was not isolated.
- **Pause** (1 of 2). 967 pairs were late, the sampled ones by under 70 ms. Three nodes of one other machine also skipped an update, 9 s after the
  return. The cause is unknown.
- **Cut** (3 of 4). The first run never recovered.

### A backlog that no radio would send

The nodes of a cut-off machine count as paused, but they keep running, without frames or GNSS. TCP kept what they sent, and
the launcher put it on air at the return: about 2,700 frames, up to 26 s old. It now discards them. In three runs since, the mesh had no late pair or
recovered within 8 s.

The stale GNSS epochs that such a link delivers were a second suspect. Reading the code showed that a node ignores a jump that lasts under 5 s, so they were left.

### The collapse is in the protocol too

One run does not show that the backlog caused the collapse, so the cut was rebuilt under `sim`, which has no backlog. 105 nodes, taken evenly from the groups of
`incident-600`, each got their own side of a `partition` and a `gnss_loss`, from 12 to 37 s of 55.

| seed | drones that restart the election at the return | volunteers in that second | last late second |
| --- | --- | --- | --- |
| 1, 4, 5, 6 | 0 | 2 to 6 | 38 |
| 2 | 0 | 10 | 42 |
| 3 | 16 | 14 | 42 |
| 7 | 19 | 49 | never recovered |

A crew that hears nothing considers itself grounded, and sends direct frames. A returning drone lacks most units and has not heard an established relay yet. If it
hears four direct senders first, it concludes that the fleet was grounded and restarts the election, which in seed 7 took under 70 ms. The returning nodes
call for relays and name different nominees, and a nominee volunteers at once, although the old relays work. In seed 7, 37 did, and 12 more drones started as successors. The
[congestion](overload.md) outlasted them.

Unlike the real runs, six of these seeds also had late pairs when the 105 nodes left. With `gnss_loss` alone, seed 1 had none. With the partition alone, it was like the first row.

A crew now counts as grounded only while it hears other crews, and after a long silence a node listens for 600 ms before it calls.
With both, none of 12 seeds collapsed, and the last late second was 38 or earlier. Ten still had late pairs at the return, and all 12
when the nodes left. The runs on several machines were not repeated.
