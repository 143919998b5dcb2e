# Another unit's receiver on the same gpsd could be signed

Found by a model that read the manual.

- **Symptom:** Without `device`, the first receiver with a 3D fix was read, wherever it was.
- **Cause:** The order of fixes says nothing about whose receiver it is.
- **Fix:** A receiver on the network is read only if it is the only one. While two attached receivers disagree by over
  100 m, neither is read. Both cases warn, and outlast a reconnection.
- **Cost:** Such a setup has no position until `device` is set.
- **Tests:** `gpsd_receiver_that_may_be_another_units_is_not_read`.

**Regressions**, found by a model that tested the fix with gpsd 3.22:

- A fix was compared with the other receiver's last one from before an outage, so two receivers that agreed left the unit without a
  position. Fixes are no longer compared across a gap of over 3 s (`gpsd_receivers_are_not_compared_across_an_outage`).
- gpsd's only receiver was ignored after its network address changed, because the old address still counted. A receiver that gpsd no
  longer lists is now forgotten, unless it is attached and has reported: an unplugged receiver must not give way to another unit's
  (`gpsd_network_receiver_is_read_once_the_other_receiver_cannot_be_the_units`).
- The warning that names the receiver that is read and the one that is ignored was lost, and is back (`gpsd_devices_are_not_mixed`).
