# Distances were wrong at the second of two distant fires

- **Found by:** a model that did not write the code, on running processes. With fires at 33 N and 47 N, a crew 90 m east of the
  northern one had no alert.
- **Cause:** One flat projection, at the first vertex's latitude, served every distance.
- **Fix:** The projection still indexes the edges and decides containment, which a linear map preserves. Each distance, bearing
  and path is scaled at the crew's own latitude. An outline's growth is computed at the latitude nearest the equator, so it is
  never understated.
- **Test:** `distances_hold_at_each_of_two_distant_fires`.
