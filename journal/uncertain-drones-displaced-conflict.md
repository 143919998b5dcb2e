# Drones of unknown height or with old positions displaced a measured conflict

Found by a model that did not write the code, on running nodes.

- **Symptom:** Two drones hovered 20 m apart above three parked ones without a height, and their conflict was not listed. With ten, the autopilot got no report
  of its neighbour. Three drones that left radio range had the same effect.
- **Cause:** Conflicts were ranked by distance over the widened limit, so more doubt meant a worse rank. Only an assumed speed was ranked apart.
- **Fix:** Each doubt is taken out in turn. Measured conflicts come first, then those that need an assumed height, the margin for age, and an assumed speed.
- **Cost:** A conflicting pair is computed up to three times. Ten measured conflicts displace a drone without a height from the traffic reports.
- **Test:** `drones_of_unknown_height_or_with_old_positions_do_not_displace_a_measured_conflict`.
