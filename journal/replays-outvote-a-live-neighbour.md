# Replays outvoted a live neighbour

Listed by a model from the threat model. A node without GNSS time follows the latest time that two units share, so recordings of two units beat one
live forwarder. The node then refused live updates and showed the recorded ones.

**Fix.** A verified run is a second witness of its time, and votes from before the time of two witnesses are dropped. A node that refuses a
broadcast as too far ahead verifies one of its bundles, once a second at most.

**Regression**, found with real processes by a model that did not write the code. Two units that were 600 s ahead made every vote of four correct
ones a replay. Now the system clock's time prevails if at least two units share it within 2.6 s, and no fewer than vote for later ones. The cost:
a system clock that is behind lets recordings of exactly its time win. A majority alone cannot decide, because replays can make one.

**With a wrong system clock** the node still followed the two units. Recordings of four units and two live ones give it the same inputs, and need the
opposite choice. A [challenge](time-challenge.md) now separates them.

**Failed attempt**, found the same way: showing the newer updates in stale broadcasts. An outsider's replay at that node then changed entries at every node, and
after a time correction showed an older position as too young. The node cannot tell such a replay from the correct units, so the change was undone.

**Tests.** `replay_at_a_listener_changes_no_entry`,
`minority_with_a_future_time_does_not_outvote_the_wall_clock_and_the_majority` and
`replays_of_several_units_do_not_outvote_one_live_forwarder`. The test beside it covers a system clock that is 30 days off and the state of
an incident with another slot length, which the 43-bit time of `rotating` had already fixed.
