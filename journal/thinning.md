# Large fires: repeaters, failover and thinning

`large-fire-1200` had 17.5% of its pairs late, and 3.0% of those within 1.5 km. The goal was order past capacity: near units within 3 s, far ones within 10 s, and nothing shed while the load fits.
Unless stated, figures are single `sim` runs of a version compressed to about 50 s, on seeds that were used for tuning. [The manual](../docs/large-fires.md) has the final ones.

## Where the time and the airtime went

| Fleet | Floor, with 10 or 9 forwarders | Used | Uplinks | Forwarded data | Late |
| --- | --- | --- | --- | --- | --- |
| 800 | 53%, of which uplinks 30% | 65% | 29% | 27% | 1.7% |
| 1,200 | 84%, of which uplinks 45% | 82% | 36% | 38% | 17.5% |

The first guess was that both lacked airtime. At 800 units no pair was late in the steady state: nearly all lateness followed the grounding of the aircraft, and the rest the death of a repeater or a mass start.
At 1,200, the channel was 18% idle while a sixth of the pairs were late, because forwarders paced themselves for twice the contention that they saw.

## 800 units

| Change, each on top of the last | Late |
| --- | --- |
| None | 1.68% |
| Plans prefer stationary long-range units | 0.10%. The grounding has no effect, at 1.6 points of airtime |
| A silent repeater is replaced after 0.6 s, and a returning drone does not forward before it has a plan | 0.0001% |
| The same on seeds 11, 12 and 14, with the shift's start spread over 10 s | 0.17%, 0.23%, 0.0007% |
| Forwarders pace for 0.4 of the contention, and polls do not wait for data | 0.013%, 0.002%, 0 |

The failure timeout must grow with congestion. With 0.6 s and five channel delays alone, 1,200 units declared live repeaters failed in most seconds. That run also had the longer and larger repeats of uplinks
below. Uplinks took 60 to 80% of the channel, and 1.7% of near pairs were late.

The rule for returning drones is the only one that acts in small fleets. Nine regression scenarios with restarts, on seeds 401 to 403, have 816 late pairs with it and 834 without.

## Thinning

The slot decides which runs are global, so forwarders, collectors and planners agree without a flag that a liar could set. Two designs were not built. Dropping the fixes between signatures saves nothing, because
a link to the dropped ones takes 16 bytes and three fixes take 3. Forwarding a bundle when one of its units is due synchronizes the whole fleet into one period.

| 1,200 units | Late within 1.5 km | |
| --- | --- | --- |
| No thinning | 3.0% | |
| Stride 2 | 3.0%, nearly all at the two faults | Plans of aircraft disagreed, and far units were over 10 s old |
| With stationary plans | 0.41% | Collectors sent local bundles three more times, because no digest listed them |
| Without those repeats | 0.13% | |
| Uplinks spread over 450 ms, not 250 | 0.81% against 0.13% | Dropped |
| Stride 3 from the first second | 2.9% | The first plans never formed |
| Polls do not wait for data | 0.15% against 0.13% | Kept only with the next |
| And pacing for half the contention | 0.0007% | Far pairs at most 6.1 s. A quarter, without the polls' rule: 0.001% |
| No thinning, pacing for 0.3 | 0.47% | The channel is full, with a p99 of 3.6 s |
| A stride that flaps near the threshold | 0.15% | A lower stride dropped half of the candidates from the plans |
| A hold of 5 s, and origins that repeat until the deadline | 0.001%, 0.006% | |

The trigger is a prediction, with congestion as a precondition. Congestion alone is as high at every start, and it vanishes once the mesh thins, so it cannot say when to stop. The prediction does not
separate 1,000 units with a dead repeater from 1,100 without: seed 11 of the former thinned for its last 35 s, and so had 2.3% of its pairs late.

What remains late within 1.5 km is the start, a collector's local bundle that is lost and repeated after over a second, and observers that have just joined.

## Crews alone

`no-aircraft-600` is not solved. Its floor is 138% with 59 forwarders, and 23 points are uplinks. No node's picture has over half of the fleet after a minute, so the nodes' plans differ and their predictions are far too low.

| 60 to 70 s | Late within 1.5 km | Late of all, at 15 s for far pairs | Bundles a second |
| --- | --- | --- | --- |
| No thinning | 4.8% | 76% | 120 |
| Stride 8, from a prediction scaled to the roster | 1.9% | 78% | 155 |
| A [plan from local rules](../archive/README.md), budgets for 130 forwarders, rare digests | 0.63%, and about 0.05% after 45 s | 79% | 150 |

The local plan is an independent set with connectors. Neighbours agree on it, but it has 120 members. Near traffic alone then takes about 55% of the channel, and one copy of the picture through
120 forwarders takes 10 s of the whole channel. A far deadline of 15 s needs about 60 forwarders, bundles that are merged on the way, and under 120 ms a hop. Neither variant improved far ages, so crews' plans do not thin.

## Not reached

- **Bytes.** An uplink has 73 bytes, of which 48 are the signature, and its frame costs 71 more. Coordinates relative to the collector and one tag less would save 6 bytes, or 2 points of the channel at 1,200 units.
  The format is unchanged, and so is the floor.
- **Terrain.** `terrain-600` had 0.45% late in 45 s of seed 11 at 92% airtime, and `ip-terrain-600` 6 to 9%, where it thins at times. Their 16.5 forwarders take about 70% of the channel. Nothing was tried.
- **`incident-1500`.** In 25 s of seed 11 it was late only in the two seconds after the warm-up, from the first plans of 11 to 15 members. So is seed 401 below, nearly all.
- **Silent units.** While a shift joins a nearly full channel, its nodes take over 10 s to fetch the last positions of the grounded aircraft.
- **Small, heavily framed fleets.** 220 units at 1.3 Mbit/s and 260 bytes of overhead thinned only after 20 s, and kept 3.7% of near pairs late. Polls and digests, which the prediction omits, took 20%.
- **Collisions.** `wifi-200` on ns-3 has no late pair in 30 s of seed 401. No fleet that is large enough to thin was run there.

These rows are at commit 34d82d7, on seed 401 and at full length unless stated. Nothing was changed for them.

| Scenario | Late | Within 1.5 km | |
| --- | --- | --- | --- |
| `incident-1500`, 60 s | 0.15% | 0.005% | 87% airtime |
| `terrain-600` | 0.43% | 0.085% | 95% airtime |
| `target/ip-terrain-600` | 2.5% | 0.74% | 96% airtime |
| `target/no-aircraft-600` | 72% | 2.2% | Most far pairs are never shown |
| `grounded-600` | 34% | 0.19% | Up to 68 s late |
| `mutual-aid-600` | 2.7% | 0.84% | Up to 31 s late |
| `wifi-400` on ns-3, seeds 401 and 402 | 0.0025%, 0.14% | 0, 0.002% | |
