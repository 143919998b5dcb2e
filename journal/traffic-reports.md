# ADS-B tracks over the mesh

**Problem.** A track stayed at the node that heard it, so a drone without a receiver flew on beside a helicopter that the command post could see. [The manual](../docs/interfaces.md#ads-b) has the rules.

## Transport

| Option | Verdict |
| --- | --- |
| Fields in the reporter's signed run | No further signature, but it changes the signed format and the live path for every fleet, waits for a run of fixes, and keeps each track in the history. Not built. |
| An ordinary message, reconciled | The set would change faster than summaries can agree, and each report would rewrite every node's file. Rejected without a measurement. |
| **A message that is only pushed** | The signature, quota, push and backhaul of other messages. Summaries and the disk leave it out. Chosen. |

Measured with `sim` for 40 s, one run each. No scenario has aircraft, so a temporary patch made chosen nodes sign reports and logged each arrival. The age is that of each node's newest report, sampled four times a second.

| Scenario and seed | Reporters × tracks | Interval | Airtime, without and with | Delivered, worst reporter | Age, worst p99 and maximum | Late pairs, without and with |
| --- | --- | --- | --- | --- | --- | --- |
| `ip-wifi-600`, 7 | 2 × 4 | 1 s | 68.3%, 72.5% | 100% | 2.0 s, 2.2 s | 2,556, 1,896 |
| `ip-wifi-600`, 7 | 2 × 4 | 2 s | 68.3%, 72.7% | 89% | 4.5 s, 4.8 s | 2,556, 0 |
| `ip-wifi-600`, 8 | 2 × 4 | 2 s | 68.7%, 70.5% | 100% | 3.0 s, 3.0 s | 1,267, 0 |
| `incident-600`, 8 | 2 × 4 | 2 s | 63.3%, 64.7% | 99.5% | 3.1 s, 5.1 s | 0, 0 |
| `ip-wifi-600`, 8 | 6 × 16, the whole quota | 2 s | 68.7%, 79.4% | 88% | 4.1 s, 4.8 s | 1,267, 240 |

A report of 230 bytes had been expected to cost a tenth of this: every forwarder sends it, with parity. So the interval went from 1 s to 2 s, which halves what a rogue may send too.
Seed 7 shows no saving, and the runs differ by more than the reports, so the cost of a reporter is known only to be 0.7 to 2.2% of the channel.
Two reporters lost one of their nine or ten measured reports at nearly every node. The guess was the first hop, so a node repeated a report that no neighbour had passed on within 500 ms.
With six reporters of two tracks on `ip-wifi-600`, seeds 7, 21 and 22, the worst reporter delivered at least 99.4% without the repeat and 92% with it. It was removed, and the loss is not explained.
Those runs took 73.8 to 74.3% of the airtime without the repeat, so about 1% for each reporter.
A track over 4 s old still alerts and warns the pilot, but is not sent as ADSB_VEHICLE.

## One reporter

Every drone may have a receiver, and a report takes about a second to silence the others.

| Option | Verdict |
| --- | --- |
| Report at once, and the lowest unit goes on | 600 reports for each new aircraft. Rejected. |
| A delay by roster index, or uniform | To silence 600 hearers it must span minutes, which a lone hearer then waits. Rejected. |
| **A random delay under which the starters double every 500 ms** | At most 4.6 s among 600. Chosen. |

The unit test models a fleet of 600 for 60 s, with a delay of 1 s, no loss, and a reporter that fails at 30 s. One reporter throughout would send 30 reports. Five seeds:

| Hearers | Reports | First report | Gap after the failure |
| --- | --- | --- | --- |
| 2 | 26 to 27 | 3.0 to 4.3 s | 8.0 to 8.5 s |
| 30 | 28 to 32 | 0.3 to 2.5 s | 5.3 to 6.0 s |
| 600 | 35 to 50 | 0.3 to 1.3 s | 4.0 to 5.3 s |

A track lasts 10 s, so alerts go on across the gap.

## Liars

If any report of an address counted, a liar could silence the true reporter, or replace its track, by placing the aircraft elsewhere. So a report counts against a track only if their
positions, heights and velocities agree. A liar can still invent 16 aircraft, as anyone with a transmitter can. No scripted rogue sends reports or zones yet.
