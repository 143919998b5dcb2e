# Different rosters hid silent units

Found by a model that did not write the code, on real processes. A node beside a unit with another roster never showed a silent crew, and so raised no alert for it.

**Cause.** The digest's sum of the silent heads' ages charged every enrolled unit without a head, so the larger roster always looked behind.

**Fix.** The digest has the number of units with a head, and sums only those. **Cost.** One bit in a digest while all units are heard.

**Test.** `silent_unit_is_shown_behind_a_node_with_a_much_larger_roster`.

**Follow-up.** The new format changed the run of `a_majority_does_not_overrule_an_objector_past_capacity`, which then showed an older flaw: a sender with
fewer but newer heads counted as behind, so a restarted node released old ones. Under congestion such a digest now counts as an objection.

**Follow-up.** A model that tested the fix found that a silent crew of a later enrolment stayed hidden for minutes, because a roster's certificates came in unit order, at
about 0.4 a second. A holder now sends those of the units that it has heard first, the longest silent before the others. The rate is unchanged, so many such crews
still take long. Test: `silent_unit_of_a_later_enrollment_is_shown_by_a_node_with_the_first_roster`.
