# `has_time_conflict` was set on a full channel

Seen by a model that did not write the code, at 47 nodes with correct clocks, and at one under replays.

**Cause.** Any frames that were late for 3 s, with no prompt one between them, counted as a conflict.

**Fix.** Once a peer has confirmed the time, only a signed time that is ahead or over a minute behind counts, and no replay of a unit that has agreed.

**Tests.** `frames_that_wait_for_the_air_are_no_time_conflict` and `late_frames_do_not_contradict_a_confirmed_time`.
