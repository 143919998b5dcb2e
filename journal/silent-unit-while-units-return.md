# A restarted node shows a silent unit late while others come and go

Open. Found with real processes by a model tester. Among eight crews in one hop at 40% loss, one restarted as another fell silent, and four were each in range for 2 s of every 8.
The restarted node showed the last position after 14 s, against a deadline of 13 s. In virtual time, 2 of 24 seeds take 14 and 18 s.

**Cause.** Each return [pauses the exchange of silent heads](heal-convergence.md), so the head arrived after 9.6 and 13.9 s, and without the pauses after 2.2 and 5.2 s.
`CatchUp::release_heads` then withholds it for 4 s more, even in flagged form.

**Failed attempts.** Flagging every withheld head at an uptime of 12 s gives 12 and 14 s, which is still late. Without the pauses it takes 6 and 11 s, but they
keep outdated heads off the channel after a heal. Neither was kept.

**Test.** `restarted_node_shows_a_silent_unit_in_time_while_others_return` is an expected failure.
