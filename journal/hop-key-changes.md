# Hop key changes and first contact

All figures are from `sim`, with 36 nodes and 40% jamming. Floods are 8,000 frames a second.

| Fault | Evidence | Fix |
| --- | --- | --- |
| A key that was superseded before use was skipped, but only by the nodes that heard of its successor in time. | Two revocations 11.6 s apart: 34 nodes missed the deadline, and under a flood one was cut off for 12 s. | Every key is used in its turn. The record set keeps the key in use and all later ones. |
| An identity held only the newest key, without its activation time. A unit that was rotated during the notice changed key at once. | Updates were up to 9.2 s late. | An identity holds the newest 4 keys with their times. |
| Key requests were not authenticated, and every neighbour answered within its own budget. | A spoofed flood took airtime from 5% to between 12% and 39% after a revocation. | A request names its responders, with a pairwise tag each. Airtime is then 5% to 10%. |
| A node judged its key by counting all frames, and junk arrives on any key. | Keyed jammer and flood: 5 nodes missed the new key. | A second count of authenticated frames. Alone it would be too small for a quiet mesh, so either can strand the node. |
| Certificates in single frames shared one budget with junk. | By reading. The scripted floods did not make a late unit miss a deadline. | Each receiver checks its own random sample, and an unanswered sender adds a proof of work. The scripted flooder computes none. |

A signed request with a tag for every unit was rejected without a run: it takes 2 ms of a 120 ms window at 600
units, and a healed partition has hundreds of requesters.

The fixes were measured together, not one by one. Before them 7 of 30 key scenarios failed, and after them none.

## What still failed then

Half of a 600-node fleet misses a revocation behind a 19 s partition. With 160 nodes this passes. With 600 it failed in
all three runs, on three successive builds. In the last, 259 of the 300 had the key 7 s after the heal and all after
14 s, but updates were still late at the end of the run, 17 s after the heal. In the other two, 11 and 244 nodes missed
the 20 s deadline for the key. The cause is not isolated. The heal, the loss of the old side's relays and 25 kB of
chunks through every new relay all coincide. [The key tree](hop-key-tree.md) has since fixed it.
