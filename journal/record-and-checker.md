# The record and the checker

## Problem

600 nodes show or receive 720,000 updates a second, and the checker must judge every (update, observer) pair: 82 million in two minutes, 2.6 billion in an hour. A picture entry is about 50 bytes, so storing entries whole would take about 130 GB an hour.

## How an entry is stored

| option | bytes per entry | outcome |
| --- | --- | --- |
| The whole entry | about 50 | Kept only for entries without a fix, whose position may come from an earlier update. |
| An 8-bit fingerprint, and a 64-bit sum for each chunk | about 2, estimated | Not built. Rogues and thieves sign several updates for one slot, 8 bits would pick the wrong one once in 256 times, and the sum would then accuse an honest node. |
| A 32-bit fingerprint, compared with what the origin signed | 5 to 7 | Chosen. An update that was only received keeps one byte of its hash. |

The measured mean is 4.7 bytes per event, or 12 GB an hour, and encoding takes 50 ns per event on one core.

## Connectivity

A path must hold throughout an interval, and the promises use intervals of 3, 10 and 20 s that start at arbitrary times. Storing adjacency for every epoch would take 324 MB for an hour of 600 nodes. The checker instead searches the graph afresh for each interval, and tests only the nodes that it has not reached yet. One drone reaches most of them, so the search is far from quadratic.

## Clauses that compare observers

Snapshots of every picture would grow with the square of the fleet times the duration. Two observations avoid them:

- When a silent unit's last update has not spread after 10 s, every entry involved is over 10 s old. The replay keeps only such entries, which are rare unless the protocol has collapsed.
- The exception to monotonicity needs other nodes' pictures only when a sequence number did go back. The feeds are then read a second time.

## Speed

`cargo bench -p firemesh-check -- 600 20` with one thread checks 14.4 million events in 0.83 s, or 58 ns each. The profile is flat: the largest item, the replay's dispatch, has 18%. With 32 threads a 600-node run takes 0.6 s, against the 120 s that it lasts, so it was not tuned further.
