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
| `equivocation-on-full-channel` | `late_update`, `late_during_flood` | 1 | 3,400 | 3.41 | 997; 1,341; 3,498; 2,845; 775 | 9,456 | 17,000, and 14,400 since the [review](#review) | 1.80, then 1.52 |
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

## Review

Model-labelled, by a language model (Claude) that did not write the change.

**The numbers hold.** Every count above equals its report, every limit follows from the rule, and no margin has risen. The released binary gave the same counts in the 25 runs of the five small scenarios.
The script keeps every earlier condition. It now also fails on a missing run, and on exit status 1 of the scenarios that pass. No 600-unit scenario was run again, with or without a regression.

**Method.** One build of 31072b54 had each change behind an environment variable, and without one it gave the released counts. Both scripts judged the same reports of the five small scenarios, each with its own limits.
A cell has the late pairs of the earlier seed and of all five. Bold fails, under the limits of before this review. A bold 0 fails because the expected failure passes.

| Change | `equivocation-…` | `mark-lost` | `no-gnss-at-boot` | `sequence-…` | `staggered-start` | Earlier | Now |
| --- | --- | --- | --- | --- | --- | --- | --- |
| None | 997; 9,456 | 612; 3,019 | 183; 1,212 | 252; 1,234 | 1; 320 | Passes | Passes |
| Reverted: backups act on a calm channel | **4,547**; 14,490 | **1,173**; 4,136 | 183; 1,130 | 354; 1,071 | **0**; 35 | Fails | Passes |
| Reverted: urgent certificates | 997; 9,456 | 612; 3,019 | 183; 1,212 | 252; 1,234 | 278; **1,709** | Passes | Fails |
| Reverted: drones without a fix forward | 997; 9,456 | 612; 3,019 | **2,398**; **13,027** | 252; 1,234 | 1; 320 | Fails | Fails |
| Reverted: `ABSENCE_MARGIN_MS`, to 500 | 997; 9,456 | 920; 2,943 | 183; 1,160 | 467; 1,124 | 1; 320 | Passes | Passes |
| Reverted: `SLOW_UNBATCHED_LOAD_SHARE`, to 0.45 | 997; 9,456 | 612; 3,019 | 183; 1,212 | 252; 1,234 | 1; 133 | Passes | Passes |
| `SLOW_OWN_WAIT_FACTOR` 2.5 | **4,304**; **24,162** | **2,160**; **6,233** | 200; 1,896 | 351; 1,094 † | 70; 89 | Fails | Fails |
| An idle round trip of at least 1.25 times the least | 2,437; 13,615 | 978; 4,619 | 275; **2,178** | 400; 1,547 | 16; 318 | Passes | Fails |
| `COLLECT_MS` 21 | 1,232; 11,501 | 1,036; 3,305 | 174; **2,309** | 489; 1,680 | **0**; 101 | Fails | Fails |
| No backups | **6,244**; **42,063** | **3,386**; **12,503** | **1,334**; **9,461** | **1,834**; **7,098** † | 69; **3,250** | Fails | Fails |
| No pulls | 802; 8,523 | **1,289**; **5,655** | 253; **3,914** | 426; 1,763 | **0**; 24 | Fails | Fails |
| No run is sent to a second collector | 1,478; 11,421 | 756; 3,729 | **565**; **1,991** | 252; 1,246 | **412**; 723 | Fails | Fails |
| No budgets | **3,657**; **19,577** | 899; 3,598 | 267; 1,398 | 490; 1,536 | 8; 20 | Fails | Fails |
| `MAX_REPEAT_COUNT` 2 | **9,279**; **21,161** | **1,223**; 4,089 | **659**; 1,709 | 525; 1,591 | 58; 83 | Fails | Fails |
| `COVERED_HOLD_MS` 750 | 1,529; 16,136 | **1,289**; 5,367 | 297; 1,583 | 398; 1,463 | 3; 438 | Fails | Passes |
| `BACKUP_MARGIN_MS` 560 | **4,263**; 14,197 | 846; 3,944 | 247; **3,502** | 448; 1,817 | 1; 5 | Fails | Fails |
| Neutral: `COLLECT_MS` 103, for 105 | 1,922; 10,039 | 855; 4,194 | 145; **2,068** | 508; 1,608 | 13; 24 | Passes | Fails |
| Neutral: `COLLECT_MS` 104, for 105 | 2,442; 13,243 | 222; 3,367 | 290; **2,231** | 481; 1,707 | **0**; 448 | Fails | Fails |
| Neutral: `COLLECT_MS` 106, for 105 | 3,261; 16,022 | 1,011; 4,075 | 378; **2,131** | 655; 1,733 | 11; 68 | Passes | Fails |
| Neutral: `COLLECT_MS` 107, for 105 | **4,244**; 14,013 | 770; 5,005 | 225; 1,686 | 575; 1,493 | **0**; 164 | Fails | Passes |
| Neutral: `COVERED_HOLD_MS` 249 | 1,234; 9,693 | 655; 2,906 | 190; 840 | 252; 1,151 | 1; 385 | Passes | Passes |
| Neutral: `COVERED_HOLD_MS` 251 | 997; 9,456 | 612; 3,019 | 183; 1,212 | 252; 1,234 | 1; 501 | Passes | Passes |
| Neutral: `BACKUP_MARGIN_MS` 279 | 1,919; 10,874 | **1,127**; 3,835 | 214; **2,660** | 368; 1,513 † | **0**; 349 | Fails | Fails |
| Neutral: `BACKUP_MARGIN_MS` 281 | 936; 10,476 | 1,039; 4,691 | 175; 772 | 427; 1,834 | **0**; 1 | Fails | Passes |

† Also `silent_unit_not_shown`, which fails.

**One limit fell.** Each check failed 11 of the 15 regressions. Both fail the large ones, and only the new one fails the reverted certificates.
Only the earlier one failed the reverted backups and the hold of 750 ms. So the limit of `equivocation-on-full-channel` is now 14,400, with which the new check fails 13, including all 11 of the earlier one, and no further neutral change.
That limit is fitted to this table, and both checks fail those two by chance: on seeds 6 to 25, neither harms the scenarios that failed.

| Mean late pairs of seeds 6 to 25, and its standard error | Unchanged | Reverted backups | Hold of 750 ms |
| --- | --- | --- | --- |
| `equivocation-on-full-channel` | 3,562 ± 497 | 3,151 ± 396 | 3,378 ± 564 |
| `mark-lost` | 514 ± 81 | 449 ± 84 | 574 ± 120 |
| `no-gnss-at-boot` | 409 ± 84 | 642 ± 130 | 550 ± 108 |

A regression that hits one seed alone does have more room now: the whole total's margin.

**The check still cannot tell a small regression from noise.** Each check fails four of the eight neutral changes. Seeds 1 to 5 are a low sample in two scenarios: of the four further groups of five seeds, the unchanged code
exceeds the limit of `no-gnss-at-boot` in three, and both limits of `equivocation-on-full-channel` in two. So the three regressions that fail only in `no-gnss-at-boot`, with under 2,700, are within its noise too. More seeds would lower the noise.

**An open bug.** The released binary misses last positions on seed 11 of `sequence-decreases-57`: 28 violations of `silent_unit_not_shown`. A neutral change moved that to seed 3. It was not traced.
