# Two nodes confirmed each other's wrong time

Found by a model that tested real processes. Two of six nodes booted with receivers 18 s behind, one on an empty disk. It signed slots again, and its honest key was marked.

**Cause.** One frame of any peer confirmed the time, and the majority was never counted after that.

**Fix.** A confirmed time is still outvoted by a later one, if the system clock supports that and at least as many units have it as ever shared the node's.
A time that the system clock contradicts counts as confirmed only after 10 s of votes, so that no history file is archived for it.

**Cost.** Two counters. A small correct group stops signing while it hears as many units that are ahead, if its system clocks are ahead alike.

**Test.** `two_nodes_that_start_behind_the_mesh_sign_nothing`.

## A pair that is ahead

It still signed, and was silent when those slots came. The same rule for an earlier time failed `replays_stop_no_node_that_has_a_neighbour`, because a correct
majority looks like a replay to a pair whose system clocks may be behind. A [challenge](time-challenge.md) now tells them apart.

## A pair without clock batteries

Shown in virtual time only. Its system clocks supported neither time, so it never sent a challenge and went on signing. Now a node does if one to three peers have shared its time
and more have not. The limit keeps a large fleet from sending challenges when its frames are late. The cost is that a wrong majority stops a correct group of up to four
without batteries, as it already stopped a single node. Tests: `two_nodes_without_clock_batteries_stop_signing_under_a_wrong_time`, `majority_without_clock_batteries_is_not_stopped_by_a_wrong_pair`.

**Regression.** Two pairs then outvoted each other, because a node did not count itself. It now does (`half_of_a_fleet_without_clock_batteries_does_not_outvote_the_other`).

## Open

When the whole fleet starts together, the pair signs until the others are heard: `two_nodes_that_are_ahead_at_a_common_start_sign_nothing`. A challenge at each start whose
system clock disagrees was not built, as a fleet without clock batteries would send 600 at once. A pair also signs if its system clocks share its error
(`two_nodes_whose_wall_clocks_are_ahead_too_stop_signing`). It sees what a correct pair sees beside a spoofed majority or insiders, which must not stop it.
