# A prompt unit is not shown by late ones that have set their system clocks

Open. Found with real processes by a model tester. Four crews' receivers reported 700 ms after each epoch, and their system clocks were behind by as much. A fifth unit with a
prompt source was `not_heard` at all four for 55 s. Five later runs at 700 ms and one at 800 ms were on time, and runs at 1 s, and at 450 ms with slots of 200 ms, were not.

**Cause.** A node [holds an early run](source-delay-sets-the-clock-back.md) only if its system clock differs from its time by over 100 ms (`NodeClock::may_be_late`). Otherwise it drops a run that is over a slot ahead.

**Failed attempt.** Holding early runs whatever the system clock says shows the prompt unit on time. It also shows a unit whose receiver is 1 s ahead, among correct ones,
with an age of 2,010 ms for a true 3,010 ms, unflagged. Today that unit is not shown. A cold receiver that lacks a leap second is enough, so the change turns a
missing unit into a wrong age in another ordinary case. It was not kept.

No rule on which runs to accept can serve both cases. The two tests below give every node the same inputs, and the signed fix time is true in one and 1 s ahead in the other.

**Not tried.** The lone unit could sign under its neighbours' earlier time, which gives them true ages in both cases. That moves a signer's time back, and lowers
the ages that the prompt unit itself states.

**Tests.** `late_majority_that_has_set_its_wall_clocks_accepts_a_prompt_peer` is an expected failure. `one_receiver_that_is_ahead_understates_no_age` passes, and failed with the attempt.
