# Earlier pulls near the deadline

**Problem.** On IP radios, the largest phase of most remaining late pairs is `pull`. In one round no forwarder covers some listeners, or the one that should does not know it.
In 40 s of `ip-wifi-600`, seed 1001, the slowest listeners asked 600 to 1,000 ms after a digest had first listed the bundle. They waited for a push, and then drew a backoff.

**Trial.** A listener that lacks many runs whose deadline is near asks at once, with a backoff of about 100 ms. Each row has seeds 921 to 924 of `ip-wifi-600` with a latency of 7 to 17 ms: 33 s without a fault, and 36 s with 10 s of 82% loss.

| Asks this long before the deadline | If more runs are missing than | Up to congestion | Late pairs without a fault | Airtime | Late pairs with the surge | Airtime |
| --- | --- | --- | --- | --- | --- | --- |
| Never (kept) | | | 0, 20, 0, 93 | 75.8% | 872, 2,256, 838, 36,493 | 82.4% |
| 800 ms | 8 | 2 | 115, 2,724, 1,169, 9,183 | 80.0% | 34,692, 163, 962, 10,935 | 85.5% |
| 800 ms | 8 | 8 | 107,329, 1,305, 66,186, 34,792 | 80.4% | 16,125, 22, 21,073, 13,254 | 85.3% |
| 550 ms | 30 | 2 | 0, 12,596, 35, 4,095 | 77.1% | 3,644, 17,410, 6,208, 7,156 | 84.3% |
| 400 ms | 30 | 4 | 340, 60, 0, 0 | 75.9% | 18,090, 139, 11, 11,683 | 83.0% |

**Decision.** The wait stays. I expected half of the late pairs to go. But a listener cannot tell a gap in the coverage from a bundle that is only delayed, and each needless request makes one more drone send the bundle.

**What stands in the way** is the same feedback after the drones' start. With 420 crews running, 180 drones started within 10 s (seed 901). Their forwarder sets had 7 or 8 drones from 3 s before the last start, and two thirds agreed on one at that start.
Yet the channel stayed full for 7 s more. In that state a bundle had 8 to 12 senders, of which up to half only answered requests, and collectors made up to 49 bundles a second. Afterwards it had 7 senders, and they made 10.
A remedy has to remove the gaps in the coverage, because repairing them sooner costs more than it gains.
