# Messages: emergencies, duty states and orders

**Problem.** A crew that was being overrun could not say so, nobody could be ordered out, and every landed drone was an alarm.
[The manual](../docs/messages.md) has the rules. All figures are from `sim`, seed 1 unless stated, one run each, so small differences are noise.

## The merge rule

An emergency must need no time, survive a lost disk, never return after its cancellation, and still take bounded memory under a rogue.

| Option | Verdict |
| --- | --- |
| A counter for each key, and a cancellation that ends all up to a number | A wiped unit's new emergency is born cancelled. Rejected. |
| A union of all emergencies and cancellations | A rogue fills every node. Rejected. |
| A cancellation that names only a hash | Command could fill a crew's quota with invented ones, and a wiped node shows the emergency until the cancellation follows. Rejected. |
| The newest four of each key, by a serial that is the best time at hand, and a cancellation that carries its emergency | Chosen. A replay meets its cancellation or four later ones. |

A retired key's messages leave reconciliation, and its successor signs them again under the same id. Wrong guesses:

- Dropping all of a retired key's duty states brought back the stand-down that its `on_duty` had ended, which hid an overdue crew. What only adds alarms now counts from any key.
- Keeping every cancellation that a node had once accepted left a false all-clear at a node that had met a thief in a partition. One by a retired command key now lapses unless a trusted key repeats it.
- A property test found an emergency that stayed in reconciliation beside a repeated cancellation.

## Receipts

A receipt is 100 bytes. An order to 600 units, at 135 bytes of frame overhead, 40% loss and 312 kB/s, draws about 850 if they leave at once. Estimated airtime:

| Design | First hop | Onward | Share of 10 s |
| --- | --- | --- | --- |
| A signed frame each, then flooded (built first) | 1.4 s | 3.2 s | 46% |
| Forwarded only towards the issuer | 1.4 s | 0.9 s | 23% |
| That, with the first hop in the unit's next uplink | 0.45 s | 0.9 s | 14% |
| An aggregate signature whose period is the hash of the order and state, summed by the collector | 0.25 s | 0.5 s | 8% |
| Bits in the signed run (built second) | | | 7% |

The fourth is safe although a disk may be lost, because that period has only one message. It and the last are the designs that fit. Both change the live path, so the first was built first.
Late positions endanger more than late receipts, so the addressees paced theirs. On `target/evacuation-600`:

| Change, each on top of the one before | Late pairs of 41 million | Receipts, p50 | Airtime of records |
| --- | --- | --- | --- |
| No messages | 9,953 | | |
| Receipts at once | 2,282,107 | 9 s | |
| Paced for a tenth of the channel, with the new reconciliation | 49,621 | 20 s | |
| No messages, on the new live path | 67 | | |
| Paced, on the new live path | 375,647 | 19 s | 10.2% |
| Instead paced for 4% | 10,868 | over 38 s | 7.7% |
| A tenth, and no repairs at other nodes while receipts stream in | 35,851 | 20 s | 10.4% |
| Forwarded in batches of 400 ms | 15,896 | 20 s | 8.7% |

The airtime is the mean over the run, about twice the estimate. Fewer repairs did not lower it, as had been expected, and the rest is not explained.
Emergencies took at most 2.7 s in all of these runs, and the order 1.1 s. A tally is urgent, because a wiped issuer beside two flooders otherwise lacked it after 10 s.

### Receipts in runs

Paced records took 40 s, and broke the `messages` promise 914 times with seed 1. Receipts now ride in the preamble, and the pacer, the batching and the suspended repairs are gone.

| Choice | Arithmetic, at 300 runs a second and 15 copies | |
| --- | --- | --- |
| 4 bytes of the order's id in each run | 7.6% of the channel, and another command key can forge a match | Rejected |
| 8 bytes once in a bundle, and 21 bits in each run | 4.9% | Rejected |
| That, and no bits if the previous run has the same receipts | 1.7% and 29 bits for each change | Chosen. Units of one bundle answer together |

The issuer could find two orders with one 8-byte prefix, but it can sign any tally anyway. The addressee still signs and stores an ordinary receipt, and only withholds it, so restarts, quotas and the checker did not change.

Wrong guess: that runs could carry every receipt. The black box acknowledges an order in a partition, and then destroys that unit. A record survives that at its neighbours, and a run does not.
So the last eight receipts of an order, and all of a small one, are still records. For a large order that loss remains, and reads as "no receipt".

| Seed | Slowest receipt or acknowledgement | Late pairs of 41 million | Without messages | Where they differ |
| --- | --- | --- | --- | --- |
| 701 | 6.0 s | 988 | 109 | Scattered, 356 at the emergencies |
| 702 | 5.5 s | 82 | 560 | |
| 703 | 5.6 s | 59,553 | 0 | Notices of the fork search from about 80 nodes, 3.5 s after the ten restarts. No message was on air |
| 704 | 5.8 s | 99 | 133 | |
| 705 | 4.0 s | 2,922 | 3,060 | |
| 706 | 4.0 s | 11 | 28 | |
| 707 | 4.2 s | 204 | 363 | |
| 708 | 5.6 s | 106 | 55 | 13 s and 34 s after the order |
| 709 | 4.1 s | 25,143 | 0 | All at the emergencies |
| 710 | 5.9 s | 1,626 | 76 | All at the emergencies |

