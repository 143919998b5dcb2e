# Limits on the total of five seeds

Found by a model that read the history and did not write the code.

## Problem

Each simulation with an expected failure ran one seed, with a limit on its count. That count moves tenfold with any change of the protocol, so the limit could not tell a regression from noise.
Constants were [searched until those seeds passed](live-path-on-evidence.md#the-seeds-of-ci), and a fix that worked was left out. The one seed was also no estimate: `grounded-600` has less than half the late pairs on seed 1 that it has on the next four,
and three of those miss last positions too.

## Change

Each of those scenarios runs seeds 1 to 5, which include its earlier one, and the limit is on their total. A scenario that passes keeps its seed and its zero, and so does a clause that the earlier seed did not break.

The counts are those of 31072b54's release build. The earlier **margin** is the earlier limit divided by that seed's count. The new limit is the total times that margin, but no more than the greater of 1.5 totals and five earlier limits,
rounded down to two digits. The second bound is for `fading-600` and `staggered-start`, whose margins of 100 and 290 would have let the total guard nothing.

| Scenario | Clause | Earlier seed | Earlier limit | Earlier margin | Seeds 1 to 5 | Total | Limit | Margin |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `equivocation-on-full-channel` | `late_update`, `late_during_flood` | 1 | 3,400 | 3.41 | 997; 1,341; 3,498; 2,845; 775 | 9,456 | 17,000 | 1.80 |
| `fading-600` | `late_update` | 1 | 100 | 100 | 1; 1; 86; 0; 107 | 195 | 500 | 2.56 |
| `grounded-600` | `late_update` | 1 | 11,000,000 | 1.26 | 8,716,643; 19,446,342; 19,790,770; 20,302,616; 19,735,491 | 87,991,862 | 110,000,000 | 1.25 |
| `grounded-600` | `silent_unit_not_shown` | 1 | 0 | | 0; 0; 10,224; 15,902; 18,154 | 44,280 | 55,000, and 0 on seed 1 | 1.24 |
| `hard-heal-600` | `late_update` | 1 | 41,000 | 1.16 | 35,324; 150,729; 35,187; 3,788; 44,835 | 269,863 | 310,000 | 1.15 |
| `ip-power-on-600` | `late_update` | 1 | 4,100 | 1.51 | 2,710; 0; 574; 0; 0 | 3,284 | 4,900 | 1.49 |
| `mark-lost` | `late_update` | 3 | 1,100 | 1.80 | 341; 396; 612; 1,019; 651 | 3,019 | 5,400 | 1.79 |
| `mutual-aid-600` | `late_update` | 1 | 2,500,000 | 1.34 | 1,862,790; 2,047,879; 2,035,499; 1,691,075; 2,027,869 | 9,665,112 | 12,000,000 | 1.24 |
| `no-gnss-at-boot` | `late_update` | 2 | 390 | 2.13 | 0; 183; 447; 364; 218 | 1,212 | 1,900 | 1.57 |
| `power-on-600` | `late_update` | 1 | 4,100 | 1.50 | 2,725; 11,974; 244; 7,830; 840 | 23,613 | 35,000 | 1.48 |
| `rogues-600` | `late_update` | 1 | 550,000 | 2.32 | 237,328; 73,648; 222,397; 327,581; 129,145 | 990,099 | 2,200,000 | 2.22 |
| `sequence-decreases-57` | `late_update` | 2 | 790 | 3.13 | 56; 252; 27; 794; 105 | 1,234 | 3,800 | 3.08 |
| `staggered-start` | `late_update` | 1 | 290 | 290 | 1; 182; 0; 1; 136 | 320 | 1,400 | 4.38 |
| `terrain-600` | `late_update` | 1 | 900,000 | 2.29 | 392,249; 117,955; 461,427; 332,511; 499,829 | 1,803,971 | 4,100,000 | 2.27 |

`tests/tools/test_check_simulations.py` tests the comparison.

## Cost, and what remains

CI has 32 more runs of 600 units, at about 4 processor minutes and 1.5 GB each.

One seed is over half of the total in `hard-heal-600`, `ip-power-on-600` and `power-on-600`, so five seeds lower their noise less than the others'. `overload.rs` still pins its late seeds. Its pins have no margin, so a total with no more would flip as often.
