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