The promise held in all ten. Seeds 701 to 705 ran before the rule of the last eight. The two runs of a seed diverge at the first message, so counts of hundreds are noise.

### The first attempts at the emergencies

Twenty emergencies in one instant take 210 to 260 ms of air within a second, where 8 forwarders × 1.67 copies of their bytes alone need 100. Frames then wait up to 240 ms, and a bundle that needs several repeats is late.
Each row has six such bursts for each seed. Nothing was kept, because each gain delays the emergencies, which have the same 3 s.

| Change | Seeds | Air for one burst | Late pairs | Slowest emergency |
| --- | --- | --- | --- | --- |
| None | 1 | 255 ms | 0 | 1.9 s |
| Forwarders batch for 300 ms | 1 | 255 ms | 1,305 | 2.0 s |
| Only a burst's first goes before bundles | 1 | 243 ms | 1,937 | 2.3 s |
| Requests wait 600 ms | 1 | 263 ms | 6,576 | 3.6 s |
| The first two | 1 | 266 ms | 20,702 | 3.1 s |
| All three | 1 | 234 ms | 1 | 2.7 s |
| None, with bursts at another phase of the round | 2 to 4 | 232 ms | 79,314 | 2.2 s |
| The previous round's forwarders push no message | 2 to 4 | 178 ms | 3,441 | 2.3 s |
| They push for 150 ms more | 2 to 4 | 197 ms | 40,951 | 3.0 s |

The last two are the most promising. Three bursts of 18 decide their counts, so they need many more seeds, and a check that no emergency stalls at a round's end.

### A burst of emergencies

The log of each sent item showed two failing steps.

1. **Two rounds pushed each message.** A node forwarded records for a slot after its round, so 14 to 19 nodes sent a burst that crossed a round's end, and 8 suffice.
   A message has a signed time, so it now has the forwarders of that round, as a bundle has. Nothing stalls at the round's end, since all nodes agree on the round. After 1 s the earlier rule applies.
2. **A repeat waited like a record without a deadline.** The credit that lets a record go first was 2.2 times its 113 bytes, and its first frame cost 320. And any queued bundle is over 200 ms old, so it went first.
   Repeats were then 250 to 500 ms apart, until the item expired. The credit now includes the frame, and an emergency has the rank of a rotated key's certificate.

The first alone, on 601 units with nine bursts of twenty in each of seeds 11 to 16:

| | Forwarders' air for one burst | Senders | Late pairs, by seed | Slowest emergency, by seed |
| --- | --- | --- | --- | --- |
| Before | 226 to 261 ms | 17.6 | 3,049, 0, 41, 444, 116,688, 19,688 | 1.7, 1.4, 2.7, 1.7, 3.0, 1.6 s |
| One round | 158 to 184 ms | 11.3 | 0, 0, 115, 0, 108,174, 0 | 2.2, 1.5, 1.5, 2.5, 3.8, 2.8 s |
| That, with pushes 100 ms apart (two seeds; not kept) | 143 to 161 ms | 10.0 | 8,375, 0 | 3.0, 1.5 s |

The second set had also been a spare path, so the slowest emergencies got slower, which showed the second step. Seed 15 fills the channel at one burst in both, and was not traced.
The second was tuned on 84 units at 900 kbit/s, with four bursts of twenty in each of seeds 1 to 12:

| Change | Runs with a late emergency | Emergencies' p99 | Median of the slowest | Late pairs |
| --- | --- | --- | --- | --- |
| None | 9 | 2.5 s | 3.7 s | 3,140 |
| One round, which all further rows have | 9 | 2.4 s | 3.4 s | 4,576 |
| Credit for the frame | 5 | 2.1 s | 3.0 s | 4,266 |
| The rank | 6 | 2.1 s | 3.0 s | 1,426 |
| Pushes 100 ms apart | 7 | 2.6 s | 3.5 s | 3,433 |
| **Credit and rank** (chosen) | 2 | 1.8 s | 2.3 s | 3,160 |
| Those, with pushes 100 ms apart | 2 | 1.7 s | 2.4 s | 1,691 |
| Those, 200 ms apart, and 1 s more before the expiry | 2 | 1.9 s | 2.3 s | 2,851 |

Forty at once still miss their deadline there. A burst also draws up to 170 requests for messages that are on their way, which is the next thing to remove.

## A flood of valid messages

A quota bounds memory, but each newer message would be flooded, so each key and kind has a rate too. With that alone, each node took other samples of the flood and their hashes never agreed.
A sender that offers more than an honest node could have taken now gets nothing in. On `evacuation-60`, whose channel is 28% full without rogues and 56% with two of `forge`,
that lowered the airtime from 66% to 60%, and the requests from 5.7% to 2.1%.

With three flooders among 36 units at 600 kbit/s, three seeds had 6 to 20 late pairs with the rate, and 1,052 to 7,260 without, once with late emergencies. At 1 Mbit/s the rate made a difference to the verdict in only one seed of three,
so no scenario in `defences/` shows it. A rogue that aims different messages at each neighbour, at just its rate, would still keep hashes apart. No rogue scripts that.
