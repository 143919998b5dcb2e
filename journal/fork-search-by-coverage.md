# Finding a fork between self-contained runs

All figures are from `sim`, with 40% loss. The "random fleets" are generated scenarios of 12 to 36 units and 62 s, each
with kills, restarts on all kinds of disk, and mostly a partition and rogues.

## Problem

The first search compared the last update before each gap, as `aggregate` does. That rests on linked updates: two
chains that overlap differ at the end of the shorter. Runs of `rotating` have no link. A rogue gives the far side false
runs, omits one checkpoint, and goes on with the genuine runs. No gap arises and the heads agree.
The two partition regressions left the fork unmarked in 4 of 6 runs.

## Options

| Option | Result |
| --- | --- |
| Also compare the last checkpoint | Not built. Omitting one run in each span makes every checkpoint unverifiable, and looks like loss. |
| Fingerprints of all runs in the gap | Not built. 300 units for 10 minutes are 400 kB. |
| Compare with each neighbour directly | Not built. It fails across a node that has neither history. |
| **Publish which units a node held, then fingerprint those that two disjoint views share** | 30 of 30 runs of three partition scenarios marked, in 0.2 to 2.6 s. At 600 units, 1.8 s after a 42 s partition. |

## What it cost, and what reduced that

Any gap at any of 600 nodes started a notice at first. On `hard-heal-600` there were 290 notices in 60 s, about 6% of the
channel, and on `fading-600` they kept the channel congested. These changes were not measured one by one:

- A gap needs two lost runs, and 5 s under congestion or heavy loss.
- A node publishes only if it lacked a quarter of the units, since one side's coverage suffices.
- The interval between notices follows their airtime, and doubles for slots that keep reopening.

`flap-600` then has none while calm, and 2 to 6% for about 6 s after each heal. Three to six members still publish the
same notice within 100 ms. Forwarding only one would not help, because digests would list the others and listeners pull them.

An author's budget counted notices at first. In small fleets honest members exceeded it, so it now counts airtime.

## Branches that never enter the stream

A rogue can hand each branch to nodes that forward nothing, and supersede both half a second later. One of 100 random
fleets never marked it. A small bundle that no second sender lists is now published. A lost honest run looks the same:
600 units published two a second, and 48 units under 88% loss 71 in all. So in a large fleet only a bundle with its
sender's own run counts, and none does under heavy loss.

## Not done

A false checkpoint is proved only by a node that holds its whole span. In 1 of 200 random fleets, restarts left no such
node. Fetching the missing runs would cost a request for every honest loss. Spans that start inside a run or exceed 16
runs have no proof either. Such a checkpoint misleads nobody about a position: it commits to nothing, like a declared restart.
