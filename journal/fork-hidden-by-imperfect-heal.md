# A fork stayed unmarked unless both whole sides met cleanly

- **Found by:** a model that did not write the code, on running processes. No node marked a cloned key after a courier joined a smaller
  group, after a witness had been off for longer than it was apart, or after a brief or one-way first contact.
- **Cause:** The search had one attempt. A gap was judged by its middle slot, left to the smaller side, and forgotten after 10 s.
  A courier and its hosts both counted as the larger side, and a side that was not heard yet published in vain.
- **Fix:** When two nodes become connected in both directions, a gap closes at one of them at least. Each such gap is now searched:
  - Every slot is judged by itself. The minority publishes at once, and the majority as a background notice with a spacing of its own.
  - A gap of 5 s or more, or any while airtime is idle, is kept until it is published.
  - A unit's return reopens its earlier gaps, unless the other side answered and the unit then stayed for 10 s. So does a restart.
- **Failed attempts:** With one spacing for both kinds, urgent notices about other slots starved the majority's for over 10 s.
  With the slots next to a node's own outage included, each restart started an urgent search.
- **Cost:** See the table. Background notices are spaced to 0.3% of the channel before repeats, and at most 4 s apart.
  An insider's false answer keeps a gap from reopening, but not from being published when it first closes.
- **Test:** `crates/firemesh-proto/tests/records/forks.rs`.

Late pairs in `sim`, before and after. Single runs differ far more than the sums do.

| Scenario | Seeds | Before | After | Airtime |
| --- | --- | --- | --- | --- |
| `hard-heal-600` (seeds 2 and 3 cut to 68 s) | 1, 2, 3 | 257,141, 232,150, 15,940 | 319,325, 90,764, 31,580 | Within 2 points |
| `mark-lost` (250 kbit/s, constant restarts) | 11 to 19 | 3,358 | 2,851 | From 59% to 63% |
| `sequence-decreases-57` | 11 to 19 | 964 | 1,009 | From 52% to 56% |
| `equivocation-on-full-channel` | 11 to 13 | 11,264 | 10,384 | Unchanged |

In seed 2 of `hard-heal-600`, the last mark took 9.4 s before and 10.8 s after, which misses the deadline.
