# An unknown velocity or climb counted as standing still

- **Found by:** a model that did not write the code, on running processes. Head-on drones without a velocity got 2 s of warning.
  An 8 s old position kept a vertical separation of 30 m, where the manual promised 151 m.
- **Cause:** The assumed speed covered only the age, not the look-ahead. The vertical margin used the climb alone, and an unknown
  climb was zero. Crews of unknown velocity had no travel.
- **Fix:** A separation grows through the look-ahead by `unknown_speed_mps` or the new `unknown_climb_mps`, and the reported
  approach is then the worst possible one. Age times speed widens both separations. A crew of unknown velocity may head for the
  nearest edge, and one of unknown age has travelled for 30 s. A drone stays in the search until it is overdue, whatever
  `max_age_s` is.
- **Cost:** More alerts. Two drones without velocity conflict within 860 m, and such a crew is near burned ground within 600 m. A
  1 s old position at 20 m/s adds 20 m vertically.
- **Test:** `withheld_velocity_or_climb_never_hides_a_conflict`, `vertical_separation_grows_with_age_times_speed` and four more
  beside them.

**Regression**, found by a model that tested the fix on running nodes: the grown limit gave distant drones of unknown velocity the
lowest ratios, so they pushed a measured conflict out of the three alerts and the ten traffic reports. A conflict that holds without
assumed motion now ranks first (`drones_of_unknown_velocity_do_not_displace_a_measured_conflict`,
`drone_of_unknown_velocity_does_not_displace_a_measured_conflict`).

A standing crew whose receiver sends VTG and no RMC had a lasting alert 500 m from the fire, because VTG was not read. It now gives the
velocity while no RMC does. It has no time, so its velocity may be one epoch old
(`vtg_gives_the_velocity_without_delay_until_it_expires`).
