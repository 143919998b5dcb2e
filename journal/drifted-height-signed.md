# One drone's barometric drift hid a conflict

Left open by the [previous correction](diverged-autopilot-estimate.md), and reproduced by a model on running nodes with mock autopilots.

- **Symptom:** Two drones hovered 10 m apart at one level, and one estimate had drifted by 70 m. Both were `live`, without a conflict.
  A drone that read an NMEA receiver gave its drifted autopilot a false vertical spacing in the same way.
- **Cause:** The estimate's height was signed unchanged, and traffic reports ignored the autopilot's own.
- **Fix:** A low-pass filter of 20 s follows the estimate's difference from each receiver, and that drift is always removed, so there is no
  step. A difference 20 m from the filtered one makes the height unknown. Traffic reports add the autopilot's own offset back.
  The own height stands in for an unknown one only for a minute, and from 4 s on the pilot is told.
- **Cost:** A receiver's height error that lasts is signed, as it is from NMEA. After a step of 60 m the height is unknown for 22 s, and then
  converges from 20 m off. No real autopilot was used.
- **Tests:** `drift_of_the_height_estimate_is_removed_without_a_step`, `sudden_height_difference_is_unknown_until_it_has_lasted`,
  `median_of_two_receivers_and_the_estimate_is_signed`, `level_drone_is_reported_at_the_autopilots_own_drifted_height`,
  `pilot_is_warned_of_a_drone_without_a_height_once_the_own_height_is_old`.
