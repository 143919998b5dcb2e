# The sweep's late updates

**Problem.** About 2.6% of `firemesh sweep` scenarios failed, nearly all with `late_update`. The goal was none
in 1,000. It is not met.

**Method.** Each failure was run again with every node's state logged, and its latest update was traced from
origin to observer. Any change to the protocol reshuffles every run, so fixes were compared on the fault mixes
that had failed, with new seeds. Those sets are small, and a difference of two or three failures is noise.
"Mean maximum" is the mean over runs of the largest latency, capped at 4 or 5 s.

## Result on seeds that were not diagnosed before

| Version | Seeds from | Runs | With a late update | Maximum over 2.5 s | Mean maximum, ms |
| --- | ---: | ---: | ---: | ---: | ---: |
| Before | 1 | 176 | 3 | 6 | 1,031 |
| With mechanisms 1 to 10 | 1001 | 394 | 9 | 11 | 1,025 |
| With 1 to 13 | 2001 | 379 | 8 | 9 | 946 |

Other changes to the control plane landed between the rows. Mechanisms 1 to 13 halved the failures of the
worst fault mixes, and made no measurable difference to the rate on new seeds: the tail has many rare causes.

## Mechanisms

| | Seeds | Mechanism | Change |
| ---: | --- | --- | --- |
| 1 | 25, 505 | A censor's victim had no credible witness: the other relay looked suspended, or lacked the censor too. | Backup uplinks to a relay that keeps lacking the unit. They need no blame. |
| 2 | 454, 507 | A jamming burst hid all 14 frames that announce the end of signing. Listeners rejected the stream for 2 s. | The end is announced for 900 ms. |
| 3 | 118, 559 | One probe a second, under bursts, kept nodes on the fallback key for over 2 s. An isolated node was on it without cause; by the code, silence alone can do that. | Three probes a second. Silence strands no node. |
| 4 | 657 | Two parts of the mesh came into range at one pair of nodes, and each contended as one of all its neighbours. | An overheard neighbour that is overdue is the nominee. |
| 5 | 163, 407 | A drone leech drew volunteers from each crew neighbourhood. | Each listener budgets a unit's needy time, and then leaves it to its nominees. |
| 6 | 505 | A node left a retiring relay for one 12 km away, which it heard through replays. | A relay with over 70% loss comes last. |
| 7 | 243 | Twenty crews, out of each other's range, volunteered in 340 ms for one drone. | They count 8 times as many contenders. |
| 8 | 332, reseeded | An island stayed cut off for 36 s and hardly searched. Each burst makes every unit overdue, which probably spent the search budget. | A larger budget at a cadence of 1, which resumes in whole seconds. |
| 9 | 657 | A node in range for the first time waited for 123 explicit heads. | Answers get their whole share in small fleets. |
| 10 | 163, reseeded | The first form of 5 applied only to units whose updates arrive. A leech that was overdue escaped it. | It applies to all. |
| 11 | 1267 | In a long chain of crews, successors for relays that were only late took the count from 11 to 34. | No successor for a relay that forwards while two others work. |
| 12 | 1267 | Congestion raised the cadence from 1 to 4, and crews held far bundles back. | The cadence at most doubles. Nothing within 12 hops is held back. |
| 13 | 1304, 1331 | After local jamming, listeners stayed stalled for seconds. Each repair spanned 20 symbols that they lacked, their budget was 16, and they pull no heads while stalled. | A span of 8 and a budget of 64, at a cadence of 1. |
| 14 | 2012 | A relay dropped and resumed its role every 400 ms, which restarted its follower's timeouts. | It is suspended on the second drop. |
| 15 | 2167, 2224 | A censor of a tenth of the fleet passed the audit of its stream, and followers kept pulling from it. | They leave after 500 ms without progress. |
| 16 | 2140, 2159 | An equivocating relay stayed audible, announced retirement and bundled nothing. Followers called after 1.2 to 1.9 s. | They call when their veto is ignored for 600 ms. |

## Comparisons

| Change | Runs | Failures before, after | Mean maximum before, after, ms |
| --- | ---: | ---: | ---: |
| 1 to 5 together, half on the diagnosed seeds | 78 | 21, 11 | 2,289, 1,800 |
| 11 | 14 | 6, 4 | 2,951, 2,768 |
| 12, cadence | 14 | 6, 6 | 2,951, 2,721 |
| 12, hold-back | 28 | 9, 8 | 2,620, 2,459 |
| 13 | 38 | 9, 6 | 2,567, 2,204 |
| 14 | 7 | 1, 0 | 1,214, 784 |
| 15 and 16 together, 6 on the diagnosed seeds | 50 | 8, 1 | 1,830, 1,437 |

The cadence limit took the mean 99th percentile from 1,438 to 996 ms. Changes 6 to 10 were not measured alone.

## Failed

- Blaming the primary for censorship only after a backup had run: 6 failures became 8, of 14.
- Never raising the cadence of a small fleet: the same 9 failures of 28 as doubling it.
- Sending no request while jammed, with a repair budget of 40: 7 failures became 11, of 24. Dropping old
  gaps while jammed as well brought that back to 7.
- Asking for repair only from the listener's own first gap, on top of 13: 6 failures became 8, of 38, with a
  slightly lower mean. It was not worth a second kind of request.
- Mechanism 15 with a timeout of 800 ms: the same 4 failures of 26.

## Open

- With 20 relays or more, as in a wide ring with few drones, the copies of small bundles fill the channel,
  and any fault then makes updates late. Fewer bundles would need relays without followers to stop making their own.
- A crowd that leaves a local jammer during a flood can still need over 3 s for every head.
- Links between relays break without warning, because only followers predict their range.
- Two gateways in a row, or two rogue relays in a row, take most of the deadline.

## Later

After the [false verdicts](false-verdicts.md) were fixed, seeds 1 to 1,000 had 8 runs with a late update, and seeds 3001 to 3300, which had
never been diagnosed, had 2.

After the [changes for a full channel](rogue-load.md#the-roofline-was-wrong), 15 of seeds 1 to 1,000 broke delivery, against 9. Seven failed both times. The difference may be
chance, or a cost of those changes in small fleets. In three seeds traced at an earlier commit (243, which now passes, 390 and 418), a lost relay was replaced by crews that needed two
gateways in a row, and each took over a second. A new relay that hears no other could ask for a gateway at once, instead of waiting for overdue units. That is untried.
