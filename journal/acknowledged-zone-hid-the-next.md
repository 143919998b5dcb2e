# An acknowledged drop zone hid the next one

- **Found by:** a model that did not write the code, on the map.
- **How it showed:** A second drop zone or no-fly zone over a unit changed nothing in `/v1/alerts`, so the map kept only the dimmed alert of the first.
- **Cause:** A unit had one alert for each kind of zone, which stayed with the zone that had raised it.
- **Fix:** A unit has an alert for each zone, whose `id` ends with the zone's. A slow client's list tells alerts apart by that `id`, which also separates one drone's conflicts with two ADS-B aircraft.
- **Tests:** `each_of_two_overlapping_zones_has_its_own_alert`, and "each of two drop zones over a crew has an alert" of the map.
- **Cost:** Overlapping zones make more alerts. A zone that is moved over the unit leaves its old alert clearing beside the new one.
