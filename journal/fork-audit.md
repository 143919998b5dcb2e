# A continuous audit in place of the fork search

All figures are from `sim`. Airtime is the report's `notice` cause, which leaves out lost frames and frame overhead.

## Problem

The search ran once for each event: a closed gap, a recent slot, a superseded head. Each step had a timeout, a budget that dropped it, and a way for another node's notice to cancel it.
Whatever one of those lost was never compared again. Seven known issues came from that, and each fix had added a special case.

## The experiment on the first design

That design made signed summaries into records: each node's slots and one hash, omitted only for an equal summary. Every node's bundles were logged at 600 units (seed 1),
and the sets of runs were compared in windows of 2 s, of which every second one was read.

| Scenario | Distinct sets in a window | Sets that no other contains | Runs that a forwarder lacks |
| --- | --- | --- | --- |
| `ip-radio-600`, `ip-wifi-600` | 1 or 2 | 1 | 0 |
| `fading-600` | 1 to 9 | 1 | 0 |
| `ip-blackout-600` | 1 to 3 | 1 or 2 | 0 or 1 |
| `hard-heal-600`, apart | 2 to 7 | 2 | The other side |
| `hard-heal-600`, from the heal on | 76, 73, 12, 14 | 2, 1, 1, 1 | 178, then 0 |

The steady state passes: a summary would rarely be needed. The heal is the risk. A node that lacks one bundle cannot check the hash, so it answers with fingerprints of the whole overlap. By arithmetic,
73 sets of 800 runs at 2 bytes, flooded at 11.7 times their length, are 4.4 s of airtime for one window, against a limit of 2 s. The rules were not replayed message by message,
and the exchange of up to 32 bundles between neighbours would lower that figure by an unknown part, since almost no pair differs by more. That exchange would send old bundles during the heal: about 10 kB for each window are missing somewhere.

The last two columns suggested the alternative. Nodes differ by what they **lack**, hardly ever by what they hold besides. A hash for each bundle makes a missing bundle free, and only an extra one costs a fingerprint.

## Decision

