# `rotating` on new seeds and on several machines

These runs decided the default. Each machine had 8 EPYC cores.

## Which protocol is the default

| `sim`, seeds from 101, at 3bee49f | `rotating`, of 10 | `aggregate`, of 3 |
| --- | --- | --- |
| `incident`, `hotspots`, `long-fire`, `one-hop`, `canyon` | 10 | 3 |
| `flood`, `burst`, `relay-churn` | 7 | 3 |
| `crash` | 3 | 3 |
| `fading` | 0 | 3 |
| `flap` | 6 | 2 |
| `mass-return` | 10 | 2 |
| `power-on` | 0 | 2 |
| `rogues` | 0 | About half |
| `jam-surge` | 10 | 0, with 6.6 to 14 million late pairs |
| `hard-heal` | 0 | 0, with 19 million |
| `ip-radio` | 0, with a p99 of 2.0 to 2.4 s | 0, with nearly every pair late |

`aggregate` passes more rows. `rotating` is the default all the same: where `aggregate` fails it does not recover, and it fails on the IP
radios that a deployed node uses.

## `firemesh run` on seven machines, at 3bee49f

Runs whose results were not copied from the machines before they were released are missing: seed 103 of four rows, `relay-churn`, and a one-hour soak.

| Scenario | Late pairs, by seed | p99 (ms) | 937a18a |
| --- | --- | --- | --- |
| `incident-600` | 0, 0 | 1073, 1121 | p99 1265, 1301, 1274 |
| `jam-surge-600` | 0, 0 | 1899, 1577 | 5.6 to 11 million late |
| `flood-600` | 0, 35,076, 203 | | |
| `crash-600` | 10,140, 67,811 | | |
| `power-on-600` | 113,000 to 126,000 | | |
| `rogues-600` | 1.7 to 2.3 million | | |
| `hard-heal-600` | 322,000 to 660,000, and one late mark | | |
| `heal-600` | 521 | | |

`attach` failed on `hard-heal-600` with 16 of 3,792 checks late. On `rogues-600` it was invalid, because it chose observers on other machines.

## `blackbox incident` on eight machines, at 5a73df8

| Seed | Power cut | Late | Other failed checks |
| --- | --- | --- | --- |
| 101 | 91 s | 5,728,030 of 9,772,597 | `marks`, `withdrawn_keys` |
| 102 | 150 s | 9,591,544 of 9,906,179 | The same, and `monotonicity` four times |
| 103 | 183 s | 4,620,993 of 9,635,552 | Not recorded |

`authenticity`, `age` and `false_marks` held in all three.

## Sweep, at 5a73df8

Of seeds 10,001 to 11,000, 760 passed, 11 were incomplete and 229 had late pairs. Of those, 34 also missed a silent unit, 6 a mark and 4 a key change.

## Largest fleet, at 5a73df8

In 30 s of `benchmarks/envelope.py` with seeds 1 to 3, no pair was late up to 900 units with `rotating`, 1,050 with `aggregate`, 500 with
`aggregate-every-fix`, 150 with `digest-pull` and 20 with `flood`.
