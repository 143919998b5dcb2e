# Dead reckoning without satellites was a live fix

Found by a model that did not write the code, with gpsd 3.22 and a mock u-blox receiver.

- **Symptom:** After 37 s without satellites, a unit was `live` at its extrapolated position.
- **Cause:** gpsd 3.22 reports that state as a 2D fix, and a count of zero satellites was taken for "not reported". A Garmin Foretrex 201 in gpsd's logs does the same in NMEA.
- **Fix:** Once a receiver has counted satellites on a connection, a GGA or GNS with none is no fix, nor is a 2D report of gpsd whose sky view uses none.
- **Checked:** In gpsd's logs, also as gpsd 3.22 converts them, the first rule affects only that Garmin's 4 epochs and 2 with an HDOP of 99.99.
- **Limit:** A receiver that has counted none since the link opened cannot be told from one that never counts.
- **Test:** `fix_without_satellites_is_none_from_a_receiver_that_counts_them`.

**Regression**, found by a model that tested the fix: a GGA that counts only GPS voided a fix whose GNS counted nine satellites. The other sentence's count of the last second now prevails.
Test: `satellites_of_gns_outweigh_a_gga_that_counts_none`.