Keep inventories, fingerprints and evidence, and make them continuous. [The protocol](../docs/protocol.md#forks) has the rules. Durability comes from repetition and not from stored messages:
any node writes an inventory of any slot at random, so nothing has to be remembered, reconciled or finished. Gaps, unaudited slots and bundles without a witness only decide what goes first.

| Option | Why not |
| --- | --- |
| Summaries as records | Above. A node that returns after 10 minutes would also fetch 300 of them |
| A fingerprint of every run, always | Reasoned: 2% of the channel at 600 units |
| Inventories without a coverage | Reasoned: after a 10-minute partition each side would send 225 kB of fingerprints |

## What each step gained

Seed 1. These are single runs of a noisy measure, and several steps hold more than one change.

| Step | `mark-lost`: late pairs, airtime | `hard-heal-600`, 62 s |
| --- | --- | --- |
| The search | 1,461, 5.6% | 71,273, 2.1% |
| The first audit | 6,788, 14.3% | 390,165, 5.8% |
| Shares that hold on slow channels, and no urgent answers to ordinary inventories while airtime is scarce | 1,832, 9.4% | |
| One forwarder for each step, not a random backoff | 1,100, 7.5% | 386,039, 4.4% |
| Steps of 333 to 625 ms on a busy channel. The ends of gaps need not be equal | 898, 8.0% | 96,726, 2.6% |
| Refused notices are charged. One bundle of evidence for each notice. A slow channel is never idle | 538, 4.1% | 36,098, 2.3% |

The last step also weakened the `leech`, whose flood was now refused. Every second leech was therefore rewritten to stay within its budget in four kinds, one an inventory that asks for every run. That run then had 74,291 late pairs.

## Wrong guesses

- **That a short backoff suppresses duplicates.** On a busy channel a notice takes 300 ms to over 1 s to spread, and some listeners miss it. Up to 46 nodes published one bundle.
- **That a budget for each author bounds a flood.** Each node admitted a different eighth of a leech's notices, so every one was answered by somebody.
- **That an inventory can start at the author's first bundle.** A conflicting run can end in an earlier slot. The test against colluders found it.
- **That a node should testify about every key.** An isolated node with a lost disk and a wrong receiver had signed slots twice, and then supplied the evidence against itself.
  `node_that_signed_slots_twice_while_isolated_is_not_marked` found it.
- **That a fetched head may close a gap.** It merged with the live runs that followed, so the return went unnoticed after a one-way contact.

## Results

Seeds from 601 on, which nothing was tuned on. The search is commit 1a0f75a, and the audit is the same code with only this change. Each cell is the mean, with the worst seed in brackets.

| Scenario | Seeds | Late pairs: search | Audit | Slowest mark in ms: search | Audit | Airtime: search | Audit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| An equivocator across a partition of 42 s, in the fleet of `heal-600` | 3 | 117 (286) | 118 (332) | 1,815 (2,240) | 1,250 (1,737) | 1.6% | 1.9% |
| `equivocation-on-full-channel` | 6 | 3,151 (4,999) | 2,494 (4,288) | 2,652 (3,300) | 1,990 (2,401) | 0.5% | 0.4% |
| `equivocation-under-air-flood` | 6 | 0 | 0 | 706 (1,377) | 470 (679) | 0.1% | 0.2% |
| `equivocation-under-flood` | 6 | 0 | 0 | 26 (30) | 65 (163) | 0.2% | 0.4% |
| `fork-relays-die-at-heal` | 6 | 0 | 0 | 1,082 (1,452) | 1,107 (1,610) | 0.3% | 0.9% |
| `fork-revoked-before-heal` | 6 | 0 | 0 | 466 (647) | 653 (1,216) | 0.4% | 1.4% |
| `fork-under-flood` | 6 | 0 | 0 | 104 (454) | 57 (213) | 0.1% | 0.2% |
| `hard-heal-600`, 62 s | 5 | 26,717 (43,474) | 35,238 (58,307) | 2,062 (4,225) | 2,515 (3,838) | 2.1% | 2.2% |
| `ip-wifi-600`, 40 s | 3 | 4 (12) | 0 |  |  | 1.5% | 1.0% |
| `mark-lost` | 6 | 951 (1,434) | 1,203 (3,352) | 428 (829) | 518 (1,040) | 5.5% | 4.3% |
| `rogues-600`, 66 s | 5 | 1,335 (6,665) | 173 (713) | 1,576 (2,161) | 1,428 (2,857) | 0.5% | 1.0% |

No mark was late on either side. **Lateness is not shown to be better, or equal.** The seeds of one scenario differ by a factor of 7 or more, and the means lean both ways.
`hard-heal-600` was worse in three seeds of five, with a different leech on each side. Idle channels pay up to 1% more for the random inventories.
The next figures are from builds before the last changes. The 34% after a blackout no longer occurred with the search either: `ip-blackout-600` had 1.7 and 1.6% in seeds 1 and 2, against the audit's 0.9 and 0.6%.
In seed 1 of the partition of 42 s, the search took 11.3 s and the audit 1.3 s. With 60 units at 250 kbit/s, a partition of 10 minutes was marked in 4.1 s.

## Open

- **The code is no smaller:** 2,108 lines without tests, against 2,082. The aim was half. Budgets, backoff and the choice of what goes first are most of it, and the invariant needs none of them.
- **Colluders that aim notices at every holder** delay the proof by 3 to 79 minutes in `colluders.rs`, where no node is a forwarder (24 seeds, before the least chance of publishing was added). The history lasts 31.
- **Single runs at two nodes that forward nothing**, after random partitions, losses and restarts, at 20% loss (60 seeds, 9 units): 26 of 30 were marked within 10 s on an idle channel, the slowest in 40 s.
  At 54 kbit/s it was 16 of 30, and 197 s.
- **Thinning** leaves most runs near their origins, so most need fingerprints, and the background share cannot keep up. An inventory for each region might. It was not tried or measured.
- **Updates in future slots** are still dropped at a time correction, and **inventories do not cross a backhaul**.
