# A mass enrolment, and a shift's silent heads

In `mutual-aid-600`, 270 units that are in no roster switch on together, and were up to 40 s late. The goal was 10 s. Their certificates need 4.4 s of the whole channel.
Figures are `sim` runs with the start moved to 10 s, on seeds 2501 to 2504, which were used for tuning. On the new seeds 2551 to 2553, in 45 s of the scenario itself, the greatest latency is 12.3, 10.4 and 12.0 s, so **the goal is not reached**.

## Where the time went

A count of each certificate's first reception, first push and last reception showed three causes.

1. **A third of the certificates reached no node for 8 s.** A unit had two prompt copies. Further ones drew on the budget for answers, which every push that it heard used up, so only each eighth attempt was sent.
2. **Each certificate was pushed 10.7 times, for 7 forwarders, and still had gaps.** Pushes took longer than a round. One set then repeated the last for some listeners, and neither served others.
3. **Repairs were throttled.** A request cost 45 times its airtime at a congestion of 4, and overheard requests for other certificates made honest holders suspects.

## What was tried

| Change, each on top of the last | Greatest latency | |
| --- | --- | --- |
| None | 22 s | Seed 2501, with the start at 20 s |
| Push while a listener lacks a copy. Repeat, and ask, whenever the pushes pause | Over 17 s | A pause drew repeats and requests, which prolonged it. 31% late, and not 11% |
| A push stays with the set that began it. A unit repeats when later ids overtake its own, and holds its runs | Over 14 s | The highest ids were never overtaken |
| A timeout besides, and stragglers ask sooner | 13.5 s, or over 15 s | |
| Their requests have the urgent budget, and answers are twice as long | 11.3, 11.4 s | |
| Three certificates in a frame | 12.7 s | No gain by itself |
| Runs wait for the repairs too | 9.7 to 13.5 s | |
| First copies are spread over 5 s, and a stalled push waits 4 s | 10.7 to 11.8 s | |
| **45% of the channel for pushes, and requests only after them** | 10.2 to 10.9 s | 60% gave 10.8 to 12.3 s |

A signing interval of four gave the same, and made the rostered units later. Letting each new unit sign once, so that the sets cover it, gained nothing: its bundles cost what its repairs saved.

**Cost.** The new units' runs wait, so about a fifth more pairs are late, and none by much more than the others. With 80 new units on an idle channel, that wait raised the late pairs from 3,615 to 48,247.
So it applies only on a channel that is not idle, and those 80 have 736. The rostered units' greatest latency is 3 to 4.5 s here, and 4.4 to 5.4 s on the new seeds. It was 4.4 to 5.2 s.

**What stands in the way of 10 s.** The pushes take 8 s beside the rostered units' third of the channel. The sets do not cover units that they do not know, so some lack a quarter of the certificates, and fetch those in 2 s more.

## Silent heads

In `large-fire-800`, a shift of 65 switches on over 10 s, and its nodes took over 10 s to show the grounded aircraft. These runs are compressed to 54 s, on seed 2501.

| Change, each on top of the last | Late last positions |
| --- | --- |
| None | 533 |
| A unit without a head does not pause the exchange | 820 to 1,025 |
| Equal silent heads draw no request while units join, and answers go before bundles | 615 |
| A large fleet with a fresh picture needs a majority to release a head, and not unanimity | 0 |

The first guess was that the heads arrived late. After the first two changes they arrived in 5 s and were held back: such a fleet is always predicted to be past capacity, and each later newcomer disagreed.
The last change was not measured alone. These are whole runs on new seeds:

| Scenario | Seed | Late last positions | Late pairs | Within 1.5 km | Greatest latency |
| --- | --- | --- | --- | --- | --- |
| `large-fire-800` | 2551 | 0 | 0 | 0 | 2.9 s |
| `large-fire-800` | 2552 | 0 | 1,070 | 0 | 3.2 s |
| `large-fire-thinned-1200` | 2551 | 343 | 68 | 29 | 10.03 s |
