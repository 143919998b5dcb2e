# On IP radios an uplink without a poll was sent once or twice

- **Found by** traces of `ip-radio-600`. One unit was late at all 599 others.
- **Cause.** A collector polls only once it has a run of the slot, and a retry is outside its neighbours' slot. The origin's timeout had grown to 400 ms with the delay, so
  a retry got two uplinks, and its loss counted as a possible delay.
- **Fix.** On an IP radio a retry's timeout is 100 ms at most, and another run's 200 ms until its first poll, while the picture is on time. A lost retry is replaced in the next slot. Congestion of 4 ends the rules for retries.
- **Result.** Four other seeds of 45 s: 139 runs that needed a retry in place of 294, and no late pair in place of 1,751.  Two new seeds of 120 s still had 78 and 92.
- **Failed attempts.** The same rules on hopping radios changed nothing measurable in 36 seeds of `equivocation-on-full-channel`. Nor did shedding later or never, a longer uplink phase, or other poll intervals, in 12 seeds.
- **Cost.** About 1% of the channel.
- **Tests.** `an_uplink_that_draws_no_poll_is_repeated_within_its_slot_on_a_busy_ip_radio`, `a_lost_retry_is_replaced_without_a_poll_on_an_ip_radio`.
