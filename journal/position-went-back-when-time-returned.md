# A position went back when the time returned

Found with real processes by a model tester. All receivers were 5 minutes behind for 45 s. A crew entered the fire meanwhile, and fell silent. When the time returned,
every node showed its position from before the error, and `inside_burned_ground` ended.

**Cause.** The return restored all heads that the step back had withheld. Their slots are above those of the time in between, so they replaced newer updates.

**Fix.** At the return, each head of the time in between supersedes the silent runs of its key up to the step above it. They are neither shown nor passed on. A step back ends that.

**Cost.** A recording that a spoofer has replayed under a confirmed step back now stays as a silent unit's last position, with its true age. That needs a recording from before
the nodes began to sign, as they cannot otherwise confirm the step without their system clocks.

**Tests.** `last_position_from_a_time_that_was_behind_outlasts_the_return`, `update_between_two_times_that_were_ahead_yields_to_a_later_one`.

## Open

The update reads too old by the step. Holders of the earlier one keep that, and can give it to a node that starts later. Both need a shift that makes an update younger. Nothing signs a shift, so
an insider could then pass off any old position as the last. The expected failures are `last_position_from_a_time_that_was_behind_keeps_its_true_age` and
`last_position_from_a_time_that_was_behind_reaches_a_holder_of_an_earlier_one`.
