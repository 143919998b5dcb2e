# A hop key in one frame

All figures are from `sim` with 40% jamming, one seed each unless stated.

## The problem

A hop key was wrapped for each unit, 16 to a chunk: 38 chunks and 25 kB at 600 units, which took about 7 s to spread.
A node changed key as soon as its own chunk was due. With 125 nodes and the first node killed 0.5 s after it took the
revocation, 92 nodes changed key and 31 never could, since no survivor held their chunks. 172,780 pairs were late, and the
mesh did not recover. The size also explains [why half a fleet could not catch up](hop-key-changes.md) after a partition.

## Options

| Option | Verdict |
| --- | --- |
| Change key only with all chunks, counted from the roster | Not built. Rosters differ between nodes, and a chunk whose units are all revoked is never issued. A node that is paused in mid-spread would also complete the set at different times in different parts of the mesh. |
| Any holder wraps the key again for a neighbour | Not built. A holder that has missed the revocation would hand the key to the revoked unit, and 300 units would need 300 answers in the fallback windows. |
| Wrap for subtrees of units, and sign the chunk count | In use. It needs version 3 of the identity and authority files. |

One revocation among 600 units now takes at most 10 entries. The wrapped secret is a 16-byte seed, so 30 entries fit a chunk.
Up to four chunks travel in the live lane. Before, the key took the lane that congestion stops.

Two rules came with it. A key counts only when all its chunks are held. A node that learns a key late changes 1.5 s later, as do
its neighbours. Before, only relays waited, so their followers left them.

| Fault | Before | After |
| --- | --- | --- |
| 125 nodes, first node killed after 0.5 s | 31 never changed key | passed |
| 70 nodes without jamming, killed after 0.1 s | 31 never changed key | passed |
| 125 nodes: killed, restarted, paused or cut off after 1 to 120 ms; 1, 9 or 20 units revoked | not run | 18 of 18 passed |
| 600 nodes: killed, paused or cut off after 1 to 500 ms; 1, 9 or 40 units revoked | not run | 7 of 7 passed, maximum latency 1.7 s |
| Half of 600 nodes miss the revocation behind a 19 s partition | failed on three builds | passed, maximum latency 2.4 s |

The three changes were measured together.

## What random scenarios found next

The generator for these made 8 to 37 nodes, mostly in thin lines, with more restarts, revocations and rotations than the sweep.

- **A rotated unit changed key alone**, in 4 of 472. Its new identity held a key that its side of a partition had never received,
  and it had no chunk to pass on. An identity now carries the chunks.
- **Two parts on different keys did not find each other**, in 1 of 472. Only relays sent in every fallback window, and no relay was in
  range of the other part. While a quarter of the fleet is missing, about four nodes of each neighbourhood now send a key request to
  missing units in each window. A request with a newer epoch tells its receiver that it is behind.
- By reading: a chunk that arrived before a new identity's first slot was never unwrapped. A faster spread makes that likely.

With these and [the change to the hold-back](hold-back-majority.md), and one to the election, scenarios that broke a promise other
than the 3 s deadline fell from 12 of 472 to 2 of 500 fresh ones. One of the two was a harness fault, and the other a search that
junk had used up.
