# Parked drones, unknown velocities and a deaf node

Read for this: ArduPilot's `AP_Avoidance.cpp`, `avoidance_adsb.cpp`, arming checks and `vehicle_system_status`, and PX4's `AdsbConflict.cpp`. Neither autopilot was run.

**Parked drones.** With avoidance on, any report within 100 m (Copter) or 300 m (Plane) sets `failsafe.adsb`, which refuses arming, and disarms a landed copter. Two drones 10 m apart
got 6 reports of each other in 3 s.

| Option | Result |
| --- | --- |
| Report nothing while disarmed | Loses the pre-arm warning of a drone overhead |
| Sign "on the ground" in each update | The only way to leave a parked drone out in flight too. It changes the signed format, and lets a liar hide from every autopilot. Not built. |
| Remember who was parked, until it moves | A drone that hovers level with a launch site on a ridge would stay hidden in flight |
| **Leave out resting drones near the ground while the own one is on it** | Chosen. It lasts through standby, because ArduPilot would disarm between arming and takeoff. After takeoff a parked drone is traffic again. |

**Unknown velocity** was a valid zero. PX4 divides the distance by the sum of both speeds, so a hovering drone found no conflict with one that flew at it from 70 m.

| Option | Result |
| --- | --- |
| The protocol's unknown value | ArduPilot reads it as 655 m/s |
| Clear the flags only | PX4 ignores the drone for good |
| Assume a course at the own drone | Every such drone within 600 m starts an evasion |
| Derive it where it is signed | Alerts would treat a lagging mean as measured |
| **Derive it in the output, over 2 s** | Chosen. Only the first position has none. Its flags are clear, and the pilot is told. |

**A deaf node** sent a healthy heartbeat and no report, as under an empty sky. It now sends `MAV_STATE_CRITICAL` and a text. PX4 only notes that an ADS-B heartbeat arrives, so the text is what reaches
the pilot. Stopping the heartbeat was rejected, because a `udpout` link and routers need it.

**Tests:** `parked_drone_is_reported_only_to_an_autopilot_in_flight`, `drone_without_a_velocity_is_reported_with_that_of_its_positions`, `pilot_is_told_when_the_radio_is_cut_off_and_when_it_is_back`.
