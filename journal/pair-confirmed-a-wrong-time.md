# Two nodes confirmed each other's wrong time

Found by a model that tested real processes. Two of six nodes booted with receivers 18 s behind, one on an empty disk. It signed slots again, and its honest key was marked.

**Cause.** One frame of any peer confirmed the time, and the majority was never counted after that.

**Fix.** A confirmed time is still outvoted by a later one, if the system clock supports that and at least as many units have it as ever shared the node's.
A time that the system clock contradicts counts as confirmed only after 10 s of votes, so that no history file is archived for it.

**Cost.** Two counters. A small correct group stops signing while it hears as many units that are ahead, if its system clocks are ahead alike.

**Test.** `two_nodes_that_start_behind_the_mesh_sign_nothing`.

## Open

A pair that is ahead still signs, and is silent when those slots come: `two_nodes_that_start_ahead_of_the_mesh_sign_nothing`. The same rule for an earlier time failed
`replays_stop_no_node_that_has_a_neighbour`. Without a challenge, a correct majority looks like a replay to a pair whose system clocks may be behind.
A pair that is behind also signs if its system clocks are behind too.
