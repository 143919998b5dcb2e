# Agreeing on the forwarder set

**Problem.** Most late pairs of 600 units on IP radios came in the ten seconds after the drones' start, when the channel stayed full although the load fitted. [Earlier pulls](earlier-pulls.md) had failed.
The log of one such start showed the loop. Nodes that had missed different runs computed different sets: in each round 30 to 55% of the drones had the most common one.
A bundle then had 14 senders, not 7, and a slot had 12 collectors, not 2. That filled the channel, so that nodes missed more runs.

**Test before the design.** A table that all simulated nodes shared gave each the best set of the round after 500 ms. It took two starts from 297,274 and 78,230 late pairs to 55,820 and 31,638, so a real exchange was worth building.

**Decision.** Digests carry the next round's set, and nodes take the majority's or the one from the fullest picture. [Rule F11](../docs/protocol/live-path.md#the-forwarder-set) has the details.

| Option | Why not |
| --- | --- |
| Keep the forwarders until one fails | `relay-churn` kills the busiest drones, which would be three of seven forwarders each time |
| One leader announces the set | It can be dead, lying or without a picture, and finding that out takes a round |
| The best rank alone | One liar could then replace the set in every round, or split it. With the votes, it needs a quarter of the selected senders or an overload |
| A simple majority | Two regions each had one in the same round, so it takes three quarters |

## What each change gains

Two shortened starts at 135 bytes of overhead. In the first, 120 and 60 drones start 4 s apart among 420 running crews, and pairs count from 5 s after the first. In the second, 180 start within 10 s, with a latency of 7 to 17 ms, and pairs count from then.
The figures are late pairs on seeds 2001 to 2003, on which the changes were chosen. **A rerun with any change varies threefold**, so only larger differences mean anything.

| Change | Two waves | Within 10 s |
| --- | --- | --- |
| 0.4.0 | 130,186; 402,595; 418,891 | 218,367; 104,237; 397,530 |
| The agreement and its announcements | 66,984; 234,240; 292,128 | 45,807; 57,726; 96,704 |
| The same without adding what the node's own picture needs. Not kept, because a liar could leave units uncovered | 71,093; 172,803; 132,050 | 16,261; 114,400; 114,166 |
| That, and no notices at all, as a bound | 11,689; 81,671; 116,128 | 23,489; 12,154; 117,988 |
| All that was kept, except the next row's change | 40,678; 154,675; 156,832 | 10,187; 20,315; 97,568 |
| New nodes volunteer no digests | 34,288; 1,424; 27,622 | 28,663; 8,666; 40,496 |

- **Notices** took 10% of the channel in these seconds. Gaps close everywhere at once, and an overloaded mesh does not carry a notice far enough to space the next. They now wait for the overload to end.
  The tables had them published in one round of eight. That round never had a forwarder's inventory, so the lasting overload of `ip-terrain-600` stopped the audit. The pause now needs returning units, and leaves 12 rounds in a row of every 64.
- **A new node reads a standing queue as no congestion**, because it measures delays against each sender's fastest frame. For 4 s its estimate was 0 to 3 while the crews' was 10 to 18. So up to 110 new drones volunteered digests, with 21% of the channel.

Single late pairs of other runs showed two more steps. These rows are shortened `ip-relay-churn-600` and `ip-flap-600`.

| Change | Churn | Partitions |
| --- | --- | --- |
| The changes above | 10; 0; 2,077 | 2,595; 11,059; 162 |
| Headroom: repeats and backups follow the measured delay, not the picture. A partition or a dead collector made the picture stale on an idle channel, and origins then repeated every 700 ms | 10; 0; 661 | 1,526; 0; 0 |
| A forwarder that does not answer a bundle within 300 ms is replaced. A pull took over 700 ms in a fifth of the cases, because it needs a digest. | 0; 0; 0 | 1,895; 0; 0 |

At first a replacement was judged by the same bundles 40 ms later, so a partition made nodes replace up to 59 drones in turn, for 3 points of airtime. It now has a timeout of its own.

## Hopping radios

The first four changes were also tried there, with one announcement. They stay off, because the results are mixed and two runs that passed did not. `Load::is_fleet_large` is the switch.

| Late pairs | Seeds | 0.4.0 | With the changes |
| --- | --- | --- | --- |
| `power-on-600` | 1001, 1002 | 5,510; 3,867 | 1,377; 0 |
| `rogues-600`, before its rogues made proposals | 1001, 1002 | 155,264; 164,001 | 16,108; 68,376 |
| `terrain-600` | 1001 | 328,507 | 156,539 |
| `hard-heal-600` | 1, 1001, 1002 | 35,324; 12,424; 13,267 | 52,326; 11,189; 42,047 |
| `fading-600`, `flood-600`, `jam-surge-600` | 1 | 1; 0; 0 | 0; 10; 1 |

In `hard-heal-600` a full channel leaves 14 digests a second, too few to carry a proposal. The pair of `jam-surge-600` followed the blackout: the first sector's runs made all other units look silent, and a round had 4 forwarders in place of 7.

## What failed

| Trial, with the pause of notices | Two waves | Within 10 s |
| --- | --- | --- |
| None | 2,017; 5,200; 3,889 | 13,537; 361; 102,830 |
| A tenth of the early copies under congestion. They take 40 kB/s then, as much as the first copies, and I expected a gain | 4,083; 7,408; 37,117 | 27,238; 9,516; 189,093 |
| That, and dropping bundles whose first fix is late | 12,288; 20,283; 4,447 | 30,521; 48,903; 17,930 |
| None, in a later build | 36,170; 88,658; 2,855 | 62,648; 4,135; 96,364 |
| No lag of the snapshot for new units while the sets differ | 25,254; 30,860; 32,646 | 6,595; 10,784; 203,234 |
| That for link reports too. The pictures then kept differing, and a partition went from 58; 1,208; 390 to 7,273; 8,099; 172 | 5,510; 24,820; 55,140 | 2,646; 6,109; 57,344 |

New drones that follow the collector with the longest poll made as many small bundles as before. They sign in their id's slot until they have a picture, and that slot's collectors are out of their range.
An origin that leaves a silent collector after 150 ms, for one that polls, gained nothing in a partition: 417 to 43,778 late pairs on six seeds, against 58 to 63,212.

## The steady state

With a latency of 7 to 17 ms, the calm channel is 76 to 85% full, against 70% without. A half second in which the jammer happens to take 55% of the dwells then draws repeats, early copies, backups and pulls for 120% of it.
Bundles of stragglers are two thirds of all, and cost as much as the large ones. No trial lowered the load without lengthening the tail. Each row has `ip-wifi-600` with that latency, for 28 to 30 s on seeds 2001 to 2004.

| Trial | Late pairs | Mean of each second's greatest latency (ms) | Airtime, with the start |
| --- | --- | --- | --- |
| None (kept) | 0; 0; 0; 0 | 2,624 | 75.6% |
| Covered listeners pull 200 ms later | 0; 0; 127; 2 | 2,686 | 75.6% |
| Unconfirmed bundles of up to 250 bytes ride on probes and polls | 0; 336; 0; 4,756 | 2,591 | 77.2% |
| A first bundle waits 100 ms longer for expected origins | 0; 0; 248; 41 | 2,683 | 76.4% |
| Later bundles wait 90 ms longer for them | 0; 0; 0; 2,518 | 2,676 | 75.8% |
| Early copies cost ten times as much | 20; 82; 229; 14,805 | 2,822 | 74.8% |
| No probes once every item has arrived | 0; 88; 56; 180 | 2,672 | 76.0% |

**What stands in the way after a start** is the first three seconds. The crews' radios still hold their backlog, the first drones forward the crews' old bundles, and polls come so late that a run gets 1.3 uplinks, not 1.7. A fifth of the runs is lost.
