# Which alarms a stand-down ends, and when a drone may sign one

**Problem.** Every landed drone and off-shift crew was overdue for good, which hid the one missing crew. But each alarm that a state ends is a chance to hide a real one.

| Case | Rule | Rejected |
| --- | --- | --- |
| The fire reaches the spot where a device was switched off | Only a position that is fresh, or later than the stand-down, counts | Only fresh ones: a crew that reports from the fire and falls silent would clear after 30 s |
| A pilot forgets the state | A later position at 3 m/s or more voids it | Trusting the state: neither a conflict nor a crash would alarm |
| A thief stands the unit down | The state counts only while its key is trusted | |

The black box's first run had 1,088 `duty_states` violations. Most were the second rule at work: its "landed" drone kept flying its track. The others were the checker's own clear delay, which began 2 s early at the signer.

**A landing.** In ArduCopter, `landed_state()` is `ON_GROUND` whenever `land_complete` is set, and the crash check sends one `EMERGENCY` text and disarms. So a wreck looks like a landed vehicle.

| Option | Result |
| --- | --- |
| Disarmed and on the ground | Every crash stands itself down |
| Unless a failure was reported | One lost STATUSTEXT does the same |
| Require `ON_GROUND` while still armed | The 1 Hz stream can miss it when the autopilot disarms on touchdown |
| **No failure, no descent over 5 m/s at the end, and within 300 m of the takeoff** | Chosen. A landing elsewhere needs a person. A slow, unreported crash near the takeoff passes, in sight of its pilot. |

A node that restarts in a wreck sees no flight. Arming therefore always signs `on_duty`, and a parked vehicle stands itself down only if it has no state at all after 15 s, in which a lost disk's messages return.
A crash is a text to command, not an emergency, which would outrank a crew in the fire. The thresholds are reasoned, and have met no real autopilot.
