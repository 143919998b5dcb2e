# Replays outvoted a live neighbour

Listed by a model from the threat model. A node without GNSS time follows the latest time that two units share, so recordings of two units beat one
live forwarder. The node then refused live updates and showed the recorded ones.

**Fix.** A verified run is a second witness of its time, and votes from before the time of two witnesses are dropped. A node that refuses a
broadcast as too far ahead verifies one of its bundles, once a second at most.

**Test.** `replays_of_several_units_do_not_outvote_one_live_forwarder`. The test beside it covers a system clock that is 30 days off and the state of
an incident with another slot length, which the 43-bit time of `rotating` had already fixed.
