# Rogues, defences and tests for `rotating`

`rotating` had no test of its own, no fuzz target, and a table of defences that named functions of `aggregate`.
All figures are from `sim`, with 36 or 48 units.

## A third run for each row

A row used to need a pass with its defence, and one failing seed without it. That cannot tell a defence from a part that the
protocol needs anyway. Each row now also runs without both defence and attack, and must pass, and all three seeds must fail.
The third run caught one row at once. Without the picture's test of order, `replay` had 22,406 to 27,194 violations, but the fleet
without any rogue had 108, 0 and 72, because bundles overtake each other. That row now removes the test only for updates over 3 s old.

| Row | First attempt | Cause | Now |
| --- | --- | --- | --- |
| Frame signatures, `pollute` | 0 violations without the defence | The spoofed copies had a used token, so only listeners that had lost the original read them. | It also spoofs data under a guessed token: about 30,000 to 50,000. |
| Signature check, `pollute` | Could not fail, by reading | It swapped seals and left the positions true. | It alters a member half of the time: about 50 to 80. |
| Freshness of frames, `replay` | Never run | A replayed frame holds only known items, so the check protects no promise by itself. | The rogue puts old bundles in fresh broadcasts, and the row removes the test of order. |
| Tokens and tags, `spoofed-flood` | 2, 0, 0 | Not traced. Real frames probably passed between the junk's batches. | Thousands, with the same scenario, after admission and the simulator's costs changed. |
| Uplink tags, `spoofed-flood` | 0, 0, 0 | Without tags every node collects every uplink, which hides the damage. | No row. A property test covers the tag. |
| Fallback hop key, `missed-hop-key` | 0, 0, 0 | Two keys share one dwell in 50, which was enough to learn the new key. | 10,000 frequencies: 6 of 6 seeds fail without it and pass with it. With 1,000, 2 of 3 failed. |

The run without conflict detection overflowed its stack. A collector's takeover recursed for ever when its bundle was overdue, which
a pause or a slow check could cause in the product too. Backup collectors were removed for other reasons before the fix was merged.
The fuzzer had missed it, and can now pause a node.

## Where rogues beat the product

`leech` and `signed-flood` kept the bit rates at which `aggregate` passed them, and failed. Late pairs in three seeds, with one part of the rogue switched off:

| Switched off | `signed-flood` | `leech` |
| --- | --- | --- |
| Nothing | 2,943, 2,245, 2,061 | 1,064, 132, 1,826 |
| All broadcasts | 0, 0, 0 | 0, 0, 0 |
| False digests | 0, 160, 0 | 2, 37, 105 |
| Claims of membership | 23, 706, 8 | 236, 316, 89 |
| False cadence | 2,208, 4,808, 536 | 261, 240, 3,043 |
| All requests | 0, 0, 0 | 0, 0, 0 |
| Requests for records | 657, 1,034, 34 | 21, 307, 0 |

The three rows for broadcasts and requests are from a slightly earlier commit, at which the whole rogues gave about as many.
The lies made 28 of 32 honest nodes send data in each second, where the plan had 2, and each had a member's budget.
Traces showed three more faults: a marked drone counted as a crew and tripled the crews' range, false names raised it from 1.5 to 11 km,
and two leeches lowered the estimate of delivery from 0.97 to 0.6.

Three small rules were tried, and none was kept. These are means of six seeds, which vary tenfold.

| Rule | `signed-flood` | `leech` |
| --- | --- | --- |
| None | 1,327 | 522 |
| A node outside the plan answers no request for records if two planned ones can | 1,407 | 727 |
| That, and an origin retries although it expects items | 1,566 | 181 |
| That, and only planned senders make a node volunteer | 2,102 | 311 |

The wrong guess was that the false cadence mattered most, since it doubles the interval between signatures. Switching it off changed nothing.

Bounds on repairs, notices and certificate answers across all requesters then cured `signed-flood`. At 7f72f58, 16 of 18 rows were as expected.
`leech` had 618, 0 and 0 late pairs with its defence. A separate row for marks under `signed-flood` had only 48, 0 and 0 violations without
them, since the budgets now suffice. That row was dropped, so none shows that restricting a marked key is needed.

`replay` was late in 2 of 12 seeds at 0686a57, on an idle channel. Frames replayed to far nodes raised the air-to-ground range from 5.8 to 10 km.
Requiring 8 of a sender's last 16 frames, not 3 of 8, cured one of the two, and made a small fleet with every rogue worse in 7 of 9 seeds.
It was not kept.

## The plan's cap

A property test expected 50 false positions to add a bounded number of members. In a line 2 km apart they gave a plan of 51, and in pairs 41,
because bridges bypass the cap on members that serve one unit. The added members are the liars themselves. The test now bounds the honest
members that liars recruit, which is weaker, and the threat model lists the inflation.

## The invariants

`firemesh-harness/tests/simulations/invariants.rs` measures what each node transmits. Invariant 2 is tested more weakly than it is worded: requests do rise
with loss, from 0 to 130 a second at 88%, so the test bounds them by their shares, and counts forwarders only up to 64% loss.
With rotation, retries and pulls removed, the test of invariant 3 fails. Removing the budgets alone failed no further test.
Three tests later caught the fork search reacting to plain loss: 156 notices, and 36 nodes that sent data. At 7f72f58 two still fail,
with 4.75 forwarders against a limit of 3.5, and 1.44 times the usual load after a blackout against 1.25.

## Fuzzing

| Target | Time | Inputs | Edges covered | Findings |
| --- | --- | --- | --- | --- |
| `rotating_wire` | 7 minutes | 36 million | about 2,200 | None |
| `rotating_node` | 30 minutes, 25 of them on two cores | 87,000 | about 12,000 | None |

The runs were spread over three versions of the protocol. The node target simulates at least 3.5 s of two nodes for each input, and manages
25 to 40 inputs a second on each core, so its search is shallow. It has two honest nodes, and reaches nothing that needs a larger plan.
