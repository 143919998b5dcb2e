# Why single bundles were late

## Problem

`crash`, `flood`, `burst`, `relay-churn` and `ip-radio` had a few hundred late pairs in a third or more of their seeds, on a channel that was
not full. Parameter searches had not moved that. At three or four fixes per signature, one bundle that stalls for 1.5 s is late.

## Method

For each late pair, a trace gave the bundle that should have carried it, and every transmission, request and answer for that bundle.
Figures are late pairs by seed under `sim`, for 22 to 40 s with 600 units, on the tuning seeds. Seeds differ a thousandfold, so the
traces are the evidence for each change, and most changes were not measured by themselves. None was tried in the mesh model.

## Causes

| What the trace showed | Change |
| --- | --- |
| A collector's only copy was jammed, and no node knew of the bundle for 1.4 s. The likely cause is a collision of 10-bit receipts. | Receipts have 16 bits. An own bundle is sent until a digest lists it. |
| Seven losses in a row took a second on an IP radio, at 130 ms for each receipt | An item lost `n` times goes out `n` times, up to three |
| Forty listeners asked one holder for 600 ms, and its limits on copies refused them | A unit that asks only occasionally is exempt from those limits |
| Requested parity did not decode | Under jamming the item itself is sent again |
| Flooders and leeches drew 10 to 19% of the channel in answers | A frequent requester pays more. A sender of false listings causes no tags, notices or certificates. |
| Seven members published the same kilobyte of tips within 230 ms, and all were forwarded | A repeated notice is dropped |
| Three crews at the edge got nothing for 14 s on a channel that was 19% full | The answer rate grows with the idle capacity. By itself: 4,582 to 0 (sweep seed 5). |
| An origin that alone had lost its run did not retry, because of congestion | It retries while 85% of the picture is on time |
| Ten units that changed keys took turns, and one waited 3 s | Up to twelve do not take turns |
| The cadence fell to 2 after each calm second, and the channel filled again | A recurring congestion holds it for 20 s. A fixed 10 s by itself, with leeches: p99.9 from 2,431 to 1,886 ms. |

| Scenario | Before | After |
| --- | --- | --- |
| Four flooders | 0, 76, 0, 0 | 0 in 6 seeds |
| Four leeches | 110, 28, 1,736, 0 | 0 in 8 seeds. After the review, with a stronger leech: 4,435, 21, 21,834, 0, 0, 0 |
| `ip-radio-600` | 75, 0, 5,857, 0 | 0 in 4 seeds, 1,661, 260 |
| `ip-wifi-600` | 263,000 to 778,000 | 50 to 60,000 |
| `power-on-600` | 37,000 to 133,000 | 0 to 25,000 |

The later runs are shorter than the earlier ones, and the last two rows predate the review.

Smaller changes, each within the noise of 4 to 8 seeds: listeners' holds are 100 to 150 ms shorter, and a lone requester skips its backoff.
Parity waits longer, has a smaller margin, covers its whole generation, and is not sent below 8% unsensed loss. The cadence rises from a congestion
of 1.5, not 1, and absent members are replaced up to 1.8, not 0.7.

## Tried and removed

| Idea | Result |
| --- | --- |
| Requested parity covers only the requested items | `fading` took 89% of the channel against 87%. Such parity no longer serves the listeners that did not ask. |
| A drone that eight origins chose joins the plan | No clear gain in seven scenarios. `ip-wifi` had up to 624,000 late pairs against 95,000. |
| A load share of 0.95 for three fixes per signature | `ip-wifi` had 74,000 to 259,000 late pairs |
| A retry while 65% of the picture is on time | `ip-relay-churn`: 518 to 168,372, against 3,153 to 31,903 |
| Drones act on their own plans 3 s later | `power-on`: 10,000 to 216,000, against 0 to 25,000 |
| Only the queue estimate uses a high percentile of the delays | `ip-radio`: up to 769,365, because it drops frames during a cold start |
| Nodes that start together stop asking for the hop key | A revoked device could then suppress a node's request |
| All authors' first notices share a budget | Four rogues could then stop the fork search |
| Overheard requests alone bring the penalty | Anyone could then deny a member its answers. The leech now tries that. |

## Review

A model-labelled review of these changes, by reading, found seven new ways for an insider to do harm. None was reproduced.

| Finding | Outcome |
| --- | --- |
| Forged requests for ever-new items delay a node's pulls without end | The delays are counted for all items together |
| After heavy loss any node's coverage counted, so two false ones ended the fork search | That rule was removed |
| A thief's key requests had a budget, which forged ones could empty | The budget was removed. Retired devices' requests take up to a quarter of the channel. |
| A notice with three quarters of another's tips was dropped | Only a complete repeat is |
| Replayed digests make an honest author seem a liar, whose notices were ignored | They are read, and its evidence is forwarded |
| Forged requests still bring a member the penalty | Members are exempt. A listener can still be framed. |
| A lying drone makes a plan of crews resign | Only until it is a suspect |

## Wrong guess

An earlier test found no gain in holding the cadence. The defects in the repair path had hidden it.

## Open

[Later work](rotating-on-a-full-channel.md) changed these figures.

- `rogues-600` is past capacity from about 95 s. Junk takes a fifth of the channel, and nine rogues act as members beside the eight honest ones.
- In `hard-heal-600` the two sides' plans differ for about 9 s, while parity takes a quarter of the channel.
- Under 40% fading, the worst of 75 listeners needs about 13 frames for 4. That leaves 13% of the channel free.
- 1,500 units need 40% of the channel for uplinks and 50% for pushes.
- `heal-600` had 48,287 late pairs in one new seed, against 100 to 1,200 in three other seeds before these changes. They begin with the
  equivocator that both sides hear. This may be a regression, and is not diagnosed.
- `crash-600` is late when the hop key changes, where retired devices' key requests draw answers.
