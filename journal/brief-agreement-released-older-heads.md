# A moment's agreement released older heads

Found by running a scenario of `catch_up.rs` on new seeds: a chain of 28 crews at 500 kbit/s and 40% loss, with restarts on old and empty
disks. In 24 of 120 seeds a restarted node showed an older update than before.

**Cause.** After seconds of objections, the node's one or two neighbours agreed with it for one digest, while a newer head was still some hops away.

**Fix.** The agreement must last as long as the disagreement exceeded 4 s, up to 4 s.

**Cost.** After a disagreement of over 5.5 s, a silent unit is shown unflagged up to 2.5 s later.

**Open.** On new seeds, 13 of 80 still fail. Both neighbours then lack the head for longer, or an objector is not heard.

**Failed attempts.** Never overruling half of the senders. It saved none of 40 new seeds, and made silent units late in 10 of 40 chains with a censor.
Counting no agreement while live units are late left 4 of 30 seeds failing against 7, and its cost in a full fleet was not measured.

**Tests.** `a_brief_agreement_after_a_long_disagreement_releases_no_head`, and `neighbours_that_all_lack_a_head_do_not_confirm_an_older_one` as an expected failure.
