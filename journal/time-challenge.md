# A correct majority looked like a replay

Found on real processes by models that did not write the code. Two nodes whose receivers were ahead:

- signed future slots in range of the mesh, and were silent when those came,
- moved a node without GNSS time and with a wrong system clock, which then refused the correct units,
- kept a hop key that they had taken early, and were cut off after their correction.

**Cause.** A signed frame with an earlier time may be a recording, so it could never outvote a later time. Two fixes that guessed from the system clock
or from stale frames were undone: see the [hop key](hop-key-under-wrong-time.md) and the [replays](replays-outvote-a-live-neighbour.md).

**Fix.** Such a node sends a nonce, and its neighbours answer with their time and hop key epoch under a pairwise tag. Only the majority of the answers counts.
It stops signing only if it outnumbers all peers that ever shared the node's time, and the system clock agrees. It brings a hop key back only if
the node's time and its system clock both precede the change. It moves a node without GNSS time if it outnumbers the other votes.

**Cost.** Two frames of 10 and 22 bytes, which no node sends while all times agree. Forged challenges draw one answer a second from each node in range, and can
crowd out real ones, which leaves the earlier rules. A recording that matches a wrong system clock delays a node's first update by up to 2 s.
On a hopping radio, users of different keys meet only in the fallback window, so only after the correction.

**Tests.** `two_nodes_that_start_ahead_of_the_mesh_sign_nothing`, `minority_with_a_future_time_does_not_outvote_the_majority_alone` and
`early_hop_key_is_undone_after_two_nodes_started_on_a_wrong_time`. Three guard against its misuse: `recorded_answers_stop_no_node`,
`minority_with_the_time_of_the_wall_clocks_stops_no_node` and `time_that_is_set_back_to_slow_wall_clocks_brings_no_hop_key_back`.
