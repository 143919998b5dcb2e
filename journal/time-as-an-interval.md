# The time as an interval, and a signed order of runs

**Problem.** Twenty known issues came from the rules for time, and most were wrong answers: an understated age, or an older position that won. There were three clocks with their own votes,
and a correction *edited* entries: a shifted head counted as its signed slot less an unsigned shift. So the shift decided the order, and every way to get a shift wrong (a spoofer, a system clock, a liar) needed its own guard: suspended and
withheld heads, abandoned slots, superseded slots, unverified slots, and a confirmation with its undo.

**Decision.** Separate the two questions. *Which run is newer* is signed by the unit: after a jump back its runs name the last slot that it has used. *How old it is* is a local offset beside the entry. A wrong offset can then only
misstate an age, so it is applied at once and needs no confirmation. [The rules](../docs/protocol.md#time) have the rest.

| Option | Result | |
| --- | --- | --- |
| Delay ranges of 50 to 500 ms for NMEA | A full 4,800 baud line needs 1 s for an epoch. The existing tests have 850 to 1,400 ms | 0 to 1,500 ms, and `max_delay_ms` |
| Every node asks five neighbours | 0.2% of the channel is under 4 frames a second for 600 units on IP radios, so one round in 15 minutes (computed) | Frames are free lower bounds. Only a node without a receiver, or in a dispute, asks |
| `age_ms` from the narrowed upper bound | Unless a neighbour has PPS, nothing narrows it, so every age would be 1.5 s too high and fail the promise (reasoned) | The majority's lower bound |
| Sign on the receiver alone | A late source's runs would end in an earlier slot than its neighbours', and miss their bundle (reasoned) | Sign on the best estimate. The boot's 1.9 s cover it |
| Runs name a range of void slots, which nobody shows | A stolen key could void its owner's future without a proof (reasoned) | One slot. Against a live run it holds only where the node has run before |
| Any admissible update replaces a future entry | Lets replays in under a spoofed time, which `time_set_back_lets_no_replay_in_and_loses_no_silent_unit` forbids | Only once the system clock or an answer confirms the time |
| A relay's offset raises only `age_max_ms` | `age_ms` would be too low at every node that starts after a correction (reasoned) | It raises both |
| Predict a conflict from `age_max_ms` | `descent_of_an_nmea_drone_onto_another_is_a_collision` failed: the time to the collision was 1.5 s short | Predict from `age_ms`, and take the margin from `age_max_ms` |
| Give up one slot at each jump back, to raise the named slot | A signer's test failed, since the unit was silent a slot longer | Only from the second jump on |
| One answer and the system clock outvote a node that is ahead | `signing_resumes_after_a_key_change_under_a_time_that_was_an_hour_ahead` failed | Two answers |

**Experiment.** The 129 tests of `firemesh-proto/tests/time` ran unchanged but for the function that reads an age. On the first run, ten expected failures passed, and five tests failed: three because a bundle's other runs had lost their offset at a restart, one because stored heads
waited for an undisputed time, and one asserted an edited sequence number. `properties.rs` then ran 60 seeds each of random delays, restarts and disk faults among liars, and of jumps that all receivers share. Seed 8 showed an older position: the picture
file lacks the named slot, so after a restart a stored run could replace a newer entry. The time record now keeps it. With 100 seeds, seed 44 understated an age: a stored head waited for its verification across a jump,
and kept the earlier offset. Such bundles are now dropped and offered again. A further test showed that a recording of a time that was ahead looked live when its slots came. With both fixed, 250 seeds of each test pass.

**What remains** is in [the limits](../docs/protocol.md#limits-of-the-time). Each has a twin with the same inputs, and the response is the one that overstates an age or keeps a correct node signing.

**Steadiness.** In 30 s of `field-devices-600` with exact system clocks, the best estimates began 172 ms late at the median and 388 ms at the 90th percentile, and ended 130 and 183 ms late. None stepped back by over 20 ms.

**Cost.** Simulated on IP radios for 40 s, with seed 1. `field-devices-600` sends no challenge. In `ip-radio-600` with 360 crews that have no GNSS time from the start, challenges and answers took 0.35% of the channel (458 frames),
and 0.7% before the backoff and the shared budget grew with the roster. The code for time is about 70% of what it was. Most of the rest is the votes that the tests of wrong receivers require, and the stored offsets.
