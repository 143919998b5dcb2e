# A TAK user's emergency was late or lost

**Found by** a model that did not write the code, on unchanged processes of 0.5.0.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With syncs of 4 s, a 911 came 29.5 s after two chat lines | The input waited for each store, under one lock for all clients | `sign_messages` returns at the signature, and a failed store is answered later. Beacons have their own lock, and no reply blocks. Now 0.1 s. | `emergency_waits_for_no_disk` |
| A watch's alert raised nothing | Only four exact types counted | As in ATAK's `EmergencyDetailHandler`, any `b-a` with an emergency detail. "Geo-fence Breached" counts with a beacon's `uid`, since `EmergencyType` has it. | `only_a_users_beacon_is_an_emergency` |
| A 911 was dropped after a colleague's marker, or one with an empty creator | Any `creator` became the connection's device | Only a device's report of itself binds for good | `forwarded_and_large_drawings_are_signed_and_cost_no_emergency` |
| A long or malformed 911 was dropped | An error lost its event | The fields before the defect raise it | `defect_after_its_start_tag_loses_no_emergency` |
| Past the rate, one user's cancellation ended another's 911 | The protocol answered with the open emergency | The beacon stays pending, is answered in the chat, and is signed as soon as it can be | `beacon_past_the_rate_outlasts_the_cancellation_of_another` |
| On 12 kB/s an emergency took 9 to 11 s to a server | Alerts were looked up once in 20 batches, and only when none was due | By the clock, and a new emergency goes first. Now 3.2 to 3.6 s, which is the send buffer. | `emergency_overtakes_the_alerts_that_wait_for_a_slow_link` |

**Cost.** A pending beacon is only in memory. A cancellation of the type of its beacon that is cut before its `cancel` counts as the beacon.
