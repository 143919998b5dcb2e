# Copies where round trips are long

**Problem.** With the latency and the batches of `target/field-devices-600` alone, 5.8% of the pairs were late. All radios get their frames at one instant, so a hop takes 102 ms and a repair 204 ms or more.
After the signature and the receiver's delay, 1,050 to 1,450 ms remain for an uplink and three or four hops.

| Seed 2601, 30 s, 0.4.0 | Late | Airtime | Mean ms: `uplink_turn` | `uplink_repeats` | `collector_hold` | `radio_queue` | `repeats` | `pull` | `verification` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Ideal devices | 0 | 67% | 74 | 44 | 182 | 9 | 56 | 7 | 38 |
| Late receivers | 0.78% | 81% | 246 | 58 | 137 | 28 | 74 | 35 | 36 |
| Latency and batches | 5.8% | 90% | 73 | 150 | 289 | 145 | 139 | 20 | 194 |
| Both, and three deaf crews | 25% | 93% | 257 | 185 | 315 | 201 | 179 | 31 | 191 |

[Misaligned windows](fallback-window-alignment.md) explain most of the second row. Admission also dropped a frame that had been overtaken by over 100 ms, which is any frame that misses the batch of its successor.

## What is possible

I wrote a model of the channel, with a fixed forwarder set, true queue delays as inputs, and no windows, requests or start. It is not in the repository. A random search tuned its 27 parameters, and each row is a mean of four seeds.

| Model | Late | Airtime |
| --- | --- | --- |
| Tuned | 0.22 to 0.34% | 85% |
| Fewer copies | 0.62% | 74% |
| One more forwarder in the centre, against 0.43% without | 0.33% | 81% |
| Three fixes per signature, tuned by hand | 0.60% | 89% |
| Each radio's batches at a phase of its own | 0.09% | 83% |
| 51 bytes of overhead, not 135 | 0.10% | 62% |

**No variant reached zero.** Uplinks need 34% of the channel, and each copy of the stream 11%. The copies that would replace the last repairs do not fit. Each batch also makes all nodes send at once, and a frame that waits for over 60 to 90 ms arrives a batch later.

## Decision

In a large fleet on a fast IP radio with a latency of 40 ms or more (C11), copies are priced for two or three repairs. A queue during a start may pass for such a latency: `ip-power-on-600` had 2,432 late pairs on seed 1, against 1,060 on a build shortly before. That was not traced.
The figures are from runs of 26 to 36 s on seeds 2601 to 2603, mostly one each. Runs with small changes differ twofold, so only large factors mean anything. All have [the agreed forwarder set](set-agreement.md), which gained nothing here by itself.

| Change | Late | Kept |
| --- | --- | --- |
| The aligned windows and the overtaken frames alone | 25% to 19% | Yes |
| With those, all rules below | 19% to 7 to 11%, and to about 2% after the first 20 s | |
| Congestion from the 80th percentile of the senders, without an allowance for jitter | 11% to 4.0% | Yes |
| Copies back to back, from 30% of the channel, at a price that rises with congestion | Half that price: 8.7% to 5.4% | Yes |
| Half the margin of a receipt's timeout, and none in a poll's round trip | 11% to 6.5% | Yes |
| Copies of an uplink by the time left; origins and polls go on for 450 ms longer | Lost runs fell from 7% to under 1% | Yes |
| Late runs are bundled at once | 5.6% to 3.5%, with earlier first bundles and copies | Yes |
| A receipt's timeout of a quarter of the margin, with fewer copies | 16% | No |
| Longer waits of backups, listeners and digests, and fixed ages for bundles | 4.7% to 4.0% | No |
| A repair clock that ignores one batch interval, faster pacing, and no shedding | 3.4% to 4.0% | No |
| Polls in every frame after a batch | No gain, and 2 to 9 points of airtime | No |
| A forwarder set that does not rotate, or a snapshot of 2.5 s ago | No gain, before the windows were aligned | No |

I expected latency to read as congestion. It was the reverse: at an offered load of 106% the congestion read 1.2. Short frames hardly wait under round robin, and the latency that polls showed included the queue.
So nodes reconciled heads and volunteered digests with 8% of a full channel.

## Results

`sim` of `target/field-devices-600`, 120 s, on seeds that were not tuned on. The last three runs have a later build, with other work of the same day.

| Seed | 2651 | 2652 | 2653 | 2654 | 2655 |
| --- | --- | --- | --- | --- | --- |
| 0.4.0: late; airtime | 30%; 96% | 30%; 96% | Not run | Not run | Not run |
| Now | 5.2%; 93% | 4.7%; 93% | 3.9%; 91% | 4.1%; 92% | 3.9%; 91% |

The p99 fell from about 9 s to 3.6 to 3.9 s. C11 has not run as real processes, because it needs 200 units.

## What stands in the way

The channel is still 93% full, with 45 points of relay frames. Two or three rounds' forwarders are active at once, so they send 240 short frames a second, whose overhead takes 13 points.
The late pairs have no single cause. The largest phase is `uplink_repeats` in a third, `repeats` in a fifth, and `lost_bundle` in a fifth.

## Rogues on IP radios

`ip-rogues-600` was only measured, on seed 2601 with 0.4.0, where 4.8% were late and the last mark took 3.1 s.

| From | Rogues that start | Their own airtime | All rogues' | Late until the next row |
| --- | --- | --- | --- | --- |
| 15 to 50 s | 3 replay, 2 forge, 3 equivocate, 1 fork | 16.5%, 7.8%, 0.1%, 0 | 24% | 0.008% |
| 60 s | 3 blackhole | 3.6% | 28% | 0.10% |
| 75 s | 2 censor | 5.5% | 34% | 2.1%, until 89 s |
| 90 s | 2 pollute | 7.4% | 41% | 15% |
| 100 s | 4 leech | 13.9% | 55% | 19% |

Honest frames took 66% of the whole run, of which requests, notices and records had under 3 points. So little of the overload is amplification of that kind: from 90 s on, the rogues leave less than the fleet uses.
A signing interval of four would save about 10 points, and C6 never raises one of three. That was not tried.
