# Fleet health

**Problem.** Command read "Frame loss 0.0%", which is its own, while a crew lost 75%. [The manual](../docs/fleet-health.md) has the result. The budget is 1% of the channel.

## Transport

At 8 forwarders and 40% loss each byte is sent 15 times, so 1% is 210 bytes a second for the whole fleet.

| Option | Arithmetic, for 600 units | |
| --- | --- | --- |
| A signed message | 100 bytes and a frame of its own: one report in over 5 minutes | Rejected |
| In every run | 6 bytes every 2 s: 9% | Rejected |
| With each checkpoint, within a budget | 6 bytes every 32 s: 0.55% | Chosen. That run has a preamble anyway, and the survey |

`ip-wifi-600`, 76 s of `sim`, without and with `health_reports`. A run's bytes are those of all bundles from 12 s on, less 62 for each bundle, over their members.

| Seed | Bytes of a run | Utilization | Late pairs |
| --- | --- | --- | --- |
| 701 | 10.68, 11.03 | 67.3%, 67.5% | 58,276, 14,150 |
| 702 | 10.66, 11.00 | 66.2%, 66.7% | 0, 0 |
| 703 | 10.64, 11.01 | 65.8%, 67.6% | 0, 0 |

Utilization rose by 0.8 points on average, but the plans of two runs diverge, and it varies by more than that between them. The bytes are exact: bundles grow by 2.7%, and all frames with bundles take 24%,
so with the uplinks the cost is at most 0.7%.

## Standbys

The first idea was to feed `/v1/links` to the search of `firemesh plan`. A node keeps surveys only of its own net, so a command post on a satellite link would have had no ranges, and would have joined the nets.
The search instead runs for each net, on the surveys that arrive with the reports. A unit that has not reported counts in every net, so that a node which has just started accuses no repeater that has a standby.
