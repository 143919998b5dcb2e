# One exchange for all records

## Problem

Certificates, key changes, proofs, the perimeter and silent heads each had their own request, offer and budget. A node whose broadcasts were dropped
had three more: random offers, passes over a large file, and a transfer of perimeters. Conflicting certificates had a search of their own. Sixteen known issues came from the gaps
between these. One count covered all records, so it was wrong for messages, which are removed when superseded.

## Decision

One summary, one request and one fragment format, over two transports. [The protocol](../docs/protocol.md#records-and-silent-units) has the rules.
The main simplification: a locked-out node sends only its summary, and its neighbours request what they lack as they would from a digest. It need not remember what is unshared,
so a restart loses nothing, and nothing needs a common time.

## Where the first design was overruled

| Proposal | Built | Reason |
| --- | --- | --- |
| A range-hash exchange | A Golomb filter, or ranges of units, or slots | Reasoned, not measured. Ranges need two or three round trips for 600 records, and each fails at 40% loss. A listing needs one, which also fits one fallback window. |
| Hashes in every uplink, never suppressed | Summaries in digests, and volunteers | That is 1.3% of the channel at all times. Volunteering follows any summary that is behind, so an echo cannot suppress it. `tests/convergence.rs` has echoing liars. |
| One budget of 10% | 7% for answers, counted by overhearing, and 35% for pushes | At about 11% for pushes, a mass enrolment did not converge in 25 s. |
| A number in every authority record | The hop key epoch, which certificates already state | It orders all key changes, and needs no new signed format. A file with a hop key carries the earlier revocations and rotations. |
| One rule for the hold-back after a restart | Unchanged | Not attempted. It reads the same comparison of heads as before. |

## Measurements

`sim`, seed 1, one run each.

| Change | Scenario | Before | After |
| --- | --- | --- | --- |
| A starting node that hears four others asks for the hop key once | `ip-wifi-600`, first 10 s | 1.28 s of airtime | 0.35 s |

A mass enrolment, with 68 of 150 units on 800 kbit/s, in late pairs:

| Variant | Late pairs | What the trace showed |
| --- | --- | --- |
| 95abf6d | 227,000 in 50 s | |
| The first exchange | 298,000 in 50 s | Repeated introductions took 25 to 29% of the channel, and congestion left pushes 11%. Each push then spanned several rounds, and reached few nodes. |
| Certificates before bundles, two certain introductions, no request while a push is under way | 107,000 in 40 s | The three were not measured apart. |

With 600 units, and the live path of the same day, which changed between the runs:

| Scenario | Result | Target |
| --- | --- | --- |
| `mutual-aid-600`, 62 s | 2.4 million late pairs. The p99 is 12.7 s and the maximum 30 s, and units of the roster are up to 6.8 s old. | 10 s: missed. An earlier trace had 21 certificates a second, so the pushes alone take 13 s. |
| `hard-heal-600` | 75,000 late pairs, down from 1.2 million before liars were found out together | 41,000: missed |

The code has about 3,400 lines with its unit tests, against about 3,800. The aim was half. Admission of direct frames, the reasons to send a status and the queue did not shrink.

## What failed

- **A reserve that any repeated introduction could use.** Hundreds of units each had one.
- **Ordering a source's backlog by id.** Chunks of twenty hop keys interleaved, so none was complete and every revocation waited.
- **Requests in one direction only.** A node that blames its neighbour for a conflicting certificate reads none of its digests. The blamed node now sends its summary when a status names it.
- **Charging the reserve whenever the budget was empty.** An answer's second frame was then free, and forged statuses drew over 4% of the channel.
- **Clearing a neighbour's failures whenever it agreed, and an answer budget without debt.** Once the rogues sent the new messages, `defences/signed-flood` had 592 late pairs. Liars agreed in between,
  and twenty holders each spent the same balance.
- **Letting every node find out a liar by itself.** After the heal of `hard-heal-600`, three leeches drew 3,600 requests in 7 s. Overheard requests now count as failures too.

## `rotate --at`

It needed two valid keys on one device, and a certificate whose effect depends on the reader's time. Five known issues followed, one of which marked an honest key.
Making it safe needs both keys to be valid in an overlap, at every node and in every proof. It is refused now, unless its time is within the hop key's default delay.
`--hop-key-at` keeps its other use, a file that must be carried. Scheduled certificates that users hold still work, and their tests issue them through the library.

## What stays open

- **A false perimeter version.** The authority signs the version only together with the shape, so a lie looks like a holder that hears no request. It needs a separately signed version.
- **A jammed fallback key, and a flood of the highest stamps.** Both concern the first contact, where no shared secret exists that a revoked device lacks.
