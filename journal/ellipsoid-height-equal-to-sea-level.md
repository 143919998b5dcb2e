# A geoid separation of zero was believed

Found by models that did not write the code, with mock sources against unchanged nodes.

- **Symptom:** Two drones at one height showed 33 m apart, with no alert, if one autopilot sent `alt_ellipsoid` equal to
  `alt`.
- **Cause:** Only an `alt_ellipsoid` of 0 counted as absent. NMEA and gpsd input believed a separation of 0.0 as well.
- **Fix:** For MAVLink, whose `alt` is above sea level, EGM96 gives the separation. In NMEA a receiver without a geoid
  model may mean either height, so it is unknown where EGM96 differs from zero by over 10 m.
- **Cost:** Such an NMEA receiver has no height in most places.
- **Tests:** `ellipsoid_height_that_copies_the_sea_level_height_is_ignored`,
  `separation_of_zero_far_from_the_geoid_model_leaves_the_height_unknown`.
