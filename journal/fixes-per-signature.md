# Fixes per signature

## Question

Does each unit sign every fix, or several consecutive fixes at once? One signature for two fixes nearly
halves the uplink airtime, but the older fix waits one more slot of 500 ms.

## Result

`firemesh sim scenarios/incident-600.toml --duration-s 30 --seed N --protocol P`, seeds 1 / 2 / 3:

| Protocol | p50 (ms) | p99 (ms) | Late pairs (%) | Airtime (%) | Uplink airtime (%) |
| --- | --- | --- | --- | --- | --- |
| `aggregate` | 699 / 652 / 726 | 1265 / 1197 / 1253 | 0 / 0 / 0 | 50 / 54 / 48 | 24 / 26 / 25 |
| `aggregate-every-fix` | 524 / 1653 / 1109 | 1107 / infinite / infinite | 0 / 21 / 6.5 | 76 / 97 / 93 | 44 / 45 / 44 |

## Decision

The cadence follows the fleet's size. Signing every fix gains about 160 ms at p99 when it fits, but at 600
units it saturated the channel in two of three seeds. `aggregate-every-fix` remains for this comparison.
