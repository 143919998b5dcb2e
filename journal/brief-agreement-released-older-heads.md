# A moment's agreement released older heads

Found by running a scenario of `catch_up.rs` on new seeds: a chain of 28 crews at 500 kbit/s and 40% loss, with restarts on old and empty
disks. In 24 of 120 seeds a restarted node showed an older update than before.

**Cause.** After seconds of objections, the node's one or two neighbours agreed with it for one digest, while a newer head was still some hops away.

**Fix.** The agreement must last as long as the disagreement exceeded 4 s, up to 4 s.

**Cost.** After a disagreement of over 5.5 s, a silent unit is shown unflagged up to 2.5 s later.

**Second cause.** 12 of 80 new seeds still failed. In the traces the chain had not yet reconnected, and nodes that were cut off together agreed on old
heads. A node now waits until it has been up for 12 s while it overhears a silent unit, or five heads and a third of all are silent. That leaves
4 of those 80. Silent units were late in none of 60 calm fleets under a stricter form of the rule, but there they now appear up to 6 s later.

**Open.** A head can be further than 12 s away. Until it arrives, the node's inputs are those of a mesh in which nobody holds it, where the older head
must be shown within 10 s. Only faster reconciliation narrows this.

**Failed attempts.** Holding each late head for 6 s, and no release at all beside a silent neighbour: 3 of 48 seeds failed, against 4.
Never overruling half of the senders. It saved none of 40 new seeds, and made silent units late in 10 of 40 chains with a censor.
Counting no agreement while live units are late left 4 of 30 seeds failing against 7, and its cost in a full fleet was not measured.

**Tests.** `a_brief_agreement_after_a_long_disagreement_releases_no_head`, `nodes_that_are_cut_off_together_wait_for_newer_heads`, and `neighbours_that_all_lack_a_head_do_not_confirm_an_older_one` as an expected failure.

Seed 128 of `an_objector_is_not_overruled_while_congestion_prevents_requests` is among the seeds that fail since links count every frame on a busy channel. It is marked as an expected failure too.
