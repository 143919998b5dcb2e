# Two regressions of the time's and the backhaul's fixes

**Found by** a model that did not write the code, on unchanged processes, beside 0.5.0.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A viewer with a wrong system clock moved one hop away from the only receiver, which then corrected 18 s. The viewer showed that unit as stale for 131 s, against 1 s in 0.5.0 | It took no answer from further away while its own was current, although that source was gone | If only further units answer, it takes their median when that has another time. Such a time cannot derive from its own | `follower_that_has_lost_its_source_takes_the_correction_of_most_further_units` |
| A gateway with a working backhaul was `is_unheard` for 1 s, 6 s after its last neighbour left | The last confirmation is older than the last frame, and expired first | A neighbour counts only if its frames have outlasted the confirmation by the timeout | `gateway_is_unheard_beside_a_neighbour_and_not_after_it_has_left` |

**Options.** Counting every further answer with another time would let one liar outvote the further units that agree, since those are not counted.

**Cost.** A gateway whose radio is mute learns that at its neighbours' next frame after the timeout.

**Not fixed.** A crew whose receiver has stopped follows one wrong receiver, against its own last measurement and its system clock. If only the crew refused, the viewers beside it would follow that receiver and lose the crew.
