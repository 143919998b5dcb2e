# A position went back when the time returned

Found with real processes by a model tester. All receivers were 5 minutes behind for 45 s. A crew entered the fire meanwhile, and fell silent. When the time returned,
every node showed its position from before the error, and `inside_burned_ground` ended.

**Cause.** The return restored all heads that the step back had withheld. Their slots are above those of the time in between, so they replaced newer updates.

**Fix.** At the return, each head of the time in between supersedes the silent runs of its key up to the step above it. They are neither shown nor passed on. A step back ends that.

**Cost.** A recording that a spoofer has replayed under a confirmed step back now stays as a silent unit's last position, with its true age. That needs a recording from before
the nodes began to sign, as they cannot otherwise confirm the step without their system clocks.

**Tests.** `last_position_from_a_time_that_was_behind_outlasts_the_return`, `update_between_two_times_that_were_ahead_yields_to_a_later_one`.

## It then refused a newer update

Found with real processes by a model tester. A node that had been out of range refused a silent unit's later updates for good, because the superseded slots included those of the time in between.

**Fix.** Only slots that the time in between has not reached are superseded. **Test.** `missed_update_from_a_time_that_was_behind_arrives_after_the_return`.

**Cost.** Slots that both times may have signed are ordered by number again. The position can therefore still go back after an error that outlasts its step
(`last_position_from_a_time_that_was_behind_outlasts_a_late_return`, an expected failure).

## Open

The update reads too old by the step. Holders of the earlier one keep that, and can give it to a node that starts later. Both need a shift that makes an update younger. Nothing signs a shift, so
an insider could then pass off any old position as the last. The expected failures are `last_position_from_a_time_that_was_behind_keeps_its_true_age` and
`last_position_from_a_time_that_was_behind_reaches_a_holder_of_an_earlier_one`.
