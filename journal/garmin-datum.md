# A Garmin receiver's datum was ignored

Found by a model that did not write the code, with a mock receiver and unchanged nodes.

- **Symptom:** With `$PGRMM,NAD27 CONUS`, a crew inside the fire was `live` and 83 m off.
- **Cause:** Only DTM was read. Garmin's GPS 18x specification defines PGRMM as the datum that the sensor uses.
- **Fix:** Without a DTM, a PGRMM that is not within about 2 m of WGS 84 refuses the positions, also through gpsd with one receiver.
- **Cost:** Such a unit has no fix until its receiver is set to WGS 84.
- **Test:** `garmin_datum_is_refused_unless_it_is_near_wgs84_or_a_dtm_overrides_it`.
