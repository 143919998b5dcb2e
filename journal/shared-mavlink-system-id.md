# Two vehicles with one system id, and a gimbal on the autopilot's port

- **Problem:** A `udpin` port takes datagrams from anyone, and every autopilot ships with system id 1. In the case `shared_system_id`, 49 of 150 samples showed the drone `live` at
  another vehicle, 60 m away. In `second_mavlink_sender`, the node answered the latest sender, so a gimbal got 46 of 60 traffic reports, and the autopilot none for up to 6.2 s.
- **Rejected: one peer for each link, by address.** A router or a telemetry radio merges all vehicles into one address, and one autopilot may arrive by two. A rebooted one changes its port.
- **Rejected: MAVLink's sequence numbers.** Routers filter messages, so gaps are normal.
- **Rejected: keep reading the first vehicle.** It keeps a flying drone visible, but the first is only the one that booted first. GPS_RAW_INT and HEARTBEAT carry no uptime either, so
  on a merged link they cannot be attributed. A wrong `live` position is worse than a flagged one.
- **Chosen:** A vehicle is a run of estimates whose uptime and position continue. A new run is not read for 1.5 s. If two runs alternate, neither is read, and the status and the pilot are told.
  A run that joined one of 10 s or more stays unread when that one falls silent. Answers go to the address of the oldest run, or of the autopilot's latest frame.
- **Cost:** A second vehicle on the link takes the drone's fix until 3 s after it leaves. If both are there at the node's start, the first one's estimates are read until the second has sent one.
  If they booted within 1 s of each other, only a distance of over 25 m tells them apart.
- **Twin:** Of two NMEA receivers on one port, whichever completed an epoch first was signed. Two positions for one time now withdraw the next 2 s too, as do three impossible jumps in 2.5 s, which receivers with different epoch times make.
  Up to two of the second receiver's epochs pass before that, because one jump is a correction and two are an outlier.
- **Tests:** `autopilot_link.rs`, `second_vehicle_with_the_system_id_is_named_and_never_shown`, `traffic_goes_to_the_autopilot_and_not_to_a_gimbal_on_its_port`, `two_receivers_on_one_link_give_no_fix_until_one_is_gone`.
