# Replays made a small fleet late on the UDP radio

**Found** by CI: the 15-unit black box failed `delivery` in 12 of 13 runs, with up to 439 late checks of 53,000 and ages up to 13 s.

**Cause.** The black box repeats each datagram to a random node. Any frame in a unit's name counted as a link, however old it was. Among 15 units one far name moves
the estimated range, so crews took their 1.5 km for 5 km, and the plan shrank to one drone. Far units then lived on pulls, and any further fault or delay made them late.
Old frames also hid that a relay had died.

**Fix.** On an idle channel, only an uplink, a broadcast or a poll with a current time is evidence of a link or of a running unit. With fewer than 32 units, a range there comes only from steady
links of signed frames. A range that is too short adds members, whose frames then correct it.

| Simulation of that fleet, with the same replays and global stalls of up to 200 ms | Seeds with a late pair |
| --- | --- |
| Before | 10 of 12 |
| Current frames only | 9 of 12 |
| Both rules | 0 of 12, and 0 of 12 new seeds |
| Both rules, with relays killed and paused, and stalls of up to 280 ms | 2 of 28 new seeds, with 1 and 3 pairs |

**Failed attempts.** Pinning the checker to a few cores changed nothing. The estimate of the radio's queue was suspected, but stalls alone made no pair late.
Signed ranges on every idle channel recruited forwarders under loss among 48 units, and cut a chain with slots of 10 s. Current frames on a busy channel too
raised the late pairs of `staggered-start` from a mean of 390 to 680 in six seeds.

**Cost.** A small fleet has more members in its first seconds.

**Open.** A stall of the host that meets a failed relay can still make a few updates late. CI accepts 0.3% in `delivery` and `silent_units`, and every other check binds.

**Test.** `replays_from_afar_do_not_delay_updates`, and `.ci/checks/blackbox`.
