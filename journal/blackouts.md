# Blackouts on IP radios

## The problem

After a jammer had taken every frame for some seconds, 600 units on IP radios stayed late for 5 to 15 s. That was two thirds
of the late pairs in the black box's schedule. `scenarios/ip-blackout-600.toml` isolates it: 6 s without any frame.

The airtime of each second, by cause, showed three things (seed 1, 135 bytes of overhead):

| When | What fills the channel | Why |
| --- | --- | --- |
| First 2 s of the blackout | Uplinks, 64 to 81% in place of 33%, then digests, notices and old bundles, for up to 9 s | No broadcast arrives, so the congestion decays to 0.5, which is calm. Every optional frame is affordable, and the radios queue them. |
| From its fourth second | Key requests, 47% | Every node suspects its hop key, and none overhears another's request. |
| First 4 s after it | Uplinks, 75 to 92%. Bundles get 2 to 7%. | Every origin has a lost run and replaces it. Radios share the air equally, so hundreds of origins starve seven forwarders. |

## Options

Late pairs with seeds 1 and 3. The first block has 135 bytes of overhead, and the second the 9-byte envelope. Runs last 32 to 38 s.

| Option | Seed 1 | Seed 3 |
| --- | --- | --- |
| None | 2,763,078 | 3,446,396 |
| A: no broadcast for 1 s counts as congestion 8, and no run is replaced from 6 on | 1,815,097 | 1,295,190 |
| A, held for 3 s after the blackout | 80,647 | 163,796 |
| The same, from 0.4 s of silence | 50,837 | 139,483 |
| | | |
| None | 1,697,574 | 1,263,048 |
| B: no frame of any kind for 0.55 s. Held for one signing interval and 1 s. No run is replaced meanwhile | 71,584 | 29,335 |
| **B, and no key requests in total silence** | **31,933** | **13,160** |
| The same, and no run is replaced at a measured congestion of 6 or more | 3,268 | 36,475 |

Option A was the known gain, and by itself it only halves the count. I had expected the blackout to be the problem, but the
seconds after it are. The first broadcasts wait for nothing, because no bundle exists yet, so the estimate fell from 12.5 to 0.57
within a second, and all origins replaced their runs at once. Holding the estimate gives a factor of 8 to 22.

The last row is noise. Without and with it, a surge to 82% loss had 238,700 and 168 late pairs with one seed, and 58,184 and 105,417
with another. `ip-power-on-600` had 125,140 and 157,374, and 104,170 and 42,092. So it is not in the product.

## Where the rule does not apply

- **Radios with send reports.** They hold one frame, so no queue builds. The same blackout on the hopping radio has no late pair, and the
  rule raised its p99 from 974 and 998 ms to 1,373 and 1,437.
- **Channels whose predicted load is under half.** Repeats fit there, and a small fleet is often silent for 0.55 s.
- **A node's first 4.8 s.** A fleet that starts together is silent until it may sign. I found this because the rule changed `ip-radio-600`
  with CI's seed from 0 to 154 late pairs. That is within its spread over seeds, so this exception is tuned to one seed and has no measured gain.
- **Nodes with under 16 neighbours**, which are often all silent for that long. This changed none of the counts here.
- **Unreadable frames** are arrivals, so a node that has missed a hop key still asks for it.

## Result

`firemesh sim scenarios/ip-blackout-600.toml --seed N`, with seeds that no choice above has seen. Both columns have the 9-byte envelope.

| Seed | Late pairs before | After | Longest latency before (ms) | After |
| --- | --- | --- | --- | --- |
| 201 | 268,045 | 10,819 | 6,060 | 4,380 |
| 202 | 955,602 | 3,624 | 9,033 | 3,233 |
| 203 | 184,868 | 16,235 | 6,099 | 5,792 |

## What is left

The runs of the first two slots after a blackout get one uplink each, because their origins know no collector that is alive, and nothing
may be repeated blindly. Those that are lost wait 2 s for the next run. A surge to 82% is no blackout, and still leaves 1 to 5% late.
Both need timeouts that stop while nothing is heard, so that the collectors of before the blackout are still trusted after it.
