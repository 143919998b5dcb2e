# Half-aggregated Ed25519 against the pairing aggregate

## Question

The pairing aggregate is the one piece of unaudited cryptography here, and checking it is most of a
node's CPU time. Half-aggregation needs only ordinary Ed25519 signatures, but every relay repeats 32
bytes for each signer. How much of the fleet does that cost, on the same dissemination?

## What was built

`--protocol half-aggregate` is the default protocol with another seal. An origin sends a 64-byte Ed25519
signature, and its relay merges a slot's signatures into `32n + 32` bytes.

- A bundle has 60 members at most instead of 128, so that a proof from two bundles stays within 8 KiB.
- A node parses only its own scheme's seals on air. A self-describing seal would have changed fewer
  lines, but one Ed25519 uplink would then have spoiled a default relay's whole sum.
- History files have their own version byte. The default protocol's record of `demo-60` is
  byte-identical before and after.

## Result

Commit 189e9f2, `incident-600` with its groups scaled, 30 s of `sim`, seeds 1 to 3, from
`benchmarks/envelope.py`. A range covers the three seeds.

| Protocol | Units | Seeds with no late pair | p99 (ms) | Late pairs (%) | Airtime (%) |
| --- | --- | --- | --- | --- | --- |
| `half-aggregate` | 150 | 3 | 944 to 968 | 0 | 39 to 48 |
| | 200 | 3 | 993 to 1244 | 0 | 50 to 76 |
| | **250** | 3 | 1509 to 1650 | 0 | 48 to 52 |
| | 300 | 2 | 1602 to 2179 | 0 to 0.0006 | 57 to 62 |
| | 350 | 2 | 2054 to 2133 | 0 to 0.23 | 50 to 64 |
| | 400 | 2 | 2219 to 2326 | 0 to 0.002 | 57 to 68 |
| | 450 | 0 | 3897 to infinite | 5.4 to 63 | 83 to 92 |
| | 600 | 0 | infinite | 45 to 80 | 91 to 92 |
| `aggregate` | 150 | 3 | 327 to 357 | 0 | 23 to 28 |
| | 300 | 3 | 913 to 980 | 0 | 27 to 29 |
| | 600 | 3 | 1197 to 1265 | 0 | 48 to 54 |
| | **900** | 3 | 1747 to 1818 | 0 | 53 to 57 |
| | 1050 | 2 | 2235 to 2456 | 0 to 0.002 | 51 to 56 |
| | 1200 | 1 | 2408 to 2679 | 0 to 0.26 | 56 to 71 |

The largest fleet with no late pair is 250 against 900. The channel gives out above 400, which is the
generous figure for half-aggregation.

CPU is from `benchmarks/fleet-run.sh BINARY 100 22 --protocol P --seed N`, seeds 1 / 2 / 3. The two
protocols ran at the same time on a busy 32-core machine, so only their ratio carries over. Both sign
every fix at this size, and neither had a late pair.

| Protocol | CPU per node (cores) | p99 (ms) |
| --- | --- | --- |
| `half-aggregate` | 0.0195 / 0.0186 / 0.0191 | 604 / 606 / 761 |
| `aggregate` | 0.0301 / 0.0270 / 0.0265 | 393 / 477 / 427 |

The half-aggregate check decompresses each public key every time. Caching the points would save a
little more, and was not tried.

## Tuning

All cells are seeds 1 / 2 / 3 of 30 s. With the default's settings, 600 units had 95 / 38 / 26% late pairs.

**The first guess, that only the cadence needed tuning, was wrong.** At 300 units p99 was 2.5 s or more at
cadence 2 and 3, with a quarter of the channel or more idle. A relay sends one 240-byte symbol in each
10 ms dwell, which is 14 kB/s at 40% loss, and the seals filled that. The symbol size by itself, at 300 units:

| Symbol (bytes) | Cadence 2: p99 (ms) | Late pairs | Cadence 3: p99 (ms) | Late pairs |
| --- | --- | --- | --- | --- |
| 240 | 2572 / 2716 / 2772 | 2754 / 8164 / 7523 | 2932 / 2583 / 2493 | 22,002 / 0 / 340 |
| 400 | 2028 / 2287 / 2407 | 48 / 5584 / 6673 | 2274 / 1899 / 2092 | 56 / 0 / 0 |
| **600** | 2201 / 1837 / 2193 | 43 / 0 / 74 | 1743 / 2223 / 2528 | 38 / 0 / 4854 |
| 800 | 3961 / 6456 / 2154 | 94,838 / 171,251 / 5696 | 1771 / 1597 / 1856 | 148 / 0 / 263 |

Sizes from 400 to 800 differ by less than the seeds do. At 400 units and cadence 4, the worst seed had
204,987, 15,309, 117 and 41,857 late pairs for the four sizes, which decided for 600.

The lowest cadence by itself, with 600-byte symbols. Relays still raise it under congestion.

| Units | Cadence | p99 (ms) | Late pairs |
| --- | --- | --- | --- |
| 100 | **1** | 558 / 465 / 513 | 0 / 0 / 0 |
| 150 | 1 | 931 / 845 / 1697 | 0 / 0 / 846 |
| | **2** | 968 / 944 / 957 | 0 / 0 / 0 |
| 200 | **2** | 1042 / 1043 / 1128 | 0 / 474 / 0 |
| | 3 | 1556 / 1495 / 1503 | 0 / 0 / 0 |
| 250 | 2 | 1368 / 2193 / 1195 | 154 / 110 / 0 |
| | **3** | 1624 / 1733 / 1586 | 7 / 0 / 0 |
| 300* | **3** | 1652 / 1602 / 2179 | 18 / 0 / 0 |
| | 4 | 2173 / 2105 / 2046 | 7 / 23 / 0 |
| 400* | 3 | 2276 / 6587 / 3859 | 0 / 606,087 / 310,160 |
| | **4** | 2261 / 2326 / 2219 | 0 / 117 / 0 |

Rows marked * leave out the extra signatures of drones that fly near each other. By itself, that took
300 units at cadence 3 from 38 / 0 / 4854 late pairs to 18 / 0 / 0.

One rule gives the bold rows: at most about 110 signers in a slot, those drones included. No setting
carried 500 or 600 units: the best single seed had 3.7% and 9.2% late pairs. The other timers and budgets
are the default's, and were not tuned for this scheme.

## Under attack

Of the 15 scenarios in `scenarios/defences/`, 13 passed, including every one that needs a proof. `censor`
and `leech` had late pairs, as they had under the default protocol at that commit. Two scripted rogues are
weaker under this scheme: `censor` drops a whole bundle instead of rebuilding it without its victims, and
most of `pollute`'s swapped seals have the wrong length, so they are refused before a signature check.

## Decision

The pairing aggregate stays the default. It carries 3.6 times the fleet with no late pair, and has the
lower latency at every size. Half-aggregation saves about 30% of a node's CPU at 100 units, and remains
selectable for this comparison.
