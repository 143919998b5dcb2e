# The counter's ranges covered the present

Found by a model that did not write the code. After seven earlier boots, a receiver that was an hour ahead for 7 s silenced the unit for that hour.

**Cause.** `SlotRanges` keeps eight ranges and joined the closest two, which were the present and the wrong future.

**Fix.** It closes the earliest gap, except the one ahead of the current slot and any that is much wider than all later ones. Sparing the two
widest gaps failed: old days stayed apart for good, and the hour was third.

**Test.** `full_counter_keeps_the_slots_before_a_future_range_free`.
