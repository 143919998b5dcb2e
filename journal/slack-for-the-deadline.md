# The search for slack in the 600-unit scenarios

The mesh model had lost far fewer pairs with three fixes per signature and parity from 8% of unsensed loss. Figures here are late pairs under `sim`.
**H** is `hard-heal-600` compressed to 31 s, and **R** is `rogues-600` compressed to 38 s. Seeds differ about threefold, so single runs show only large effects.

## The model's slack was already spent

Parity already starts at 8%. `ip-radio-600`, `fading-600` and `hard-heal-600` run at three fixes per signature throughout, `rogues-600` wherever it is late, and
`terrain-600` and `power-on-600` at three or four.

| Tried and removed | Result |
| --- | --- |
| Three fixes per signature from 50% predicted load | `incident-600`: 50% airtime in place of 63%, and a p99 of 1,431 ms in place of 947. R: 98,000 against 107,000. `hard-heal-600`: 35,000 against 70,000. One seed each. The next run then no longer replaces a lost one in time |
| One request for live items is always affordable | H: 205,000 and 250,000 against 83,000 and 172,000, together with other changes |
| Half the congestion on IP radios | 160 against 96 |
| One frame for a signed request under pressure | R: 196,000 and 229,000 against 107,000, together with other changes |
| All drones are candidates for a plan of over 11 | `terrain-600`, 35 s: 16 members in place of 19, a channel as full, and 1.0 million against 0.7 million |
| A member sheds none of its own bundles | `equivocation-on-full-channel`: 19% fewer late pairs on 32 seeds, and 3% more on 32 new ones |
| At four fixes per signature: no retries, dearer requests, or a floor on the congestion | `terrain-600`, 40 s, three seeds: within 10% of 1.15 million |
| A node that lacks up to 24 certificates asks as urgently as for a key change | `staggered-start`: 289, 565 and 271 against 241, 338 and 529 |

## What the traces showed

Each late pair was assigned to its run's uplink, to a late bundle, or to that bundle's path. The single causes have their own entries:
[shedding](small-bundles-shed-without-overload.md), [replacement runs](replacement-run-too-late.md), [receipts](colliding-receipts.md),
[fading](fading-listener-backs-off.md), [new certificates](new-certificate-repeated-too-slowly.md), [retired keys](retired-keys-draw-answers.md),
[a fourth fix](fourth-fix-after-congestion.md), [the order of a member's frames](bundles-behind-parity-and-records.md) and [idle channels](member-throttled-on-an-idle-channel.md).

| Seeds that no change was chosen on, without the fix of the cadence | Before | After |
| --- | --- | --- |
| H, seeds 21 and 22 | 48,207 and 213,470 | 35,294 and 78,253 |
| `ip-radio-600` for 35 s, seeds 21 and 22 | 264 and 0 | 13 and 0 |
| Scenario 3 of the sweep, seeds 3 to 6 | 95, 1,178, 153 and 930 | 16, 1,016, 2 and 115 |

The slowest mark in H took 3.5 and 3.3 s before, and 3.5 and 7.7 s after. `ip-radio-600` with seed 13 had 5,503 late pairs before, and 246 to 11,331 in three
versions of these changes. `incident-600` keeps its p99 of 950 ms.

With their own seeds, `ip-radio-600` went from 608 late pairs to 0, `crash-600` from 372 to 652, and `fading-600` from 164 to 295. Other changes of the same day lie between those runs.

## Open

- **`fading-600`:** single listeners lose several requests in a row, or ask so often that the holders ration them.
- **`rogues-600`:** 97% of the late pairs come once the leeches run. The rogues then send 46% of the channel, and a member gets about 6 kB/s through for a stream of 5.5.
- **`hard-heal-600`:** for about 6 s, the members of three rounds drain their queues together, each with about 2% of the channel.
- **`terrain-600`:** 19 members each send 5.5 kB/s, of which a third is the headers of 28 bundles a second. The plan has that size only from 15 s on.
- **`ip-radio-600`:** in seeds with 8 or 9 members, congestion passes 4, and origins then replace no lost run.
- **`power-on-600`** and the small fleets in `regressions/`: a region without a working member takes 1 to 2 s to pull from another holder.
- **`mutual-aid-600`** and **`grounded-600`** [exceed the channel](../docs/protocol.md#airtime). The enrolment takes 25 s where its floor is 6.3.
- **The cost of the fixes between 85ba515 and baf1795**, on the scenarios' own seeds and not traced to single changes: `terrain-600` rose from 4.4 to 6.6 million late pairs, `mutual-aid-600` from 2.8 to 3.7 million,
  `rogues-600` from 183,277 to 363,408, `hard-heal-600` from 70,271 to 101,897 and `power-on-600` from 7,052 to 14,444. They include the inventories that mark hidden forks.
- **The cost of the fixes between baf1795 and c535fab**, likewise not traced: `hard-heal-600` rose from 101,897 to 126,732, `rogues-600` from 363,408 to 442,536, `ip-power-on-600` from 270,813 to 336,868,
  `equivocation-on-full-channel` from 3,051 to 3,560 and `crash-600` from 73 to 194. `ip-radio-600` went from 0 to 688, and seed 3 of the sweep from 0 to 262. `power-on-600`, `mutual-aid-600` and `terrain-600` fell.
  They include inventories that are answered under congestion. Builds of that period gave 3,908 to 43,025 for `power-on-600`, so one seed says little.
  Traces later found three causes: [retired devices](retired-keys-defeated-suppression.md), [notices before bundles](notices-took-a-proofs-turn.md) and [too few uplinks](too-few-uplinks-without-a-poll.md).
