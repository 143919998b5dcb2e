# The assumed height of a first 2D fix was shown as measured

Found by a model that read the code.

- **Symptom:** Where GSA follows GGA, as on u-blox receivers, the first fix after a start or an outage had a height even
  if it was 2D.
- **Cause:** The height was dropped only after a GSA that said 2D.
- **Fix:** After an epoch without a fix, a receiver that sends GSA has no height until one says 3D.
- **Cost:** The first fixes lack a height until the next GSA. At a change from 3D to 2D, a GSA that follows its epoch is
  still one epoch late, unless GGA counts under four satellites.
- **Tests:** `first_fix_has_no_height_until_its_gsa_says_3d`, `assumed_height_of_a_2d_fix_is_dropped`.

A model that tested the nodes also found that a second constellation's GSA of mode 1 made a 2D fix count as 3D. Mode 1 now
never does (`gsa_of_a_constellation_without_a_fix_does_not_make_a_fix_3d`).

**Regression**, found by a model that tested the fix on running nodes: Quectel EC25 and Telit PLS83 modems send mode 2 with 3D
fixes, and lost their height. Automatic mode 2 now counts as 3D with five satellites in one GSA, a VDOP and a PDOP up to 3
(`gsa_of_mode_2_with_the_satellites_of_a_3d_fix_keeps_the_height`). In gpsd's logs, only these two modems send that. A receiver that held
its height with such a geometry would be believed.
