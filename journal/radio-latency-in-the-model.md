# Radio latency, in the model of `scheduled`

## The question

`scheduled` is the starting point for the next live path, and its model had radios without latency. Real IP radios have 10 to 42 ms, and power saving
hands frames over in batches. Does the design survive that, and is the fault in its congestion signal or in its timing?

## Method

`benchmarks/mesh-model` with `IP_RADIO=1 OVERHEAD=115 DURATION_S=50`, on `incident-600` with seeds 1 to 4, which have 27 million pairs each. Nothing was tuned beyond the rows shown.
"Latency" is `MIN_LATENCY_MS=10 MAX_LATENCY_MS=42`, and "batches" adds `BATCH_INTERVAL_MS=100`.

The design's signal is the worst transit time of the last 100 ms. The alternative, `MIN_TRANSIT_PERCENT`, follows CoDel: latency and batching delay some frames, and
a standing queue delays all. So it takes the least transit time of 150 ms less the least ever seen, scaled by that percentage. The rest of the mean transit time counts as latency,
and every timeout grows by twice that.

## Results

| Radio | Signal, and other changes | Late pairs of the four seeds | Airtime |
| --- | --- | --- | --- |
| Ideal | Worst | 0, 0, 0, 3,154 | 59% |
| | Least, at 100% | 0, 0, 0, **10.3 million** | 67% |
| | Least, at 200% | 0, 0, 0, 45 | 59% |
| Latency | Worst | 59,682 to 186,591 | 64% |
| | Least, at 100% | 31,639 to 210,848 | 77% |
| | Least, at 200% | 49,934 to 114,077 | 67% |
| | and no frame signatures | 18,426 to 45,330 | 63% |
| | and earlier copies (`COPY_SHIFT=2 MAX_COPY_SHIFT=2`) | **5,043 to 21,418** | 65% |
| | no frame signatures, three fixes per signature | 1,188 to 86,691 | 79% |
| Batches | Worst | 3.8 to 4.4 million | 61% |
| | Least, at 200% | 1.7 to 2.2 million | 67% |
| | and a longer tick, a shorter hold and no frame signatures | 2.2 to 3.0 million | 60% |
| | Least, at 200%, 51 bytes of overhead, three fixes | 0.6 to 1.5 million | 73% |
| | Least, at 50%, with three fixes or with more copies | 13 to 16 million | 100% |

On the ideal radio, with the design's own signal:

| Change | `incident-600` | `relay-churn-600` | Airtime |
| --- | --- | --- | --- |
| None | 0, 0, 0, 3,154 | 0, 0, 0, 2,254 | 59, 60% |
| No frame signatures | 0, 0, 0, 0 | 0, 0, 403, 5,098 | 55, 57% |
| Earlier copies | 0, 0, 0, 0 | 0, 0, 100, 1,227 | 61, 64% |
| No frame signatures, and a shorter tick (`FRAME_SHARE_PERCENT=22 COLLECT_TICKS=5`) | 0, 0, 0, 0 | 0, 0, 0, 76 | 56, 58% |
| No frame signatures, three fixes | 0, 0, 0, 1 | 0, 0, 17,337, 39,957 | 71, 74% |

## What follows

- **I expected the signal to be the fault. It is the smaller part.** A signal that ignores latency only halves the late pairs under batches, and gains little under latency alone.
  Every hop pays the latency once, and every repair pays it twice. With batches that is about 200 ms a repair, so the 1.5 s after the signature hold only a few.
- **Copies must replace round trips.** The one change that gained a factor of three was to send more copies earlier. The number of copies should follow from the time that is left
  and the measured round trip. That is untested as a rule.
- **A least transit time is too weak alone.** Round robin serves a short frame early even on a full channel, so at 100% one seed collapsed. It needs a second input, such as counted airtime.
- **Three fixes per signature do not buy the time.** They cost 16 points of airtime, and the longer queues take it back under faults.
- **Frame signatures cost 4 points**, and the airtime is better spent on a shorter tick. The model has no forger, so this is an upper bound on the gain.
