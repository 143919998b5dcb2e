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
| A signed frame each, then flooded (built) | 1.4 s | 3.2 s | 46% |
| Forwarded only towards the issuer | 1.4 s | 0.9 s | 23% |
| That, with the first hop in the unit's next uplink | 0.45 s | 0.9 s | 14% |
| An aggregate signature whose period is the hash of the order and state, summed by the collector | 0.25 s | 0.5 s | 8% |
| Bits in the signed run | | | 7% |

The fourth is safe although a disk may be lost, because that period has only one message. It and the last are the designs that fit. Both change the live path, and neither is built.
Late positions endanger more than late receipts, so the addressees pace theirs. On `target/evacuation-600`:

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

## A flood of valid messages

A quota bounds memory, but each newer message would be flooded, so each key and kind has a rate too. With that alone, each node took other samples of the flood and their hashes never agreed.
A sender that offers more than an honest node could have taken now gets nothing in. On `evacuation-60`, whose channel is 28% full without rogues and 56% with two of `forge`,
that lowered the airtime from 66% to 60%, and the requests from 5.7% to 2.1%.

With three flooders among 36 units at 600 kbit/s, three seeds had 6 to 20 late pairs with the rate, and 1,052 to 7,260 without, once with late emergencies. At 1 Mbit/s the rate made a difference to the verdict in only one seed of three,
so no scenario in `defences/` shows it. A rogue that aims different messages at each neighbour, at just its rate, would still keep hashes apart. No rogue scripts that.
