# An emergency without time, a wrong receiver in holdover, and a slow probe

**Found by** models that did not write the code, on real processes. The last two were regressions since 0.5.0.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A unit that started without reception and time got no emergency out | Broadcasts wait for the hop key check, which needs a time, and direct frames wait for a request | After 3 s without a sync frame it sends its unconfirmed emergencies in direct frames unasked | `the_emergency_of_a_new_unit_without_reception_and_time_arrives`, `the_emergency_of_a_unit_that_restarts_without_reception_and_time_arrives` |
| A crew whose receiver had stopped signed under the time of one neighbour that was 1 h ahead | Any working receiver's answer replaced a holdover | A holdover and the system clock together outvote one receiver, beyond the drift | `stopped_receiver_and_wall_clock_outvote_one_wrong_receiver`, `viewer_keeps_the_time_of_a_stopped_receiver_against_one_wrong_receiver` |
| A link with a round trip of 3.2 s did not reconnect within 30 s | A probe timed out after 3 s, and a handshake after 4 s | Both have one timeout. Positions crossed again after 13 s | `a_probe_accepts_any_round_trip_that_a_handshake_accepts` |

**What failed.** Counting only the node's own holdover kept the crew's time, but its viewer followed the wrong receiver and showed the crew stale. So a neighbour's holdover counts too.

**Cost.** Revoked devices can read those emergencies, as they can any alarm under the fallback key (K5). Their cancellations wait for a time, and a new unit's first emergency waits 10 s for its certificate.
A holdover that is wrong together with the system clock no longer yields to a single right receiver.
