# Spreading records beside the live stream

All figures are from `sim` at seed 1. The live path changed between the rows, so they show a trend only.

## A burst of certificates

In `mutual-aid-600`, 270 certificates of 535 bytes arrive at once. Eight members need about 7 s of air for them.

| Step | Late pairs | Rostered p99 / max | Cause of what remained |
| --- | --- | --- | --- |
| Each unit repeats its certificate until acknowledged | 53% | 9.4 s / never | Introductions took up to 78% of the channel. |
| Introductions slow down with the rate of new records; members start pushes at a fixed rate | 37% | 2.8 s / never | Congestion stopped the pushes, and 25 holders answered pulls with the same records. |
| Pushes go on under congestion; other nodes queue 1.5 kB | 38% | 2.8 s / 8.8 s | Members drained their queues for 4 s after their round: 20 copies of each, and 5.5 a second. |
| Pushes go before bundles, queued records expire in 1.5 s, and a late unit's runs wait for its certificate | 13% | 2.4 s / 3.8 s | Volunteers' digests took up to 25%. |
| Only one volunteer is exempt from its budget | 12%, none from 57 s | 2.5 s / 4.7 s | The channel is full for 30 s. |
| Certificates' points are compressed on air, 535 to 342 bytes | 8%, some to the end | 2.0 s / 3.3 s | One listener could afford a request only every 20 s. |
| A request costs at most 60 bytes of the budget | 8%, none from 54 s | 1.9 s / 3.3 s | |

The wrong guess was that records should give way to bundles. A member has one round, and what it sends later is a
duplicate. Pacing belongs where a push starts. The limit of 3 s for rostered pairs is still missed.

## Proofs and key changes

- Of two different sets, only the smaller asked. At the heal of `hard-heal-600`, a proof waited behind 12 certificates, and
  195 nodes missed it. Digests now count proofs and key changes apart. With priority for their pushes, the mark took 2.3 to 4.4 s.
- One of 30 equivocators among 600 units was marked by one node alone. Its one answer was lost, and its budget for
  volunteering was spent. A proof is now pushed until a neighbour sends it.
- In a sparse fleet of 114 units, a revocation missed its 10 s. It waited 4 s for a member to ask its first holder, so that
  node now pushes it. It then waited 5 s at a holder that probably counted copies out of the requester's range, which no longer count.

## Rosters of different ages

A unit that is enrolled late finds itself in its own roster, and so did not introduce itself. A digest now names the first
unit that its sender lacks. At first that also made nodes add their newer certificates to the record set. One false
digest then made 400 nodes do so, for good. A node now asks for a missing key, and the answer enters no other node's set.

## Floods

Junk could use up the signature checks of record frames. A work stamp or a pairwise tag now draws on a second budget.
The scripted flood does not show the difference, so a unit test does.
