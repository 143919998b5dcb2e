# When relays send their tips

All figures are from `sim`, with 36 nodes and 40% jamming unless stated.

## Problem

Relays sent all their tips, but only after a gap of over 8 slots. A key that equivocated across a 4.5 s partition
and then faked a restart was never marked. Nor was one whose two branches fell silent in the same slot.

## Decision

Sending all tips after every gap was rejected without a run: 600 units can have 14 kB of them, and congestion
itself makes short gaps. Any gap now starts a sweep, but of only the tips and silent heads that arose since the
gap began. Short gaps wait for the end of congestion. The checksum now covers the 128 bits that a link holds, so a
listener that has only the next update can compare too.

| Partition | Detection before (1 seed) | After (3 seeds) |
| --- | --- | --- |
| 1.5 s | 254 ms | 212 to 588 ms |
| 3 s | 570 ms | 459 to 1,658 ms |
| 4.5 s | never | 736 to 1,761 ms |
| 9 s | 1,832 ms | 761 to 1,421 ms |

`heal-600` with 60 nodes and its full 660 s passes: detection 1,810 ms, convergence 771 ms, no stale update sent.

Listeners that alone hold a relay's last update now contend in slower rounds, pause when a new relay appears, and
stop when another relay sends that tip. This costs time: a `fork` by the busiest relay took 603 ms before, and 909
to 1,672 ms after. The worst detection in these runs was 2,827 ms.

## History

Segments were removed by time alone, so a receiver that was 1 h ahead erased the history. Thirty minutes' worth of
segments now always stay. Relays take turns in the disk search, because one relay's false tips could fill it. Both
faults were found by reading.
