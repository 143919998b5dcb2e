# What colluding insiders do to the deadline

A model checked the threat model's attacks on delivery in `sim`, with 8 honest crews, 3 honest drones and 30% loss.

| Attack | Rogues | Late pairs of 5,060 | Test |
| --- | --- | --- | --- |
| Plan inflation, withheld pushes | 6 `blackhole` drones, or 20 crews | 0 | `lying_drones_that_outnumber_the_honest_ones_make_no_update_late` |
| Unsigned frames, spoofed polls | 6 `pollute` drones, or 20 crews | 0 | The same |
| Framing, false names and surveys, local majorities | 6 `leech` drones, or 4 to 12 crews | 0 | The same |
| The same, and induced airtime | 20 `leech` crews | 30 | |
| | 30 `leech` crews, three seeds | 150 to 224, and 2,622 to 3,571 on IP radios | `thirty_colluding_crews_make_no_update_late`, an expected failure |

With 30, the rogues' own frames take half of the hopping channel. No fix was tried. No rogue scripts prompt replays to far nodes or guessed uplink tags.
