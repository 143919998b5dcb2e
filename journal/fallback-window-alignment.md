# Late receivers misaligned the fallback windows

**Problem.** `target/field-devices-600` was 28% late. With its late receivers alone, on a radio without latency, 0.78% were late, and the airtime rose from 67 to 81%.

**Cause.** A radio that holds one hop key visits the fallback key for 120 ms in each second, by its node's time. The clock corrects only differences above 100 ms, and only forwards, so neighbours' windows
were about 50 ms apart. Each link then lost about a tenth of its frames. A forwarder cannot sense that loss, because a receipt comes from a neighbour that is aligned with it. Listeners had to request those bundles, and origins repeated uplinks.
The UDP radio hears both keys at all times, so only hopping radios and the stand-in radio, also with `radio = "ip"`, are affected.

**Found by** the tracer's count of receivers. Under one jammer a frame reaches all or none, but a fifth of the traced frames that arrived had reached only some.
I had first tuned timeouts and copies for twenty minutes, and 25% late had become no better than 16%.

## Options

`sim`, seed 2601, 26 s, one run each. "All" has the scenario's latency, batches and late receivers, with an early form of [the copies](long-round-trips.md). Runs with small changes differ twofold.

| A node's windows follow | Late receivers alone | All | Spread of the windows in "All" |
| --- | --- | --- | --- |
| Its own time (30 s for the first figure) | 0.78% | 16% | Not measured |
| The eighth of its neighbours that is most ahead | 0.020% | 16% | 110 ms |
| The second earliest window that its neighbours state, as in 802.11's ad hoc mode | **0.0004%** | 14 to 16% | 100 ms |
| **The trimmed mean of its neighbours' times** | 0.0086% | **5.8%** | 50 ms at crews, 25 ms at drones |
| No windows, as a bound | Not run | 2.8% | |

A frame's time is a lower bound, and under batches it is about 50 ms low. A maximum adds that error with each hop, and leaves the promptest nodes where they were.
In a mean it is the same at all nodes, and cancels. The mean also needs many liars to move, where the maximum needed two.

Among equal times the mean would only add noise, and a standing queue would move it. So it applies only while a node or its neighbours see two senders that are ahead, which no delay can fake.
The flag for that takes no bit in other frames, so the regression scenarios with equal times kept their counts.

**Open.** A crew hears few senders, so its mean is off by about 13 ms, which by arithmetic still loses 2% of the frames. The first 20 s after a start are worse.

**Tests.** `late_sources_cause_no_loss_on_a_clear_channel`, and those of `window_lead.rs`.
