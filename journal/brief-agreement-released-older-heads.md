# A moment's agreement released older heads

Found by running a scenario of `catch_up.rs` on new seeds: a chain of 28 crews at 500 kbit/s and 40% loss, with restarts on old and empty
disks. In 24 of 120 seeds a restarted node showed an older update than before.

**Cause.** After seconds of objections, the node's one or two neighbours agreed with it for one digest, while a newer head was still some hops away.

**Fix.** The agreement must last as long as the disagreement exceeded 4 s, up to 4 s.

**Cost.** After a disagreement of over 5.5 s, a silent unit is shown unflagged up to 2.5 s later.

**Second cause.** 12 of 80 new seeds still failed. In the traces the chain had not yet reconnected, and nodes that were cut off together agreed on old
heads. A node now waits until it has been up for 12 s while it overhears a silent unit, or five heads and a third of all are silent. That leaves
4 of those 80. Silent units were late in none of 60 calm fleets under a stricter form of the rule, but there they now appear up to 6 s later.

**Third cause.** The timeouts were fixed, and a head can be further than 12 s away. Now the wait follows the mesh's depth. If five units are silent or unheard, and the farthest
is over 8 ranges away (2 on a slow channel), a head stays flagged until the silent heads have had no change and no objection for 1.5 s a hop, and 12 s at least.
The wait lasts when units return, because their heads come later.

| Chain, 40% loss | Seeds with an older update, before | After |
| --- | --- | --- |
| 26 crews, 500 kbit/s | 8 of 60 | 0 of 200 |
| 14 crews, 250 kbit/s | 8 of 60, with the limit of 8 ranges alone | 0 of 140 |
| 14 crews, 2.5 Mbit/s | 1 of 30, with the rule on slow channels alone | 0 of 60 |
| 9 crews, 150 kbit/s | not run | 2 of 100 |

**Cost.** There the restarted node misses the 10 s for silent units: in 60 of 60 seeds of the fast chain, against 15 of 40. It shows them flagged, with their true ages.
A liar that objects, or keeps falling silent, prolongs that. Test: `a_restarted_node_on_a_long_chain_confirms_silent_units_in_time`, an expected failure.

**Open.** With fewer silent units or hops the fixed timeouts decide, and a stall can outlast them. The node's inputs are then those of a mesh in which nobody holds the newer head,
where the older must be shown within 10 s. So no rule keeps both promises on every seed. Test: `an_overloaded_chain_with_few_silent_units_confirms_no_older_head`, an expected failure.

**Failed attempts.** Holding each late head for 6 s, and no release at all beside a silent neighbour: 3 of 48 seeds failed, against 4.
Never overruling half of the senders. It saved none of 40 new seeds, and made silent units late in 10 of 40 chains with a censor.
Counting no agreement while live units are late left 4 of 30 seeds failing against 7, and its cost in a full fleet was not measured.

**Tests.** `a_brief_agreement_after_a_long_disagreement_releases_no_head`, `nodes_that_are_cut_off_together_wait_for_newer_heads`, `neighbours_that_all_lack_a_head_do_not_confirm_an_older_one`,
`an_objector_is_not_overruled_while_congestion_prevents_requests` and `a_short_slow_chain_confirms_no_older_head_at_a_heal`.
